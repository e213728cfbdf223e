package successor_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/roster"
)

// scene is a cooperative whose original index serves, and one of its owner's devices.
type scene struct {
	*indextest.Cooperative
	t          *testing.T
	gw, holder *indextest.Gateway
}

var original roster.Successor

func play(t *testing.T, options indextest.Options, script func(s scene)) {
	t.Helper()
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options.Delay = 75 * time.Millisecond
		s := scene{Cooperative: indextest.New(t, options), t: t}
		s.gw, s.holder = s.Gateway("owner"), s.Collector()
		s.awaitServing(original)
		script(s)
	})
}

func (s scene) awaitServing(in roster.Successor) {
	s.t.Helper()
	s.Await(5*time.Minute, "all seats serve", func() bool { return s.Serves(in, s.Bucket.Partition()) })
}

// seats lists the running hosts that have a seat in the index.
func (s scene) seats(in roster.Successor) (hosts []*indextest.Host) {
	for _, h := range s.Hosts {
		if _, seated := h.SeatIn(in, s.Bucket.Partition()); seated {
			hosts = append(hosts, h)
		}
	}
	return hosts
}

func (s scene) running() []*indextest.Host {
	return slices.DeleteFunc(slices.Clone(s.Hosts), func(h *indextest.Host) bool { return h.Server == nil })
}

// loseMajority cuts the power of so many seats of an index at once that the rest are no majority.
func (s scene) loseMajority(in roster.Successor) (lost []*indextest.Host) {
	s.awaitServing(in)
	seats := s.seats(in)
	lost = seats[:(len(seats)+1)/2]
	for _, h := range lost {
		s.Net.Remove(h.Key)
	}
	for _, h := range lost {
		h.Kill()
	}
	return lost
}

// wreck makes an index stuck, and no other: most of its seats lose that index's file at once.
func (s scene) wreck(in roster.Successor) {
	s.awaitServing(in)
	seats := s.seats(in)
	seats = seats[:len(seats)/2+1]
	for _, h := range seats {
		s.Net.Remove(h.Key)
	}
	for _, h := range seats {
		file := filepath.Join(h.Indexes.Find(in.ID).Dir, store.FileName)
		h.Crash()
		if err := os.Remove(file); err != nil {
			s.t.Fatal(err)
		}
	}
	for _, h := range seats {
		h.Resume()
	}
	time.Sleep(time.Minute)
	s.in(in).refuses("a")
}

// place is a bucket in one index, as one device uses it.
type place struct {
	scene
	client *index.Client
	bucket index.Bucket
}

// in is the owner's bucket in an index. Each index has its own.
func (s scene) in(i roster.Successor) place {
	if i.Number == 0 {
		return place{s, s.gw.Client, s.Bucket}
	}
	return place{s, s.gw.For(i.ID), indextest.Beside(s.Bucket, i.ID[0]|1)}
}

func name(key string) index.Name {
	sum := sha256.Sum256([]byte(key))
	return index.Name(sum[:16])
}

// put writes a value, or deletes the key if it is empty. It returns the generation to put on the uploads' blocks.
func (p place) put(key, value string, uploads ...[16]byte) (generation uint64) {
	p.t.Helper()
	reserved, err := p.client.Reserve(p.t.Context(), p.bucket, name(key))
	if err == nil {
		entry := index.Entry{Name: name(key), Stamp: reserved.Stamp, Deleted: value == "", Summary: []byte(value)}
		_, err = p.client.Put(p.t.Context(), p.bucket, index.Record{Entry: entry, Uploads: uploads}, reserved.Generation)
	}
	if err != nil {
		p.t.Fatalf("put %s: %v", key, err)
	}
	return reserved.Generation
}

// fill writes n keys, many at a time.
func (p place) fill(n int) {
	var writers errgroup.Group
	writers.SetLimit(100)
	for i := range n {
		writers.Go(func() error {
			entry := index.Entry{Name: name(fmt.Sprint(i)), Stamp: index.Lookup{}.Next(), Summary: []byte("value")}
			_, err := p.client.Put(p.t.Context(), p.bucket, index.Record{Entry: entry}, 1)
			return err
		})
	}
	if err := writers.Wait(); err != nil {
		p.t.Fatal(err)
	}
}

func (p place) expect(key, want string) {
	p.t.Helper()
	lookup, err := p.client.Get(p.t.Context(), p.bucket, name(key))
	if got := string(lookup.Record.Entry.Summary); err != nil || got != want {
		p.t.Fatalf("%s is %q, %v; want %q", key, got, err, want)
	}
}

func (p place) refuses(key string) {
	p.t.Helper()
	if lookup, err := p.client.Get(p.t.Context(), p.bucket, name(key)); !errors.Is(err, index.ErrNoQuorum) {
		p.t.Fatalf("%s is %q, %v; want a refusal", key, lookup.Record.Entry.Summary, err)
	}
}
