package placement

import (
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

func TestParityLeavesPreviewsThreeCopiesAndIsMadeOnlyAmongEnoughHomes(t *testing.T) {
	preview, pack := KindOf(150_000), KindOf(16<<20)
	s := Stock{Bytes: map[Cell]int64{}, Budget: 75 * Lots << 20}
	for lot := range uint16(Lots) {
		s.Bytes[CellOf(preview, lot, 0)] = 7 << 20
		s.Bytes[CellOf(pack, lot, 0)] = 93 << 20
	}
	r := Ration{}.Next(s, ParityHomes-1)
	if r.Cover[pack] > 0 {
		t.Errorf("too few homes cover %d lots", r.Cover[pack])
	}
	r = r.Next(s, ParityHomes)
	if r.Cover[pack] < Lots || meanSpares(r, 150_000) < 3 || meanSpares(r, 16<<20) > 0 || r.Spend(s) > s.Budget {
		t.Errorf("%+v", r)
	}
}

func TestPreviewsGetParityOnlyAfterTheirFirstSpareCopy(t *testing.T) {
	preview := KindOf(150_000)
	for percent, covered := range map[int64]uint8{75: 0, 100: 0, 160: Lots} {
		s := Stock{Bytes: map[Cell]int64{}, Budget: percent * Lots << 20}
		for lot := range uint16(Lots) {
			s.Bytes[CellOf(preview, lot, 0)] = 100 << 20
		}
		r := Ration{}.Next(s, ParityHomes)
		if r.Cover[preview] != covered || r.Spend(s) > s.Budget {
			t.Errorf("with %d%% to spend: %+v", percent, r)
		}
	}
}

func TestTheDepthOfGroupsDoesNotFlap(t *testing.T) {
	d := Depth(0).Next(800, 16384)
	if d != MaxDepth || d.Next(500, 16384) != d || Depth(8).Next(520, 16384) != 8 || d.Next(800, 100) != 2 {
		t.Errorf("the depth is %d", d)
	}
	for d := Depth(1); d <= MaxDepth; d++ {
		if g := d.Group(12345); g.Depth() != d || d.Group(g.Volume()) == g || GroupAt(g.Volume()) != g {
			t.Errorf("group %d at depth %d", g, d)
		}
	}
}
