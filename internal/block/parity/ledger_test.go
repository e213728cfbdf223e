package parity

import (
	"maps"
	"math/bits"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/mesh/identity"
)

const period = 12 * time.Hour

// made is a ledger whose bearers do at once what it says.
type made struct {
	*Ledger
	t     *testing.T
	now   time.Time
	hosts []Host
	have  map[identity.Key]map[BatchID]Set
	full  identity.Key
	dark  bool // no block can be fetched
}

// newMade has covered 40 blocks in each of 16 volumes.
func newMade(t *testing.T) *made { return madeOf(t, 16, 40) }

func madeOf(t *testing.T, volumes block.Volume, blocks int) *made {
	m := &made{Ledger: NewLedger(period), t: t, now: time.Unix(1e9, 0), have: map[identity.Key]map[BatchID]Set{}}
	for i := range 6 {
		m.hosts = append(m.hosts, Host{Key: identity.Key{byte(i + 1)}})
		m.have[m.hosts[i].Key] = map[BatchID]Set{}
	}
	for v := range volumes {
		m.SetList(v, parts(v, blocks, block.MaxSize))
	}
	m.review(0)
	return m
}

// review returns how many stripes were made.
func (m *made) review(after time.Duration) (stripes int) {
	m.now = m.now.Add(after)
	m.SetCircle(slices.Clone(m.hosts))
	for {
		for _, host := range m.hosts {
			m.Heard(host.Key, maps.Clone(m.have[host.Key]), host.Key == m.full)
		}
		m.Review(m.now)
		for host, drop := range m.Surplus() {
			for id, set := range drop {
				m.have[host][id] &^= set
			}
		}
		tasks := m.Tasks(1<<30, nil, func(block.Volume) bool { return !m.dark })
		if len(tasks) == 0 {
			return stripes
		}
		for _, task := range tasks {
			for _, row := range task.Rows {
				m.have[task.Batch.Bearers[row]][task.of.id] |= 1 << task.Index
			}
		}
		stripes += len(tasks)
	}
}

func (m *made) want(when string, after time.Duration, stripes int) {
	m.t.Helper()
	if got := m.review(after); got != stripes {
		m.t.Fatalf("%s, %d stripes were made, want %d", when, got, stripes)
	}
}

func TestAFewNewBlocksWaitForTheRoundAndThenBorrowPartners(t *testing.T) {
	m := newMade(t)
	m.SetList(20, parts(20, 3, block.MaxSize))
	m.want("at once", time.Hour, 0)
	m.want("in the next round", period, 4)
	m.want("in the one after", period, 0)
}

func TestARoundWaitsForItsBearersButNotForEver(t *testing.T) {
	m := newMade(t)
	m.hosts[1].Asleep = true
	for v := block.Volume(20); v < 28; v++ {
		m.SetList(v, parts(v, 10, block.MaxSize))
	}
	m.want("at first", 0, 0)
	m.want("after a night", period, 0)
	m.want("after two days", bearerPatience*period, 10)
}

func TestABearerIsReplacedOnlyOnceItsRowsAreLost(t *testing.T) {
	m := newMade(t)
	m.full = m.hosts[0].Key
	m.hosts[1].Gone, m.hosts[1].Asleep = true, true
	m.want("with one full and one on holiday", period, 0)
	clear(m.have[m.full])
	m.want("once the full one has dropped its rows", 0, 80)
	m.hosts = slices.Delete(m.hosts, 2, 3)
	m.hosts[1].Gone, m.hosts[1].Asleep = false, false
	m.want("once one has left", 0, 80)
}

func TestTheStripeOfALostBlockOutlastsEveryRound(t *testing.T) {
	m := newMade(t)
	stripe := m.batches[0].Stripes[0]
	lost, deleted := stripe.Parts[0], stripe.Parts[1]
	for _, part := range []Part{lost, deleted} {
		m.SetList(part.Ref.Volume, slices.DeleteFunc(m.List(part.Ref.Volume), func(p Part) bool { return p == part }))
	}
	m.Release(deleted)
	m.hosts = m.hosts[1:]
	m.SetList(20, parts(20, 200, block.MaxSize))
	m.review(period)
	if departed := m.Departed(); len(departed) != 1 || departed[lost.Ref.Volume][0] != lost {
		t.Fatalf("%v are to be asked about", departed)
	}
	m.Lose(lost)
	m.review(period)
	if revivals := m.Revivals(1); len(revivals) != 1 || !m.have[m.hosts[0].Key][revivals[0].Batch].Has(revivals[0].Index) {
		t.Fatalf("the revivals are %v", revivals)
	}
}

// fewestRows is how many rows the bearers have for the listed block that has fewest.
func (m *made) fewestRows() int {
	rows := map[Part]int{}
	for _, e := range m.batches {
		for i, s := range e.Stripes {
			lacks := func(bearer identity.Key) bool { return !m.have[bearer][e.id].Has(i) }
			for _, part := range s.Parts {
				rows[part] = max(rows[part], len(slices.DeleteFunc(slices.Clone(e.Bearers), lacks)))
			}
		}
	}
	fewest := MaxRows
	for _, list := range m.lists {
		for _, part := range list {
			fewest = min(fewest, rows[part])
		}
	}
	return fewest
}

func TestVolumesThatComeOneByOneEndWithAsManyRows(t *testing.T) {
	for first := range block.Volume(32) {
		for _, step := range []block.Volume{1, 32} {
			m := madeOf(t, first, 2)
			for v := first; v < 32; v++ {
				m.SetList(v, parts(v, 2, block.MaxSize))
				if v%step == step-1 {
					m.review(time.Second)
				}
			}
			if m.fewestRows() < MaxRows-1 {
				t.Errorf("with %d volumes first, and then steps of %d, a block has %d rows", first, step, m.fewestRows())
			}
		}
	}
}

// interrupted has had a block of every other stripe deleted, and cannot make the new stripes yet.
func interrupted(t *testing.T) *made {
	m := newMade(t)
	deleted := m.List(0)
	m.SetList(0, nil)
	for _, part := range deleted {
		m.Release(part)
	}
	m.dark = true
	m.want("while no block can be had", period, 0)
	return m
}

func TestABlockKeepsItsRowsUntilItHasNewOnes(t *testing.T) {
	m := interrupted(t)
	m.hosts = m.hosts[1:] // which calls for another round
	m.review(period)
	if m.fewestRows() < MaxRows-1 {
		t.Fatalf("before its new stripe is made, a block has %d rows", m.fewestRows())
	}
	m.dark = false
	stripes := m.review(0)
	rows := 0
	for _, set := range m.have[m.hosts[0].Key] {
		rows += bits.OnesCount64(uint64(set))
	}
	if m.fewestRows() < MaxRows || rows != stripes {
		t.Errorf("afterwards a block has %d rows, and a bearer has %d for %d stripes", m.fewestRows(), rows, stripes)
	}
}

func TestABlockThatIsLostBetweenTwoStripesIsRebuiltFromTheOld(t *testing.T) {
	m := interrupted(t)
	lost := m.batches[0].Stripes[0].Parts[0]
	m.SetList(lost.Ref.Volume, slices.DeleteFunc(m.List(lost.Ref.Volume), func(p Part) bool { return p == lost }))
	m.review(period)
	m.Departed()
	m.Lose(lost)
	m.SetList(20, parts(20, 200, block.MaxSize))
	m.review(period)
	if revivals := m.Revivals(1); len(revivals) != 1 || !m.have[m.hosts[0].Key][revivals[0].Batch].Has(revivals[0].Index) {
		t.Fatalf("the revivals are %v", revivals)
	}
}
