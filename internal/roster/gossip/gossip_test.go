package gossip

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/rpc/rpctest"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const trio = "m0 m1 m2"

var key = rostertest.Key

type neighbours []string

func (n neighbours) Links() (links []mesh.Link) {
	for _, name := range n {
		links = append(links, mesh.Link{Key: key(name)})
	}
	return links
}

// village is a ring of 30 devices with chords, 20 ms apart.
type village struct {
	*rostertest.Signer
	dirs      []string
	t         *testing.T
	net       *rpctest.Network
	stores    []*ledger.Store
	services  []*Service
	endpoints []*rpctest.Endpoint
}

func emptyVillage(t *testing.T, members int) *village {
	v := &village{Signer: rostertest.NewSigner(members, 9), t: t, net: rpctest.New()}
	t.Cleanup(v.net.Close)
	v.net.SetDelay(20 * time.Millisecond)
	return v
}

func newVillage(t *testing.T) *village {
	const size = 30
	v := emptyVillage(t, size)
	pc := func(i int) string { return fmt.Sprintf("m%d-pc", i%size) }
	for i := range size {
		store, endpoint := v.start(pc(i), v.Charter, pc(i+1), pc(i+size-1), pc(i+5), pc(i+size-5))
		v.stores, v.endpoints = append(v.stores, store), append(v.endpoints, endpoint)
	}
	time.Sleep(time.Minute)
	return v
}

func (v *village) start(name string, charter *statement.Charter, links ...string) (*ledger.Store, *rpctest.Endpoint) {
	v.dirs = append(v.dirs, v.t.TempDir())
	store, err := ledger.Create(v.dirs[len(v.dirs)-1], v.Cooperative, charter)
	if err != nil {
		v.t.Fatal(err)
	}
	endpoint := v.net.Add(key(name), roster.Gate(store))
	gossip := New(Config{Store: store, Endpoint: endpoint, Network: neighbours(links)})
	v.services = append(v.services, gossip)
	done := make(chan error)
	go func() { done <- gossip.Run(v.t.Context()) }()
	v.t.Cleanup(func() { <-done })
	return store, endpoint
}

func (v *village) tell(store *ledger.Store, statements ...statement.Statement) {
	if err := store.Add(statements...); err != nil {
		v.t.Fatal(err)
	}
}

func (v *village) wantEverywhere(after time.Duration, names string, stores ...*ledger.Store) {
	v.t.Helper()
	time.Sleep(after)
	for _, store := range stores {
		for _, word := range strings.Fields(names) {
			name, out := strings.CutPrefix(word, "!")
			if _, device := store.State().Device(key(name)); (device || store.State().IsMember(key(name))) == out {
				v.t.Fatalf("want %s", word)
			}
		}
	}
}

func TestVotesCastApartMeetEverywhere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newVillage(t)
		for i, voter := range strings.Fields(trio) {
			v.tell(v.stores[10*i], v.Votes(v.Admission("ann"), voter)...)
		}
		v.wantEverywhere(3*time.Second, "ann", v.stores...)
	})
}

func TestRevocationCrossesLossAndReachesASleeper(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newVillage(t)
		v.net.SetLoss(0.2, 1)
		v.net.Isolate(key("m29-pc"))
		v.tell(v.stores[0], v.Revoke("m0", "m0-host"))
		v.wantEverywhere(5*time.Second, "!m0-host", v.stores[:29]...)
		v.net.SetLoss(0, 1)
		time.Sleep(time.Hour)
		v.net.Rejoin(key("m29-pc"))
		v.wantEverywhere(restInterval+time.Second, "!m0-host", v.stores[29])
	})
}

func TestRevocationNeedsNoWorkingDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newVillage(t)
		for _, dir := range v.dirs[1:] {
			if err := os.RemoveAll(dir); err != nil {
				t.Fatal(err)
			}
		}
		v.tell(v.stores[0], v.Revoke("m0", "m0-host"))
		v.wantEverywhere(5*time.Second, "!m0-host", v.stores...)

		dir := v.dirs[17]
		if err := os.Mkdir(dir, 0o700); err != nil {
			t.Fatal(err)
		}
		time.Sleep(restInterval + time.Second)
		restarted, err := ledger.Open(dir)
		if err != nil {
			t.Fatal(err)
		}
		v.wantEverywhere(0, "!m0-host", restarted)
	})
}

func TestGossipIsQuietAtRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newVillage(t).endpoints[0]
		before := node.Sent(pace.Control)
		time.Sleep(time.Hour)
		sent := node.Sent(pace.Control) - before
		if t.Logf("%d bytes an hour", sent); sent > 100_000 || node.Calls(listMethod.Method) > 0 {
			t.Errorf("sent %d bytes, and pulled %d times", sent, node.Calls(listMethod.Method))
		}
	})
}

func TestARestlessHostNeitherFloodsNorHidesARevocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newVillage(t)
		var folds atomic.Int64
		v.stores[17].Watch(func(roster.View) { folds.Add(1) })
		for i := range uint64(400) {
			v.tell(v.stores[0], statement.NewTerms(v.Cooperative, rostertest.Secret(fmt.Sprintf("m%d-host", i%9)), i/9+1, 1e9, false))
			if time.Sleep(100 * time.Millisecond); i == 300 {
				v.tell(v.stores[3], v.Revoke("m3", "m3-host"))
			}
		}
		v.wantEverywhere(0, "!m3-host", v.stores...)
		if folds.Load() > 70 {
			t.Errorf("400 changes in 40 s cost %d folds", folds.Load())
		}
	})
}

func TestAStrangerGetsInOnlyByAClaim(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newVillage(t)
		before := v.stores[7].State().Digest()
		store, endpoint := v.start("ann-pc", nil, "m7-pc")
		v.tell(store, v.Claim("ann", "ann-pc", ""))
		v.wantEverywhere(time.Minute, "!ann-pc", v.stores...)
		_, err := listMethod.Call(context.Background(), endpoint, rpc.Call{To: key("m7-pc")}, listRequest{})
		if !errors.Is(err, rpc.ErrDenied) || store.State().Known() || v.stores[7].State().WasMember(key("ann")) || v.stores[7].State().Digest() != before {
			t.Fatalf("a stranger read or wrote the roster: %v", err)
		}
		v.tell(v.stores[20], v.Votes(v.Admission("ann"), trio)...)
		v.wantEverywhere(4*time.Second, "ann-pc m0-host", append(v.stores, store)...)
	})
}

func TestALargeRosterComesInPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newVillage(t)
		var claims []statement.Statement
		for i := range 1500 {
			claims = append(claims, v.Claim(fmt.Sprint("m", i%30), fmt.Sprint("device", i), ""))
		}
		source, _ := v.start("device0", v.Charter)
		v.tell(source, claims...)
		store, _ := v.start("device1", nil, "device0")
		v.wantEverywhere(5*time.Second, "device1499", store)
		if store.State().Digest() != source.State().Digest() {
			t.Error("the copies differ")
		}
	})
}

func (v *village) wantFetched(statements []statement.Statement) {
	v.t.Helper()
	source, _ := v.start("m0-pc", v.Charter)
	v.tell(source, append(statements, v.Claim("m1", "new-pc", ""))...)
	store, _ := v.start("new-pc", nil, "m0-pc")
	for range 60 {
		if time.Sleep(time.Second); store.State().Digest() == source.State().Digest() {
			return
		}
	}
	v.t.Error("a new node did not fetch the roster")
}

func TestANewNodeFetchesWhatTwentyMembersHavePadded(t *testing.T) {
	if testing.Short() {
		t.Skip("moves megabytes of statements")
	}
	synctest.Test(t, func(t *testing.T) {
		v := emptyVillage(t, 30)
		var statements []statement.Statement
		for i := range 20 * 25 {
			member := fmt.Sprint("m", i%20)
			for _, m := range []statement.Motion{{Kind: statement.Expel, Subject: key("m0")}, {Kind: statement.Expel, Subject: key("nobody")}, {Kind: statement.Settle}} {
				m.Attempt, m.Keep = i, make([]roster.Hash, 2048)
				statements = append(statements, v.Votes(&m, member)...)
			}
		}
		v.wantFetched(statements)
		var all fetchRequest
		for _, s := range statements {
			all.IDs = append(all.IDs, s.ID())
		}
		if page, _ := v.services[0].onFetch(t.Context(), key("m1-pc"), all); len(codec.Marshal(page)) > 2*pageBytes || page.Done == len(all.IDs) {
			t.Errorf("a page has %d bytes", len(codec.Marshal(page)))
		}
	})
}

func TestAPullOfTooManyDevicesTakesSomeWhole(t *testing.T) {
	v := emptyVillage(t, 9)
	store, err := ledger.Create(t.TempDir(), v.Cooperative, v.Charter)
	if err != nil {
		t.Fatal(err)
	}
	all := v.Votes(v.Admission("ann"), trio)
	for i := range 200 {
		all = append(all, v.Claim("m0", fmt.Sprint("device", i), ""), v.Revoke("m0", fmt.Sprint("device", i)))
	}
	slices.SortFunc(all, func(a, b statement.Statement) int { return a.ID().Compare(b.ID()) })
	pulls := 0
	for ; len(all) > 0 && pulls < 30; pulls++ {
		h := newHaul(20_000)
		for _, s := range all {
			err = errors.Join(err, h.add([][]byte{codec.Marshal(s)}))
		}
		if hauled := h.statements(); err != nil || len(slices.Concat(hauled...)) > 2*20_000 || store.Merge(hauled) != nil {
			t.Fatalf("%d statements, %v", len(hauled), err)
		}
		for i := range 200 {
			v.wantEverywhere(0, fmt.Sprint("ann !device", i), store)
		}
		all = slices.DeleteFunc(all, func(s statement.Statement) bool { return store.State().Has(s.ID()) })
	}
	if pulls < 2 || pulls == 30 {
		t.Errorf("%d pulls left %d statements", pulls, len(all))
	}
}

// withLaptops adds the nine laptops, each a neighbour of its keeper's device.
func (v *village) withLaptops() *village {
	for i := range 9 {
		v.start(fmt.Sprintf("m%d-host", i), v.Charter, fmt.Sprintf("m%d-pc", i))
	}
	return v
}

func TestADeviceLearnsThatItIsShutOutAndGetsNothingMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newVillage(t).withLaptops()
		v.tell(v.stores[0], append(v.Votes(&statement.Motion{Kind: statement.Expel, Subject: key("m20")}, trio), v.Revoke("m25", "m25-pc"))...)
		time.Sleep(2 * restInterval)
		for i, want := range map[int]error{20: ErrRemoved, 25: ErrRevoked, 21: nil} {
			if err := v.services[i].ShutOut(); !errors.Is(err, want) {
				t.Errorf("m%d is told: %v", i, err)
			}
		}
		v.tell(v.stores[0], v.Votes(v.Admission("ann"), trio)...)
		v.tell(v.stores[20], v.Claim("m21", "smuggled", ""))
		v.wantEverywhere(time.Minute, "!ann", v.stores[20], v.stores[25])
		v.wantEverywhere(0, "ann !smuggled", v.stores[:20]...)

		withdrawal := statement.Ballot{Motion: (&statement.Motion{Kind: statement.Expel, Subject: key("m20")}).ID(), Stance: statement.Withdrawn, Sequence: 1}
		v.tell(v.stores[0], statement.NewBallot(v.Cooperative, rostertest.Secret("m0-pc"), key("m0"), withdrawal))
		if v.wantEverywhere(2*restInterval, "ann", v.stores[20]); v.services[20].ShutOut() != nil {
			t.Error("m20 is back, and is not told")
		}
	})
}

func TestANewDeviceIsNotMisledByOneThatIsShutOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newVillage(t)
		v.tell(v.stores[0], v.Revoke("m25", "m25-pc"))
		time.Sleep(2 * restInterval)
		misled, _ := v.start("misled", nil, "m25-pc")
		v.tell(misled, v.Claim("m7", "misled", ""))
		if time.Sleep(time.Minute); misled.State().Known() {
			t.Error("it took the roster of a revoked device, which no longer follows it")
		}
		// This one has its roster from a node that was then cut off, and is nobody's neighbour.
		lonely, _ := v.start("lonely", v.Charter, "m3-pc")
		v.tell(lonely, v.Claim("m7", "lonely", ""))
		v.wantEverywhere(3*time.Second, "lonely", v.stores[:25]...)
	})
}

func TestANeighbourThatIsBehindIsNotPulledFrom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newVillage(t)
		v.net.SetLoss(0.3, 1)
		for i := range 5 {
			v.tell(v.stores[0], v.Claim("m0", fmt.Sprint("device", i), ""))
			time.Sleep(100 * time.Millisecond)
		}
		if v.wantEverywhere(time.Minute, "device4", v.stores...); v.endpoints[0].Calls(listMethod.Method) > 0 {
			t.Error("the source of all the news pulled, and would then have ignored that neighbour for a while")
		}
	})
}

func TestOneLiarShutsNobodyOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newVillage(t).withLaptops()
		v.services[20].hear(key("m3-host"), summary{ShutOut: true})
		for range 100 {
			if time.Sleep(100 * time.Millisecond); v.services[20].ShutOut() != nil {
				t.Fatal("believed")
			}
		}
	})
}

func TestALaptopThatStartsIsNotCaughtUpUntilItHasCompared(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := emptyVillage(t, 9)
		for _, name := range []string{"m1-host", "m2-host"} {
			store, _ := v.start(name, v.Charter)
			v.tell(store, v.Revoke("m5", "m5-pc"))
		}
		start := time.Now()
		store, _ := v.start("m0-host", v.Charter, "m1-host", "m2-host")
		for !store.CaughtUp() {
			time.Sleep(time.Millisecond)
		}
		if v.wantEverywhere(0, "!m5-pc", store); time.Since(start) > time.Second {
			t.Errorf("it took %v", time.Since(start))
		}
	})
}

func TestARestartIsNoCopy(t *testing.T) {
	var r runs
	for i, step := range []struct {
		run    uint64
		copied bool
	}{{1, false}, {1, false}, {3, false}, {0, false}, {5, false}, {5, false}, {3, true}, {5, true}} {
		if r.note(key("m0-pc"), step.run) != step.copied {
			t.Errorf("step %d", i)
		}
	}
}

// waitsToHear starts a laptop beside two that are as far behind as it is. Only the third neighbour knows of a revocation.
func waitsToHear(t *testing.T, hinder func(*village)) {
	synctest.Test(t, func(t *testing.T) {
		v := emptyVillage(t, 9)
		informed, _ := v.start("m3-host", v.Charter)
		v.tell(informed, v.Revoke("m5", "m5-pc"))
		v.net.Partition([]identity.Key{key("m3-host")}, []identity.Key{key("m1-host"), key("m2-host")})
		v.start("m1-host", v.Charter)
		v.start("m2-host", v.Charter)
		hinder(v)
		store, _ := v.start("m0-host", v.Charter, "m1-host", "m2-host", "m3-host")
		for start := time.Now(); !store.CaughtUp(); time.Sleep(time.Millisecond) {
			if time.Since(start) > 2*time.Minute {
				t.Fatal("it never catches up")
			}
		}
		v.wantEverywhere(0, "!m5-pc", store)
	})
}

func TestLaptopsThatWakeTogetherDoNotVouchForEachOther(t *testing.T) {
	waitsToHear(t, func(v *village) {
		v.net.SetDelayFunc(func(from, _ identity.Key) time.Duration {
			if from == key("m3-host") {
				return 400 * time.Millisecond
			}
			return time.Millisecond
		})
	})
}

func TestALaptopWhoseNetworkReturnsLateIsNotCaughtUpMeanwhile(t *testing.T) {
	waitsToHear(t, func(v *village) {
		v.net.Isolate(key("m0-host"))
		time.AfterFunc(time.Minute, func() { v.net.Rejoin(key("m0-host")) })
	})
}

func TestARevokedDeviceIsToldAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := emptyVillage(t, 9)
		laptop, _ := v.start("m0-host", v.Charter, "m5-pc")
		v.start("m5-pc", v.Charter, "m0-host")
		time.Sleep(time.Minute)
		v.tell(laptop, v.Revoke("m5", "m5-pc"))
		if time.Sleep(100 * time.Millisecond); !errors.Is(v.services[1].ShutOut(), ErrRevoked) {
			t.Error("it takes more than two round trips")
		}
	})
}

func TestStatementsThatANodeHasDroppedComeBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := emptyVillage(t, 9)
		peer, _ := v.start("m0-pc", v.Charter, "m1-pc")
		node, _ := v.start("m1-pc", v.Charter, "m0-pc")
		v.net.Isolate(key("m1-pc"))
		v.tell(peer, v.Votes(v.Admission("ann"), trio)...)
		v.services[1].outgrown.Add(peer.State().Digest(), struct{}{}) // as if it had held the same, and dropped them
		v.net.Rejoin(key("m1-pc"))
		v.wantEverywhere(3*restInterval, "ann", node)
	})
}

func TestAnEarlierProgramIsSentNoMotionThatItWouldTakeForAForgery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := emptyVillage(t, 9)
		store, _ := v.start("m0-host", v.Charter)
		admission, mandate := v.Admission("ann"), store.State().ProposeMandate(statement.Mandate{})
		v.tell(store, slices.Concat(v.Votes(admission, trio), v.Votes(mandate, trio))...)
		for supported, want := range map[level.Level]int{0: 1, level.Checks: 1, level.Fourth: 2} {
			request := fetchRequest{IDs: []roster.Hash{mandate.ID(), admission.ID()}, Supports: supported}
			reply, err := v.services[0].onFetch(t.Context(), key("m1-pc"), request)
			if err != nil || reply.Done != 2 || len(reply.Statements) != want {
				t.Errorf("a program of level %d gets %d motions for %d IDs, and %v", supported, len(reply.Statements), reply.Done, err)
			}
		}
		fresh, _ := v.start("m1-pc", v.Charter, "m0-host")
		time.Sleep(time.Minute)
		if !fresh.State().Has(mandate.ID()) {
			t.Error("this program has not fetched the mandate")
		}
	})
}
