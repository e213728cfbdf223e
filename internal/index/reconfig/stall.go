package reconfig

// A lying seat can spoil a change in many ways: claim to be busy with one, report a ballot or a value that the
// others refuse, fail a copy, or outbid each ballot. Nobody can tell who lies, and nobody need: any quorum may
// end an epoch, so a proposer that keeps failing tries without some of the seats, until it hits on an honest one.

import (
	"context"
	"maps"
	"time"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/reconfig/policy"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// stallAfter is how long attempts fail before a change counts as stalled. It allows for a whole copy. Once
	// writes wait, relentAfter applies instead. A pause of stallBreak starts the count again.
	stallAfter, stallBreak = local.CopyTimeout, 45 * time.Second
	// After so many promises in one epoch, each stands for promiseLease, and one proposer gets one in promiseGap.
	duelAfter                = 24
	promiseLease, promiseGap = 3 * time.Second, 20 * time.Second
)

// stall is what a host remembers of the attempts to end an epoch.
type stall struct {
	since, last time.Time
	tried       time.Time      // by this host
	failed      []identity.Key // hosts that did not take or give the records
	promises    int
	promised    map[identity.Key]time.Time // last, by proposer
}

// stalled notes an attempt, this host's or another's, and reports whether they have gone on for too long.
func (c *contest) stalled() bool {
	now := time.Now()
	if now.Sub(c.stall.last) >= stallBreak {
		c.stall.since = now
	}
	c.stall.last = now
	going := now.Sub(c.stall.since)
	return going >= stallAfter || !c.frozen.IsZero() && min(going, now.Sub(c.frozen)) >= relentAfter
}

// stalls notes this attempt, and reports whether the change has stalled.
func (pr *attempt) stalls() bool {
	c := pr.contests.lock(pr.Config.Partition)
	defer pr.contests.unlock()
	return c.stalled()
}

// hasWaitedEnough reports whether requests have waited for so long that another seat's claim to be at work counts no more. It
// may be a lie. If it is true, the two changes only compete.
func (pr *attempt) hasWaitedEnough() bool {
	p := pr.Config.Partition
	if pr.Serves() || pr.Config.Parked() || !pr.scheduler.Urgent(p) {
		return false
	}
	st := &pr.contests.lock(p).stall
	defer pr.contests.unlock()
	return time.Since(st.last) < stallBreak && time.Since(st.since) >= relentAfter
}

// withholds reports whether a proposer must wait for a new promise.
func (st *stall) withholds(from identity.Key) bool {
	for key, at := range st.promised {
		if time.Since(at) < promiseLease || key == from && time.Since(at) < promiseGap {
			return true
		}
	}
	return false
}

// mayPromise reports whether a proposer gets a new promise now, and if so counts it.
func (s *Voter) mayPromise(p uint16, to identity.Key) bool {
	st := &s.contests.lock(p).stall
	defer s.contests.unlock()
	if st.withholds(to) {
		return false
	}
	if st.promises >= duelAfter {
		if st.promised == nil {
			st.promised = map[identity.Key]time.Time{}
		}
		st.promised[to] = time.Now()
	}
	st.promises++
	return true
}

// excludeStalled picks, in a stalled change, the hosts that this attempt does without. It leaves a quorum. It
// fails if the seats would not all promise this host again yet: some would, and then refuse it next time.
func (pr *attempt) excludeStalled(ctx context.Context) error {
	old := pr.Config
	c := pr.contests.lock(old.Partition)
	stalled, failed := c.stalled(), c.stall.failed
	early := c.stall.promises >= duelAfter && time.Since(c.stall.tried) < promiseGap+promiseLease
	if !early {
		c.stall.tried = time.Now()
	}
	pr.contests.unlock()
	if early {
		return policy.ErrDeferred
	}
	if !stalled {
		return nil
	}
	pr.stalled = true
	for _, key := range pr.policy.Suspects(pr.situation(), failed) {
		pr.doWithout(key)
	}
	return pr.probeAgain(ctx)
}

// doWithout leaves a host out of this attempt, and reports whether it could: the other seats must be a quorum
// that need not wait for it.
func (pr *attempt) doWithout(key identity.Key) bool {
	rest := maps.Clone(pr.reports)
	delete(rest, key)
	if key == pr.host.Self.Key || pr.Config.Quorum(rest.Voters(pr.Config)) == nil || len(pr.awaited(rest)) > 0 {
		return false
	}
	delete(pr.reports, key)
	pr.excluded = append(pr.excluded, key)
	return true
}

// blame notes a host that failed a copy, which a stalled change may do without.
func (pr *attempt) blame(key identity.Key) {
	c := pr.contests.lock(pr.Config.Partition)
	defer pr.contests.unlock()
	if c.epoch == pr.Config.Epoch {
		c.stall.failed = append(c.stall.failed[max(len(c.stall.failed)-seat.PassOver+1, 0):], key)
	}
}
