package ledger

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

var histories = flag.Int("histories", 2, "how many random histories to try from each roster")

// watch remembers what a roster has ever said, and fails when it says otherwise.
type watch struct {
	*history
	revoked, owned map[identity.Key]bool
	lastIn         map[identity.Key]int // the latest week in which a member or a laptop was admitted
	final          map[roster.Hash]bool
	checked        *State
}

func (w *watch) check() {
	w.Helper()
	if w.checked == w.State {
		return
	}
	w.checked = w.State
	for device := range w.owned {
		switch d, known := w.Enrolled(device); {
		case !known:
			w.Fatalf("%s is forgotten", w.names[device])
		case w.revoked[device] && (!d.Revoked || d.Admitted):
			w.Fatalf("%s is no longer revoked", w.names[device])
		case d.IsHost() && w.Week() < w.lastIn[device]+removedWeeks-1: // the last week can be replaced
			if _, listed := roster.Laptop(w, device); !listed {
				w.Fatalf("%s was a host in week %d, and in week %d nobody can copy from it", w.names[device], w.lastIn[device], w.Week())
			}
		}
	}
	for _, d := range w.Devices() {
		if w.revoked[d.Key] = d.Revoked; d.Admitted {
			w.owned[d.Key], w.lastIn[d.Key] = true, w.Week()
		}
	}
	for _, m := range w.Members() {
		if week, was := w.lastIn[m.Key]; was && w.Forfeited(m.Key) && w.Week() < week+ForfeitWeeks-1 {
			w.Fatalf("%s was a member in week %d, and is forfeited in week %d", m.Name, week, w.Week())
		}
		if !m.Expelled {
			w.lastIn[m.Key] = w.Week()
		}
	}
	for id := range w.final {
		if !w.settled.closed[id].final {
			w.Fatalf("a motion was final, and is not now: %+v", w.motion(id))
		}
	}
	if w.Final() {
		for id, closure := range w.settled.closed {
			if closure.final {
				w.final[id] = true
			}
		}
	}
}

// standing is who is admitted.
func standing(s *State) string {
	var in []identity.Key
	for _, m := range s.Members() {
		if !m.Expelled {
			in = append(in, m.Key)
		}
	}
	return fmt.Sprint(in, s.Placement())
}

// upgrade is what follows the first start of a new release: weeks pass, and at some time each member changes their keys.
// Laptops may settle what is in force, but nobody's standing changes.
func (w *watch) upgrade() {
	w.Helper()
	if slices.ContainsFunc(w.Open(), func(o Standing) bool { return o.Motion.Kind != statement.Settle && o.Overruled }) || w.Week() > 0 {
		return // the laptops have a motion to drop, or idle laptops to strike
	}
	before := standing(w.State)
	for range 3 {
		for _, m := range w.admitted() {
			if w.random.IntN(3) == 0 {
				w.changeKeys(m.Key)
			}
		}
		if w.passWeeks(1); standing(w.State) != before {
			w.Fatalf("in week %d, the upgrade has changed who is admitted", w.Week())
		}
	}
}

func TestWhatIsFinalStaysFinalInAnyHistory(t *testing.T) {
	starts := map[string]func(t *testing.T) *world{}
	for _, homes := range []int{3, 5, 7} {
		starts[fmt.Sprint(homes, " new homes")] = func(t *testing.T) *world { return newWorld(t, homes+3, homes) }
	}
	released, _ := filepath.Glob("testdata/released/*")
	for _, source := range released {
		starts[filepath.Base(source)] = func(t *testing.T) *world {
			dir := t.TempDir()
			must(t, os.CopyFS(dir, os.DirFS(source)))
			store, err := Open(dir)
			must(t, err)
			store.Close()
			return &world{failer: t, charter: store.State().charter, State: store.State()}
		}
	}
	for name, start := range starts {
		for seed := range *histories {
			t.Run(fmt.Sprint(name, " seed ", seed), func(t *testing.T) {
				t.Parallel()
				w := &watch{
					history: newHistory(start(t), uint64(1000+seed)), revoked: map[identity.Key]bool{}, owned: map[identity.Key]bool{},
					lastIn: map[identity.Key]int{}, final: map[roster.Hash]bool{},
				}
				w.changed = w.check
				w.check()
				w.upgrade()
				for range 120 {
					w.step()
				}
				w.wantSameForSleepers()
			})
		}
	}
}
