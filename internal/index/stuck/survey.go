// Package stuck finds the partitions that cannot serve. It only asks, and changes nothing.
package stuck

import (
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/index/jury"
	"keyroute.example/keyroute/internal/index/ranking"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/successor"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// parallelCalls lets a survey of 600 hosts, a third of them silent, finish in well under a minute.
const parallelCalls = 64

// Case is one partition that cannot serve.
type Case struct {
	Partition uint16
	Missing   []identity.Key // the seats that do not answer, cannot write, or have lost their disks
	Current   bool           // a copy of the last known epoch is left. Silent laptops may have a later one.
}

// holder is a host's answer about one partition.
type holder struct {
	wire.Holding
	key      identity.Key
	admitted bool
}

// survey asks the laptops what they hold of one index. It returns the partitions that cannot serve or change epoch,
// and for each laptop that answers whether it can write.
func survey(ctx context.Context, endpoint rpc.Endpoint, source roster.Source,
	hosts []roster.Device) (cases []Case, answering map[identity.Key]bool, _ error) {
	view := source.Current()
	inventories := make([][]wire.Holding, len(hosts))
	sound, answered := make([]bool, len(hosts)), make([]bool, len(hosts))
	var group errgroup.Group
	group.SetLimit(parallelCalls)
	for i, host := range hosts {
		group.Go(func() error {
			inventories[i], answered[i], sound[i] = ask(ctx, endpoint, host.Key)
			return ctx.Err()
		})
	}
	err := group.Wait()
	if err != nil {
		return nil, nil, err
	}
	holders := map[uint16][]holder{}
	answering = map[identity.Key]bool{}
	for i, host := range hosts {
		_, admitted := view.Device(host.Key)
		if answered[i] {
			answering[host.Key] = sound[i]
		}
		for _, holding := range inventories[i] {
			p := holding.News.Partition
			holders[p] = append(holders[p], holder{Holding: holding, key: host.Key, admitted: admitted})
		}
	}
	judge := jury.New(endpoint, ranking.New(source), nil)
	for p := range uint16(record.Partitions) {
		if !successor.Of(view).Covers(p) {
			continue
		}
		c, stuck := examine(judge, p, holders[p], answering)
		if stuck {
			cases = append(cases, c)
		}
	}
	return cases, answering, nil
}

// ask returns what a host holds, and whether it answers and can write. One that can store nothing still has its copy,
// but can neither vote nor take a seat.
func ask(ctx context.Context, endpoint rpc.Endpoint, key identity.Key) (inventory []wire.Holding, answered, sound bool) {
	how := rpc.Call{To: key, Class: pace.Live}
	inventory, err := wire.Inventory.Call(ctx, endpoint, how, struct{}{})
	if err != nil {
		return nil, false, false
	}
	ailing, err := wire.Ailing.Call(ctx, endpoint, how, struct{}{})
	return inventory, true, err == nil && !ailing
}

func examine(judge jury.Jury, p uint16, holders []holder, answering map[identity.Key]bool) (Case, bool) {
	h := hear(judge, p, holders, answering)
	chain, tips := h.Finding(0), h.Tips()
	if len(tips) > 0 && !h.Living(chain.Head(h.Founding)) {
		chain = tips[0]
	}
	last := chain.Head(h.Founding)
	c, stuck := examineEpoch(last, holders, answering)
	if stuck {
		return c, true
	}
	return examineVotes(last, holders, answering)
}

// examineVotes finds an epoch that can end, but only in one that is stuck. Seats that were interrupted in a change must
// finish it, even if it names a laptop that has since been lost.
func examineVotes(last seat.Config, holders []holder, answering map[identity.Key]bool) (c Case, stuck bool) {
	free := maps.Clone(answering)
	for _, held := range holders {
		next := held.Accepted
		if next == nil || len(next.Seats) == 0 || held.News.Epoch != last.Epoch || !last.Has(held.key) {
			continue
		}
		after, doomed := examineEpoch(*next, holders, answering)
		if doomed {
			c = Case{Partition: last.Partition, Missing: after.Missing, Current: true}
			delete(free, held.key)
		}
	}
	_, stuck = examineEpoch(last, holders, free)
	return c, stuck
}

func examineEpoch(last seat.Config, holders []holder, answering map[identity.Key]bool) (Case, bool) {
	c := Case{Partition: last.Partition}
	reports := seat.Reports{}
	for _, key := range last.Keys() {
		report := reportOf(key, holders, last)
		if answering[key] {
			reports[key] = report
		}
		if !answering[key] || last.Lacks(key, report) {
			c.Missing = append(c.Missing, key)
		}
	}
	carried := slices.ContainsFunc(holders, func(held holder) bool { return last.Carries(held.Sum) })
	prospect := last.Prospect(reports, nil)
	if prospect.Able && (carried || !last.Parked()) && !uncompared(last, holders) {
		return c, false
	}
	c.Current = len(c.Missing) < len(last.Seats)
	for _, held := range holders {
		if held.Sum.Count > 0 && held.News.Epoch == last.Epoch && !held.Blank {
			c.Current = true
		}
	}
	if last.Parked() {
		c.Current = carried
	}
	return c, true
}

// hear makes a hearing of the holders' chains. The admitted holders come first.
func hear(judge jury.Jury, p uint16, holders []holder, answering map[identity.Key]bool) jury.Hearing {
	h, trust := judge.Open(p), judge.Ranking.Trust(p)
	for key, awake := range answering {
		if awake && h.Has(key) {
			h.Said[key] = nil
		}
	}
	// A removed laptop may have signed chains of its own, so it speaks only if the others name it as a seat.
	named := map[identity.Key]bool{}
	var verified seat.Chain
	for _, held := range holders {
		chain := held.News.Chain
		speaks := held.admitted || named[held.key] || trust.Founding.Has(held.key)
		if !speaks || chain.Verify(trust, verified) != nil {
			continue
		}
		h.Said[held.key], verified = chain, chain
		for _, key := range chain.Head(trust.Founding).Keys() {
			named[key] = named[key] || held.admitted
		}
	}
	return h
}

// reportOf is what a seat of the epoch would tell a proposer.
func reportOf(key identity.Key, holders []holder, last seat.Config) seat.Report {
	i := slices.IndexFunc(holders, func(held holder) bool { return held.key == key })
	if i < 0 {
		return seat.Report{Boot: 1, Blank: last.Epoch > 0 && !last.Parked()}
	}
	held := holders[i]
	return seat.Report{Boot: held.Boot, Epoch: held.News.Epoch, Blank: held.Blank, Earlier: held.Earlier}
}

// uncompared reports whether none of the epoch's seats will propose its end, as an earlier release's rescue may have
// given them up.
func uncompared(last seat.Config, holders []holder) bool {
	waiting := false
	for _, held := range holders {
		if last.Has(held.key) && held.admitted && !held.Blank && held.News.Epoch == last.Epoch {
			if !held.Uncompared {
				return false
			}
			waiting = true
		}
	}
	return waiting
}
