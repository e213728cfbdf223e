package spare

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/parity"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/repair/queue"
	"keyroute.example/keyroute/internal/repair/transfer"
	"keyroute.example/keyroute/mesh/identity"
)

// maker makes the parity of the groups whose circles begin with this host. It keeps nothing on disk. After a
// restart, or when it takes a group over, it learns from the bearers what parity there is.
type maker struct {
	Config
	bearer            *bearer
	unspent           func(int64) // is told the sum of the groups'
	gathered, revived prometheus.Counter

	mu     sync.Mutex
	groups map[placement.Group]*group
	outbox map[block.Ref]block.Block // rows that their bearers have yet to fetch, and their manifests
}

func newMaker(cfg Config, k *bearer, unspent func(int64)) *maker {
	return &maker{
		Config: cfg, bearer: k, unspent: unspent,
		groups: map[placement.Group]*group{}, outbox: map[block.Ref]block.Block{},
		gathered: promauto.With(cfg.Metrics).NewCounter(prometheus.CounterOpts{
			Name: "keyroute_parity_gathered_bytes_total", Help: "Bytes of blocks fetched to make parity from.",
		}),
		revived: promauto.With(cfg.Metrics).NewCounter(prometheus.CounterOpts{
			Name: "keyroute_parity_revived_blocks_total", Help: "Lost blocks rebuilt from parity.",
		}),
	}
}

func (m *maker) makes(id placement.Group) bool {
	return m.Share > 0 && m.makerOf(id) == m.Endpoint.Self()
}

// tell gives a group's job some news, and makes it due after a wait.
func (m *maker) tell(id placement.Group, wait time.Duration, tell func(*news)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	g := m.groups[id]
	if g == nil {
		g = &group{maker: m, id: id, news: noNews()}
		g.reset()
		m.groups[id] = g
	}
	tell(&g.news)
	need := queue.Need{Key: queue.Key{Kind: queue.Stripes, Number: uint64(id)}, Rank: queue.Parity, After: wait}
	m.Replicator.Add(need, transfer.Work{Plan: g.plan, Store: g.store, Ended: g.ended})
}

// offered says that a sponsor would have other blocks of a volume covered than before.
func (m *maker) offered(id placement.Group, v block.Volume) {
	m.tell(id, gather, func(n *news) { n.volumes[v] = true })
}

// check has a group looked over, if this host makes its parity or used to.
func (m *maker) check(id placement.Group) {
	if m.makes(id) || slices.Contains(m.known(), id) {
		m.tell(id, newSponsorWait, func(*news) {})
	}
}

func (m *maker) known() []placement.Group {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Collect(maps.Keys(m.groups))
}

// hostWoke resumes the groups that wait for a sleeper.
func (m *maker) hostWoke() {
	for _, id := range m.known() {
		m.mu.Lock()
		waiting := m.groups[id].waiting
		m.groups[id].waiting = false
		m.mu.Unlock()
		if waiting {
			m.tell(id, gather, func(*news) {})
		}
	}
}

// read returns a row or a manifest for its bearer.
func (m *maker) read(ref block.Ref) (block.Block, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	b, ready := m.outbox[ref]
	if !ready {
		return block.Block{}, block.ErrNotHeld
	}
	return b, nil
}

func (m *maker) serveChanged(_ context.Context, from identity.Key, id placement.Group) (struct{}, error) {
	if m.makes(id) {
		m.tell(id, 0, func(n *news) { n.bearers[from] = true })
	}
	return struct{}{}, nil
}

// post puts a row or a manifest in the outbox.
func (m *maker) post(b block.Block) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.outbox[b.Ref] = b
}

// posted lists the rows of a group that are in the outbox, and their bytes. It first takes out those that are no
// longer needed, and the manifests that then have no row.
func (m *maker) posted(g placement.Group, needed func(block.ID) bool) (rows []block.ID, bytes int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	keep := map[block.ID]bool{}
	for ref, b := range m.outbox {
		if ref == refIn(g, ref.ID) && needed(ref.ID) {
			rows = append(rows, ref.ID)
			bytes += b.Size
			keep[ref.ID] = true
			keep[parity.ManifestID(ref.ID.Upload)] = true
		}
	}
	maps.DeleteFunc(m.outbox, func(ref block.Ref, _ block.Block) bool {
		return ref == refIn(g, ref.ID) && !keep[ref.ID]
	})
	return rows, bytes
}

// account records how a group stands at the end of a plan.
func (m *maker) account(g *group, unspent int64, waiting bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	g.refund, g.waiting = unspent, waiting
	var sum int64
	for _, g := range m.groups {
		sum += g.refund
	}
	m.unspent(sum)
}
