//go:build unix

package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	smithyhttp "github.com/aws/smithy-go/transport/http"

	"keyroute.example/keyroute/e2e/coop"
	buckets "keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/nodestate"
	"keyroute.example/keyroute/internal/provision"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/logfile"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/internal/status"
)

// shortWeek is how long the laptops of a town run between settlements.
const shortWeek = 2 * time.Second

// town starts a cooperative of founders m0, m1 and so on, the first few with a laptop each. It has too many homes
// for votes to settle themselves.
func town(t *testing.T, members, homes int, week time.Duration) *village {
	t.Parallel()
	v, out, plan := &village{t: t}, t.TempDir(), provision.Plan{}
	for i := range members {
		name := fmt.Sprint("m", i)
		plan.Members = append(plan.Members, provision.Member{Name: name})
		plan.Nodes = append(plan.Nodes, provision.Node{Name: name, Member: name, S3Keys: []config.S3Key{{ID: "id", Secret: "secret"}},
			Config: json.RawMessage(`{"listen": "127.0.0.1:0", "s3": "127.0.0.1:0"}`)})
		v.people = append(v.people, &machine{village: v, name: name, dir: filepath.Join(out, name), phrase: filepath.Join(out, name+".phrase")})
		if i < homes {
			plan.Homes = append(plan.Homes, name)
			plan.Nodes = append(plan.Nodes, provision.Node{Name: name + "-laptop", Member: name, Home: name, CapacityGB: 2,
				Config: fmt.Appendf(nil, `{"listen": "127.0.0.1:0", "timers": {"settle": %q}}`, week)})
			v.laptops = append(v.laptops, &machine{village: v, name: name + "-laptop", dir: filepath.Join(out, name+"-laptop")})
		}
	}
	coop.Must(t, provision.Write(plan, out))
	var phrases map[string]string
	data, err := os.ReadFile(filepath.Join(out, provision.PhrasesFile))
	coop.Must(t, errors.Join(err, json.Unmarshal(data, &phrases)))
	v.laptops[0].start()
	ticket := v.laptops[0].run("ticket")
	for _, m := range slices.Concat(v.laptops[1:], v.people) {
		m.run("join", ticket)
		m.start()
	}
	for _, m := range v.people {
		coop.Must(t, os.WriteFile(m.phrase, []byte(phrases[m.name]), 0o600))
	}
	return v
}

// lists waits until a line of `keyroute members` matches.
func (m *machine) lists(pattern string) {
	m.t.Helper()
	coop.Eventually(m.t, time.Minute, func() error {
		if out, _ := m.command("members").CombinedOutput(); !regexp.MustCompile(`(?m)^` + pattern).Match(out) {
			return fmt.Errorf("%s does not list %q:\n%s", m.name, pattern, out)
		}
		return nil
	})
}

// isDenied waits until S3 answers 403 with a reason, and checks that it does so at once.
func (m *machine) isDenied(reason string) {
	m.t.Helper()
	m.sees(reason, "doctor")
	m.sees(reason, "status")
	_, err := m.s3().ListBuckets(m.t.Context(), nil)
	if answer, ok := errors.AsType[*smithyhttp.ResponseError](err); !ok || answer.HTTPStatusCode() != http.StatusForbidden || !strings.Contains(err.Error(), reason) {
		m.t.Fatalf("S3 on %s says: %v", m.name, err)
	}
}

func (m *machine) recovered(name string) *machine {
	again := m.machine(name)
	again.setUp("recover", "--phrase-file", m.phrase, "--s3", "127.0.0.1:0", m.laptops[0].run("ticket"))
	again.phrase = m.phrase
	again.start()
	again.sees("admitted (this one)", "device", "list")
	return again
}

func TestLaptopsSettleWhileKeepersDriftAway(t *testing.T) {
	v := town(t, 9, 9, shortWeek)
	committee, dan := v.people[:3], v.machine("dan")
	for _, gone := range slices.Concat(v.people[4:], v.laptops[6:]) {
		gone.kill()
	}
	committee[0].lists(`m8 .* no laptop`)
	// Five of the nine homes are gone now, which would end settling if they all counted.
	v.laptops[5].kill()
	v.laptops[4].kill()

	request := lastCode(dan.setUp("join", "--name", "Dan", "--s3", "127.0.0.1:0", committee[0].run("invite")))
	committee[0].run("vouch", request)
	v.people[3].sees("Waiting for votes: admit Dan", "status")
	v.people[3].prints("You object", "object", "dan")
	committee[1].sees("against: m3", "members")
	committee[1].run("vouch", request)
	committee[2].sees("2 of 3", "members")
	committee[2].prints("Carried", "vouch", request)
	dan.start()
	time.Sleep(4 * shortWeek)
	dan.lists(`Dan +\w+ +new`)
	dan.refuses("once your own admission is settled", "expel", "m8")
	v.people[3].run("withdraw", "dan")
	dan.lists(`Dan +\w+ +member`)
	dan.refuses("senior members", "expel", "m8")

	v.laptops[8].start()
	committee[0].lists(`m8 .* on 1 laptop`)
}

func TestACommitteeAdmitsHundreds(t *testing.T) {
	v := town(t, 6, 6, time.Hour)
	committee, invitation, requests := v.people[:3], v.people[0].run("invite"), []string{"vouch"}
	for i := range 200 {
		m := v.machine(fmt.Sprint("new", i))
		m.setUp("join", "--name", m.name, invitation)
		requests = append(requests, filepath.Join(m.dir, "code.txt"))
	}
	for _, m := range committee {
		m.run(requests...)
	}
	coop.Eventually(t, time.Minute, func() error {
		if n := len(matches(`(?m)^(new\d+) +\w+ +new `, v.people[5].run("members"))); n != 200 {
			return fmt.Errorf("%d are admitted", n)
		}
		return nil
	})

	// Invitations that were approved beforehand need nobody but the laptops.
	printed := committee[0].run("invite", "--approved", "2")
	motion, codes := matches(`keyroute vouch (\w+)`, printed)[0], matches(`(keyroute-\S+)`, printed)
	for _, m := range committee[1:] {
		m.sees(motion, "members")
		m.run("vouch", motion)
	}
	v.laptops[0].lists(motion + ".*taken effect")
	for _, m := range v.people {
		m.kill()
	}
	eve, mallory := v.machine("eve"), v.machine("mallory")
	start := time.Now()
	eve.setUp("join", "--name", "Eve", "--s3", "127.0.0.1:0", mailed(codes[0]))
	eve.start()
	eve.store("backups", "first", coop.Random("first", 1_000_000))
	t.Logf("from the invitation to a first backup: %v", time.Since(start).Round(100*time.Millisecond))
	mallory.setUp("join", "--name", "Mallory", "--s3", "127.0.0.1:0", codes[0])
	mallory.start()
	mallory.sees("has been used already", "doctor")
}

func TestAnExpulsionIsFairAndCanBeUndone(t *testing.T) {
	v := town(t, 9, 6, shortWeek)
	voters, seconds, pests := v.people[:3], v.people[3:6], v.people[6:]
	pest, diary := pests[0], coop.Random("diary", 300_000)
	pest.store("diary", "monday", diary)
	voters[0].prints("shuts out 1 own device: m6", "expel", "m6")
	for _, m := range voters[1:] {
		m.sees("1 of 3", "members")
	}
	voters[0].prints("no votes left", "withdraw", "m6")
	for _, m := range voters[1:] { // or the wait for the next vote could match this one
		m.stopsSeeing(time.Minute, "expel m6", "members")
	}
	v.vote(voters, "expel", "m6")
	pest.isDenied("been expelled")

	// The other two are still members, and pass on the vote that the expelled one's device casts.
	pest.kill()
	pest.run("expel", "m0")
	pests[1].kill()
	smuggled, err := os.ReadFile(nodestate.In(pest.dir).Path(logfile.Name))
	coop.Must(t, errors.Join(err, os.WriteFile(nodestate.In(pests[1].dir).Path(logfile.Name), smuggled, 0o600)))
	pests[1].run("expel", "m0")
	pests[1].start()
	pests[2].lists(`\w+ +expel m0.*2 of 3|\w+ +expel m0.*1 of 3.*m6`)
	pests[2].run("expel", "m0")
	voters[1].lists(`\w+ +expel m0.*2 of 3 votes +m\d, m\d, m\d`)
	voters[1].lists(`m0 +\w+ +senior member`)

	for _, m := range seconds {
		m.run("expel", "m6")
	}
	coop.Eventually(t, time.Minute, func() error { return voters[0].command("vouch", "m6").Run() })
	for i, m := range voters[1:] {
		m.lists(fmt.Sprintf(`\w+ +readmit m6.*%d of 3`, i+1))
		m.run("vouch", "m6")
	}
	pest.start()
	pest.sees("is admitted to the cooperative", "doctor")
	coop.Eventually(t, time.Minute, func() error { _, err := pest.s3().ListBuckets(t.Context(), nil); return err })
	pest.holds("diary", "monday", diary)
}

func TestKeepersHandOverCloseAndLeave(t *testing.T) {
	v := town(t, 8, 7, time.Hour)
	keeper, heir, other, photo := v.people[6], v.people[7], v.people[0], coop.Random("photo", 300_000)
	other.store("photos", "beach", photo)
	keeper.refuses("home handover", "leave", "--phrase-file", keeper.phrase)
	motion := matches(`keyroute vouch (\w+)`, keeper.run("home", "handover", "m7"))[0]
	for _, m := range []*machine{heir, other} {
		m.sees(motion, "members")
		m.run("vouch", motion)
	}
	keeper.lists(`m7 .* on 1 laptop`)
	keeper.refuses("not settled yet", "leave", "--phrase-file", keeper.phrase)
	for _, m := range v.people[:4] {
		m.lists(`m7 .* on 1 laptop`)
		m.run("settle")
	}
	keeper.sees("not the recovery phrase", "leave", "--phrase-file", heir.phrase)
	keeper.sees("You have left", "leave", "--phrase-file", keeper.phrase)
	other.lists(`m6 +\w+ +left`)
	keeper.isDenied("has left")

	heir.refuses("`keyroute retire` on it first", "home", "close", "--phrase-file", heir.phrase)
	v.laptops[6].prints("It is safe to unplug", "retire")
	heir.sees("Your home is closed", "home", "close", "--phrase-file", heir.phrase)
	other.lists(`m7 .* no laptop`)
	other.holds("photos", "beach", photo)
}

func TestARevokedDeviceIsToldAndHasNoVote(t *testing.T) {
	v := town(t, 7, 6, time.Hour)
	stolen := v.people[6]
	stolen.run("expel", "m5")
	v.people[0].sees("expel m5", "members")
	again := stolen.recovered("again")
	again.sees("expel m5", "members")
	again.prints("keyroute expel", "device", "revoke", "m6", "--phrase-file", stolen.phrase)
	stolen.isDenied("has been revoked")
	stolen.refuses("has been revoked", "expel", "m4")
	v.people[0].stopsSeeing(refusalLimit, "expel m", "members")
}

func TestACopiedDirectoryIsNamed(t *testing.T) {
	v := town(t, 3, 3, time.Hour)
	for _, original := range []*machine{v.people[0], v.laptops[1]} {
		original.kill()
		twin := original.twin(v)
		original.start()
		twin.start()
	}
	for _, m := range v.running[len(v.running)-4:] {
		coop.Eventually(t, 2*time.Minute, func() error {
			if out, _ := m.command("doctor").CombinedOutput(); !bytes.Contains(out, []byte("A copy of this node's directory is running")) {
				return fmt.Errorf("%s: %s", m.name, out)
			}
			return nil
		})
	}
	v.people[1].prints("is admitted to the cooperative", "doctor")
}

func TestALaptopMendsItsRoster(t *testing.T) {
	v := town(t, 3, 3, time.Hour)
	ann, laptop, photo := v.people[0], v.laptops[1], coop.Random("photo", 300_000)
	ann.store("photos", "beach", photo)
	ann.sees("1 confirmed in three homes", "status")
	v.laptops[2].run("host", "--disk", "3GB")
	laptop.sees("3 GB", "members")
	want := laptop.run("members")
	laptop.kill()
	path := nodestate.In(laptop.dir).Path(logfile.Name)
	data, err := os.ReadFile(path)
	coop.Must(t, err)
	for i := range 5 {
		data[i*len(data)/5] ^= 8
	}
	coop.Must(t, os.WriteFile(path, data, 0o600))
	laptop.refuses("damaged", "members")
	laptop.start()
	laptop.sees(want, "members")

	// There are only three homes, so a third copy needs this laptop.
	coop.Eventually(t, time.Minute, func() error { return ann.put("photos", "dunes", photo) })
	ann.sees("2 confirmed in three homes", "status")
}

func TestACodeThatTravelsWithAPhraseIsRefused(t *testing.T) {
	v := town(t, 3, 3, time.Hour)
	dan := v.machine("dan")
	request := dan.setUp("join", "--name", "Dan", v.people[0].run("invite"))
	words, err := os.ReadFile(dan.phrase)
	coop.Must(t, err)
	v.people[0].refuses("holds a recovery phrase", "vouch", mailed(string(words)+request))
	v.people[0].prints("1 of 3", "vouch", mailed(request))
}

func TestARevocationChangesTheKeysAndThePhraseRecoversEveryEra(t *testing.T) {
	v := town(t, 3, 3, time.Hour)
	ann, bob, contents := v.people[0], v.people[1], map[string][]byte{}
	ann.store("own", "era 0", []byte{0})
	ann.store("shared", "era 0", []byte{0})
	words := strings.Fields(bob.run("bucket", "accept", ann.run("bucket", "share", "shared", "m1", "--write")))
	bobs, drawer := words[len(words)-1], ann.recovered("drawer")
	drawer.kill()
	contents["era 0"] = []byte{0}
	for era := 1; era <= 2; era++ {
		next, key := ann.recovered(fmt.Sprint("ann", era)), fmt.Sprint("era ", era)
		coop.Eventually(t, time.Minute, func() error { _, err := next.s3().ListBuckets(t.Context(), nil); return err })
		next.prints("may read and write shared", "device", "revoke", "--yes", ann.name, "--phrase-file", ann.phrase)
		ann.isDenied("has been revoked")
		ann.kill()
		ann, contents[key] = next, coop.Random(key, 100_000)
		coop.Must(t, ann.put("own", key, contents[key]))
		coop.Eventually(t, refusalLimit, func() error { return bob.put(bobs, key, contents[key]) })
		coop.Must(t, ann.put("own", "last", nil))
	}
	bobAgain := bob.recovered("bob1")
	bobAgain.run("device", "revoke", "m1", "--phrase-file", bob.phrase)
	contents["after Bob's"] = []byte{3}
	for _, bucket := range []string{"own", "shared"} {
		coop.Eventually(t, refusalLimit, func() error { return ann.put(bucket, "after Bob's", []byte{3}) })
	}
	for key, content := range contents {
		coop.Eventually(t, refusalLimit, func() error { _, err := bobAgain.s3().ListBuckets(t.Context(), nil); return err })
		bobAgain.holds(bobs, key, content)
	}

	ann.kill()
	drawer.start()
	drawer.sees("ann2", "device", "list")
	for _, m := range []*machine{drawer, ann.recovered("from-the-phrase")} {
		m.sees("It lists your 2 buckets", "doctor")
		for key, content := range contents {
			m.holds("own", key, content)
			m.holds("shared", key, content)
		}
		if held, _ := os.ReadFile(nodestate.In(m.dir).Path("era.key")); !bytes.HasPrefix(held, []byte("keyroute-era-1:2:")) {
			t.Errorf("%s holds %.18s", m.name, held)
		}
	}
}

// Most of the seats sleep through a revocation. The thief's program ignores it, and writes as soon as they wake.
func TestARevokedDeviceWritesNothingThroughLaptopsThatSlept(t *testing.T) { robSleepers(t, false) }

// The revocation succeeds once enough sleepers have woken. All that have heard of it are then switched off.
func TestARevokedDeviceWritesNothingThroughLaptopsThatCannotHear(t *testing.T) { robSleepers(t, true) }

func robSleepers(t *testing.T, unheard bool) {
	v := town(t, 5, 5, time.Hour)
	stolen, sleepers, awake := v.people[4], v.laptops[:3], v.laptops[3:]
	member, err := config.MemberSecret(stolen.dir)
	coop.Must(t, err)
	owner := stolen.recovered("again")
	stolen.kill()
	outdated, err := ledger.Open(stolen.dir)
	coop.Must(t, err)
	defer outdated.Close()
	owner.store("photos", "a", nil)
	bucket := buckets.BucketIn(seal.NewMember(member), "photos", roster.Hash{})
	thief := index.NewClient(index.Config{Endpoint: v.probe(stolen.secret()), Roster: outdated, Member: &member})
	write := func(ctx context.Context, name index.Name) error {
		reserved, err := thief.Reserve(ctx, bucket, name)
		if err == nil {
			_, err = thief.Put(ctx, bucket, index.Record{Entry: index.Entry{Name: name, Stamp: reserved.Stamp}}, reserved.Generation)
		}
		return err
	}
	before, after := index.Name{0: 1, 15: 1}, index.Name{0: 2, 15: 2}
	coop.Eventually(t, time.Minute, func() error { return write(t.Context(), before) })

	for _, laptop := range sleepers {
		laptop.node.Signal(syscall.SIGSTOP)
	}
	time.Sleep(ledger.MaxUnconfirmed)
	owner.refuses("may still read and write in any", "device", "revoke", "m4", "--phrase-file", owner.phrase)
	for unheard {
		sleepers[0].node.Signal(syscall.SIGCONT)
		sleepers, awake = sleepers[1:], append(slices.Clone(awake), sleepers[0])
		time.Sleep(ledger.MaxUnconfirmed)
		out, err := owner.command("device", "revoke", "m4").CombinedOutput()
		if err == nil {
			break
		}
		if len(sleepers) == 0 {
			t.Fatalf("with all laptops awake: %s", out)
		}
	}
	t.Logf("%d laptops have not heard", len(sleepers))
	for _, laptop := range awake {
		coop.Eventually(t, time.Minute, func() error {
			s, err := ledger.Open(laptop.dir)
			if err != nil {
				return err
			}
			defer s.Close()
			if _, admitted := s.State().Device(stolen.secret().Key()); admitted {
				return errors.New(laptop.name + " has not heard of the revocation")
			}
			return nil
		})
	}
	patience := 10 * time.Second
	if unheard {
		for _, m := range append([]*machine{owner}, slices.Concat(awake, v.people[:4])...) {
			m.kill()
		}
		patience += 2 * ledger.MaxUnconfirmed
	}
	trying, stop := context.WithTimeout(t.Context(), patience)
	defer stop()
	time.AfterFunc(time.Second, func() { // the thief's calls are waiting in their sockets by then
		for _, laptop := range sleepers {
			laptop.node.Signal(syscall.SIGCONT)
		}
	})
	for ; trying.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if write(trying, after) == nil {
			t.Fatal("the thief's write was acknowledged")
		}
	}

	if unheard {
		for _, laptop := range awake {
			laptop.start()
		}
		for _, laptop := range v.laptops[1:] {
			laptop.swapTickets(v.laptops[0])
		}
	}
	owner.kill()
	current, err := ledger.Open(owner.dir)
	coop.Must(t, err)
	defer current.Close()
	reader := index.NewClient(index.Config{Endpoint: v.probe(owner.secret()), Roster: current})
	for name, want := range map[index.Name]bool{before: true, after: false} {
		var found index.Lookup
		coop.Eventually(t, time.Minute, func() (err error) { found, err = reader.Get(t.Context(), bucket, name); return err })
		if stored := !found.Record.Entry.Stamp.IsZero(); stored != want {
			t.Errorf("name %d is stored: %v", name[0], stored)
		}
	}
}

// The weeks and generations are cut to fractions of a second.
func TestAnExpelledMembersSpaceReturns(t *testing.T) {
	v := town(t, 5, 3, time.Hour)
	pest, photo := v.people[4], coop.Random("photo", 100_000)
	v.people[3].store("photos", "beach", photo)
	pest.store("films", "long", coop.Random("long", 5_000_000))
	errLess := errors.New("data has gone")
	holding := func(least, most int64) func() error {
		return func() error {
			for _, laptop := range v.laptops {
				var r status.Report
				node, err := control.Dial(laptop.dir)
				if err == nil {
					err = node.Get(t.Context(), "/v1/status?data=none", &r)
				}
				if err == nil && r.Self.Disk.Used < least {
					return fmt.Errorf("%s holds %+v: %w", laptop.name, r.Self.Disk, errLess)
				}
				if err != nil || r.Self.Disk.Used > most {
					return fmt.Errorf("%s holds %+v: %v", laptop.name, r.Self.Disk, err)
				}
			}
			return nil
		}
	}
	coop.Eventually(t, time.Minute, holding(5_100_000, 6_000_000))

	// Only now is time sped up: a PUT that outlasts two generations is rightly refused, and leaves blocks behind.
	for _, laptop := range v.laptops {
		laptop.set(map[string]any{"timers": map[string]string{"settle": "200ms", "generation": "1s", "collect_grace": "1s", "reconcile": "2s"}})
		laptop.restart()
	}
	coop.Eventually(t, time.Minute, holding(5_100_000, 6_000_000))
	for _, voter := range v.people[:3] {
		voter.prints("52 weeks", "expel", "m4")
	}
	latestWeek := func() (week int) {
		for _, laptop := range v.laptops {
			s, err := ledger.Open(laptop.dir)
			coop.Must(t, err)
			week = max(week, s.State().Week())
			s.Close()
		}
		return week
	}
	// Gossip takes one change a second, so a year has no fixed length. Each week must pass, with the data still there.
	for week := 0; week < ledger.ForfeitWeeks; {
		coop.Eventually(t, time.Minute, func() error {
			kept, now := holding(5_100_000, 6_000_000)(), latestWeek()
			if errors.Is(kept, errLess) && now < ledger.ForfeitWeeks {
				t.Fatalf("in week %d: %v", now, kept)
			}
			if kept != nil && now < ledger.ForfeitWeeks {
				return kept
			}
			if now <= week {
				return fmt.Errorf("week %d does not end", now)
			}
			week = now
			return nil
		})
	}
	coop.Eventually(t, 3*time.Minute, holding(100_000, 200_000))
	coop.Eventually(t, time.Minute, func() error { return v.people[3].put("photos", "dunes", nil) })
	v.people[3].holds("photos", "beach", photo)
}

func TestARevocationThatNoLaptopHasHeardSaysSo(t *testing.T) {
	v := town(t, 3, 3, time.Hour)
	owner := v.people[0].recovered("again")
	for _, laptop := range v.laptops {
		laptop.kill()
	}
	owner.prints("No laptop has confirmed", "device", "revoke", "m0-laptop", "--phrase-file", owner.phrase)
}
