package parity

import (
	"maps"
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
}

// newMade has covered 40 blocks in each of 16 volumes.
func newMade(t *testing.T) *made {
	m := &made{Ledger: NewLedger(period), t: t, now: time.Unix(1e9, 0), have: map[identity.Key]map[BatchID]Set{}}
	for i := range 6 {
		m.hosts = append(m.hosts, Host{Key: identity.Key{byte(i + 1)}})
		m.have[m.hosts[i].Key] = map[BatchID]Set{}
	}
	for v := range block.Volume(16) {
		m.SetList(v, parts(v, 40, block.MaxSize))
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
		tasks := m.Tasks(1<<30, nil, func(block.Volume) bool { return true })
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
