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
// Two kinds of record need a seat of the last epoch, or a second home. One may be a forgotten write, whose blocks
// have gone, and would replace another; an acknowledged write of that age is in nine homes. The other may be by a
// thief or a former guest, and is taken from one home only if that gets a seat, or no seat's copy is left.
func (s *Server) gatherAll(ctx context.Context, h jury.Hearing, next seat.Config) {
	seen, view := sightings{}, s.Roster.Current()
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
	survives := slices.ContainsFunc(hosts, func(key identity.Key) bool {
		if !seated(key) {
			return false
		}
		report, err := s.report(ctx, key, next.Partition)
		return err == nil && !report.Blank && report.Sum.Count > 0
	})
	for _, key := range hosts {
		if len(h.Said[key]) == 0 {
			continue
		}
		err := s.salvager(key, next.Partition).salvage(ctx, h.Said[key].Epoch(), func(tx *store.Tx, item record.Item, setAside bool) bool {
			signed, _ := record.Decode(item.Body) // it has been verified
			forgotten := (!seated(key) || setAside) && !intact(item) && !tx.Get(item.Key).Version.IsZero()
			planted := (view.Exposed(signed.Writer) || signed.Permit != nil) && survives && !seated(key) && !next.Has(key)
			return !forgotten && !planted || seen.second(view, key, item)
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
	var mu sync.Mutex
	var group sync.WaitGroup
	var voters []seat.Voter
	for _, held := range epoch.Seats {
		if theirs, answered := h.Said[held.Key]; !answered || theirs.Epoch() > epoch.Epoch {
			continue
		}
		group.Go(func() {
			voter := seat.Voter{Seat: held} // one that has just answered counts as live
			if report, err := s.report(ctx, held.Key, epoch.Partition); err == nil {
				voter.Seat.Boot, voter.Blank = report.Boot, report.Blank || report.Epoch+1 < epoch.Epoch
			}
			mu.Lock()
			defer mu.Unlock()
			voters = append(voters, voter)
		})
	}
	group.Wait()
	return epoch.Quorum(voters) == nil
}

// report asks a host how it stands in a partition. No host is in the epoch that the probe names, so it changes nothing.
func (s *Server) report(ctx context.Context, of identity.Key, p uint16) (seat.Report, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	order := wire.Order{News: wire.News{Partition: p, Epoch: math.MaxUint64}}
	answer, err := wire.Probe.Call(ctx, s.Endpoint, rpc.Call{To: of, Class: pace.Index}, order)
	return answer.Report, err
}
