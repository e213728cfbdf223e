package sorted

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"keyroute.example/keyroute/internal/index/snapshot"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

// shelf stands for the seats.
type shelf struct {
	keys *seal.Bucket

	mu                      sync.Mutex
	packs                   map[snapshot.Hash][]byte
	calls, fetched, written int
}

func newShelf() *shelf {
	return &shelf{keys: seal.NewMember(identity.FromSeed([32]byte{})).Own([16]byte{}), packs: map[snapshot.Hash][]byte{}}
}

var errAbsent = errors.New("absent")

// pages is a fresh gateway's.
func (s *shelf) pages() *Pages {
	s.calls, s.fetched = 0, 0
	return &Pages{
		Keys: s.keys, Cache: NewCache(64 << 10),
		Store: func(_ context.Context, pack []byte) error {
			s.packs[snapshot.HashOf(pack)], s.written = pack, s.written+len(pack)
			return nil
		},
		Fetch: func(_ context.Context, spans []snapshot.Span, accept func([]byte) bool) error {
			var data []byte
			for _, span := range spans {
				pack := s.packs[span.Pack]
				if uint64(len(pack)) < uint64(span.Offset)+uint64(span.Length) {
					return errAbsent
				}
				data = append(data, pack[span.Offset:][:span.Length]...)
			}
			s.mu.Lock()
			s.calls, s.fetched = s.calls+1, s.fetched+len(data)
			s.mu.Unlock()
			if !accept(data) {
				return errAbsent
			}
			return nil
		},
	}
}

// publish keeps only what a head would name.
func (s *shelf) publish(t *testing.T, set Set) Set {
	t.Helper()
	plain, packs := set.Encode()
	maps.DeleteFunc(s.packs, func(hash snapshot.Hash, _ []byte) bool { return !slices.Contains(packs, hash) })
	set, err := Decode(plain, packs)
	if err != nil {
		t.Fatal(err)
	}
	return set
}

func live(t *testing.T, scan *Scan, from string, most int) (entries []Entry) {
	t.Helper()
	for len(entries) < most {
		e, found, err := scan.Next(t.Context(), from)
		if err != nil {
			t.Fatal(err)
		}
		if from = e.Name + "\x00"; !found {
			break
		} else if len(e.Value) > 0 {
			entries = append(entries, e)
		}
	}
	return entries
}

func inOrder(values map[string][]byte) (entries []Entry) {
	for _, name := range slices.Sorted(maps.Keys(values)) {
		entries = append(entries, Entry{name, values[name]})
	}
	return entries
}

// Each step is made by a fresh gateway, so merges are carried on from their stored form.
func TestASetMatchesAMap(t *testing.T) {
	rng, s := rand.New(rand.NewPCG(1, 2)), newShelf()
	var set Set
	model, mostRuns, resumed := map[string][]byte{}, 0, false
	for step := range 150 {
		batch := map[string][]byte{}
		for range 1 + rng.IntN([]int{3, 40, 2000}[step%3]) {
			name := fmt.Sprintf("%d/%x", rng.IntN(30), rng.IntN(3000))
			if batch[name] = nil; rng.IntN(4) > 0 {
				batch[name] = fmt.Appendf(nil, "%060d", rng.Uint64())
			}
		}
		next, err := s.pages().Add(t.Context(), set, inOrder(batch))
		if err != nil {
			t.Fatal(err)
		}
		if set.Merging() { // beside the adding
			progress, err := s.pages().Advance(t.Context(), set)
			if err != nil {
				t.Fatal(err)
			}
			next = next.With(progress).With(progress)
		}
		set = s.publish(t, next)
		mostRuns, resumed = max(mostRuns, len(set.runs)), resumed || set.Merging() && set.merges[0].run.height == maxHeight
		maps.Copy(model, batch)
		maps.DeleteFunc(model, func(_ string, value []byte) bool { return value == nil })
		if step%15 != 14 {
			continue
		}
		all := inOrder(model)
		for _, r := range [][2]int{{0, len(all) + 1}, {rng.IntN(len(all)), 1 + rng.IntN(500)}} {
			skips := func(string, string) bool { return rand.IntN(2) == 0 } // a wrong plan must change nothing
			got := live(t, s.pages().Scan(set.Runs(), Plan{Entries: r[1], Skips: skips}), all[r[0]].Name, r[1])
			if !slices.EqualFunc(got, all[r[0]:min(len(all), r[0]+r[1])], func(a, b Entry) bool { return a.Name == b.Name && bytes.Equal(a.Value, b.Value) }) {
				t.Fatalf("step %d: %d entries from number %d differ", step, r[1], r[0])
			}
		}
	}
	if mostRuns > 12 || !resumed {
		t.Fatalf("up to %d runs; a long merge was carried on: %v", mostRuns, resumed)
	}
}

func folders(t *testing.T, s *shelf, count, each int) Set {
	t.Helper()
	i := 0
	set, err := s.pages().Write(t.Context(), func(context.Context, string) (Entry, bool, error) {
		i++
		return Entry{fmt.Sprintf("%04d/secret-%06d.jpg", (i-1)/each, i), make([]byte, 34)}, i <= count*each, nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return s.publish(t, set)
}

func TestAPageCostsAboutAPage(t *testing.T) {
	s := newShelf()
	set := folders(t, s, 100, 2000)
	if got := live(t, s.pages().Scan(set.Runs(), Plan{Entries: 100}), "0050/", 100); len(got) != 100 || s.calls > 4 || s.fetched > 32<<10 {
		t.Errorf("%d entries took %d calls and %d bytes", len(got), s.calls, s.fetched)
	}

	scan := s.pages().Scan(set.Runs(), Plan{Entries: 1000, Skips: func(first, limit string) bool {
		return len(first) >= 5 && strings.HasPrefix(limit, first[:5])
	}})
	for folder := range 100 {
		if got := live(t, scan, fmt.Sprintf("%04d/", folder), 1); got[0].Name != fmt.Sprintf("%04d/secret-%06d.jpg", folder, folder*2000+1) {
			t.Fatalf("folder %d starts with %s", folder, got[0].Name)
		}
	}
	if s.calls > 20 || s.fetched > 100*8<<10 {
		t.Errorf("100 folders took %d calls and %d bytes", s.calls, s.fetched)
	}
	for _, pack := range s.packs {
		if bytes.Contains(pack, []byte("secret")) {
			t.Fatal("a pack shows a name")
		}
	}
}

func TestAChangedPackIsNotBelieved(t *testing.T) {
	s := newShelf()
	set := folders(t, s, 1, 500)
	for _, pack := range s.packs {
		pack[100]++
	}
	if _, _, err := s.pages().Scan(set.Runs(), Plan{}).Next(t.Context(), ""); !errors.Is(err, errAbsent) {
		t.Fatal(err)
	}
}

// A guest has the keys, and so can seal any pages. A walk of them must end, in order or with an error.
func TestMalformedPagesEndAWalk(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 4))
	word := func() string { return "abcd"[rng.IntN(4):][:rng.IntN(2)] + "xyz"[rng.IntN(3):] }
	for range 2000 {
		s := newShelf()
		w := &packWriter{Pages: s.pages()}
		var refs []storedRef
		for range 5 {
			var p page
			for range rng.IntN(3) {
				if p.Entries = append(p.Entries, storedEntry{Shared: uint16(rng.IntN(8) / 6), Rest: word()}); len(refs) > 0 {
					child := refs[rng.IntN(len(refs))]
					child.First = word()
					p.Children = append(p.Children, child)
				}
			}
			refs = append(refs, w.add("", p).stored())
		}
		w.Store(t.Context(), w.pack)
		scan := s.pages().Scan([]Run{{Count: 1, height: rng.IntN(maxHeight + 1), root: refs[4].in(snapshot.HashOf(w.pack))}}, Plan{Entries: 200})
		for from := ""; ; {
			e, found, err := scan.Next(t.Context(), from)
			if err != nil && !errors.Is(err, ErrDamaged) || found && e.Name < from {
				t.Fatalf("%q after %q: %v", e.Name, from, err)
			}
			if from = e.Name + "\x00"; !found {
				break
			}
		}
	}
}

func TestAPileMatchesAMap(t *testing.T) {
	t.Parallel()
	rng, like, dir := rand.New(rand.NewPCG(3, 4)), *newShelf().pages(), t.TempDir()
	var pile Pile
	model := map[string][]byte{}
	for step := range 60 {
		batch := map[string][]byte{}
		for range 1 + rng.IntN([]int{3, 3000}[step%2]) {
			name := fmt.Sprintf("%x", rng.IntN(40_000))
			batch[name] = nil
			if rng.IntN(4) > 0 {
				batch[name] = fmt.Appendf(nil, "%060d", rng.Uint64())
			}
		}
		var err error
		if pile, err = pile.Add(t.Context(), like, dir, inOrder(batch)); err != nil {
			t.Fatal(err)
		}
		maps.Copy(model, batch)
	}
	maps.DeleteFunc(model, func(_ string, value []byte) bool { return value == nil })
	scan := &Scan{}
	scan.CoverWith(pile)
	same := func(a, b Entry) bool { return a.Name == b.Name && bytes.Equal(a.Value, b.Value) }
	if got := live(t, scan, "", len(model)+1); !slices.EqualFunc(got, inOrder(model), same) || len(pile.runs) > 20 {
		t.Fatalf("%d runs hold %d entries, of %d", len(pile.runs), len(got), len(model))
	}
}
