package reconfig

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/outlook"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// vetTimeout bounds the copies that a voter makes before it signs. After an honest install they are tiny,
	// but names that share a long prefix cost a round trip for each digit, and a host copies from one voter at a time.
	vetTimeout = 45 * time.Second
	// relentAfter is how long an epoch stays frozen before its seats ask less of a proposal. A value that
	// some seat has accepted must be proposed again, even if a host that it names has since gone for good.
	relentAfter = 20 * time.Second
)

var (
	errBadSeats   = errors.New("the proposed seats are not candidates in distinct homes")
	errNotStrict  = errors.New("the next epoch could be strict, and is not")
	errNotRevoked = errors.New("the next epoch shuts out a device that is not revoked")
	errOverShare  = errors.New("the next epoch shuts out too many devices of one member")
	errHurried    = errors.New("the generation has only just begun")
	errRunsAhead  = errors.New("the next epoch names more uptime than has passed")
	errVoidAgain  = errors.New("the next epoch would be void too")
	errUnproven   = errors.New("the proposed seats do not hold this seat's records")
)

// vet decides whether this seat may vote for a proposal. Paxos would be safe without it. It is there so that
// one lying proposer can neither hand the partition to keys of its own nor to hosts that lack the records.
func (s *Voter) vet(ctx context.Context, st store.Status, proposal seat.Proposal) error {
	next := proposal.Link.Config
	if hasAccepted(st.Accepted, next) {
		return nil
	}
	relent := s.contests.frozenFor(next.Partition) >= relentAfter
	if next.Parked() && st.Diverged && s.speaksForRecords(ctx, st) {
		st.Diverged = false // so it parks only its own records, as an in-sync seat does
	}
	forced, err := s.vetChoice(ctx, st, next, relent)
	if err != nil {
		return err
	}
	if err := s.vetByRoster(st.Config, next); err != nil && (!relent || !s.isBound(ctx, st)) {
		return err
	}
	if s.runsAhead(st, next) && !mustFinish(s.canvass(ctx, wire.Freeze, st.Config.Keys(), st), st.Config, next) {
		return errRunsAhead
	}
	if s.hurried(st.Config, next) {
		return errHurried
	}
	if st.Blank {
		return nil
	}
	if err := s.vetObjections(ctx, st, next); err != nil {
		return err
	}
	if next.Parked() || s.host.Removed() { // the digest has been compared, or this host can have nobody copy from it
		return nil
	}
	if st.Config.Parked() {
		nobody := func(seat.Seat) bool { return false }
		if len(proposal.Unproven(s.host.Roster.Current().Cooperative(), st.Config.ParkedSum(), nobody)) > next.Slack() {
			return errUnproven
		}
		return nil
	}
	slack := next.Slack()
	unproven := proposal.Unproven(s.host.Roster.Current().Cooperative(), st.Sum, func(next seat.Seat) bool {
		// With no records to hold, a receipt would only show that the host is there.
		b := s.host.BeliefOf(next.Key)
		return next.Key == s.host.Self.Key || st.Sum == record.Sum{} && b.Boot == next.Boot && b.Boot != 0 && !b.Absent()
	})
	if len(unproven) <= slack && (next.StartsWith(st.Sum) || len(unproven) == 0) {
		return nil
	}
	if !s.speaksForRecords(ctx, st) {
		return nil
	}

	// A host that gains a record by this copy no longer has the epoch's start. If that was a lie, the epoch is void,
	// and the next begins from what these hosts hold.
	ctx, cancel := context.WithTimeout(ctx, vetTimeout)
	defer cancel()
	news := wire.News{Partition: next.Partition, Epoch: st.Config.Epoch, Chain: st.Chain}
	order := wire.Order{News: news, Boot: s.host.Self.Boot}
	type result struct {
		copied, unable bool
		starts         bool // it has the epoch's start, even with this seat's records
		err            error
	}
	results := make(chan result, len(unproven))
	for _, key := range unproven {
		go func() {
			answer, err := local.Call(ctx, s.host, wire.CopyAhead, rpc.Call{To: key, Class: pace.Index}, order)
			copied := err == nil && answer.Report.Epoch == st.Config.Epoch
			results <- result{copied: copied, starts: next.StartsWith(answer.Report.Sum), unable: s.unable(key), err: err}
		}()
	}
	lacking, unable, spoilt := len(unproven), 0, 0
	var failure error
	for i := range unproven {
		r := <-results
		if failure = cmp.Or(r.err, failure); r.copied {
			lacking--
		} else if r.unable {
			unable++
		}
		if r.copied && !r.starts {
			spoilt++
		}
		// A host that was left with a false start would pass for an in-sync seat, so then every copy is waited for.
		if spoilt > 0 && i < len(unproven)-1 {
			continue
		}
		// One void epoch after another would stop the partition, so honest proposers get their chance first.
		if st.Diverged && !relent && spoilt > len(next.Seats)-next.Majority() {
			return errVoidAgain
		}
		if lacking <= slack || relent && lacking == unable && (lacking <= len(next.Seats)-next.Majority() || forced()) {
			return nil
		}
	}
	return fmt.Errorf("%w: %v", errUnproven, failure)
}

// vetByRoster refuses what this host's roster speaks against. That may have changed since the value was first proposed.
func (s *Voter) vetByRoster(old, next seat.Config) error {
	if !next.Strict && s.turnsStrict(next) {
		return errNotStrict
	}
	added := old.NewlyShut(next)
	for _, device := range added {
		if !s.host.IsRevoked(device) {
			return errNotRevoked
		}
	}
	if len(old.WithinShares(added, s.host.Roster.Current().Owner)) < len(added) {
		return errOverShare
	}
	return nil
}

// turnsStrict reports whether the next epoch should be strict, whatever this one is.
func (s *Voter) turnsStrict(next seat.Config) bool {
	return s.host.Roster.Current().Level() >= level.Fourth && next.MayTurnStrict()
}

// isBound reports whether every quorum has a seat that has accepted a value. Paxos may then have to propose that again.
func (s *Voter) isBound(ctx context.Context, st store.Status) bool {
	reports := s.canvass(ctx, wire.Freeze, st.Config.Keys(), st) // with no ballot, so it only reports
	free := slices.DeleteFunc(reports.Voters(st.Config), func(v seat.Voter) bool { return reports[v.Seat.Key].Accepted != nil })
	return st.Config.Quorum(free) == nil
}

// hasAccepted also compares the age, by which two epochs are not told apart.
func hasAccepted(accepted *seat.Proposal, next seat.Config) bool {
	return accepted != nil && accepted.Link.Config.Same(next) && accepted.Link.Config.Age == next.Age
}

// mustFinish reports whether Paxos has to propose a value again, though it may no longer be good: every quorum has a seat that
// has accepted it. Of two such seats, one has checked it.
func mustFinish(reports seat.Reports, old, next seat.Config) bool {
	count, inEveryQuorum := acceptors(reports, old, next)
	return count >= 2 && inEveryQuorum
}

// acceptors counts the seats that report to have accepted a value.
func acceptors(reports seat.Reports, old, next seat.Config) (count int, inEveryQuorum bool) {
	voters := reports.Voters(old)
	free := slices.DeleteFunc(slices.Clone(voters), func(v seat.Voter) bool { return hasAccepted(reports[v.Seat.Key].Accepted, next) })
	return len(voters) - len(free), len(free) < len(voters) && old.Quorum(free) == nil
}

// speaksForRecords reports whether the next epoch must have all that this seat holds. A diverged seat's records count
// only if its epoch is void. A liar could otherwise have the honest seats made to diverge, and then leave everything out.
func (s *Voter) speaksForRecords(ctx context.Context, st store.Status) bool {
	if !st.Diverged {
		return true
	}
	uneven := st.Config.Uneven(s.host.Self.Key, seat.Report{Diverged: true, Late: st.Late, Blank: st.Blank})
	return uneven && st.Config.Void(s.host.Reports(ctx, st.Config))
}

// hurried reports whether the proposal ends a generation that this seat voted to begin moments ago. That would
// expire the uploads in progress. A seat cannot insist on a whole generation, because its clock stops while it
// sleeps.
func (s *Voter) hurried(old, next seat.Config) bool {
	last := &s.contests.lock(old.Partition).opened
	defer s.contests.unlock()
	if next.Generation == old.Generation {
		return false
	}
	if last.generation == old.Generation && time.Since(last.at) < s.host.Generation()/outlook.SettleShare {
		return true
	}
	last.generation, last.at = next.Generation, time.Now()
	return false
}

// opening is when a seat was last asked to begin a generation.
type opening struct {
	generation uint64
	at         time.Time
}
