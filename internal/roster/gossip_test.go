package roster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/rpc/rpctest"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/pace"
)

type neighbours []string

func (n neighbours) Links() (links []mesh.Link) {
	for _, name := range n {
		links = append(links, mesh.Link{Key: key(name)})
	}
	return links
}

// village is a ring of 30 devices with chords, 20 ms apart.
type village struct {
	*world
	t         *testing.T
	net       *rpctest.Network
	stores    []*Store
	endpoints []*rpctest.Endpoint
}

func emptyVillage(t *testing.T, members int) *village {
	v := &village{world: newWorld(t, members, 9), t: t, net: rpctest.New()}
	t.Cleanup(v.net.Close)
	v.net.SetDelay(20 * time.Millisecond)
	return v
}

func newVillage(t *testing.T) *village {
	const size = 30
	v := emptyVillage(t, size)
	pc := func(i int) string { return fmt.Sprintf("m%d-pc", i%size) }
	for i := range size {
		store, endpoint := v.start(pc(i), v.charter, pc(i+1), pc(i+size-1), pc(i+5), pc(i+size-5))
		v.stores, v.endpoints = append(v.stores, store), append(v.endpoints, endpoint)
	}
	time.Sleep(time.Minute)
	return v
}

func (v *village) start(name string, charter *Charter, links ...string) (*Store, *rpctest.Endpoint) {
	store, err := Create(v.t.TempDir(), v.cooperative, charter)
	if err != nil {
		v.t.Fatal(err)
	}
	endpoint := v.net.Add(key(name), Gate(store))
	gossip := NewGossip(GossipConfig{Store: store, Endpoint: endpoint, Network: neighbours(links)})
	done := make(chan error)
	go func() { done <- gossip.Run(v.t.Context()) }()
	v.t.Cleanup(func() { <-done })
	return store, endpoint
}

func (v *village) tell(store *Store, statements ...Statement) {
	if err := store.Add(statements...); err != nil {
		v.t.Fatal(err)
	}
}

func (v *village) wantEverywhere(after time.Duration, names string, stores ...*Store) {
	v.t.Helper()
	time.Sleep(after)
	for _, store := range stores {
		(&world{failer: v.t, State: store.State()}).want(names)
	}
}

func TestVotesCastApartMeetEverywhere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newVillage(t)
		for i, voter := range strings.Fields(trio) {
			v.tell(v.stores[10*i], v.votes(v.admission("ann"), voter)...)
		}
		v.wantEverywhere(3*time.Second, "ann", v.stores...)
	})
}

func TestRevocationCrossesLossAndReachesASleeper(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newVillage(t)
		v.net.SetLoss(0.2, 1)
		v.net.Isolate(key("m29-pc"))
		v.tell(v.stores[0], v.revoke("m0", "m0-host"))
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
		for _, store := range v.stores[1:] {
			if err := os.RemoveAll(filepath.Dir(store.path)); err != nil {
				t.Fatal(err)
			}
		}
		v.tell(v.stores[0], v.revoke("m0", "m0-host"))
		v.wantEverywhere(5*time.Second, "!m0-host", v.stores...)

		dir := filepath.Dir(v.stores[17].path)
		if err := os.Mkdir(dir, 0o700); err != nil {
			t.Fatal(err)
		}
		time.Sleep(restInterval + time.Second)
		restarted, err := Open(dir)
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
		if t.Logf("%d bytes an hour", sent); sent > 100_000 || node.Calls(pullMethod.Method) > 0 {
			t.Errorf("sent %d bytes, and pulled %d times", sent, node.Calls(pullMethod.Method))
		}
	})
}

func TestARestlessHostNeitherFloodsNorHidesARevocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newVillage(t)
		var folds atomic.Int64
		v.stores[17].Watch(func(View) { folds.Add(1) })
		for i := range uint64(400) {
			v.tell(v.stores[0], NewTerms(v.cooperative, secret(fmt.Sprintf("m%d-host", i%9)), i/9+1, gb, false))
			if time.Sleep(100 * time.Millisecond); i == 300 {
				v.tell(v.stores[3], v.revoke("m3", "m3-host"))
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
		store, endpoint := v.start("ann-pc", nil, "m7-pc")
		v.tell(store, v.claim("ann", "ann-pc", ""))
		v.wantEverywhere(time.Minute, "!ann-pc", v.stores...)
		_, err := pullMethod.Call(context.Background(), endpoint, rpc.Call{To: key("m7-pc")}, pullRequest{})
		if !errors.Is(err, rpc.ErrDenied) || store.State().Known() || len(v.stores[7].State().entries) > 0 {
			t.Fatalf("a stranger read or wrote the roster: %v", err)
		}
		v.tell(v.stores[20], v.votes(v.admission("ann"), trio)...)
		v.wantEverywhere(4*time.Second, "ann-pc m0-host", append(v.stores, store)...)
	})
}

func TestALargeRosterComesInPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newVillage(t)
		var claims []Statement
		for i := range 1500 {
			claims = append(claims, v.claim(fmt.Sprint("m", i%30), fmt.Sprint("device", i), ""))
		}
		source, _ := v.start("device0", v.charter)
		v.tell(source, claims...)
		store, _ := v.start("device1", nil, "device0")
		v.wantEverywhere(5*time.Second, "device1499", store)
		if store.State().digest != source.State().digest {
			t.Error("the copies differ")
		}
	})
}

func TestStoreReopensAndNamesDamage(t *testing.T) {
	w, dir := newWorld(t, 5, 3), t.TempDir()
	w.admit("ann", trio)
	w.settleAll(trio, nil, nil)
	w.add(w.claim("ann", "ann-pc", ""))
	store, err := Create(dir, w.cooperative, w.charter)
	if err != nil || store.Add(w.all...) != nil {
		t.Fatal(err)
	}
	if store, err = Open(dir); err != nil || outcome(store.State()) != outcome(w.State) {
		t.Fatalf("reopened differently: %v", err)
	}
	if _, err := Create(dir, Hash{1}, nil); err == nil {
		t.Error("another cooperative took the directory")
	}
	if _, err := Create(t.TempDir(), Hash{1}, w.charter); err == nil {
		t.Error("a charter passed under another's hash")
	}
	if err := os.Truncate(filepath.Join(dir, FileName), 100); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(dir); err == nil || !strings.Contains(err.Error(), "damaged") {
		t.Errorf("a cut file: %v", err)
	}
}
