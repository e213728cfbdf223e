package run

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/lab/audit"
	"keyroute.example/keyroute/lab/load"
	"keyroute.example/keyroute/lab/shard"
)

const (
	// settleTimeout is how long copies and seats may take to settle on unshaped lines.
	settleTimeout = time.Minute
	// preloadTimeout is longer, as the largest object's third copy may have fallen gigabytes behind.
	preloadTimeout = 5 * time.Minute
	sparesTimeout  = 3 * time.Minute
	sparesQuiet    = 4
	sparesStuck    = 20 * time.Second
	standInsQuiet  = 15 * time.Second
	// unauditedSettling is given to a system that cannot say when it has three copies.
	unauditedSettling = 5 * time.Second
)

// audited reports whether the nodes have Keyroute's control API.
func (l *Lab) audited() bool { return l.opts.Garage == "" }

func (l *Lab) collect(ctx context.Context, nodes []*Node, records []load.Record, o audit.Options) (audit.Evidence, error) {
	asked := map[int]audit.Node{}
	for _, n := range nodes {
		token, err := n.token()
		if err != nil {
			return audit.Evidence{}, err
		}
		asked[n.Index] = audit.Node{Dir: n.Dir, Control: controlPort{n, token}}
	}
	return audit.Collect(ctx, l.Plan, asked, records, o)
}

// settle collects evidence until that of all machines together satisfies done, or the time is up.
// It returns this machine's, and why that is incomplete, if it is.
func (l *Lab) settle(ctx context.Context, records []load.Record, o audit.Options, until time.Time, done func(audit.Evidence) bool) (own audit.Evidence, gap, err error) {
	type poll struct {
		Evidence audit.Evidence
		GiveUp   bool
	}
	for {
		began := time.Now()
		var fresh audit.Evidence
		fresh, gap = l.collect(ctx, l.InState(Awake), records, o)
		own, records = audit.Merge(own, fresh), nil
		polls, err := shard.Gather(ctx, l.group, poll{own, gap != nil || time.Now().After(until)})
		if err != nil {
			return own, gap, err
		}
		var all audit.Evidence
		for _, p := range polls {
			all = audit.Merge(all, p.Evidence)
		}
		if done(all) || slices.ContainsFunc(polls, func(p poll) bool { return p.GiveUp }) {
			return own, gap, nil
		}
		if err := sleep(ctx, max(500*time.Millisecond, min(time.Since(began), 3*time.Second))); err != nil {
			return own, gap, err
		}
	}
}

func (l *Lab) awaitThreeCopies(ctx context.Context, preloaded []load.Record) (audit.Evidence, error) {
	short, standIns, until, nextNote := 0, 0, time.Now().Add(cmp.Or(l.opts.Settle, preloadTimeout)), time.Now()
	fewest, fell := math.MaxInt, time.Now()
	own, gap, err := l.settle(ctx, preloaded, audit.Options{}, until, func(all audit.Evidence) bool {
		short, standIns = audit.Short(l.Plan, all), audit.StandIns(all) // one handed on later would look like needless repair
		if standIns < fewest {
			fewest, fell = standIns, time.Now()
		}
		if l.declaresRoom() && time.Since(fell) > standInsQuiet { // what is left is held for laptops that are full
			standIns = 0
		}
		if short+standIns == 0 || time.Now().After(nextNote) {
			l.Logf("%d blocks lack three copies, and stand-ins hold %d", short, standIns)
			nextNote = time.Now().Add(10 * time.Second)
		}
		return short+standIns == 0
	})
	switch {
	case err != nil:
		return own, err
	case gap != nil:
		return own, gap
	case short+standIns > 0:
		l.gaps = append(l.gaps, fmt.Sprintf("at the start, %d preloaded blocks lacked three copies and stand-ins held %d", short, standIns))
		l.Logf("%s", l.gaps[len(l.gaps)-1])
	}
	return own, nil
}

// awaitSpares returns once no host has had a spare copy to make for sparesQuiet seconds. If some may be
// impossible, for a host that is full or gone, it also returns once none has been made for sparesStuck.
func (l *Lab) awaitSpares(ctx context.Context, mayStick bool) error {
	type poll struct {
		Pending int64
		GiveUp  bool
	}
	until := time.Now().Add(cmp.Or(l.opts.Settle, sparesTimeout))
	last, changed := int64(0), time.Now()
	for quiet := 0; quiet < sparesQuiet; {
		var pending atomic.Int64
		_ = Each(l.InState(Awake), 16, func(n *Node) error {
			m, _ := n.Scrape(ctx) // a host that is down fails the collection that follows
			pending.Add(int64(m["keyroute_spare_pending"] + m["keyroute_lent_pending"]))
			return nil
		})
		if pending.Load() != last {
			last, changed = pending.Load(), time.Now()
		}
		if mayStick && time.Since(changed) > sparesStuck {
			pending.Store(0)
		}
		polls, err := shard.Gather(ctx, l.group, poll{pending.Load(), time.Now().After(until)})
		if err != nil {
			return err
		}
		if err := sleep(ctx, time.Second); err != nil {
			return err
		}
		if quiet++; slices.ContainsFunc(polls, func(p poll) bool { return p.Pending > 0 }) {
			quiet = 0
		}
		if slices.ContainsFunc(polls, func(p poll) bool { return p.GiveUp }) {
			l.Logf("spare copies are still being made")
			break
		}
	}
	return nil
}

// withSpares adds the spare copies to what the hosts were found to hold, once they are made.
func (l *Lab) withSpares(ctx context.Context, held audit.Evidence) (audit.Evidence, error) {
	if err := l.awaitSpares(ctx, l.declaresRoom()); err != nil {
		return held, err
	}
	if err := l.lend(ctx); err != nil {
		return held, err
	}
	hosts, err := l.collect(ctx, l.InState(Awake), nil, audit.Options{})
	held = audit.Merge(held, hosts)
	if err == nil && l.group.Size() == 1 {
		l.Logf("%.2f spare bytes for each live one; unreadable with 10/30/50%% asleep: %v", audit.SpareShare(l.Plan, held), audit.UnreadableShares(l.Plan, held))
	}
	return held, err
}

// audit reads everything back, and then inspects the hosts.
func (l *Lab) audit(ctx context.Context, start time.Time, own *part) error {
	var back []load.Record
	l.showing("read-back", func() { back = l.load.ReadBack(ctx, start, own.Records) })
	own.Records = append(own.Records, back...)
	if err := l.group.Barrier(ctx); err != nil || !l.audited() {
		return err
	}
	if err := l.awaitSpares(ctx, l.declaresRoom() || len(l.Plan.Losses()) > 0); err != nil {
		return err
	}
	until := time.Now().Add(cmp.Or(l.opts.Settle, settleTimeout))
	if by := start.Add(l.Plan.Workload.Limits.RepairBy.Duration()); by.After(until) {
		until = by
	}
	after, gap, err := l.settle(ctx, back, audit.Options{Seats: true}, until, func(all audit.Evidence) bool { return audit.Settled(l.Plan, all) })
	if err != nil {
		return err
	}
	if gap == nil {
		l.Logf("reading the hosts' disks")
		var disks audit.Evidence
		disks, gap = l.collect(ctx, l.InState(Awake), nil, audit.Options{Disks: true})
		// Seats move on by themselves, and only those of one poll are comparable.
		for device, host := range disks.Hosts {
			host.Seats = after.Hosts[device].Seats
			after.Hosts[device] = host
		}
	}
	if own.After = after; gap != nil {
		l.gaps = append(l.gaps, gap.Error())
	}
	return nil
}

// alignStamps moves the times in evidence from this machine's wall clock to the first machine's.
func (l *Lab) alignStamps(ctx context.Context, start time.Time, evidence ...audit.Evidence) error {
	starts, err := shard.Gather(ctx, l.group, start.Round(0))
	if err != nil {
		return err
	}
	shift := starts[0].Sub(starts[l.group.Index()])
	for _, e := range evidence {
		for device, host := range e.Hosts {
			host.Taken = host.Taken.Round(0).Add(shift)
			for i, c := range host.Copies {
				if !c.Stored.IsZero() {
					host.Copies[i].Stored = c.Stored.Add(shift)
				}
			}
			e.Hosts[device] = host
		}
	}
	return nil
}
