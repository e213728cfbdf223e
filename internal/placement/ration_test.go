package placement

import (
	"math"
	"math/rand/v2"
	"testing"
)

// stockOf spreads uploads over volumes. Each pair is a size and a number of uploads.
func stockOf(random *rand.Rand, uploads ...[2]int64) Stock {
	s := Stock{Bytes: map[Cell]int64{}, Reads: map[Kind]int64{}}
	for _, u := range uploads {
		for range u[1] {
			s.Bytes[CellOf(KindOf(u[0]), uint16(random.Uint32()), 0)] += u[0]
			s.Budget += u[0] * 3 / 4
		}
	}
	return s
}

func meanSpares(r Ration, size int64) float64 { return float64(r.Steps[KindOf(size)]) / Lots }

func TestRationKeepsToItsBudgetAtAnyMix(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var r Ration
	for range 200 {
		s := stockOf(random, [2]int64{1 << random.IntN(32), random.Int64N(2000)}, [2]int64{1 << random.IntN(32), random.Int64N(20)}, [2]int64{1 << random.IntN(22), 500})
		s.Reads[Kind(random.IntN(Kinds))] = random.Int64N(1000)
		hosts := random.IntN(Spares + 1)
		if r = r.Next(s, hosts); r.Spend(s) > s.Budget {
			t.Fatalf("spends %d of %d", r.Spend(s), s.Budget)
		}
		for cell := range s.Bytes {
			if r.Spares(cell) > hosts {
				t.Fatalf("%d spare copies on %d hosts", r.Spares(cell), hosts)
			}
		}
		if r.Next(s, hosts) != r {
			t.Fatal("the ration changes though nothing else has")
		}
	}
}

func TestRationFavoursSmallUploadsUntilReadsSayOtherwise(t *testing.T) {
	const preview, photo, pack = 150_000, 3_000_000, 17_000_000
	s := stockOf(rand.New(rand.NewPCG(1, 2)), [2]int64{preview, 20_000}, [2]int64{photo, 350}, [2]int64{pack, 900}, [2]int64{2e9, 1})
	r := Ration{}.Next(s, Copies+Spares)
	if meanSpares(r, preview) < 4 || meanSpares(r, photo) < 1 || meanSpares(r, pack) > 0.1 || r.Spend(s) < s.Budget*9/10 {
		t.Errorf("by size: %v", r.Steps)
	}
	s.Reads = map[Kind]int64{KindOf(preview): 9000, KindOf(photo): 400, KindOf(pack): 200}
	if r.Next(s, Copies+Spares) != r {
		t.Error("reads that are roughly as expected moved copies")
	}
	s.Reads = map[Kind]int64{KindOf(pack): 10_000}
	if r = r.Next(s, Copies+Spares); meanSpares(r, pack) < 0.7 {
		t.Errorf("when only packs are read: %v", r.Steps)
	}
}

func TestOneHugeUploadLeavesTheBudgetToOthers(t *testing.T) {
	const preview, film = 150_000, 2_000_000_000
	s := stockOf(rand.New(rand.NewPCG(1, 2)), [2]int64{preview, 1000}, [2]int64{film, 1})
	s.Reads[KindOf(film)] = 1_000_000
	if r := (Ration{}).Next(s, Copies+Spares); meanSpares(r, preview) != Spares {
		t.Errorf("%v", r.Steps)
	}
}

// The store of workloads/busiest-close.json, whose budget is less than one copy of everything.
func TestAFilmThatIsReadMoreForEachByteOutranksPreviews(t *testing.T) {
	const preview, film = 150_000, 120_000_000
	s := stockOf(rand.New(rand.NewPCG(1, 2)), [2]int64{preview, 1500})
	popular := KindOf(film).Popular()
	for seq := range uint32(film >> 20) {
		s.Bytes[CellOf(popular, 0, seq)] += 1 << 20
	}
	s.Budget += film * 3 / 4
	r := Ration{}.Next(s, Copies+Spares)
	s.Reads = map[Kind]int64{KindOf(preview): 90, popular: 110}
	if r = r.Next(s, Copies+Spares); r.Steps[popular] < Lots {
		t.Errorf("%v", r.Steps)
	}
}

// Seldom-read kinds once traded their copies on the first few reads of an evening.
func TestChanceMovesNoCopies(t *testing.T) {
	sizes := [][2]int64{{100_000, 300}, {200_000, 300}, {1_500_000, 200}, {3_000_000, 400}, {5_000_000, 100}}
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 3))
		s := stockOf(random, sizes...)
		r := Ration{}.Next(s, Copies+Spares)
		for range 30 {
			for range 10 { // every upload is as likely as any other
				n := random.Int64N(1300)
				for _, kind := range sizes {
					if n -= kind[1]; n < 0 {
						s.Reads[KindOf(kind[0])]++
						break
					}
				}
			}
			if r.Next(s, Copies+Spares) != r {
				t.Fatalf("seed %d: %v moved copies", seed, s.Reads)
			}
		}
	}
}

// In a store that is read evenly, every upload passes the count for being popular sooner or later.
func TestBecomingPopularMovesNoCopiesByItself(t *testing.T) {
	const archive = 16_000_000
	random, kind := rand.New(rand.NewPCG(1, 4)), KindOf(archive)
	s := Stock{Bytes: map[Cell]int64{}, Reads: map[Kind]int64{kind: 800 * 11}, Budget: 600 * archive}
	volumes := random.Perm(1 << 14)[:800]
	for _, v := range volumes {
		s.Bytes[CellOf(kind, uint16(v), 0)] += archive
	}
	r := Ration{}.Next(s, Copies+Spares)
	for _, v := range volumes {
		from, to := CellOf(kind, uint16(v), 0), CellOf(kind.Popular(), uint16(v), 15)
		s.Bytes[from], s.Bytes[to] = s.Bytes[from]-archive, s.Bytes[to]+archive
		s.Reads[kind], s.Reads[kind.Popular()] = s.Reads[kind]-11, s.Reads[kind.Popular()]+13
		if r.Spares(from) != r.Spares(to) || r.Next(s, Copies+Spares) != r {
			t.Fatalf("copies moved at %v", s.Reads)
		}
	}
}

func TestRowsTakeNoCopyFromPreviewsAndOlderLargeUploadsGetWhatIsLeft(t *testing.T) {
	const preview, pack, homes = 150_000, 16 << 20, 300
	for _, store := range []struct{ previews, packs, striped, previewSpares, packSpares float64 }{
		{7, 0, 93, 5, 0}, {7, 93, 0, 5, 0.39}, {7, 46, 47, 5, 0.29}, {25, 25, 50, 2.88, 0},
	} {
		s := Stock{Bytes: map[Cell]int64{}, Striped: int64(store.striped) * Lots << 20, Budget: 75 * Lots << 20}
		for lot := range uint16(Lots) {
			s.Bytes[CellOf(KindOf(preview), lot, 0)] = int64(store.previews) << 20
			s.Bytes[CellOf(KindOf(pack), lot, 0)] = int64(store.packs) << 20
		}
		r := Ration{}.Next(s, homes)
		packsAmiss := store.packs > 0 && math.Abs(meanSpares(r, pack)-store.packSpares) > 0.02
		if math.Abs(meanSpares(r, preview)-store.previewSpares) > 0.02 || packsAmiss || r.Next(s, homes) != r {
			t.Errorf("in %+v previews have %.2f spare copies, and packs %.2f", store, meanSpares(r, preview), meanSpares(r, pack))
		}
	}
}

func TestOnlySmallUploadsSpendAnEmptyDiskAndTheyGiveItBack(t *testing.T) {
	const preview, pack, homes = 150_000, 16 << 20, 300
	s := stockOf(rand.New(rand.NewPCG(1, 2)), [2]int64{preview, 20_000}, [2]int64{pack, 200})
	s.Lavish = (MostSpares + 1) * preview * 20_000
	young := Ration{}.Next(s, homes)
	if meanSpares(young, preview) != MostSpares || meanSpares(young, pack) > 1.5 || young.Spend(s) > s.Most() {
		t.Errorf("%v", young.Steps)
	}
	s.Lavish = 0
	if grown := young.Next(s, homes); grown.Spend(s) > s.Budget {
		t.Errorf("%v", grown.Steps)
	}
}
