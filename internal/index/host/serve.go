package host

import (
	"bytes"
	"context"
	"errors"
	"time"

	"keyroute.example/keyroute/internal/index/jury"
	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// holdForChange is how long a request waits here for its epoch to end, so that it can be answered in
	// the next without another round trip.
	holdForChange = time.Second
	// holdForNews is how long it waits for word of its own epoch, which is usually on its way.
	holdForNews = 150 * time.Millisecond
	// dropAfter is how long a request may wait for the disk, and still be carried out although its sender has left.
	dropAfter = 2 * time.Second
	// spareBytesPerSecond bounds the records that a host sends without being the lead. They only save a reader
	// some waiting, so on a busy seat they must not fill the uplink.
	spareBytesPerSecond = 64 << 10
	// A seat is busy if it gets over hotCalls calls a second, as only a much-read bucket's do, and its answers queue for
	// over busyQueue. Short answers leave regardless of the queue, so they would starve the calls that change seats.
	hotCalls, busyQueue = 150, 75 * time.Millisecond
)

// refusal is an error that is a reply's status.
type refusal wire.Status

func (refusal) Error() string { return "refused" }

var errUnready error = refusal(wire.Unready)

// request is one call from a gateway or a collector.
type request struct {
	*Server
	from        identity.Key
	partition   uint16
	epoch       uint64
	lead, brief bool
	terse       bool
	arrived     time.Time
	left        <-chan struct{} // closed once the sender no longer waits
	only        []record.Name   // set if it reads nothing but these, and the policy
	onPolicy    bool            // it reads or writes nothing else
	header      wire.ReplyHeader
	part        *batchPart // nil unless it is one write of a batch
}

func (s *Server) handleGateways() {
	serve(s, wire.Get, (*request).get)
	serve(s, wire.GetMany, (*request).getMany)
	serve(s, wire.Reserve, (*request).reserve)
	serve(s, wire.Lift, (*request).lift)
	serve(s, wire.Endorse, (*request).endorse)
	serve(s, wire.Put, (*request).put)
	serve(s, wire.Scan, (*request).scan)
	serve(s, wire.ReserveBatch, (*request).reserveBatch)
	serve(s, wire.EndorseBatch, (*request).endorseBatch)
	serve(s, wire.PutBatch, (*request).putBatch)
	serve(s, wire.File, (*request).file)
	serve(s, wire.Unused, (*request).unused)
	serve(s, wire.History, (*request).history)
	serve(s, wire.ShutOut, (*request).shutOut)
	serve(s, wire.Hail, (*request).hail)
	serve(s, wire.Cut, (*request).cut)
	serve(s, wire.Named, charged())
	serve(s, wire.Kept, naming((*store.Tx).Kept))
	wire.Holds.Handle(s.Endpoint, s.holds)
}

// serve runs answer again each time the partition's state changes, while it is unready and the hold lasts.
func serve[Q, A any](s *Server, method rpc.Typed[wire.Request[Q], wire.Reply[A]], answer func(*request, context.Context, Q) (A, error)) {
	work, goesOn := s.workOf(method.Method)
	method.Handle(s.depot, func(ctx context.Context, from identity.Key, q wire.Request[Q]) (wire.Reply[A], error) {
		if q.Partition >= record.Partitions {
			return wire.Reply[A]{Header: wire.ReplyHeader{Status: wire.Rejected}}, nil
		}
		if s.Sick.Load() {
			return wire.Reply[A]{Header: wire.ReplyHeader{Status: wire.Unready}}, nil
		}
		r := &request{Server: s, from: from, partition: q.Partition, epoch: q.Epoch, lead: q.Lead, brief: q.Brief}
		r.terse, r.arrived, r.left = q.Terse, time.Now(), ctx.Done()
		r.header.Busy = !s.calls.Allow() && s.Endpoint.Backlog(pace.Index, 0) > busyQueue
		s.countCall(q.Partition, from, &r.header)
		for {
			st := s.Store.Status(q.Partition)
			r.describe(st.State)
			if !work.begin(goesOn) {
				return wire.Reply[A]{}, rpc.ErrBusy
			}
			began := time.Now()
			body, err := answer(r, ctx, q.Body)
			work.end(time.Since(began))
			if err == nil {
				r.header.Status = wire.OK
				return wire.Reply[A]{Header: r.header, Body: body}, nil
			}
			var refused refusal
			if !errors.As(err, &refused) {
				s.seats.scheduler.LookAt(q.Partition) // a failing disk gives up its seats
				return wire.Reply[A]{}, err
			}
			r.header.Status = wire.Status(refused)
			if r.header.Objector != nil {
				s.seats.observer.NoteRefused(st.Config)
			}
			var hold time.Duration
			switch {
			case r.header.Status == wire.Unready && r.header.Epoch > q.Epoch && st.Config.Has(s.Self.Key):
				s.seats.scheduler.Await(q.Partition)
			case r.header.Status == wire.Behind:
				hold = holdForNews
			case r.header.Status == wire.Unready && r.header.Epoch == q.Epoch && st.Config.Has(s.Self.Key):
				hold = holdForChange
				s.seats.scheduler.Await(q.Partition)
			}
			if hold -= time.Since(r.arrived); hold <= 0 || !wake.AfterOr(ctx, hold, st.Changed) {
				return wire.Reply[A]{Header: r.header}, nil
			}
		}
	})
}

func (r *request) describe(state seat.State) {
	r.header.Epoch, r.header.Chain, r.header.Frozen = state.Config.Epoch, local.Newer(state, r.epoch), state.Frozen()
	// A chain with fewer votes is believed only because several hosts hold it, so each must still show that it does.
	if chain := r.header.Chain; r.terse && len(chain) > 0 && len(chain[len(chain)-1].Votes) >= jury.Signers {
		r.header.Chain = nil
	}
}

// enter starts a transaction's work as a seat.
func (r *request) enter(tx *store.Tx, ready bool) error {
	r.describe(tx.State())
	switch {
	case r.header.Epoch < r.epoch:
		return refusal(wire.Behind)
	case !ready:
		return refusal(wire.Unready)
	case r.abandoned():
		return context.Canceled
	}
	return nil
}

// abandoned reports whether the request has waited for long, and nobody waits for it any more. To drop it is as safe as to
// lose its message. A seat that is slower than the others would otherwise queue their writes without end.
func (r *request) abandoned() bool {
	select {
	case <-r.left:
		return time.Since(r.arrived) > dropAfter
	default:
		return false
	}
}

func (r *request) get(ctx context.Context, q wire.GetRequest) (reply wire.GetReply, err error) {
	r.only, r.onPolicy = []record.Name{q.Name}, q.Name == record.PolicyName
	err = r.read(ctx, q.Bucket, func(tx *store.Tx, id record.BucketID) {
		reply = r.show(tx, record.Key{Bucket: id, Name: q.Name}, q.Have, record.MaxSize)
	})
	return reply, err
}

func (r *request) getMany(ctx context.Context, q wire.GetManyRequest) (replies []wire.GetReply, err error) {
	if len(q.Names) > wire.MaxBatch {
		return nil, refusal(wire.Rejected)
	}
	for _, asked := range q.Names {
		r.only = append(r.only, asked.Name)
	}
	err = r.read(ctx, q.Bucket, func(tx *store.Tx, id record.BucketID) {
		for _, asked := range q.Names {
			replies = append(replies, r.show(tx, record.Key{Bucket: id, Name: asked.Name}, asked.Stamp, wire.SmallRecord))
		}
	})
	return replies, err
}

// show leaves out a body that the reader has, and one of over leadSends bytes.
func (r *request) show(tx *store.Tx, key record.Key, have record.Stamp, leadSends int) wire.GetReply {
	row := tx.Row(key)
	size, sent := row.Size(), false
	switch {
	case row.Stamp == have:
	case r.lead:
		sent = size <= leadSends
	case !r.brief:
		sent = size <= wire.SmallRecord && r.spareBytes.AllowN(time.Now(), size)
	}
	if sent {
		return wire.GetReply{Stamp: row.Stamp, Body: bytes.Clone(tx.Item(row).Body)}
	}
	return wire.GetReply{Stamp: row.Stamp, Print: row.Print()}
}

func (r *request) unused(_ context.Context, uploads []wire.Upload) (unused [][16]byte, err error) {
	err = r.Store.View(r.partition, func(tx *store.Tx) error {
		if err := r.enter(tx, tx.State().Readable(r.Self)); err != nil {
			return err
		}
		for _, upload := range uploads {
			if tx.State().Config.Expired(upload.Generation) && !tx.Keeps(upload.ID) {
				unused = append(unused, upload.ID)
			}
		}
		return nil
	})
	return unused, err
}
