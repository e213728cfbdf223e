package index_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/copies"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// A routed round trip between homes.
const (
	delay     = 75 * time.Millisecond
	roundTrip = 2 * delay
	// aWrite is its three rounds: it reserves a stamp, has the record endorsed, and puts it.
	aWrite = 3 * roundTrip
)

// scene is a serving cooperative and one of its owner's gateways.
type scene struct {
	*indextest.Cooperative
	t    *testing.T
	gw   *indextest.Gateway
	lost *atomic.Pointer[func(from identity.Key, call rpc.Call) bool]
	// untraced has the seats ignore a reservation's search for a write, as those of release 0.5 do.
	untraced *atomic.Bool
	// fleeting has next make records that are not kept, like parts. What ends with those is then tested apart from the past.
	fleeting bool
}

// lossy is an endpoint whose calls a scene can drop.
type lossy struct {
	rpc.Endpoint
	scene
}

func (l lossy) Call(ctx context.Context, call rpc.Call) ([]byte, error) {
	if lost := l.lost.Load(); lost != nil && *lost != nil && (*lost)(l.Self(), call) {
		return nil, rpc.ErrBusy
	}
	var q wire.Request[wire.ReserveRequest]
	if l.untraced != nil && l.untraced.Load() && call.Method == wire.Reserve.Method && codec.Unmarshal(call.Body, &q) == nil {
		q.Body.Sought = wire.Sought{}
		call.Body = codec.Marshal(q)
	}
	return l.Endpoint.Call(ctx, call)
}

// drop loses the calls that match, until it is called again.
func (s scene) drop(lost func(from identity.Key, call rpc.Call) bool) {
	synctest.Wait()
	s.lost.Store(&lost)
}

// only keeps writes from reaching any host but these, directly or by catching up.
func (s scene) only(hosts ...*indextest.Host) {
	s.drop(func(_ identity.Key, call rpc.Call) bool {
		return call.Method == wire.Survey.Method || call.Method == wire.Put.Method && !among(hosts, call.To)
	})
}

func among(hosts []*indextest.Host, key identity.Key) bool {
	return slices.ContainsFunc(hosts, func(h *indextest.Host) bool { return h.Key == key })
}

// abandon leaves a write on one seat alone, as a gateway that is killed might.
func (s scene) abandon(on *indextest.Host, key, value string, uploads ...[16]byte) {
	r, generation := s.next(s.gw, key, value, uploads...)
	s.only(on)
	ctx, cancel := context.WithTimeout(s.t.Context(), 2*roundTrip)
	defer cancel()
	if _, err := s.gw.Put(ctx, s.Bucket, r, generation); err == nil {
		s.t.Fatal("one seat acknowledged a write")
	}
}

// seeing returns a gateway of the member that can reach only these hosts.
func (s scene) seeing(member string, hosts ...*indextest.Host) *indextest.Gateway {
	gw := s.Gateway(member)
	s.confine(gw, hosts...)
	return gw
}

func (s scene) confine(gw *indextest.Gateway, hosts ...*indextest.Host) {
	for _, h := range s.Hosts {
		if !among(hosts, h.Key) {
			s.Net.Cut(gw.Key, h.Key)
		}
	}
}

// refuses fails unless a read ends without a quorum. That the gateway itself turns a stale answer down is not enough.
func (s scene) refuses(gw *indextest.Gateway, key string) {
	s.t.Helper()
	if got, err := s.get(gw, key); !errors.Is(err, index.ErrNoQuorum) || errors.Is(err, index.ErrWentBack) {
		s.t.Fatalf("%s is %q, %v; want a refusal", key, got, err)
	}
}

func play(t *testing.T, options indextest.Options, script func(s scene)) {
	t.Helper()
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options.Delay = delay
		s := scene{t: t, lost: new(atomic.Pointer[func(identity.Key, rpc.Call) bool]), untraced: new(atomic.Bool)}
		faults := s
		options.Wrap = func(e rpc.Endpoint) rpc.Endpoint { return lossy{Endpoint: e, scene: faults} }
		s.Cooperative = indextest.New(t, options)
		s.gw = s.Gateway("owner")
		s.expect(s.Gateway("owner"), "a", "")
		s.Await(5*time.Second, "founding", s.Converged)
		script(s)
	})
}

// playAtBothLevels is for a rule that another one of level 4 backs up. Only the level below shows that it holds by itself.
func playAtBothLevels(t *testing.T, options indextest.Options, script func(s scene)) {
	t.Helper()
	for _, at := range []level.Level{level.Checks, level.Fourth} {
		options := options
		options.Level = at
		t.Run(fmt.Sprint("level ", at), func(t *testing.T) { play(t, options, script) })
	}
}

func name(key string) index.Name {
	sum := sha256.Sum256([]byte(key))
	return index.Name(sum[:16])
}

// next reserves a version of the key, and builds its record.
func (s scene) next(gw *indextest.Gateway, key, value string, uploads ...[16]byte) (index.Record, uint64) {
	s.t.Helper()
	lookup, err := gw.Reserve(s.t.Context(), s.Bucket, name(key))
	if err != nil {
		s.t.Fatalf("reserve %s: %v", key, err)
	}
	entry := index.Entry{Name: name(key), Stamp: lookup.Stamp, Deleted: value == "", Summary: []byte(value)}
	return index.Record{Entry: entry, Uploads: uploads, Provenance: record.Provenance{Fleeting: s.fleeting}}, lookup.Generation
}

// put writes the value, or deletes the key if it is empty.
func (s scene) put(key, value string, uploads ...[16]byte) {
	s.t.Helper()
	r, generation := s.next(s.gw, key, value, uploads...)
	if _, err := s.gw.Put(s.t.Context(), s.Bucket, r, generation); err != nil {
		s.t.Fatalf("put %s: %v", key, err)
	}
}

// fill writes n keys at once.
func (s scene) fill(prefix string, n int) {
	s.t.Helper()
	errs := make(chan error)
	for i := range n {
		go func() {
			key := fmt.Sprint(prefix, i)
			entry := index.Entry{Name: name(key), Stamp: index.Lookup{}.Next(), Summary: []byte(key)}
			_, err := s.gw.Put(s.t.Context(), s.Bucket, index.Record{Entry: entry}, 1)
			if errors.Is(err, index.ErrExpired) { // the partition is old
				var now index.Lookup
				if now, err = s.gw.Get(s.t.Context(), s.Bucket, entry.Name); err == nil {
					_, err = s.gw.Put(s.t.Context(), s.Bucket, index.Record{Entry: entry}, now.Generation)
				}
			}
			errs <- err
		}()
	}
	for range n {
		if err := <-errs; err != nil {
			s.t.Error(err)
		}
	}
}

// get returns what the seats say, whatever versions the gateway has seen.
func (s scene) get(gw *indextest.Gateway, key string) (string, error) {
	gw.Forget()
	return s.getKnowing(gw, key)
}

// getKnowing lets the gateway turn down an answer that is older than a version which it has seen.
func (s scene) getKnowing(gw *indextest.Gateway, key string) (string, error) {
	lookup, err := gw.Get(s.t.Context(), s.Bucket, name(key))
	return string(lookup.Record.Entry.Summary), err
}

func (s scene) expect(gw *indextest.Gateway, key, want string) {
	s.t.Helper()
	if got, err := s.get(gw, key); err != nil || got != want {
		s.t.Fatalf("%s is %q, %v; want %q", key, got, err, want)
	}
}

// within fails unless do takes at most limit on the virtual clock.
func (s scene) within(limit time.Duration, what string, do func()) {
	s.t.Helper()
	start := time.Now()
	do()
	if took := time.Since(start); took > limit {
		s.t.Fatalf("%s took %s, over %s", what, took, limit)
	}
}

// replaced waits until the hosts have lost their seats.
func (s scene) replaced(limit time.Duration, hosts ...*indextest.Host) time.Duration {
	s.t.Helper()
	return s.Await(limit, "seat move", func() bool {
		for _, seat := range s.Seats() {
			for _, h := range hosts {
				if seat == h {
					return false
				}
			}
		}
		return s.Converged()
	})
}

// listing is a follower.
type listing struct {
	cursor  index.Cursor
	entries map[index.Name]index.Entry
}

// follow returns how many entries it was passed.
func (s scene) follow(gw *indextest.Gateway, l *listing) (passed int) {
	s.t.Helper()
	if l.entries == nil {
		l.entries = map[index.Name]index.Entry{}
	}
	var err error
	_, err = gw.Changes(s.t.Context(), s.Bucket, &l.cursor, func(entries []index.Entry) error {
		for _, e := range entries {
			l.entries[e.Name] = e
		}
		passed += len(entries)
		return nil
	})
	if err != nil {
		s.t.Fatal(err)
	}
	return passed
}

// long marks a test that makes thousands of signatures, which the race detector slows tenfold.
func long(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("it takes seconds")
	}
}

// playKeptAndFleeting plays a scene once with records that are kept, as objects are, and once with fleeting ones.
func playKeptAndFleeting(t *testing.T, options indextest.Options, test func(s scene)) {
	for kind, fleeting := range map[string]bool{"kept": false, "fleeting": true} {
		t.Run(kind, func(t *testing.T) {
			play(t, options, func(s scene) {
				s.fleeting = fleeting
				test(s)
			})
		})
	}
}

// outlastThePast waits for as long as what has just been replaced is kept.
func (s scene) outlastThePast() {
	if !s.fleeting {
		s.age(index.Retention + 1)
	}
}

func (s scene) besides(hosts []*indextest.Host) []*indextest.Host {
	return slices.DeleteFunc(slices.Clone(s.Hosts), func(h *indextest.Host) bool { return slices.Contains(hosts, h) })
}

func each(hosts []*indextest.Host, do func(*indextest.Host)) {
	for _, h := range hosts {
		do(h)
	}
}

// found fails unless some running host still has the value, in its copy or set aside.
func (s scene) found(key, want string) {
	s.t.Helper()
	if !s.anyHostHas(key, want) {
		s.t.Fatalf("no host has %q for %s", want, key)
	}
}

func (s scene) anyHostHas(key, value string) (has bool) {
	for _, h := range s.Hosts {
		if h.Server == nil {
			continue
		}
		for _, shelf := range copies.Shelves(s.Bucket.Partition()) {
			_ = h.Server.Store.View(shelf, func(tx *store.Tx) error {
				signed, err := record.Decode(tx.Get(record.Key{Bucket: s.Bucket.ID(), Name: name(key)}).Body)
				has = has || err == nil && string(signed.Record.Entry.Summary) == value
				return nil
			})
		}
	}
	return has
}
