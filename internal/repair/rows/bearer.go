package rows

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/block/stripe"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/mesh/identity"
)

var (
	errNoBearer = errors.New("this host is not among those that keep the group's rows")
	errHasRow   = errors.New("this host has another row of the stripe")
)

// bearer keeps rows for the groups whose circles this host is in: at most one of each stripe.
type bearer struct {
	Config

	mu sync.Mutex
	// numbers has a bit for each row number that a volume may have here. Mostly that is one or two, so a stripe's row
	// is found without trying every name on the disk.
	numbers map[block.Volume]uint64
	listed  map[block.Volume]bool // its bits include the rows of earlier runs
	keeping map[block.ID]bool     // stripes of which a row is being stored
}

func newBearer(cfg Config) *bearer {
	k := &bearer{Config: cfg, numbers: map[block.Volume]uint64{}, listed: map[block.Volume]bool{}, keeping: map[block.ID]bool{}}
	cfg.Endpoint.Handle(stripe.RowMethod, k.serveRead)
	cfg.Endpoint.Handle(keepMethod, k.serveKeep)
	return k
}

func (k *bearer) numbersIn(v block.Volume) uint64 {
	k.mu.Lock()
	numbers, listed := k.numbers[v], k.listed[v]
	k.mu.Unlock()
	if listed {
		return numbers
	}
	held, err := k.Spares.List(v)
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, info := range held {
		if info.ID.IsRow() {
			k.numbers[v] |= 1 << info.ID.RowNumber()
		}
	}
	k.listed[v] = err == nil
	return k.numbers[v]
}

// find names this host's row of the stripe of a manifest, or of another row.
func (k *bearer) find(of block.Ref) (row block.Ref, has bool) {
	for numbers := k.numbersIn(of.Volume); numbers != 0 && of.ID.IsStriped(); numbers &= numbers - 1 {
		row = block.Ref{ID: of.ID.Row(bits.TrailingZeros64(numbers)), Volume: of.Volume}
		if k.Spares.Has(row, 0) {
			return row, true
		}
	}
	return block.Ref{}, false
}

func (k *bearer) serveRead(_ context.Context, _ identity.Key, body []byte) ([]byte, error) {
	var q stripe.RowQuery
	if err := codec.Unmarshal(body, &q); err != nil {
		return nil, fmt.Errorf("malformed query: %w", err)
	}
	if q.Manifest.Volume >= layout.Volumes || q.Offset > block.MaxSize || q.Length > block.MaxSize-q.Offset {
		return nil, errBadRequest
	}
	row, has := k.find(q.Manifest)
	if !has {
		return nil, nil
	}
	reply := make([]byte, 1+q.Length)
	reply[0] = byte(row.ID.RowNumber())
	if q.Length == 0 {
		return reply, nil
	}
	k.Replicator.Disk.NoteRead()
	if k.Spares.ReadAt(row, reply[1:], int(q.Offset)) != nil {
		return nil, nil //nolint:nilerr // the reader goes elsewhere
	}
	return reply, nil
}

// serveKeep takes a row that its writer has signed. So its maker need not be trusted.
func (k *bearer) serveKeep(ctx context.Context, _ identity.Key, body []byte) ([]byte, error) {
	var request keepRequest
	data, err := codec.UnmarshalReceivedFirst(body, &request)
	if err != nil {
		return nil, fmt.Errorf("malformed row: %w", err)
	}
	row := block.Block{Header: request.Header, Data: data}
	member, known := k.Roster.Current().Owner(row.Writer)
	switch {
	case !row.ID.IsRow() || !request.Rank.Valid() || row.Ref != stripe.OfManifest(row.Ref).Row(row.ID.RowNumber()):
		return nil, errBadRequest
	case !known || !row.Final() || !row.OwnsName():
		return nil, block.ErrDamaged
	case !k.bears(row.Volume):
		return nil, errNoBearer
	case row.ID.RowNumber() >= k.Room.Rows():
		return nil, block.ErrFull
	}
	if !k.begin(row.Ref) {
		return nil, errHasRow
	}
	defer k.end(row.Ref)
	if held, has := k.find(row.Ref); has && held != row.Ref {
		return nil, errHasRow
	}
	return nil, k.Replicator.Disk.Use(ctx, request.Rank, func() error { return k.Room.Keep(row, member) })
}

// begin reports false if another row of the stripe is being stored.
func (k *bearer) begin(row block.Ref) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.keeping[row.ID.Stripe()] {
		return false
	}
	k.keeping[row.ID.Stripe()] = true
	k.numbers[row.Volume] |= 1 << row.ID.RowNumber()
	return true
}

func (k *bearer) end(row block.Ref) {
	k.mu.Lock()
	defer k.mu.Unlock()
	delete(k.keeping, row.ID.Stripe())
}

// bears reports whether readers look here for the rows that are filed under a volume.
func (k *bearer) bears(v block.Volume) bool {
	circle := placement.CircleOf(k.Roster.Current(), stripe.OfManifest(block.Ref{Volume: v}).Group, k.Repair.LongGone())
	return slices.Contains(keysOf(circle.Bearers), k.Endpoint.Self())
}

// collect deletes this host's rows of a volume that nobody would look for, and those whose uploads have been collected.
//
// A holder may lack a manifest for many reasons, and rows may be all that is left of a slice. So the index must also
// say that no record names the upload. A young row may be of one that is still being written.
func (s *Service) collect(ctx context.Context, v block.Volume) {
	held, _ := s.Spares.List(v) // the next routine tries again
	held = slices.DeleteFunc(held, func(info store.Info) bool {
		return !info.ID.IsRow() || time.Since(info.Stored).Abs() < s.Routine
	})
	if len(held) == 0 {
		return
	}
	var manifests lists
	for _, holder := range s.awake(s.hosts(v, placement.Copies)) {
		if len(manifests) == 0 {
			manifests = s.list(ctx, []identity.Key{holder}, listRequest{Volume: v, In: &v})
		}
	}
	bears := s.bearer.bears(v)
	var orphans []block.Ref
	for _, info := range held {
		if !bears {
			_ = s.Spares.Delete(info.Ref)
		} else if len(manifests) > 0 && !manifests.show(info.ID) {
			orphans = append(orphans, info.Ref)
		}
	}
	named := s.named(ctx, orphans)
	for _, row := range orphans {
		if live, answered := named[row.ID.Upload]; answered && !live {
			_ = s.Spares.Delete(row)
		}
	}
}

// show reports whether any of the lists has a block of a stripe.
func (l lists) show(id block.ID) bool { return len(l.rowsOf(id)) > 0 }
