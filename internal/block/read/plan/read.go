package plan

import (
	"errors"
	"math/bits"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/serve"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

var errAbandoned = errors.New("the read was abandoned")

// Read is one read in progress.
type Read struct {
	block.Read
	// Err, Keep and Gap are set when it is done.
	Err  error
	Keep Keep
	Gap  time.Duration // how soon the bytes would be read again if they were kept

	view     roster.View
	upload   *upload
	began    time.Time
	large    bool
	yielding float64 // how fast its patience grows in a crowd

	missing   serve.Chunks
	sources   []*source
	broker    *source // see loans.go
	calls     []*Call // in progress
	ended     bool
	waiting   bool      // for a source that is not ready for more
	plannedAt time.Time // zero if there has been news since

	begun     bool // bytes have started to arrive
	hostHeard bool // so it has had its referrals
	widened   bool // it has chosen whom to ask first
	declined  bool // a source had too long a queue, and named no lender
	supplied  bool // a host says that the block has lenders enough
	popular   bool // a host says that others are reading the same object
	crowd     bool // or very many this block

	starved  time.Time // since when it has had no source
	stranded bool
	polled   time.Time
	search   []roster.Device // the hosts that a search of everyone has yet to ask
	wave     int             // zero until that begins
	former   []roster.Device // the hosts that a search for former holders has yet to ask; nil until that begins
	recalled int             // how many it has asked
}

// state is a source's last word on a read's block.
type state uint8

const (
	unknown state = iota
	silent
	present
	absent // or its bytes were bad
)

// source is what one read knows of a peer that may have its block.
type source struct {
	*peer
	lender    bool
	onDisk    bool           // of a lender
	place     int            // of a host, in the volume's plan; placement.Reach if it has none
	stray     bool           // a host that a search has found this volume on
	referrers []identity.Key // the hosts that named a lender
	has       serve.Chunks
	cost      serve.Cost // of a lender

	state      state
	calls      int       // in progress
	calledAt   time.Time // last
	declines   int
	letdowns   int           // how often it has not kept its word since it last served
	queue      time.Duration // as last stated
	overloaded bool
}

func (s *source) required() bool { return !s.lender && s.place < placement.Copies }

func (s *source) spare() bool { return !s.lender && placement.RoleAt(s.place) == placement.Spare }

func (r *Read) source(key identity.Key) *source {
	if i := slices.IndexFunc(r.sources, func(s *source) bool { return s.key == key }); i >= 0 {
		return r.sources[i]
	}
	return nil
}

func (p *Planner) addHost(r *Read, host roster.Device, place int) *source {
	s := r.source(host.Key)
	if s == nil {
		s = &source{peer: getOrAdd(p.peers, host.Key), place: place, has: serve.AllChunks}
		s.key, s.line = host.Key, getOrAdd(p.lines, host.Home)
		r.sources = append(r.sources, s)
	}
	return s
}

func (p *Planner) addLender(r *Read, k serve.Lender) *source {
	if device, admitted := r.view.Device(k.Key); !admitted || device.IsHost() {
		return nil
	}
	if known, met := p.peers.Peek(k.Key); met && p.now.Sub(known.liedAt) < shunTime {
		return nil
	}
	s := r.source(k.Key)
	if s == nil {
		s = &source{peer: getOrAdd(p.peers, k.Key), lender: true, onDisk: k.OnDisk, has: k.Has, cost: k.Cost}
		if s.key = k.Key; s.line == nil {
			s.line = &line{}
		}
		r.sources = append(r.sources, s)
	}
	return s
}

// chance is how likely a source is to have the block.
func (p *Planner) chance(r *Read, s *source) float64 {
	had, asked := r.upload.has[r.holding(s)]
	switch {
	case s.state == absent:
		return 0
	case s.state == present, s.required(), had, s.lender:
		return 1
	case asked:
		return 0
	case s.stray:
		return 0.5
	case !s.spare():
		return 0
	}
	// Spare copies are nested, so one that lacks the block speaks for those below it.
	if slices.ContainsFunc(r.sources, func(o *source) bool { return o.spare() && o.state == absent && o.place < s.place }) {
		return 0
	}
	return p.spareGauge(r, s).mean(p.now, spareMemory, 0.5)
}

// sizeClasses is how many sizes of object are told apart: each doubling from 64 KiB, and several blocks.
const sizeClasses = 6

func (p *Planner) spareGauge(r *Read, s *source) *gauge {
	size := sizeClasses - 1
	if r.Block.Seq == 0 {
		size = bits.Len(uint(r.BlockSize >> 16))
	}
	return &p.spares[size][s.place-placement.Copies]
}

// delivering reports whether a pull is under way that shows no sign of having died.
func (p *Planner) delivering(r *Read) bool {
	return slices.ContainsFunc(r.calls, func(c *Call) bool {
		return !c.Query.Ask && (!c.stalled(p.now) || c.alive && !c.raced)
	})
}

// open is the chunks that are missing, and that nobody is counted on to send.
func (r *Read) open() serve.Chunks {
	open := r.missing
	for _, c := range r.calls {
		if !c.raced {
			open &^= c.chunks
		}
	}
	return open
}
