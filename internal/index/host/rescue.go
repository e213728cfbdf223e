package host

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"

	"keyroute.example/keyroute/internal/index/jury"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// maxLeaps bounds how far one rescue moves the numbers on, so that signers cannot use them up.
const maxLeaps = 1 << 16

var (
	errBadRescue  = errors.New("the rescue is not signed by enough present members, or its numbers do not follow")
	errFewJurors  = errors.New("most of the partition's homes do not answer")
	errNotStuck   = errors.New("the partition's seats can carry on by themselves")
	errOtherSeats = errors.New("the rescue does not name the best-ranked hosts that answer")
)

// takeRescue follows a rescue that members have asked for, once this host has seen for itself that the partition
// is stuck and that the seats are the ranking's. A host that is named first copies what every other has.
func (s *Server) takeRescue(ctx context.Context, p uint16, chain seat.Chain) error {
	link, view, known := chain[len(chain)-1], s.Roster.Current(), s.store.Status(p)
	next := link.Config
	if !link.SignedBy(view.Cooperative(), view.Threshold(), view.IsMember) || next.Generation%seat.RecoveryLeap != 0 ||
		slices.ContainsFunc(next.Seats, func(named seat.Seat) bool { return named.Boot != 0 }) ||
		!leaps(known.Config.Epoch+seat.RecoveryLeap-1, next.Epoch) || !leaps(known.Config.Generation, next.Generation) {
		return errBadRescue
	}
	court := s.court
	h := court.Open(p, chain, known.Chain)
	h.Said[s.self.Key] = known.Chain
	court.Hear(ctx, h, func() bool { return false })
	answered, seats := h.Answered(), next.Keys()
	if !h.Most(answered, h.Homes) {
		return errFewJurors
	}
	// One host may have woken since the members signed.
	if h.Count(seats, h.Homes) < max(len(seats), min(seat.Target, h.Count(answered, h.Homes)-1)) || h.PassedOver(seats, seats, answered) > 1 {
		return errOtherSeats
	}
	for _, tip := range h.Tips() {
		if head := tip.Head(h.Founding); head.Epoch < next.Epoch && !s.stuck(ctx, h, head) {
			return errNotStuck
		}
	}
	if next.Generation > h.Ceiling(next.Epoch) {
		return errBadRescue
	}
	if next.Has(s.self.Key) {
		s.gatherAll(ctx, h, next)
	}
	if ctx.Err() != nil || s.store.Status(p).Config.Epoch != known.Config.Epoch {
		return errors.Join(errSuperseded, ctx.Err())
	}
	s.Log.Debug("partition rescued", "partition", p, "records", s.store.Status(p).Sum.Count)
	return s.adopt(p, chain)
}

// gatherAll copies every host's records, the latest copies first. A host that fails hands its records in when
// it hears of the rescue.
//
// A record that may be a forgotten write, whose blocks have gone, replaces another only if a seat of the last
// epoch or a second home has it. An acknowledged write of that age is in nine homes.
func (s *Server) gatherAll(ctx context.Context, h jury.Hearing, next seat.Config) {
	type sighting struct {
		key     record.Key
		version record.Version
	}
	seen := map[sighting]int{} // in the home of which rank
	hosts := h.Answered()
	slices.SortFunc(hosts, func(a, b identity.Key) int { return cmp.Compare(h.Said[b].Epoch(), h.Said[a].Epoch()) })
	seated := func(key identity.Key) bool {
		theirs := h.Said[key].Head(h.Founding)
		return theirs.Has(key) && theirs.Epoch+seat.RecoveryLeap >= next.Epoch
	}
	intact := func(item record.Item) bool {
		signed, _ := record.Decode(item.Body) // it has been verified
		return next.Intact(signed.Generation)
	}
	if i := slices.IndexFunc(hosts, seated); i >= 0 && !seated(s.self.Key) {
		// This host's own such records must pass the same test, so it first sets them aside.
		pl := s.puller(hosts[i], wire.Source{Partition: next.Partition, Epoch: h.Said[s.self.Key].Epoch()}, mirror, pace.Copy)
		pl.kept, pl.take = true, func(tx *store.Tx, item record.Item) bool {
			held := tx.Get(item.Key)
			return item.Version.Compare(held.Version) > 0 || !item.Version.IsZero() && !intact(held)
		}
		if err := pl.run(ctx); err != nil {
			s.Log.Debug("no seat to compare with for a rescue", "partition", next.Partition, "error", err)
		}
	}
	for _, key := range hosts {
		if len(h.Said[key]) == 0 {
			continue
		}
		err := s.salvager(key, next.Partition).salvage(ctx, h.Said[key].Epoch(), func(tx *store.Tx, item record.Item, setAside bool) bool {
			if seated(key) && !setAside || intact(item) || tx.Get(item.Key).Version.IsZero() {
				return true
			}
			home, again := seen[sighting{item.Key, item.Version}]
			seen[sighting{item.Key, item.Version}] = h.Rank(key)
			return again && home != h.Rank(key)
		})
		if err != nil {
			s.Log.Warn("a host's records could not be copied for a rescue", "partition", next.Partition, "host", key.Short(), "error", err)
		}
	}
}

func leaps(from, to uint64) bool { return to > from && to-from <= maxLeaps*seat.RecoveryLeap }

// stuck reports whether too few of an epoch's seats answer to end it.
func (s *Server) stuck(ctx context.Context, h jury.Hearing, epoch seat.Config) bool {
	if epoch.Epoch == 0 && slices.ContainsFunc(h.Answered(), func(key identity.Key) bool { return h.Said[key].Epoch() > 0 }) {
		return true // it has served its turn
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	var mu sync.Mutex
	var group sync.WaitGroup
	var voters []seat.Voter
	for _, held := range epoch.Seats {
		if theirs, answered := h.Said[held.Key]; !answered || theirs.Epoch() > epoch.Epoch {
			continue
		}
		group.Go(func() {
			// No host is in this epoch, so the probe only reports. One that has just answered counts as live.
			order, voter := wire.Order{News: wire.News{Partition: epoch.Partition, Epoch: math.MaxUint64}}, seat.Voter{Seat: held}
			if a, err := wire.Probe.Call(ctx, s.Endpoint, rpc.Call{To: held.Key, Class: pace.Index}, order); err == nil {
				voter.Seat.Boot, voter.Blank = a.Report.Boot, a.Report.Blank || a.Report.Epoch+1 < epoch.Epoch
			}
			mu.Lock()
			defer mu.Unlock()
			voters = append(voters, voter)
		})
	}
	group.Wait()
	return epoch.Quorum(voters) == nil
}
