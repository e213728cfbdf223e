package transfer

import (
	"context"
	"errors"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/repair/queue"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// PullMethod is the one call by which hosts copy blocks from each other, and lenders from them.
var PullMethod = rpc.Typed[Request, Reply]{Method: rpc.Method{
	ID: 124, Name: "repair.pull", Access: rpc.Members, ReadOnly: true,
	MaxRequest: 4 << 10, MaxReply: queue.LargeOrder + block.MaxSize + 16<<10,
}}

var errBadPull = errors.New("there is no such volume or rank")

// Request asks for whole blocks of one volume. Keys 3 and 4 are retired.
type Request struct {
	Volume block.Volume `cbor:"1,keyasint,omitempty"`
	IDs    []block.ID   `cbor:"2,keyasint,omitempty"`
	Rank   queue.Rank   `cbor:"5,keyasint,omitempty"`
	Within block.Millis `cbor:"6,keyasint,omitempty"` // the longest queue that the blocks may join
	// Rations limits the blocks of the writers whose latest the caller refused. More would cross the line only to be
	// refused too.
	Rations map[identity.Key]uint8 `cbor:"7,keyasint,omitempty"`
	// Insist says that the caller knows of the source's cap, and has no other source.
	Insist bool `cbor:"8,keyasint,omitempty"`
}

// class is how the blocks are sent.
func (r Request) class() pace.Class {
	if r.Rank == queue.Third || r.Rank == queue.Popular {
		return pace.Copy
	}
	return pace.Repair
}

// Reply has those of the blocks that the source has.
type Reply struct {
	Busy     bool       `cbor:"1,keyasint,omitempty"` // nothing was sent: ask again
	Blocks   []Parcel   `cbor:"2,keyasint,omitempty"`
	Withheld []block.ID `cbor:"3,keyasint,omitempty"` // for their writers' rations
	Capped   bool       `cbor:"4,keyasint,omitempty"` // its home has sent all that its keeper allows for the month
}

// Parcel is a block on the wire.
type Parcel struct {
	Header block.Header `cbor:"1,keyasint"`
	Data   []byte       `cbor:"2,keyasint,omitempty"`
}

// Serve answers a pull.
func (r *Replicator) Serve(ctx context.Context, from identity.Key, request Request) (Reply, error) {
	caller, _ := r.cfg.Roster.Current().Device(from)
	switch {
	case len(request.IDs) > queue.OrderBlocks:
		return Reply{}, rpc.ErrTooLarge
	case request.Volume >= layout.Volumes || !request.Rank.Valid():
		return Reply{}, errBadPull
	case !caller.IsHost() && request.Rank != queue.Spare: // a better rank would keep repair out
		return Reply{}, errBadPull
	}
	reply := Reply{Capped: r.isCapped()}
	switch {
	case reply.Capped && request.Rank.Dispensable():
		return reply, nil
	case reply.Capped && !request.Insist, !r.admits(request):
		reply.Busy = true
		return reply, nil
	}
	size := 0
	for _, id := range request.IDs {
		if size >= queue.LargeOrder {
			break
		}
		var b block.Block
		err := r.Disk.Use(ctx, request.Rank, func() (err error) {
			b, err = r.cfg.Read(block.Ref{ID: id, Volume: request.Volume})
			return err
		})
		if err != nil {
			continue
		}
		size += b.Size
		ration, rationed := request.Rations[b.Writer]
		if rationed && ration == 0 {
			reply.Withheld = append(reply.Withheld, id)
			continue
		}
		if rationed {
			request.Rations[b.Writer]--
		}
		reply.Blocks = append(reply.Blocks, Parcel{b.Header, b.Data})
		r.cfg.Sent(request.Rank, b.Size)
	}
	return reply, nil
}

// isCapped is false below level 4, as callers of 0.6 would never insist.
func (r *Replicator) isCapped() bool {
	return r.cfg.Capped != nil && r.cfg.Roster.Current().Level() >= level.Fourth && r.cfg.Capped()
}

func (r *Replicator) admits(request Request) bool {
	backlog := r.cfg.Endpoint.Backlog(request.class(), 0) + r.Disk.Backlog(request.Rank)
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.gate.Admits(time.Now(), request.Rank, request.Within.Duration(), backlog)
}

// pull asks an order's source for its blocks.
func (r *Replicator) pull(ctx context.Context, o *queue.Order) (Reply, queue.Outcome) {
	request := Request{Volume: o.Wants[0].Volume, Rank: o.Rank, Within: block.ToMillis(o.Within), Rations: r.rations(o), Insist: o.Insist}
	for _, w := range o.Wants {
		request.IDs = append(request.IDs, w.ID)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	call := rpc.Call{To: o.Source, Class: request.class(), Punch: true}
	call.Progress = r.bear(ctx, o, func() { cancel(rpc.ErrStalled) })
	reply, err := PullMethod.Call(ctx, r.cfg.Endpoint, call, request)
	if reply.Capped {
		r.change(func(now time.Time) { r.queue.Capped(now, o.Source) })
	}
	switch {
	case reply.Busy || errors.Is(err, rpc.ErrBusy):
		return Reply{}, queue.Busy
	case err == nil:
		return reply, queue.Answered
	case errors.Is(context.Cause(ctx), rpc.ErrStalled):
		return Reply{}, queue.Stalled
	}
	return Reply{}, queue.Failed
}
