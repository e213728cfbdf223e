//go:build unix

package e2e

import (
	"fmt"
	"os"
	"regexp"
	"testing"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/nodestate"
	"keyroute.example/keyroute/internal/roster/logfile"
)

// twin is a copy of a stopped node, in another village.
func (m *machine) twin(v *village) *machine {
	twin := v.machine(m.name)
	coop.Must(v.t, os.CopyFS(twin.dir, os.DirFS(m.dir)))
	return twin
}

// Two camps expel each other while out of touch, so whichever news counted first would silence the other. The
// listener is a member's own device: a laptop would sign the expulsion that it saw first, which decides the matter.
func TestNewsInAnyOrderGivesOneRoster(t *testing.T) {
	v := nineHomes(t)
	// vote has stopped nodes vote in turn, each passing its file on, and returns the last.
	vote := func(subject string, voters ...*machine) *machine {
		for i, m := range voters {
			if i > 0 {
				file, err := os.ReadFile(nodestate.In(voters[i-1].dir).Path(logfile.Name))
				coop.Must(t, err)
				coop.Must(t, os.WriteFile(nodestate.In(m.dir).Path(logfile.Name), file, 0o600))
			}
			m.run("expel", subject)
		}
		return voters[len(voters)-1]
	}
	v.laptops[7].run("host", "--disk", "3GB")
	news := []struct {
		bearer *machine
		shows  string
	}{
		{vote("m3", v.people[0:3]...), "expel m3"},
		{vote("m0", v.people[3:6]...), "expel m0"},
		{v.laptops[7], "3 GB on 1 laptop"},
	}

	orders := [][]int{{0, 1, 2}, {1, 2, 0}, {2, 1, 0}}
	seen := make([]string, len(orders))
	t.Run("order", func(t *testing.T) {
		for i, order := range orders {
			t.Run(fmt.Sprint(order), func(t *testing.T) {
				t.Parallel()
				world := &village{t: t}
				listener := v.people[8].twin(world)
				listener.start()
				for _, next := range order {
					bearer := news[next].bearer.twin(world)
					bearer.start()
					bearer.prints("Connected", "connect", listener.run("ticket"))
					listener.sees(news[next].shows, "members")
					bearer.kill()
				}
				seen[i] = listener.run("members")
			})
		}
	})
	expelled := fmt.Sprint(matches(`(?m)^(m\d) .*expelled`, seen[0]))
	if expelled != "[m0 m3]" || !regexp.MustCompile(`m7 .*3 GB`).MatchString(seen[0]) {
		t.Errorf("expelled %s:\n%s", expelled, seen[0])
	}
	for i, got := range seen {
		if got != seen[0] {
			t.Errorf("after the order %v:\n%s\nbut after %v:\n%s", orders[i], got, orders[0], seen[0])
		}
	}
}
