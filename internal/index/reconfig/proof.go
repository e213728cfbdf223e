package reconfig

// How a proposer gathers the proof of its proposal, and how a voter checks it. seat/promise.go has the rules.

import (
	"context"
	"errors"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/reconfig/policy"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// holdersPatience is how long a change insists on the proof of its start. It covers several attempts to even the seats out.
	holdersPatience = 3 * relentAfter
	// rivalsPatience is how long an epoch that is not narrow waits for the seats that could tell rival values apart.
	rivalsPatience = 10 * time.Minute
)

var (
	errUnheldStart = errors.New("no majority of frozen seats has signed for the proposed records")
	errUnauthored  = errors.New("the seat whose ballot it is has not signed the proposal")
	errUnpromised  = errors.New("the promises of phase 1 do not allow the proposed epoch")
)

// proves reports whether the proposals that end an epoch come with promises.
func (s *Voter) proves(old seat.Config) bool {
	return old.Proven() && s.host.Roster.Current().Level() >= level.Fourth
}

// needsHolders reports whether a proposal must show that a majority has its start. An epoch without a start has taken no
// writes, and each voter compares a parked digest with its own.
func needsHolders(old, next seat.Config) bool { return old.Start != nil && !next.Parked() }

// promise is nil unless this host is a frozen seat.
func (s *Voter) promise(st store.Status) *seat.Promise {
	if !st.Frozen() || !st.Config.Has(s.host.Self.Key) {
		return nil
	}
	return new(st.Promise(s.host.Roster.Current().Cooperative(), s.host.Secret, st.Sum))
}

func (s *Voter) signed(old seat.Config, promises seat.Promises) seat.Promises {
	return promises.Signed(s.host.Roster.Current().Cooperative(), old)
}

// vetProof decides whether the seats' promises bear a proposal out.
func (s *Voter) vetProof(ctx context.Context, st store.Status, proposal seat.Proposal, promises seat.Promises) error {
	old, next := st.Config, proposal.Link.Config
	if !s.proves(old) {
		return nil
	}
	promises = s.signed(old, slices.Concat(proposal.Holders, promises).To(proposal.Link.Ballot))
	if !old.Narrow() && !s.host.Ranking.Stranded(old) && !proposal.IsAuthored(s.host.Roster.Current().Cooperative(), old) {
		return errUnauthored
	}
	if !s.allow(old, proposal, promises) && !s.isDeadlocked(ctx, st, next) {
		return errUnpromised
	}
	if !needsHolders(old, next) || st.Accepted != nil && st.Accepted.Link.Config.Same(next) {
		return nil
	}
	holders := s.signed(old, proposal.Holders).Holding(proposal.Sum, s.host.Ranking.Admitted)
	if next.Start == nil || len(holders) < old.Majority() && !s.findsNoHolders(ctx, st) {
		return errUnheldStart
	}
	return nil
}

// allow reports whether the signed promises to a ballot let it propose a value.
func (s *Voter) allow(old seat.Config, value seat.Proposal, promises seat.Promises) bool {
	next := value.Link.Config
	if promises.Allow(old, next) {
		return true
	}
	if s.takesOneWord(old) {
		return false
	}
	liar := promises.Liar(s.host.Roster.Current().Cooperative(), old)
	return promises.RuleOutRivals(old, next, liar, s.signed(old, value.Holders).Cleared(old, next))
}

// takesOneWord reports whether a change that has stalled may soon do without its proof. That is so where one seat can do as much
// harm anyway: in an epoch that is narrow or could be made so, or whose removed seats can check nothing.
func (s *Voter) takesOneWord(old seat.Config) bool {
	return old.Narrow() || s.host.Scene().Homes < seat.WideHomes || s.host.Ranking.Stranded(old)
}

// mayShed reports whether a seat may give up the records that the proposer and most other seats lack. That takes the promises of
// a majority, as the epoch could otherwise still acknowledge one of those.
func (s *Voter) mayShed(st store.Status, promises seat.Promises) bool {
	return st.Frozen() && len(s.signed(st.Config, promises)) >= st.Config.Majority()
}

// findsNoHolders reports whether the change has stalled because no majority of the seats can be brought to one digest.
// The voter then sees to its own records, as it does among three seats.
func (s *Voter) findsNoHolders(ctx context.Context, st store.Status) bool {
	old := st.Config
	if !s.takesOneWord(old) || s.contests.frozenFor(old.Partition) < holdersPatience {
		return false
	}
	alike := map[record.Sum]int{}
	for _, p := range s.signed(old, s.canvass(ctx, wire.Freeze, old.Keys(), st).Promises(old)) {
		if p.Blank {
			continue
		}
		if alike[p.Sum]++; alike[p.Sum] == old.Majority() {
			return false
		}
	}
	return true
}

// isDeadlocked reports whether the change has stalled because the seats that answer allow no value at all, and plain Paxos
// would allow this one. That takes rival values, and a lie or some seats that are silent. This host asks the seats itself, as the
// proposer could leave some out.
//
// Going on is a risk if the silent seats are honest and cut off. But they may be colluders, who must not stop a partition for good.
func (s *Voter) isDeadlocked(ctx context.Context, st store.Status, next seat.Config) bool {
	old, patience := st.Config, rivalsPatience
	if s.takesOneWord(old) {
		patience = relentAfter
	}
	if s.contests.frozenFor(old.Partition) < patience {
		return false
	}
	reports := s.canvass(ctx, wire.Freeze, old.Keys(), st) // with no ballot, so it only reports
	promises := s.signed(old, reports.Promises(old))
	for _, report := range reports {
		if report.Accepted != nil && s.allow(old, *report.Accepted, promises) {
			return false
		}
	}
	return promises.AllowByOneWord(old, next)
}

// isSigned reports whether a seat has signed the promise that it reports. Voters would not count any other.
func (pr *attempt) isSigned(from identity.Key, report seat.Report) bool {
	if !pr.voter.proves(pr.Config) {
		return true
	}
	p := report.Promise
	if p == nil || p.Key != from || p.Ballot != report.Promised || !p.Names(report.Accepted) {
		return false
	}
	return len(pr.voter.signed(pr.Config, seat.Promises{*p})) > 0
}

// holders returns the promises of a majority that vouch for a start, or nil.
func (pr *attempt) holders(start record.Sum) seat.Promises {
	old, admitted := pr.Config, pr.host.Ranking.Admitted
	var holders seat.Promises
	for _, p := range pr.reports.Promises(old).Holding(start, admitted) {
		if holders = append(holders, pr.voter.signed(old, seat.Promises{p})...); len(holders) == old.Majority() {
			return holders
		}
	}
	return nil
}

// proveStart adds its holders to a new proposal. They are nearly always the seats that stay. If those are too few, the ones
// that leave are given the records too. If that is still not enough, those with records that the others have refused shed them.
func (pr *attempt) proveStart(ctx context.Context) error {
	old, self, value := pr.Config, pr.host.Self.Key, &pr.course.Value
	if !pr.voter.proves(old) || !needsHolders(old, value.Link.Config) {
		return nil
	}
	own := pr.reports[self]
	own.Promise = pr.voter.promise(pr.host.Store.Status(old.Partition))
	pr.reports[self] = own
	untilHeld := func(identity.Key, wire.Answer) policy.Wait {
		if pr.holders(value.Sum) == nil {
			return policy.ForAll
		}
		return policy.NoLonger
	}
	const shedding = 2
	for i, step := range []wire.Step{wire.Freeze, wire.Install, shedding: wire.Install} {
		if value.Holders = pr.holders(value.Sum); value.Holders != nil {
			return nil
		}
		lacking := slices.DeleteFunc(old.Keys(), func(key identity.Key) bool {
			report, answers := pr.reports[key]
			frozen := report.Promise != nil
			if step.Method == wire.Freeze.Method {
				return !answers || frozen
			}
			return !frozen || report.Blank || report.Sum == value.Sum || !pr.host.Ranking.Admitted(key)
		})
		terms := wire.Order{Ballot: pr.course.Change.Ballot()}
		if i == shedding {
			terms.Promises = pr.reports.Promises(old)
		}
		if _, err := pr.run(ctx, round{step: step, to: lacking, terms: terms, wait: policy.ForAll, heard: untilHeld}); err != nil {
			return err
		}
	}
	value.Holders = pr.holders(value.Sum)
	if value.Holders == nil && !pr.voter.findsNoHolders(ctx, pr.host.Store.Status(old.Partition)) {
		return errUnheldStart
	}
	return nil
}

// provable returns those of the inheritable values that voters will find proven, or else all of them. A value from below
// level 4 gets its holders now, if it can.
func (pr *attempt) provable(change *seat.Change) []seat.Proposal {
	old, values := pr.Config, change.Inheritable()
	if !pr.voter.proves(old) {
		return values
	}
	var good []seat.Proposal
	promises := pr.voter.signed(old, change.Promises())
	for i := range values {
		value := &values[i]
		needs := needsHolders(old, value.Link.Config)
		if needs && len(value.Holders) == 0 {
			value.Holders = pr.holders(value.Sum)
		}
		if pr.voter.allow(old, *value, promises) && (!needs || len(value.Holders) > 0) {
			good = append(good, *value)
		}
	}
	if len(good) == 0 {
		return values
	}
	return good
}

// furtherPromises returns those that a voter needs beside the value's holders.
func (pr *attempt) furtherPromises(change *seat.Change, value seat.Proposal) seat.Promises {
	sent := value.Holders.To(change.Ballot())
	if sent.Allow(pr.Config, value.Link.Config) {
		return nil
	}
	return slices.DeleteFunc(change.Promises(), func(p seat.Promise) bool { return sent.Has(p.Key) })
}
