package chains

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"keyroute.example/keyroute/internal/index/jury"
	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// maxLeaps bounds how far one rescue moves the numbers on, so that signers cannot use them up.
const maxLeaps = 1 << 16

var (
	errBadRescue  = errors.New("the rescue is not signed by enough present members, has too few seats, or its numbers do not follow")
	errFewJurors  = errors.New("most of the partition's homes do not answer")
	errOutranked  = errors.New("the roster knows of a rescue with as high a number")
	errNotStuck   = errors.New("the partition's seats can carry on by themselves")
	errOtherSeats = errors.New("the rescue does not name the best-ranked hosts that answer")
)

// takeRescue follows a rescue that members have asked for, once this host has seen for itself that the partition
// is stuck and that the seats are the ranking's, or that enough of them have seen so. A host that is named first copies what every other has.
func (s *Verifier) takeRescue(ctx context.Context, p uint16, chain seat.Chain) error {
	link, view, known := chain[len(chain)-1], s.Roster.Current(), s.Store.Status(p)
	next := link.Config
	if !link.SignedBy(view.Cooperative(), view.Threshold(), view.IsMember) || !next.Fresh() || len(next.Seats) < seat.WriteHomes ||
		slices.ContainsFunc(next.Seats, func(named seat.Seat) bool { return named.Boot != 0 }) || next.Rescues() > seat.MostRescues ||
		!leaps(known.Config.Epoch+seat.RecoveryLeap-1, next.Epoch) || !leaps(known.Config.Generation, next.Generation) {
		return errBadRescue
	}
	h := s.Jury.Open(p, chain, known.Chain)
	h.Said[s.Self.Key] = known.Chain
	s.hearAll(ctx, h)
	answered, seats := h.Answered(), next.Keys()
	if !h.Most(answered, h.Homes) {
		return errFewJurors
	}
	if !next.Outranks(view.LastRescue(p)) && len(h.Holders(next)) == 0 {
		return errOutranked
	}
	// One host may have woken since the members signed.
	misnamed := func(answered []identity.Key) bool {
		return h.Count(seats, h.Homes) < max(len(seats), min(seat.Founders, h.Count(answered, h.Homes)-1)) || h.PassedOver(seats, seats, answered) > 1
	}
	settled := h.Taken(next)
	if !settled && misnamed(answered) {
		// A plan leaves out the hosts that can store nothing, as it does silent ones.
		if sound := s.sound(ctx, answered); !h.Most(sound, h.Homes) || misnamed(sound) {
			return errOtherSeats
		}
	}
	var givenUp []identity.Key
	for _, tip := range h.Tips() {
		if head := tip.Head(h.Founding); head.Epoch < next.Epoch {
			if givenUp = append(givenUp, head.Keys()...); !settled && !s.stuck(ctx, h, head) {
				return errNotStuck
			}
		}
	}
	if next.Generation/seat.RecoveryLeap > h.Ceiling(next.Epoch)/seat.RecoveryLeap {
		return errBadRescue
	}
	if next.Has(s.Self.Key) {
		if err := s.copier.GatherAll(ctx, h, next); err != nil {
			return err
		}
	}
	if ctx.Err() != nil || s.Store.Status(p).Config.Epoch != known.Config.Epoch {
		return errors.Join(local.ErrSuperseded, ctx.Err())
	}
	s.Log.Debug("partition rescued", "partition", p, "records", s.Store.Status(p).Sum.Count)
	s.fence.GiveUp(next, givenUp)
	return s.Adopt(p, chain)
}

// keepNoting has the roster note the rescues that it lacks, once they can no longer be abandoned. That is the start of
// their wait, so the note spreads before they serve.
func (s *Verifier) keepNoting(ctx context.Context) {
	for wake.After(ctx, local.Jitter(local.CheckEvery)) {
		s.Paused(ctx)
		view, held := s.Roster.Current(), s.Rescues()
		maps.DeleteFunc(held, func(p uint16, number uint64) bool {
			st := s.Store.Status(p)
			return number <= view.LastRescue(p) || number != st.Config.Rescues() || !s.MayEnd(st.State)
		})
		if len(held) == 0 {
			continue
		}
		if err := s.NoteRescues(s.Secret, held); err != nil {
			s.Log.Debug("rescues not noted in the roster", "error", err)
		}
	}
}

func leaps(from, to uint64) bool { return to > from && to-from <= maxLeaps*seat.RecoveryLeap }

// stuck reports whether too few of an epoch's seats can vote to end it. One that doubts an epoch which the roster has left
// behind does not count, as it will never serve there.
func (s *Verifier) stuck(ctx context.Context, h jury.Hearing, epoch seat.Config) bool {
	if epoch.Epoch == 0 && slices.ContainsFunc(h.Answered(), func(key identity.Key) bool { return h.Said[key].Epoch() > 0 }) {
		return true // it has served its turn
	}
	var mu sync.Mutex
	var group sync.WaitGroup
	reports, behind := seat.Reports{}, epoch.Behind(s.Roster.Current().LastRescue(epoch.Partition))
	for i, key := range epoch.Keys() {
		if theirs, answered := h.Said[key]; !answered || theirs.Epoch() > epoch.Epoch {
			continue
		}
		group.Go(func() {
			if behind && s.doubts(ctx, key, epoch.Partition) {
				return
			}
			report, err := s.ReportOf(ctx, key, epoch.Partition)
			if err != nil { // it has just answered, so it counts as live
				report = seat.Report{Epoch: epoch.Epoch, Boot: epoch.Seats[i].Boot}
			}
			report.Ailing = (err != nil || report.Leaving) && s.ails(ctx, key) // one that cannot open its index may give no report
			mu.Lock()
			defer mu.Unlock()
			reports[key] = report
		})
	}
	group.Wait()
	if epoch.Parked() && !slices.ContainsFunc(h.Holders(epoch), func(key identity.Key) bool {
		report, err := s.ReportOf(ctx, key, epoch.Partition)
		return err != nil || epoch.Carries(report.Sum)
	}) {
		return true // every carrier is gone
	}
	return !epoch.Prospect(reports, nil).Able
}

// sound lists the hosts, but for those that say that they can store nothing.
func (s *Verifier) sound(ctx context.Context, keys []identity.Key) (sound []identity.Key) {
	ailing := make([]bool, len(keys))
	var group sync.WaitGroup
	for i, key := range keys {
		group.Go(func() { ailing[i] = s.ails(ctx, key) })
	}
	group.Wait()
	for i, key := range keys {
		if !ailing[i] {
			sound = append(sound, key)
		}
	}
	return sound
}

func (s *Verifier) ails(ctx context.Context, key identity.Key) bool {
	roll, err := s.muster(ctx, key)
	return err == nil && roll.Ailing
}

func (s *Verifier) doubts(ctx context.Context, key identity.Key, p uint16) bool {
	roll, err := s.muster(ctx, key)
	return err == nil && !roll.Sure.Has(p)
}

func (s *Verifier) muster(ctx context.Context, key identity.Key) (wire.Roll, error) {
	ctx, cancel := context.WithTimeout(ctx, local.StepTimeout)
	defer cancel()
	return wire.Muster.Call(ctx, s.Endpoint, rpc.Call{To: key, Class: pace.Index}, wire.MusterRequest{})
}
