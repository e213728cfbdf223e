package host

// Package copies says when a host asks for the proof of a record.

import (
	"context"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/mesh/identity"
)

// holdsTime is when a reply stops growing. A cold, slow disk would otherwise outlast the caller's patience.
const holdsTime = time.Second

// sharedProof is the proof of a batch, which only the first of its records to be stored brings along.
type sharedProof struct {
	wire.Proof
	stored atomic.Bool
}

// keepProof stores the ticket of a record whose writer has sent it, in the record's own commit.
func (r *request) keepProof(tx *store.Tx, w write) {
	if r.Roster.Current().Level() < level.Fourth {
		return
	}
	proof := wire.Proof{Device: r.from, Ticket: w.Ticket, Earlier: w.Earlier, Stamps: []record.Stamp{w.item.Stamp}}
	if r.part != nil {
		if r.part.proof.stored.Swap(true) {
			return
		}
		proof = r.part.proof.Proof
	}
	if encoded := codec.Marshal(proof); len(encoded) <= wire.MaxProof {
		tx.KeepProof(proof.Stamps, encoded)
	}
}

// Proves implements copies.Rules. It makes those checks of a write that come out alike on every host and at any time.
func (s *Server) Proves(epoch seat.Config, item record.Item, proof wire.Proof) bool {
	signed, err := record.Decode(item.Body)
	member, known := s.Roster.Current().Owner(proof.Device)
	if err != nil || !known || member != signed.Writer || proof.Ticket.Epoch != epoch.Epoch {
		return false
	}
	bucket := record.Bucket{Owner: signed.Owner(), Salt: signed.Salt}
	r := &request{Server: s, from: proof.Device, partition: epoch.Partition}
	if len(proof.Claims) > 0 {
		r = r.partFor(epoch, item, wire.PutBatchRequest{Bucket: bucket, Claims: proof.Claims, Pledges: proof.Pledges})
	}
	w := write{PutRequest: wire.PutRequest{Bucket: bucket, Ticket: proof.Ticket, Earlier: proof.Earlier}, item: item, signed: signed}
	if r == nil || r.checkPledges(epoch, &w, func(wire.Ticket) time.Duration { return 0 }) != nil {
		return false
	}
	return !isAhead(epoch, signed) && r.keepsLocks(epoch, record.Item{}, w) && !r.locksTooLong(epoch, w)
}

// holds answers a host that has been shown some records.
func (s *Server) holds(_ context.Context, _ identity.Key, q wire.HoldsRequest) (reply wire.HoldsReply, err error) {
	p := q.Source.Partition
	if p >= record.Partitions || len(q.Records) > wire.MaxDoubts {
		return reply, local.ErrNotSeat
	}
	began := time.Now()
	err = s.Store.View(p, func(tx *store.Tx) error {
		state := tx.State()
		epoch := state.Config
		reply.VouchReply = wire.VouchReply{Epoch: epoch.Epoch, Unsure: state.Unsure, Slept: s.SleptIn(epoch)}
		if epoch.Epoch != q.Source.Epoch || !epoch.Has(s.Self.Key) {
			return nil
		}
		run := epoch.RunOf(s.Self.Key)
		reply.Forgetful = state.Blank || s.Sick.Load()
		reply.Rebooted = run != s.Self.Boot && !s.Store.Lineage().Has(run)
		var stamps []record.Stamp
		for _, shown := range q.Records {
			reply.Testimonies = append(reply.Testimonies, testify(tx, shown, state.Unsure && epoch.Sleeper(s.Self.Key)))
			stamps = append(stamps, shown.Stamp)
			if time.Since(began) > holdsTime {
				break
			}
		}
		if q.Proofs {
			reply.Proofs = tx.Proofs(stamps, wire.ProofBudget)
		}
		return nil
	})
	return reply, err
}

// testify names no record of a seat that has been kept without the epoch's records, as that must never be taken instead.
func testify(tx *store.Tx, shown wire.Shown, sleeper bool) wire.Testimony {
	if tx.Has(shown.Key, shown.Stamp, shown.Print) {
		return wire.Testimony{}
	}
	held := tx.Get(shown.Key).Stamp
	if shown.Spent && held.IsZero() {
		return wire.Testimony{}
	}
	if sleeper {
		held = record.Stamp{}
	}
	return wire.Testimony{Disowns: true, Held: held}
}

// Diverges implements copies.Rules. An honest seat is left so by a failed write whose ticket it no longer has. It may have
// acknowledged that, so it can give the record up only once the epoch has ended. A liar can cause this at will, so an epoch
// first lasts for a while.
func (s *Server) Diverges(epoch wire.Source) {
	serves := s.Store.Status(epoch.Partition).Writable(s.Self)
	if serves && s.seats.observer.Facts(epoch.Partition).Began.Awake() >= local.CheckEvery {
		go func() { _ = s.endEpoch(epoch.Partition, epoch.Epoch) }() // if this fails, the next comparison tries again
	}
}
