package repair

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/fade"
	"keyroute.example/keyroute/internal/repair/queue"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// rateMemory is the time over which a rate is averaged. After a longer pause the average starts afresh.
	rateMemory = 30 * time.Second
	// firstBlockTime is how long the first bytes after a pause are taken to have been under way.
	firstBlockTime = 2 * time.Second
	// rateWarmUp is how long a flow has no rate. At first it depends on which host got its orders in first.
	rateWarmUp = 10 * time.Second
)

// Progress is what repair has left to do on one host.
type Progress struct {
	FetchBlocks   int64          `json:"fetch_blocks"` // that this host lacks and is fetching
	FetchBytes    int64          `json:"fetch_bytes"`
	HandoffBlocks int64          `json:"hand_on_blocks"` // that it holds until others have them
	HandoffBytes  int64          `json:"hand_on_bytes"`
	Damaged       int            `json:"damaged"`     // blocks here that await a good copy
	Forked        int            `json:"forked"`      // blocks that it cannot hand off, as their writer gave other hosts other bytes
	Contested     int            `json:"contested"`   // more such blocks, which hold up its retirement, as their writer has been revoked
	Uncollected   int64          `json:"uncollected"` // partitions that have long been unable to say what is garbage
	SendRate      float64        `json:"send_bytes_per_s"`
	ReceiveRate   float64        `json:"receive_bytes_per_s"`
	Gone          []identity.Key `json:"gone"`     // in the whole cooperative
	Resigned      []identity.Key `json:"resigned"` // those of them whose disks do not work, by their own word
	Liars         []identity.Key `json:"liars"`    // hosts that failed this host's challenges
	Short         Shortfall      `json:"short"`
}

// Progress is cheap: it reads no disk and calls nobody.
func (s *Service) Progress() Progress {
	p := Progress{
		Damaged: len(s.stock.damage()), SendRate: s.meters.sent.rate(), ReceiveRate: s.meters.received.rate(),
		Gone: slices.SortedFunc(maps.Keys(s.court.Gone()), identity.Key.Compare), Resigned: s.court.Resigned(), Liars: s.liars.list(),
		Short: s.shortfall(), Uncollected: s.collector.Uncollected(),
	}
	p.FetchBlocks, p.FetchBytes = s.fetcher.left()
	s.handingOff.mu.Lock()
	defer s.handingOff.mu.Unlock()
	for _, dispensable := range s.handingOff.forked {
		if dispensable {
			p.Forked++
		} else {
			p.Contested++
		}
	}
	for _, held := range s.handingOff.surplus {
		p.HandoffBlocks, p.HandoffBytes = p.HandoffBlocks+int64(held.blocks), p.HandoffBytes+held.bytes
	}
	return p
}

// Holds reports whether this host's copy of a block looks whole, and is not known to be damaged. It reads only the header,
// unless that or the file's length is wrong: the block is then marked to be mended.
func (s *Service) Holds(ref block.Ref) bool {
	if s.stock.isDamaged(ref) {
		return false
	}
	h, err := s.cfg.Store.Header(ref)
	if err == nil && s.cfg.Store.Has(ref, h.Size) {
		return true
	}
	if !errors.Is(err, block.ErrNotHeld) {
		_, err = s.read(ref)
	}
	return err == nil
}

// Remaining counts the blocks on the disk that anyone may still need from it: all but those that are garbage or
// forked, and the unreadable ones that three other homes have. Any other leaves the disk only once three other hosts
// have it. It fails unless the disk works, and is the only one that has held blocks.
func (s *Service) Remaining() (blocks, bytes int64, err error) {
	if err := s.trustDisk(); err != nil {
		return 0, 0, err
	}
	var unreadable []store.Info
	good := map[block.Volume]int{}
	for info, err := range s.cfg.Store.All() {
		if err != nil {
			return 0, 0, err
		}
		s.handingOff.mu.Lock()
		garbage := s.handingOff.garbage[info.Volume].Has(info.ID, info.Generation) || s.handingOff.forked[info.Ref]
		s.handingOff.mu.Unlock()
		if s.stock.isDamaged(info.Ref) {
			_, _ = s.read(info.Ref) // to be sure
		}
		switch {
		case garbage:
		case s.stock.isDamaged(info.Ref):
			unreadable = append(unreadable, info)
		default:
			blocks, bytes = blocks+1, bytes+int64(info.Size)
			good[info.Volume]++
		}
	}
	for v, n := range good {
		if s.retiring() && s.stock.hasGrown(v, n) { // files that can be read again would wait for the next census
			s.schedule.soon(v)
		}
	}
	for _, ref := range s.cfg.Store.Unlisted() {
		unreadable = append(unreadable, store.Info{Ref: ref})
	}
	needed, err := s.stillNeeded(unreadable)
	if err != nil {
		return 0, 0, err
	}
	for _, info := range needed {
		blocks, bytes = blocks+1, bytes+int64(info.Size)
	}
	return blocks, bytes, s.trustDisk() // it may have been unplugged meanwhile
}

func (s *Service) trustDisk() error {
	if fault := s.cfg.Store.Health().Fault(); fault != nil {
		return fmt.Errorf("its disk does not work (%w). Check the disk and its cable. If that does not help, revoke this laptop, "+
			"and leave it running until `keyroute status` says to switch it off", fault)
	}
	return s.cfg.Store.InSight()
}

func (s *Service) retiring() bool {
	self, _ := s.cfg.Roster.Current().Device(s.self)
	return self.Retiring
}

type meters struct {
	sent, received              flow
	dropped, collected, damaged prometheus.Counter
}

func newMeters(s *Service) *meters {
	factory := promauto.With(s.cfg.Metrics)
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "keyroute_repair_" + name + "_total", Help: help})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "keyroute_repair_hosts_gone", Help: "Hosts that are judged gone."},
		func() float64 { return float64(len(s.court.Gone())) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "keyroute_block_copies_owed", Help: "Third copies that this host knows to be missing."},
		func() float64 { return float64(s.Owed()) })
	return &meters{
		sent:      flow{total: counter("bytes", "Bytes of blocks sent to repair, mend or rebalance.")},
		received:  flow{total: counter("received_bytes", "Bytes of blocks received to repair, mend or rebalance.")},
		dropped:   counter("dropped_bytes", "Bytes of copies deleted because three better-ranked hosts have them."),
		collected: counter("collected_bytes", "Bytes of garbage deleted."),
		damaged:   counter("damaged_blocks", "Blocks found damaged on this disk."),
	}
}

// noteSent counts the blocks that are sent to repair, mend or rebalance.
func (m *meters) noteSent(rank queue.Rank, bytes int) {
	if rank.Repairs() {
		m.sent.add(int64(bytes))
	}
}

// flow counts bytes, and keeps an average that forgets exponentially.
type flow struct {
	total prometheus.Counter

	mu     sync.Mutex
	recent fade.Sum
	began  time.Time
}

func (f *flow) add(bytes int64) {
	f.total.Add(float64(bytes))
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.recent.Idle() > rateMemory {
		f.recent, f.began = fade.Sum{}, time.Now().Add(-firstBlockTime)
	}
	f.recent.Add(float64(bytes), rateMemory)
}

func (f *flow) rate() float64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.began) < rateWarmUp {
		return 0
	}
	// The idle time before the flow began is no part of the average.
	span := -rateMemory.Seconds() * math.Expm1(-time.Since(f.began).Seconds()/rateMemory.Seconds())
	return math.Floor(f.recent.Value(rateMemory) / span)
}
