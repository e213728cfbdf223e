// Package rows makes, keeps and mends the rows of stripes. Package block/stripe has their layout.
//
// A host that is sent a new manifest makes that stripe's rows at once (fresh.go, make.go), and gives each to a bearer
// (bearer.go). From then on the manifest's first holder that is awake looks after them (survey.go). It makes rows again
// when too many are missing, and rebuilds any slice that has lost all its copies.
//
// Rows lie among the spare copies and count towards no promise, so nothing here needs a receipt.
package rows

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/block/stripe"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/presence"
	"keyroute.example/keyroute/internal/repair/transfer"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// namePatience is how long one partition of the index is waited for.
	namePatience = 5 * time.Second
	// maxSpoilt bounds the stripes that are remembered as not matching their manifests.
	maxSpoilt = 1 << 12
)

// Repair is what rows need of the host's repair.
type Repair interface {
	// Gone is the verdicts in force.
	Gone() placement.Gone
	// LongGone is those of them for which no copy waits any longer.
	LongGone() placement.Gone
	// Revive gives a block to its required hosts. It fails if none takes it.
	Revive(context.Context, block.Block) error
}

// Room is the disk that rows share with spare copies.
type Room interface {
	// Rows is how many of a stripe's first rows are worth the room that there is.
	Rows() int
	// Keep stores a row, for the member who wrote it.
	Keep(row block.Block, member identity.Key) error
}

// Namer asks the index which of a partition's uploads a live record names.
type Namer interface {
	Named(ctx context.Context, partition uint16, uploads [][16]byte) (map[[16]byte]bool, error)
}

// Config is what a Service is built from. Metrics may be nil.
type Config struct {
	Routine          time.Duration // between surveys that no event has called for
	Required, Spares *store.Store
	Room             Room
	Repair           Repair
	Replicator       *transfer.Replicator
	Index            Namer // nil takes every upload for live
	Endpoint         rpc.Endpoint
	Roster           roster.Source
	Presence         presence.View
	Log              *slog.Logger
	Metrics          prometheus.Registerer
}

// Service is one host's part in keeping rows. It is safe for concurrent use.
type Service struct {
	Config
	bearer *bearer
	// A stripe's usual rows are made before any stripe's further ones.
	fresh, further *backlog
	replans        chan struct{}
	surveying      atomic.Bool
	spoilt         *lru.Cache[block.ID, struct{}]
	// bore says, of each bearer that has answered a survey of a volume, whether it had any row. Only surveys use it.
	bore map[block.Volume]map[identity.Key]bool

	made, gathered, revived prometheus.Counter
}

// Open starts answering readers and other hosts. Run does everything else.
func Open(cfg Config) *Service {
	counter := func(name, help string) prometheus.Counter {
		return promauto.With(cfg.Metrics).NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	s := &Service{
		Config: cfg, bearer: newBearer(cfg), fresh: newBacklog(), further: newBacklog(), replans: make(chan struct{}, 1),
		bore:     map[block.Volume]map[identity.Key]bool{},
		made:     counter("keyroute_rows_made_bytes_total", "Bytes of rows that this host has made, and that their bearers have taken."),
		gathered: counter("keyroute_rows_gathered_bytes_total", "Bytes fetched to make rows or to rebuild slices."),
		revived:  counter("keyroute_rows_revived_blocks_total", "Lost slices rebuilt from rows."),
	}
	s.spoilt, _ = lru.New[block.ID, struct{}](maxSpoilt) // fails only for a size below one
	listMethod.Handle(cfg.Endpoint, s.serveList)
	return s
}

// Run works until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var work sync.WaitGroup
	work.Go(func() { s.fresh.run(ctx, s.makeUsual) })
	work.Go(func() { s.further.run(ctx, s.makeFurther) })
	work.Go(func() { s.surveyAll(ctx) })
	work.Wait()
}

// Replan says that the roster or the verdicts have changed.
func (s *Service) Replan() { wake.Signal(s.replans) }

// Pending is how much this host still means to do.
func (s *Service) Pending() int {
	pending := s.fresh.pending() + s.further.pending()
	if s.surveying.Load() {
		pending++
	}
	return pending
}

func (s *Service) circle(g placement.Group) placement.Circle {
	return placement.CircleOf(s.Roster.Current(), g, s.Repair.LongGone())
}

// hosts is the first n of a volume's plan.
func (s *Service) hosts(v block.Volume, n int) []identity.Key {
	return keysOf(placement.Ranking(s.Roster.Current(), uint16(v), s.Repair.Gone(), n))
}

func (s *Service) awake(hosts []identity.Key) []identity.Key {
	return slices.DeleteFunc(slices.Clone(hosts), func(host identity.Key) bool {
		return host != s.Endpoint.Self() && s.Presence.Asleep(host)
	})
}

func keysOf(hosts []roster.Device) (keys []identity.Key) {
	for _, host := range hosts {
		keys = append(keys, host.Key)
	}
	return keys
}

func (s *Service) manifest(ref block.Ref) (stripe.Manifest, error) {
	b, err := s.Required.Get(ref)
	if err != nil {
		return stripe.Manifest{}, err
	}
	return stripe.Parse(b)
}

// named says, of each block's upload, whether a live record names it. It leaves out those of partitions that do not answer.
func (s *Service) named(ctx context.Context, blocks []block.Ref) map[block.UploadID]bool {
	named, byPartition := map[block.UploadID]bool{}, map[uint16][][16]byte{}
	for _, b := range blocks {
		if _, seen := named[b.ID.Upload]; !seen {
			named[b.ID.Upload] = true
			byPartition[b.ID.Partition] = append(byPartition[b.ID.Partition], b.ID.Upload)
		}
	}
	if s.Index == nil {
		return named
	}
	for partition, uploads := range byPartition {
		ctx, cancel := context.WithTimeout(ctx, namePatience)
		answer, err := s.Index.Named(ctx, partition, uploads)
		cancel()
		for _, upload := range uploads {
			if named[upload] = answer[upload]; err != nil {
				delete(named, upload)
			}
		}
	}
	return named
}
