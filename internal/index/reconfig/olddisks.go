package reconfig

// A change that cannot prove that it has every write is a leap. seat/leap.go has the rules. This file makes one, and
// review.go has the later changes that confirm and close it.

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// hearingTime is how long a laptop that has started may take to reach the others that are on.
	hearingTime = 15 * time.Second
	// One run of a seat votes for leapBurst leaps, and then for one in each leapGap. A liar could otherwise use the epochs'
	// numbers up.
	leapBurst, leapGap = 32, time.Hour
)

var (
	errUnconfirmed  = errors.New("two seats of three cannot go on until the devices that write there have confirmed")
	errOthersAway   = errors.New("two seats of three cannot go on while other laptops, which may have taken over, are away")
	errBound        = errors.New("two seats of three cannot go on, as they have voted for an epoch that the third may have begun")
	errTooManyLeaps = errors.New("the partition has gone on without a seat too often")
)

// isQuorum reports whether the voters could end the epoch, if need be by a bare leap.
func (pr *attempt) isQuorum(voters []seat.Voter) bool {
	old := pr.Config
	return old.Quorum(voters) != nil || old.BareQuorum(voters) != nil && !pr.unused && pr.observer.MayGoBare(old)
}

// passOverAiling has a third seat whose disk can store no vote count as one that is away, if the other two need a leap.
func (pr *attempt) passOverAiling() {
	old := pr.Config
	prospect := old.Prospect(pr.reports, nil)
	if len(prospect.Rebooted) == 0 || !pr.observer.MayGoBare(old) {
		return
	}
	for _, key := range prospect.Ailing {
		delete(pr.reports, key)
		pr.shunned = append(pr.shunned, key)
	}
}

// absent lists the seats that may hold a write which the voters lack, and are not lost.
func (pr *attempt) absent(voters []seat.Voter) []identity.Key {
	if pr.Config.HasEveryWrite(voters) {
		return nil
	}
	return slices.DeleteFunc(pr.Config.Keys(), func(key identity.Key) bool {
		answers := slices.ContainsFunc(voters, func(v seat.Voter) bool { return v.Seat.Key == key })
		return answers || !pr.bare && pr.host.Lost(key)
	})
}

func (pr *attempt) knowsLeaps() bool { return pr.host.Roster.Current().Level() >= level.Fourth }

// mayDoWithout fails, before anything is frozen, if the change must wait for the seats that have not reported.
func (pr *attempt) mayDoWithout(ctx context.Context) error {
	if !pr.knowsLeaps() {
		if len(pr.trusted()) == 0 {
			return nil
		}
		return pr.askDevices(ctx)
	}
	old, voters := pr.Config, pr.reports.Voters(pr.Config)
	pr.bare = old.Quorum(voters) == nil
	if absent := pr.absent(voters); len(absent) > 0 && old.Leaps.Full() {
		pr.host.AwaitWitnesses(old, absent)
		return errTooManyLeaps
	}
	switch {
	case pr.bare:
		return pr.mayGoBare(ctx)
	case pr.lastChance():
		return pr.askDevices(ctx)
	}
	return nil
}

// mayGoBare is stricter than a leap's own rules. One old disk is enough to have forgotten a branch, and that must cost nothing
// but time. So no other laptops may be away that could be serving such a branch, and each known owner must be able to confirm.
// Otherwise the partition stays stuck, which members can end with a successor.
func (pr *attempt) mayGoBare(ctx context.Context) error {
	old := pr.Config
	if time.Since(pr.host.Started) < hearingTime { // the third seat may be starting too
		return errDeferred
	}
	others := slices.DeleteFunc(slices.Clone(pr.host.Ranking.Of(old.Partition).Hosts), func(key identity.Key) bool {
		_, reported := pr.reports[key]
		return reported || old.Has(key) || pr.host.Lost(key)
	})
	if slices.ContainsFunc(others, func(key identity.Key) bool { return pr.host.BeliefOf(key).Absent() }) {
		return errOthersAway
	}
	if err := pr.step(ctx, wire.Probe, others, nil, nil); err != nil {
		return err
	}
	if slices.ContainsFunc(others, func(key identity.Key) bool { _, reported := pr.reports[key]; return !reported }) {
		return errOthersAway
	}
	var disks []seat.Seat
	for _, v := range old.BareQuorum(pr.reports.Voters(old)) {
		disks = append(disks, v.Seat)
	}
	leap := old.Leap(old.Sound(disks, pr.reports), pr.reports, nil, 0)
	if len(leap.Reached) == 0 {
		return local.ErrNoQuorum
	}
	return pr.wouldConfirm(ctx, leap)
}

// sources lists the seats whose records the next epoch starts from. Without proof, any seat that answers may be the only one
// that has a write. That goes for one that is late with its promise too, as too few are live for it to acknowledge more.
func (pr *attempt) sources(change *seat.Change) (sources []seat.Seat) {
	old := pr.Config
	if old.HasEveryWrite(change.Promisers()) || !pr.knowsLeaps() {
		return change.Sources()
	}
	for _, v := range pr.reports.Voters(old) {
		if !v.Blank {
			sources = append(sources, v.Seat)
		}
	}
	return sources
}

// leap returns the leap that a change which merges these sources must be, or nil if it need be none.
func (pr *attempt) leap(ctx context.Context, change *seat.Change, sources []seat.Seat) (*seat.Leap, error) {
	if !pr.knowsLeaps() {
		return nil, pr.vetDisks(ctx, sources)
	}
	old, absent := pr.Config, pr.absent(pr.reports.Voters(pr.Config))
	switch {
	case len(absent) == 0 && old.Quorum(change.Promisers()) == nil:
		return nil, local.ErrNoQuorum
	case len(absent) == 0:
		return nil, nil //nolint:nilnil // no leap is needed
	case old.Leaps.Full():
		return nil, errTooManyLeaps
	}
	leap := old.Leap(sources, pr.reports, absent, rand.Uint64())
	leap.Bare = pr.bare
	return &leap, nil
}

// after completes the next epoch with what has become of the earlier leaps, and with the change's own if that is not nil.
func (pr *attempt) after(next seat.Config, leaps seat.Leaps, leap *seat.Leap) seat.Config {
	next.Leaps = leaps
	if leap == nil {
		return next
	}
	old := pr.Config
	next.Age = max(next.Age, old.Age+uint32(pr.Awake/time.Second)) //nolint:gosec // as in Config.Next
	return next.Leaping(old, *leap)
}

// leapsTooOften reports whether the next epoch would be one leap too many.
func (s *Voter) leapsTooOften(next seat.Config) bool {
	allowance := s.contests.lock(next.Partition).review.allowance
	s.contests.unlock()
	return next.Leaps.Last == next.Epoch && allowance != nil && allowance.Tokens() < 1
}

func newAllowance() *rate.Limiter { return rate.NewLimiter(rate.Every(leapGap), leapBurst) }
