package block

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"pgregory.net/rapid"
)

var alice, bob = secretOf("alice"), secretOf("bob")

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openStore(t testing.TB, dir string, capacity int64) *Store {
	t.Helper()
	s, err := OpenStore(StoreConfig{Dir: dir, Capacity: capacity})
	must(t, err)
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func testBlock(n, size int) Block {
	return Sign(alice, Ref{ID: ID{Upload: UploadID{byte(n)}, Seq: uint32(n)}, Volume: Volume(n * 37 % 200)}, 1, randomBytes(n, size))
}

func listing(t testing.TB, s *Store) (refs []Ref) {
	t.Helper()
	for info, err := range s.All() {
		must(t, err)
		refs = append(refs, info.Ref)
	}
	return refs
}

func flipLastByte(t testing.TB, path string) {
	t.Helper()
	raw, err := os.ReadFile(path)
	must(t, err)
	raw[len(raw)-1] ^= 1
	must(t, os.WriteFile(path, raw, 0o600))
}

func TestStoreAgreesWithAModel(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		const capacity = 60_000
		dir, model := t.TempDir(), map[Ref]Block{}
		s := openStore(t, dir, capacity)
		used := func() (sum int64) {
			for _, b := range model {
				sum += footprint(b.Size)
			}
			return sum
		}
		draw := func(r *rapid.T) Block { n := rapid.IntRange(0, 9).Draw(r, "n"); return testBlock(n, n*2000) }
		for range 8 {
			switch b := draw(r); rapid.IntRange(0, 5).Draw(r, "action") {
			case 0:
				must(t, s.Delete(b.Ref))
				delete(model, b.Ref)
			case 1:
				must(t, s.Close())
				if rapid.Bool().Draw(r, "lose catalogue") {
					must(t, os.RemoveAll(s.cataloguePath(shardOf(b.Volume))))
				}
				s = openStore(t, dir, capacity)
				<-s.swept
			default:
				_, held := model[b.Ref]
				fits, err := held || used()+footprint(b.Size) <= capacity, s.Put(b, alice.Key())
				if fits && err != nil || !fits && !errors.Is(err, ErrFull) {
					r.Fatalf("fits is %v, but put says %v", fits, err)
				}
				if fits {
					model[b.Ref] = b
				}
			}
			if _, taken := s.room(alice.Key()); s.Usage().Bytes != used() || taken != used() || len(listing(t, s)) != len(model) {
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
	s := openStore(t, t.TempDir(), 10*footprint(5000))
	var wg sync.WaitGroup
	for n := range 40 {
		wg.Go(func() { _ = s.Put(testBlock(n, 5000), alice.Key()) })
	}
	wg.Wait()
	if refs := listing(t, s); len(refs) != 10 || !slices.IsSortedFunc(refs, func(a, b Ref) int { return bytes.Compare(a.append(nil), b.append(nil)) }) {
		t.Fatalf("want 10 blocks in order, have %v", refs)
	}
}

func TestBlocksAreImmutable(t *testing.T) {
	s, b := openStore(t, t.TempDir(), testCapacity), testBlock(1, 100)
	must(t, s.Put(b, alice.Key()))
	for name, other := range map[string]Block{
		"other writer": Sign(bob, b.Ref, 9, b.Data),
		"other bytes":  Sign(alice, b.Ref, 9, []byte("other")),
	} {
		if err := s.Put(other, bob.Key()); !errors.Is(err, ErrConflict) {
			t.Errorf("%s: %v", name, err)
		}
	}
	forged := b
	forged.Generation++
	if err := s.Put(forged, alice.Key()); !errors.Is(err, ErrDamaged) {
		t.Errorf("forged header: %v", err)
	}
	flipLastByte(t, s.Path(b.Ref))
	if err := s.Put(Sign(bob, b.Ref, 9, b.Data), bob.Key()); !errors.Is(err, ErrConflict) {
		t.Errorf("damage let another writer take the name: %v", err)
	}
}

func TestGenerationOnlyRises(t *testing.T) {
	s, b := openStore(t, t.TempDir(), testCapacity), testBlock(1, 100)
	later := Sign(alice, b.Ref, 5, b.Data)
	must(t, s.Put(b, alice.Key()))
	if s.confirm(later.Header) == nil {
		t.Fatal("confirmed a generation that it does not hold")
	}
	must(t, s.Put(later, alice.Key()))
	must(t, s.Put(b, alice.Key()))
	must(t, s.DeleteBelow(b.Ref, 5))
	if held, err := s.List(b.Volume); err != nil || len(held) != 1 || held[0].Generation != 5 || s.Usage().Blocks != 1 {
		t.Fatalf("holds %v, %v", held, err)
	}
	must(t, s.DeleteBelow(b.Ref, 6))
	if s.Usage().Blocks != 0 {
		t.Fatal("garbage was kept")
	}
}

func TestFullStoreMendsADamagedBlock(t *testing.T) {
	s, b := openStore(t, t.TempDir(), footprint(100)), testBlock(1, 100)
	must(t, s.Put(b, alice.Key()))
	flipLastByte(t, s.Path(b.Ref))
	if _, err := s.Get(b.Ref); !errors.Is(err, ErrDamaged) || s.confirm(b.Header) == nil {
		t.Fatalf("damage went unnoticed: %v", err)
	}
	must(t, s.Put(b, alice.Key()))
	must(t, s.confirm(b.Header))
}

func TestPowerCutLeftoversAreNeverListed(t *testing.T) {
	dir := t.TempDir()
	s, good, torn, zeroed := openStore(t, dir, testCapacity), testBlock(0, 9000), testBlock(1, 9000), testBlock(6, 9000)
	for _, b := range []Block{good, torn, zeroed} {
		must(t, s.Put(b, alice.Key()))
	}
	must(t, s.Close())
	must(t, os.Truncate(s.cataloguePath(0), int64(recordSize/2)))
	must(t, os.Truncate(s.Path(torn.Ref), 4096))
	flipLastByte(t, s.Path(zeroed.Ref))
	must(t, os.WriteFile(filepath.Join(s.shardDir(0), ".DS_Store"), nil, 0o600))
	s = openStore(t, dir, testCapacity)
	if refs := listing(t, s); !slices.Equal(refs, []Ref{good.Ref}) || s.Usage().Blocks != 1 {
		t.Fatalf("lists %v", refs)
	}
	must(t, s.Put(zeroed, alice.Key()))
	must(t, s.Put(torn, alice.Key()))
	if s.Usage().Blocks != 3 {
		t.Fatalf("usage %+v", s.Usage())
	}
}

func TestFailedWriteLeavesNothingAndStopsOffers(t *testing.T) {
	if _, err := os.Stat("/dev/full"); err != nil {
		t.Skip("needs /dev/full")
	}
	s, b := openStore(t, t.TempDir(), testCapacity), testBlock(0, 100)
	<-s.swept
	must(t, s.prepare(0))
	must(t, os.Symlink("/dev/full", s.cataloguePath(0)))
	if err := s.Put(b, alice.Key()); !errors.Is(err, ErrFull) {
		t.Fatalf("put on a full disk: %v", err)
	}
	if free, _ := s.room(alice.Key()); free != 0 || s.has(b.Ref, 0) {
		t.Fatalf("offers %d bytes after a failed write", free)
	}
}

func FuzzDecoders(f *testing.F) {
	b := testBlock(3, 10)
	f.Add(b.append(nil))
	f.Add(Info{Ref: b.Ref}.appendRecord(nil))
	f.Add([]byte(b.String()))
	f.Fuzz(func(t *testing.T, in []byte) {
		var h Header
		if h.UnmarshalBinary(in) == nil && !bytes.Equal(h.append(nil), in) {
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
		must(t, s.Put(testBlock(n, 10), alice.Key()))
	}
	var errs []error
	for _, err := range s.All() {
		must(t, s.Close())
		errs = append(errs, err)
	}
	if len(errs) != 3 || errs[1] != nil || !errors.Is(errs[2], os.ErrClosed) {
		t.Fatal(errs)
	}
}
