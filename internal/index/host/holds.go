package host

import (
	"context"
	"time"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
)

// holdsTime is when a reply stops growing. A cold, slow disk would otherwise outlast the caller's patience.
const holdsTime = time.Second

// holds answers a host that has been shown some records. Package copies says when it asks.
func (s *Server) holds(_ context.Context, _ identity.Key, q wire.HoldsRequest) (reply wire.HoldsReply, err error) {
	p := q.Source.Partition
	if p >= record.Partitions || len(q.Records) > wire.MaxDoubts {
		return reply, local.ErrNotSeat
	}
	began := time.Now()
	err = s.Store.View(p, func(tx *store.Tx) error {
		state := tx.State()
		epoch := state.Config
		reply.VouchReply = wire.VouchReply{Epoch: epoch.Epoch, Diverged: state.Diverged, Slept: s.SleptIn(epoch)}
		if epoch.Epoch != q.Source.Epoch || !epoch.Has(s.Self.Key) && !epoch.Parked() {
			return nil
		}
		run := epoch.RunOf(s.Self.Key)
		reply.Forgetful = state.Blank || s.Sick.Load()
		reply.Rebooted = run != s.Self.Boot && !s.Store.Lineage().Has(run)
		for _, shown := range q.Records {
			reply.Testimonies = append(reply.Testimonies, testify(tx, shown, state.Diverged && epoch.Sleeper(s.Self.Key)))
			if time.Since(began) > holdsTime {
				break
			}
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
	held := tx.Stamp(shown.Key)
	if shown.Spent && held.IsZero() {
		return wire.Testimony{}
	}
	if sleeper {
		held = record.Stamp{}
	}
	return wire.Testimony{Disowns: true, Held: held}
}

// Diverges implements copies.Rules. An honest seat is left so by the failed write of a device that has since been revoked. It
// may have acknowledged that, so it can give the record up only once the epoch has ended.
func (s *Server) Diverges(epoch wire.Source) {
	serves := s.Store.Status(epoch.Partition).Writable(s.Self)
	if serves && s.seats.observer.Facts(epoch.Partition).Began.Awake() >= local.CheckEvery {
		go func() { _ = s.endEpoch(epoch.Partition, epoch.Epoch) }() // if this fails, the next comparison tries again
	}
}
