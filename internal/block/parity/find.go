package parity

import (
	"context"
	"iter"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// The first few of a circle are nearly always its bearers, so they are asked alone for firstWave.
	firstWave = 300 * time.Millisecond
	// findPatience is how long a host may take to answer.
	findPatience = 1500 * time.Millisecond
)

// FindMethod asks a host whether it keeps a row for a block.
var FindMethod = rpc.Typed[block.Ref, Finding]{Method: rpc.Method{
	ID: 242, Name: "parity.find", Access: rpc.Members, ReadOnly: true,
	MaxRequest: block.SmallRequest, MaxReply: block.SmallReply,
}}

// Finding is a host's answer.
type Finding struct {
	Location *Location       `cbor:"1,keyasint,omitempty"` // nil if it keeps none
	Depth    placement.Depth `cbor:"2,keyasint,omitempty"` // of its own pool's groups, which no roster shows
}

// Location is a stripe, and where its rows are.
type Location struct {
	Stripe  Stripe          `cbor:"1,keyasint"`
	Group   placement.Group `cbor:"2,keyasint,omitempty"`
	Batch   BatchID         `cbor:"3,keyasint"`
	Index   int             `cbor:"4,keyasint,omitempty"` // in the batch
	Bearers []identity.Key  `cbor:"5,keyasint"`
}

// Row names the block that holds one of the stripe's rows.
func (l Location) Row(row int) block.Ref {
	return block.Ref{ID: RowID(l.Batch, l.Index, row), Volume: block.Volume(l.Group.Volume())}
}

func (l *Location) covers(ref block.Ref) bool {
	return l != nil && l.Stripe.valid() && l.Stripe.Index(ref) >= 0 && len(l.Bearers) >= l.Stripe.Rows
}

// Finder looks for the stripes of blocks. It is safe for concurrent use.
type Finder struct {
	Endpoint rpc.Endpoint
	Roster   roster.Source

	depth atomic.Uint32 // at which to look first
}

// search is one look for a block's stripe. One goroutine owns it.
type search struct {
	*Finder
	ref      block.Ref
	findings chan *Finding // nil from a host that did not answer
	depths   map[placement.Depth]bool
	unasked  []identity.Key
	awaited  int
}

// Find yields each different account of a block's stripe, as it comes. Any of them may be false.
func (f *Finder) Find(ctx context.Context, ref block.Ref) iter.Seq[Location] {
	return func(yield func(Location) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		s := search{Finder: f, ref: ref, findings: make(chan *Finding), depths: map[placement.Depth]bool{}}
		s.lookAt(ctx, placement.Depth(f.depth.Load()))
		seen := map[string]bool{}
		for finding := s.next(ctx); finding != nil; finding = s.next(ctx) {
			if !finding.Location.covers(ref) {
				if len(seen) == 0 {
					s.lookAt(ctx, min(finding.Depth, placement.MaxDepth))
				}
				continue
			}
			f.depth.Store(uint32(finding.Location.Group.Depth()))
			account := string(codec.Marshal(finding.Location))
			if !seen[account] && !yield(*finding.Location) {
				return
			}
			seen[account] = true
		}
	}
}

// lookAt asks the first hosts of the block's circle at a depth, unless it has already.
func (s *search) lookAt(ctx context.Context, depth placement.Depth) {
	if s.depths[depth] {
		return
	}
	s.depths[depth] = true
	s.depth.Store(uint32(depth)) // most searches end early, when a spare copy comes
	asked := 0
	for _, host := range placement.Circle(s.Roster.Current(), depth.Group(uint16(s.ref.Volume)), nil) {
		switch {
		case s.Endpoint.Health().Of(host.Key).Asleep:
		case asked < MaxRows:
			s.ask(ctx, host.Key)
			asked++
		default:
			s.unasked = append(s.unasked, host.Key)
		}
	}
}

func (s *search) ask(ctx context.Context, host identity.Key) {
	s.awaited++
	go func() {
		patient, cancel := context.WithTimeout(ctx, findPatience)
		defer cancel()
		finding, err := FindMethod.Call(patient, s.Endpoint, rpc.Call{To: host, Class: pace.Index}, s.ref)
		answer := &finding
		if err != nil {
			answer = nil
		}
		select {
		case s.findings <- answer:
		case <-ctx.Done():
		}
	}()
}

// next returns the next answer, or nil if there will be no more.
func (s *search) next(ctx context.Context) *Finding {
	for s.awaited+len(s.unasked) > 0 {
		wait := firstWave
		if s.awaited == 0 {
			wait = 0
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(wait):
			for _, host := range s.unasked {
				s.ask(ctx, host)
			}
			s.unasked = nil
		case finding := <-s.findings:
			s.awaited--
			if finding != nil {
				return finding
			}
		}
	}
	return nil
}
