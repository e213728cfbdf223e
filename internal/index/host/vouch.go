package host

import (
	"context"
	"slices"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
)

// vouch answers a host that doubts some records. Package copies says why a majority disowns no proper write.
func (s *Server) vouch(_ context.Context, _ identity.Key, q wire.VouchRequest) (reply wire.VouchReply, err error) {
	p := q.Source.Partition
	if p >= record.Partitions || len(q.Doubts) > wire.MaxDoubts {
		return reply, local.ErrNotSeat
	}
	// A reservation that is redeemed meanwhile must be seen in one of the two.
	promised := make([]promise, len(q.Doubts))
	for i, d := range q.Doubts {
		promised[i] = s.promises.reservation(p, q.Source.Epoch, d.Key)
	}
	err = s.Store.View(p, func(tx *store.Tx) error {
		state := tx.State()
		reply = wire.VouchReply{Epoch: state.Config.Epoch, Diverged: state.Diverged, Slept: s.SleptIn(state.Config)}
		if reply.Epoch != q.Source.Epoch || !slices.Contains(state.Config.Seats, s.Self) || state.Blank || s.Sick.Load() {
			return nil
		}
		for i, d := range q.Doubts {
			held := tx.Row(d.Key)
			testimony := wire.Testimony{Disowns: disowns(d, held, promised[i], reply.Epoch), Held: held.Stamp}
			if state.Diverged && state.Config.Sleeper(s.Self.Key) { // what it holds must never be taken instead
				testimony.Held = record.Stamp{}
			}
			reply.Testimonies = append(reply.Testimonies, testimony)
		}
		return nil
	})
	return reply, err
}

func disowns(d wire.Doubt, held store.Row, promised promise, epoch uint64) bool {
	switch order := held.Stamp.Compare(d.Stamp); {
	case order >= 0:
		return order == 0 && differs(held, d.Print)
	case promised.written.Compare(held.Stamp) <= 0:
		return !d.Spent || !held.Stamp.IsZero()
	case promised.written.Epoch() < epoch: // the doubted record's holder may have acknowledged that write without storing it
		return false
	}
	return promised.written.Compare(d.Stamp) < 0 || !promised.admits(d)
}

// differs reports whether a row's body is readable, and not the one with that print.
func differs(held store.Row, other record.Print) bool {
	return held.Size() > 0 && held.Print() != other
}
