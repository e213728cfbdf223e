package gossip

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// callTimeout lets a page cross a slow line, and keeps a stalling peer from holding a worker long.
	callTimeout = 20 * time.Second

	buckets, bucketDigestSize = 256, 8
	pageIDs, pageBytes        = 8192, 256 << 10
	fetchIDs                  = 1024
	// maxPull is the most that one pull brings of motions and ballots, and again of devices: several times
	// the roster of five years. maxCalls ends a pull from a peer that never does.
	maxPull, maxCalls = 32 << 20, 4096
	maxStrangersPull  = maxPull / 8
	// A pull may take pullTime, and slowestByte for each byte that it has brought.
	pullTime, slowestByte = time.Minute, time.Second / 2048
)

// listRequest asks for the IDs in the buckets that differ. A bucket is the IDs with one first byte.
type listRequest struct {
	Buckets []byte      `cbor:"1,keyasint,omitempty"` // the start of each bucket's digest; empty for the charter too
	After   roster.Hash `cbor:"2,keyasint,omitzero"`
}

type listReply struct {
	Charter *statement.Charter `cbor:"1,keyasint,omitempty"`
	Anchor  roster.Hash        `cbor:"2,keyasint,omitzero"`
	IDs     []roster.Hash      `cbor:"3,keyasint,omitempty"`
	More    bool               `cbor:"4,keyasint,omitempty"`
	Behind  bool               `cbor:"5,keyasint,omitempty"` // it has not caught up since it started or woke
}

type fetchRequest struct {
	IDs      []roster.Hash `cbor:"1,keyasint,omitempty"`
	Supports level.Level   `cbor:"2,keyasint,omitempty"` // zero from programs below level 4
}

type fetchReply struct {
	Statements [][]byte `cbor:"1,keyasint,omitempty"` // as they are stored
	Done       int      `cbor:"2,keyasint,omitempty"` // how many of the IDs this answers
}

var (
	listMethod = rpc.Typed[listRequest, listReply]{
		Method: rpc.Method{
			ID: 2, Name: "roster.list", Access: rpc.Anyone, AnyProgram: true, MaxRequest: 4 << 10, MaxReply: 4 << 20,
		},
	}
	fetchMethod = rpc.Typed[fetchRequest, fetchReply]{
		Method: rpc.Method{
			ID: 3, Name: "roster.fetch", Access: rpc.Anyone, AnyProgram: true, MaxRequest: 40 << 10, MaxReply: 1 << 20,
		},
	}

	errMalformed = errors.New("malformed roster")
	errSlow      = errors.New("the roster comes too slowly")
)

// puller is one pull from one peer.
type puller struct {
	endpoint rpc.Endpoint
	peer     identity.Key
	place    place
	limit    int  // of its haul
	lifeline bool // see rpc.Method
	behind   bool // as the peer has said of itself
	calls    int
	spent    time.Duration // in calls, less what their bytes have earned
}

func call[Request, Reply any](
	ctx context.Context, p *puller, method rpc.Typed[Request, Reply], request Request,
) (reply Reply, err error) {
	p.calls++
	if p.calls > maxCalls {
		return reply, errMalformed
	}
	if p.spent > pullTime {
		return reply, errSlow
	}
	if p.calls > shortCalls {
		if err := p.place.await(ctx); err != nil {
			return reply, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	defer func(began time.Time) { p.spent += time.Since(began) }(time.Now())
	method.Lifeline = p.lifeline
	return method.Call(ctx, p.endpoint, rpc.Call{To: p.peer, Class: pace.Index}, request)
}

// pull fetches every statement that this node lacks and adds them in one step, since one may count only through
// another.
func (g *Service) pull(ctx context.Context, p *puller) error {
	s := g.Store.State()
	known := s.Known()
	var (
		request listRequest
		first   *listReply
		h       = newHaul(p.limit)
	)
	for b := 0; b < buckets && known; b++ {
		request.Buckets = append(request.Buckets, bucketDigest(s, b)...)
	}
	for more := true; more; {
		page, err := call(ctx, p, listMethod, request)
		if err != nil {
			return err
		}
		p.earn(len(page.IDs) * len(roster.Hash{}))
		p.behind = p.behind || page.Behind
		if !known && first == nil {
			if page.Charter == nil || page.Charter.Hash() != s.Cooperative() {
				return errors.New("the peer did not send this cooperative's charter")
			}
			first = &listReply{Charter: page.Charter, Anchor: page.Anchor}
		}
		more = page.More && len(page.IDs) > 0
		if more {
			request.After = page.IDs[len(page.IDs)-1]
		}
		if err := p.fetch(ctx, slices.DeleteFunc(page.IDs, g.Store.State().Has), h); err != nil {
			return err
		}
	}
	if known {
		return g.Store.Merge(h.statements())
	}
	return g.Store.Adopt(first.Charter, first.Anchor, h.statements())
}

func (p *puller) fetch(ctx context.Context, ids []roster.Hash, h *haul) error {
	for len(ids) > 0 {
		page, err := call(ctx, p, fetchMethod, fetchRequest{ids[:min(len(ids), fetchIDs)], level.Supported})
		if err != nil {
			return err
		}
		if page.Done < 1 || page.Done > len(ids) || len(page.Statements) > page.Done {
			return errMalformed
		}
		if err := h.add(page.Statements); err != nil {
			return err
		}
		for _, one := range page.Statements {
			p.earn(len(one))
		}
		ids = ids[page.Done:]
	}
	return nil
}

// earn credits the bytes of a reply. A pull saves up nothing, so it cannot start fast and then stall.
func (p *puller) earn(bytes int) { p.spent = max(0, p.spent-time.Duration(bytes)*slowestByte) }

func bucketDigest(s *ledger.State, b int) []byte {
	digest := s.BucketDigest(b)
	return digest[:bucketDigestSize]
}

func (g *Service) onList(_ context.Context, from identity.Key, request listRequest) (reply listReply, _ error) {
	reply.Behind = !g.Store.CaughtUp() // before the state is read, which is then no older
	s := g.Store.State()
	if !mayRead(s, from) {
		return reply, rpc.ErrDenied
	}
	fresh := len(request.Buckets) != buckets*bucketDigestSize
	if fresh && request.After == (roster.Hash{}) {
		if g.ShutOut() != nil || !g.Store.CaughtUp() && !g.alone.Load() {
			return reply, rpc.ErrBusy // a new device takes its member's present era from its first roster
		}
		reply.Charter, reply.Anchor = s.Origin()
	}
	for b := int(request.After[0]); b < buckets; b++ {
		if !fresh && bytes.HasPrefix(request.Buckets[b*bucketDigestSize:], bucketDigest(s, b)) {
			continue
		}
		for _, id := range s.Bucket(b) {
			reply.More = len(reply.IDs) == pageIDs
			if reply.More {
				return reply, nil
			} else if id.Compare(request.After) > 0 {
				reply.IDs = append(reply.IDs, id)
			}
		}
	}
	return reply, nil
}

// onFetch leaves out the motions of a later level than the caller's. It would refuse the whole pull for one of those, and
// so never hear of the release that it needs.
func (g *Service) onFetch(_ context.Context, from identity.Key, request fetchRequest) (reply fetchReply, _ error) {
	s := g.Store.State()
	if !mayRead(s, from) {
		return reply, rpc.ErrDenied
	}
	for size := 0; reply.Done < len(request.IDs) && size < pageBytes; reply.Done++ {
		if !s.IsReadableAt(request.IDs[reply.Done], request.Supports) {
			continue
		}
		for _, one := range g.read(request.IDs[reply.Done]) {
			reply.Statements, size = append(reply.Statements, one), size+len(one)
		}
	}
	return reply, nil
}
