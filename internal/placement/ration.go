package placement

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
)

// Spare disk is rationed by kind of upload, because hosts see no names: only sizes, and how often each is read.
const (
	// Uploads fall in sizeKinds by size, each twice the last, from under smallest bytes upwards. Those that are
	// read far more than the rest have kinds of their own.
	sizeKinds, smallest = 16, 32 << 10
	// Kinds is the number of kinds.
	Kinds = 2 * sizeKinds
	// Lots cuts each kind into equal parts at random, so that a part of a kind can have one copy more.
	Lots = 64
	// MostSpares is how many spare copies a small upload has while its cooperative is Young. With two laptops in three
	// asleep, that leaves one in 650 without a copy awake.
	MostSpares = 13
	// run is how many consecutive blocks of a popular upload share a lot.
	run = 64

	// Each further copy saves about a third as many reads as the one before, if a third of the laptops sleep.
	// So it is worth as much as a copy of something copyCost doublings larger.
	copyCost = 1.6
	// A stripe's first row is worth as much as a copy of firstRowCost, which is less than a preview's third spare copy.
	// Each further row is rowCost doublings dearer.
	firstRowCost, rowCost = 6.5, 0.5
	// A large upload has at least one whole block.
	leastLarge = 1 << 20
	// lotSpread, in doublings, lets kinds of equal worth grow together.
	lotSpread = 0.25
	// Fewer than evidence reads say little.
	evidence = 10
	// Following the reads moves data, so it must save at least this share of the misses.
	gain = 0.15
	// A new ration spends up to aim of the budget, which leaves room for copies that are on their way out. It stands
	// while it spends no more than ceiling, and no less than slack below what a new one would.
	aim, ceiling, slack = 0.96, 0.97, 0.02
)

// Kind is a class of uploads that get the same number of spare copies, give or take one.
type Kind uint8

// KindOf is the kind of an upload of this size.
func KindOf(bytes int64) Kind {
	return Kind(min(bits.Len64(uint64(max(bytes, 0)/smallest)), sizeKinds-1))
}

// Popular is the kind of the uploads of the same size that are read far more than the rest.
func (k Kind) Popular() Kind { return k%sizeKinds + sizeKinds }

// Cost ranks spare copies by size alone: the higher, the fewer reads each byte saves. The first has level zero.
func (k Kind) Cost(level int) float64 { return float64(k%sizeKinds) + copyCost*float64(level) }

// RowCost ranks a stripe's rows among the spare copies.
func RowCost(row int) float64 { return firstRowCost + rowCost*float64(row) }

// Large reports whether such uploads have a whole block.
func (k Kind) Large() bool { return k%sizeKinds >= KindOf(leastLarge) }

// Cell is one lot of one kind. It is below Kinds × Lots.
type Cell uint16

// CellOf returns a block's cell, which decides how many spare copies it gets.
// A restore needs all of its blocks, so a volume's uploads share a lot. A popular
// one is read in parts, and may be too large for the budget, so it is cut up. Its first run stays in the volume's
// lot, so that becoming popular moves no copies by itself.
func CellOf(kind Kind, volume uint16, seq uint32) Cell {
	const stride = 27 // odd, so that a long upload visits every lot in turn
	lot := uint32(volume)
	if kind == kind.Popular() {
		lot += seq / run * stride
	}
	return Cell(kind)*Lots + Cell(lot%Lots)
}

// Stock is what some volumes hold, counting one copy, and how it is read.
type Stock struct {
	Bytes  map[Cell]int64 `cbor:"1,keyasint,omitempty"`
	Reads  map[Kind]int64 `cbor:"2,keyasint,omitempty"`
	Budget int64          `cbor:"3,keyasint,omitempty"` // bytes of spare copies that this data pays for
	// Keys 4 and 5 are retired.

	// Striped is the bytes of slices. They are in no cell, and their rows are not rationed.
	Striped int64 `cbor:"6,keyasint,omitempty"`
	// Lavish is a further budget, which only small uploads may spend, on up to MostSpares copies. See Young.
	Lavish int64 `cbor:"7,keyasint,omitempty"`
}

// Add adds another stock to s, or with a sign of -1 takes it off.
func (s *Stock) Add(other Stock, sign int64) {
	if s.Bytes == nil {
		s.Bytes, s.Reads = map[Cell]int64{}, map[Kind]int64{}
	}
	for cell, bytes := range other.Bytes {
		s.Bytes[cell] += sign * bytes
	}
	for kind, reads := range other.Reads {
		s.Reads[kind] += sign * reads
	}
	s.Budget += sign * other.Budget
	s.Striped += sign * other.Striped
	s.Lavish += sign * other.Lavish
}

// Most is what a ration may spend on the stock.
func (s Stock) Most() int64 { return s.Budget + s.Lavish }

// Ration says how many spare copies each cell has. The zero value gives none.
type Ration struct {
	Steps [Kinds]uint16 `cbor:"1,keyasint"` // one for each lot and copy, in the order of the copies
	Boost [Kinds]int8   `cbor:"2,keyasint"` // doublings by which reads have changed each kind's worth
	// Keys 3 and 4 are retired.
}

// Spares is how many spare copies a cell's blocks have, on that many of a plan's first spare hosts.
func (r Ration) Spares(c Cell) int {
	return min((int(r.Steps[c/Lots])+Lots-1-int(c%Lots))/Lots, MostSpares)
}

// Favours reports whether a kind is of popular uploads that are read at least four times as often as the average.
func (r Ration) Favours(k Kind) bool { return k == k.Popular() && r.Boost[k] >= 2 }

// Spend is the bytes of spare copies that a stock has under the ration.
func (r Ration) Spend(s Stock) (bytes int64) {
	for cell, held := range s.Bytes {
		bytes += held * int64(r.Spares(cell))
	}
	return bytes
}

// Next is the ration to follow r, for a stock in a cooperative of so many homes. It never spends more than
// the budget. Every change moves data, so it is r itself while that is nearly as good.
func (r Ration) Next(s Stock, homes int) Ration {
	// The first upload to become popular is the most read. Those that follow must not inherit its boost.
	boost, kept := r.boost(s), r.Boost
	for kind := sizeKinds; kind < Kinds; kind++ {
		kept[kind] = min(kept[kind], max(boost[kind], 0))
	}
	next := fill(s, homes, kept)
	if boost != kept {
		if other := fill(s, homes, boost); other.beats(next, s) {
			return other
		}
	}
	spent, due, budget := float64(r.Spend(s)), float64(next.Spend(s)), float64(s.Most())
	leavesRowsRoom := s.Striped == 0 || spent <= due+2*slack*budget
	fitsHosts := int(slices.Max(r.Steps[:])) <= s.spareHosts(homes)*Lots
	if spent > 0 && spent <= ceiling*budget && spent >= due-slack*budget && leavesRowsRoom && fitsHosts {
		return r
	}
	return next
}

func (s Stock) spareHosts(homes int) int {
	if s.Lavish > 0 {
		return min(max(homes-Copies, 0), MostSpares)
	}
	return min(max(homes-Copies, 0), Spares)
}

// missed is the share of a cell's misses that the ration leaves.
func (r Ration) missed(c Cell) float64 { return math.Exp2(-copyCost * float64(r.Spares(c))) }

// beats reports whether the reads so far show that r would have saved a share gain of the other's misses, even
// if chance has favoured r.
func (r Ration) beats(other Ration, s Stock) bool {
	var bytes, missed, missedByOther [Kinds]float64
	for cell := range Cell(Kinds * Lots) {
		kind, held := cell/Lots, float64(s.Bytes[cell])
		bytes[kind] += held
		missed[kind] += held * r.missed(cell)
		missedByOther[kind] += held * other.missed(cell)
	}
	var saved, all float64
	for kind := range Kind(Kinds) {
		if bytes[kind] <= 0 {
			continue
		}
		reads, share := float64(s.Reads[kind]), (missedByOther[kind]-missed[kind])/bytes[kind]
		saved += share*reads - math.Abs(share)*2*math.Sqrt(reads+evidence) // two standard deviations
		all += reads * missedByOther[kind] / bytes[kind]
	}
	return saved > gain*all
}

// step gives one cell one more spare copy.
type step struct {
	cell Cell
	cost float64
}

// steps lists all that a ration with r's boost could give, the cheapest first. Empty cells are among them, so that
// new uploads need no new ration.
func (r Ration) steps(spareHosts int) []step {
	steps := make([]step, 0, Kinds*Lots*spareHosts)
	for cell := range Cell(Kinds * Lots) {
		kind, levels := Kind(cell/Lots), spareHosts
		if kind.Large() {
			levels = min(levels, Spares)
		}
		boost, spread := float64(r.Boost[kind]), lotSpread*float64(cell%Lots)/Lots
		for level := range levels {
			steps = append(steps, step{cell, kind.Cost(level) - boost + spread})
		}
	}
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.cost, b.cost) })
	return steps
}

// fill spends the budget on the steps that cost least. Small and popular uploads may have all of it. The other large
// ones get only what rows leave.
func fill(s Stock, homes int, boost [Kinds]int8) Ration {
	next := Ration{Boost: boost}
	left, lavish := int64(aim*float64(s.Budget)), int64(aim*float64(s.Lavish))
	rows := s.Striped * UsualRows / GroupSize
	// One huge upload that does not fit must not leave the rest of the budget unspent.
	var closed [Kinds]bool
	for _, step := range next.steps(s.spareHosts(homes)) {
		kind, bytes, room := Kind(step.cell/Lots), s.Bytes[step.cell], left
		if !kind.Large() {
			room += lavish
		} else if !next.Favours(kind) {
			room -= rows
		}
		twin := (kind + sizeKinds) % Kinds // popular uploads and the rest go together until reads part them
		closed[kind] = closed[kind] || closed[twin] && boost[kind] == boost[twin] || bytes > room
		switch {
		case closed[kind] && float64(left+lavish) <= slack/2*float64(s.Most()):
			return next
		case closed[kind]:
			continue
		case !kind.Large():
			free := min(bytes, lavish)
			lavish, bytes = lavish-free, bytes-free
		}
		next.Steps[kind]++
		left -= bytes
	}
	return next
}

// boost compares each kind's reads with its share, were every upload read as often as any other.
func (r Ration) boost(s Stock) [Kinds]int8 {
	var uploads [Kinds]float64
	var allUploads, allReads float64
	for cell, bytes := range s.Bytes {
		n := float64(bytes) / float64(int64(smallest*3/4)<<(cell/Lots%sizeKinds))
		uploads[cell/Lots] += n
		allUploads += n
	}
	for _, reads := range s.Reads {
		allReads += float64(reads)
	}
	boost, ratio := r.Boost, 1.0
	for kind, n := range uploads {
		if n <= 0 {
			continue
		}
		expected, read := allReads*n/allUploads, float64(s.Reads[Kind(kind)])
		// A kind with few reads is taken to be like the one before it.
		if ratio = (read + evidence) / (expected + evidence/ratio); read >= evidence {
			ratio = read / expected
		}
		doublings := math.Log2(ratio)
		if math.Abs(doublings-float64(boost[kind])) >= 1 {
			boost[kind] = int8(math.Round(doublings))
		}
	}
	return boost
}
