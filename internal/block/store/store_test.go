package store

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/fixture"
)

func openStore(t testing.TB, dir string, capacity int64) *Store {
	t.Helper()
	s, err := Open(Config{Dir: dir, Capacity: capacity})
	fixture.Must(t, err)
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func refsOf(t testing.TB, s *Store) (refs []block.Ref) {
	t.Helper()
	for info, err := range s.All() {
		fixture.Must(t, err)
		refs = append(refs, info.Ref)
	}
	return refs
}

func TestStoreAgreesWithAModel(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		const capacity = 60_000
		dir, model := t.TempDir(), map[block.Ref]block.Block{}
		s := openStore(t, dir, capacity)
		used := func() (sum int64) {
			for _, b := range model {
				sum += Footprint(b.Size)
			}
			return sum
		}
		draw := func(r *rapid.T) block.Block {
			n := rapid.IntRange(0, 9).Draw(r, "n")
			return fixture.TestBlock(n, n*2000)
		}
		for range 8 {
			switch b := draw(r); rapid.IntRange(0, 5).Draw(r, "action") {
			case 0:
				fixture.Must(t, s.Delete(b.Ref))
				delete(model, b.Ref)
			case 1:
				fixture.Must(t, s.Close())
				if rapid.Bool().Draw(r, "lose catalogue") {
					fixture.Must(t, os.RemoveAll(s.cataloguePath(shardOf(b.Volume))))
				}
				s = openStore(t, dir, capacity)
				<-s.swept
			default:
				_, held := model[b.Ref]
				fits, err := held || used()+Footprint(b.Size) <= capacity, s.Put(b, fixture.Alice.Key())
				if fits && err != nil || !fits && !errors.Is(err, block.ErrFull) {
					r.Fatalf("fits is %v, but put says %v", fits, err)
				}
				if fits {
					model[b.Ref] = b
				}
			}
			usage := s.Usage()
			if taken := s.Room(fixture.Alice.Key()).Taken; usage.Bytes != used() || taken != used() || len(refsOf(t, s)) != len(model) {
				r.Fatalf("usage %+v, model %d bytes in %d blocks", s.Usage(), used(), len(model))
			}
		}
		for ref, want := range model {
			if got, err := s.Get(ref); err != nil || got.Header != want.Header || !bytes.Equal(got.Data, want.Data) {
				r.Fatalf("get %s: %v", ref, err)
			}
		}
	})
}

func TestConcurrentPutsStayWithinCapacity(t *testing.T) {
	s := openStore(t, t.TempDir(), 10*Footprint(5000))
	var wg sync.WaitGroup
	for n := range 40 {
		wg.Go(func() { _ = s.Put(fixture.TestBlock(n, 5000), fixture.Alice.Key()) })
	}
	wg.Wait()
	if refs := refsOf(t, s); len(refs) != 10 || !slices.IsSortedFunc(refs, func(a, b block.Ref) int { return bytes.Compare(a.Append(nil), b.Append(nil)) }) {
		t.Fatalf("want 10 blocks in order, have %v", refs)
	}
}

func TestBlocksAreImmutable(t *testing.T) {
	s, b := openStore(t, t.TempDir(), 1<<30), fixture.TestBlock(1, 100)
	fixture.Must(t, s.Put(b, fixture.Alice.Key()))
	for name, other := range map[string]block.Block{
		"other writer": block.Sign(fixture.Bob, b.Ref, 9, b.Data),
		"other bytes":  block.Sign(fixture.Alice, b.Ref, 9, []byte("other")),
	} {
		if err := s.Put(other, fixture.Bob.Key()); !errors.Is(err, block.ErrConflict) {
			t.Errorf("%s: %v", name, err)
		}
	}
	forged := b
	forged.Generation++
	if err := s.Put(forged, fixture.Alice.Key()); !errors.Is(err, block.ErrDamaged) {
		t.Errorf("forged header: %v", err)
	}
	fixture.FlipLastByte(t, s.Path(b.Ref))
	if err := s.Put(block.Sign(fixture.Bob, b.Ref, 9, b.Data), fixture.Bob.Key()); !errors.Is(err, block.ErrConflict) {
		t.Errorf("damage let another writer take the name: %v", err)
	}
}

func TestGenerationOnlyRises(t *testing.T) {
	s, b := openStore(t, t.TempDir(), 1<<30), fixture.TestBlock(1, 100)
	later := block.Sign(fixture.Alice, b.Ref, 5, b.Data)
	fixture.Must(t, s.Put(b, fixture.Alice.Key()))
	if s.Confirm(later.Header) == nil {
		t.Fatal("confirmed a generation that it does not hold")
	}
	fixture.Must(t, s.Put(later, fixture.Alice.Key()))
	fixture.Must(t, s.Put(b, fixture.Alice.Key()))
	fixture.Must(t, s.DeleteBelow(b.Ref, 5))
	if held, err := s.List(b.Volume); err != nil || len(held) != 1 || held[0].Generation != 5 || s.Usage().Blocks != 1 {
		t.Fatalf("holds %v, %v", held, err)
	}
	fixture.Must(t, s.DeleteBelow(b.Ref, 6))
	if s.Usage().Blocks != 0 {
		t.Fatal("garbage was kept")
	}
}

func TestFullStoreMendsADamagedBlock(t *testing.T) {
	s, b := openStore(t, t.TempDir(), Footprint(100)), fixture.TestBlock(1, 100)
	fixture.Must(t, s.Put(b, fixture.Alice.Key()))
	fixture.FlipLastByte(t, s.Path(b.Ref))
	if _, err := s.Get(b.Ref); !errors.Is(err, block.ErrDamaged) || s.Confirm(b.Header) == nil {
		t.Fatalf("damage went unnoticed: %v", err)
	}
	fixture.Must(t, s.Put(b, fixture.Alice.Key()))
	fixture.Must(t, s.Confirm(b.Header))
}

func TestPowerCutLeftoversAreNeverListed(t *testing.T) {
	dir := t.TempDir()
	s, good, torn, zeroed := openStore(t, dir, 1<<30), fixture.TestBlock(0, 9000), fixture.TestBlock(1, 9000), fixture.TestBlock(6, 9000)
	for _, b := range []block.Block{good, torn, zeroed} {
		fixture.Must(t, s.Put(b, fixture.Alice.Key()))
	}
	fixture.Must(t, s.Close())
	fixture.Must(t, os.Truncate(s.cataloguePath(0), int64(recordSize/2)))
	fixture.Must(t, os.Truncate(s.Path(torn.Ref), 4096))
	fixture.FlipLastByte(t, s.Path(zeroed.Ref))
	fixture.Must(t, os.WriteFile(filepath.Join(s.shardDir(0), ".DS_Store"), nil, 0o600))
	s = openStore(t, dir, 1<<30)
	if refs := refsOf(t, s); !slices.Equal(refs, []block.Ref{good.Ref}) || s.Usage().Blocks != 1 {
		t.Fatalf("lists %v", refs)
	}
	fixture.Must(t, s.Put(zeroed, fixture.Alice.Key()))
	fixture.Must(t, s.Put(torn, fixture.Alice.Key()))
	if s.Usage().Blocks != 3 {
		t.Fatalf("usage %+v", s.Usage())
	}
}

func TestFailedWriteLeavesNothingAndStopsOffers(t *testing.T) {
	if _, err := os.Stat("/dev/full"); err != nil || runtime.GOOS == "windows" { // Wine shows it, but makes no link to it
		t.Skip("needs /dev/full")
	}
	s, b := openStore(t, t.TempDir(), 1<<30), fixture.TestBlock(0, 100)
	<-s.swept
	fixture.Must(t, s.makeShard(0))
	fixture.Must(t, os.Symlink("/dev/full", s.cataloguePath(0)))
	if err := s.Put(b, fixture.Alice.Key()); !errors.Is(err, block.ErrFull) {
		t.Fatalf("put on a full disk: %v", err)
	}
	if free := s.Room(fixture.Alice.Key()).Free; free != 0 || s.Has(b.Ref, 0) {
		t.Fatalf("offers %d bytes after a failed write", free)
	}
}

func FuzzDecoders(f *testing.F) {
	b := fixture.TestBlock(3, 10)
	f.Add(b.Append(nil))
	f.Add(Info{Ref: b.Ref}.appendRecord(nil))
	f.Add([]byte(b.String()))
	f.Fuzz(func(t *testing.T, in []byte) {
		var h block.Header
		if h.UnmarshalBinary(in) == nil && !bytes.Equal(h.Append(nil), in) {
			t.Fatal("a header has two encodings")
		}
		if info, ok := decodeRecord(in); ok && !bytes.Equal(info.appendRecord(nil), in) {
			t.Fatal("a record has two encodings")
		}
		if ref, ok := parseRef(string(in)); ok && ref.String() != string(in) {
			t.Fatal("a block has two names")
		}
	})
}

func TestAListingEndsWithOneErrorAtClose(t *testing.T) {
	s := openStore(t, t.TempDir(), 1<<30)
	for n := range 3 { // in shards 0 and 1
		fixture.Must(t, s.Put(fixture.TestBlock(n, 10), fixture.Alice.Key()))
	}
	var errs []error
	for _, err := range s.All() {
		fixture.Must(t, s.Close())
		errs = append(errs, err)
	}
	if len(errs) != 3 || errs[1] != nil || !errors.Is(errs[2], os.ErrClosed) {
		t.Fatal(errs)
	}
}

func TestRotInAHeadersTailIsFoundAndMended(t *testing.T) {
	s, err := Open(Config{Dir: t.TempDir(), Capacity: 1 << 20})
	fixture.Must(t, err)
	defer s.Close()
	b := fixture.TestBlock(1, 100)
	for fromEnd := 1; fromEnd <= block.TailSize; fromEnd += 19 {
		fixture.Must(t, s.Put(b, b.Writer))
		got, err := s.Get(b.Ref)
		if err != nil || got.Header != b.Header || !got.Final() {
			t.Fatalf("%+v, %v", got.Header, err)
		}
		raw, _ := os.ReadFile(s.Path(b.Ref))
		raw[len(raw)-fromEnd] ^= 1
		fixture.Must(t, os.WriteFile(s.Path(b.Ref), raw, 0o600))
		if _, err := s.Get(b.Ref); !errors.Is(err, block.ErrDamaged) {
			t.Errorf("with rot %d bytes from the end: %v", fromEnd, err)
		}
	}
}
