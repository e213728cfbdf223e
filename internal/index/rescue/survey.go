// Package rescue restarts partitions whose seats are mostly gone for good, at the request of as many members
// as an admission takes. It can lose acknowledged writes, so nothing calls it but the members' command. The
// hosts check the request for themselves.
package rescue

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/index/fence"
	"keyroute.example/keyroute/internal/index/jury"
	"keyroute.example/keyroute/internal/index/ranking"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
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
	_       struct{}       `cbor:",toarray"`
	Next    seat.Config    // on the best-ranked hosts that answer
	Others  []identity.Key // the rest that should hear of it
	Unheard bool           // most of its ranking is silent, so no host would agree
	Missing []identity.Key // its seats that do not answer, cannot write, or have lost their disks
	Records uint64         // in the fullest copy that is left
	Current bool           // that copy is of the last epoch, not one from an earlier time
	Leases  []Lease        // that the rescue will wait for
	Noted   uint64         // the number of its last rescue, by the roster
}

// Lease is one that a silent laptop holds. See package fence.
type Lease struct {
	_      struct{} `cbor:",toarray"`
	Holder identity.Key
	Left   time.Duration
}

// holder is a host's answer about one partition.
type holder struct {
	roster.Device
	wire.Holding
	admitted bool
	date     wire.Date
	sure     bool // that it has missed no rescue
}

// Survey asks every laptop, even a removed one, what it holds, and returns the partitions that cannot serve or change epoch.
func Survey(ctx context.Context, endpoint rpc.Endpoint, source roster.Source) ([]Case, error) {
	view := source.Current()
	hosts := slices.Concat(view.Hosts(), view.Removed())
	inventories, awake := make([][]wire.Holding, len(hosts)), make([]bool, len(hosts))
	given, reached := make([]wire.Leases, len(hosts)), make([]bool, len(hosts))
	dates, sure := make([]map[uint16]wire.Date, len(hosts)), make([]wire.PartitionSet, len(hosts))
	var group errgroup.Group
	group.SetLimit(parallelCalls)
	for i, host := range hosts {
		group.Go(func() error {
			inventory, err := wire.Inventory.Call(ctx, endpoint, rpc.Call{To: host.Key, Class: pace.Live}, struct{}{})
			if inventories[i] = inventory; err == nil {
				// One that can store nothing gives its copy, but can neither vote nor take a seat.
				roll, err := wire.Muster.Call(ctx, endpoint, rpc.Call{To: host.Key, Class: pace.Live}, wire.MusterRequest{Leases: true})
				reached[i], awake[i], given[i], sure[i] = err == nil, err == nil && !roll.Ailing, roll.Leases, roll.Sure
				dates[i], _ = wire.Dates.Call(ctx, endpoint, rpc.Call{To: host.Key, Class: pace.Live}, nil) // without them it is only no whole copy
			}
			return ctx.Err()
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	holders, answering, homes := map[uint16][]holder{}, map[identity.Key]bool{}, map[roster.HomeID]bool{}
	for i, host := range hosts {
		_, admitted := view.Device(host.Key)
		if answering[host.Key] = awake[i]; awake[i] && admitted && !host.Retiring {
			homes[host.Home] = true
		}
		for _, holding := range inventories[i] {
			p := holding.News.Partition
			holders[p] = append(holders[p], holder{host, holding, admitted, dates[i][p], p < record.Partitions && sure[i].Has(p)})
		}
	}
	if len(homes) < seat.WriteHomes {
		return nil, errors.New("fewer than two homes answer with a laptop that is not retiring, and the index needs two: " +
			"check this device's connection, free space on any disk that `keyroute status` calls full, run `keyroute host --no-retire` on such a laptop, or admit more homes first")
	}
	leases := wire.Leases{}
	for _, theirs := range given {
		for holder, left := range theirs {
			leases[holder] = max(leases[holder], left)
		}
	}
	for i, host := range hosts {
		if reached[i] { // it will hear of the rescue
			delete(leases, host.Key)
		}
	}
	judge := jury.New(endpoint, ranking.New(source), nil)
	joined := len(view.Hosts()) + view.Departed() - len(view.FoundingHosts())
	turnover := max(joined, 0) + view.Departed()
	var cases []Case
	for p := range uint16(record.Partitions) {
		if c, stuck := examine(judge, p, holders[p], answering, view.LastRescue(p), turnover); stuck {
			for holder, left := range fence.Awaited(judge.Ranking, p, c.Missing, leases) {
				c.Leases = append(c.Leases, Lease{Holder: holder, Left: left})
			}
			cases = append(cases, c)
		}
	}
	return cases, nil
}

func examine(judge jury.Jury, p uint16, holders []holder, answering map[identity.Key]bool, noted uint64, turnover int) (Case, bool) {
	h, trust := judge.Open(p), judge.Ranking.Trust(p)
	var verified seat.Chain
	for key, awake := range answering {
		if awake && h.Has(key) {
			h.Said[key] = nil
		}
	}
	// A removed laptop may have signed chains of its own. As in a hearing, it speaks only if the others name it as a seat.
	named := map[identity.Key]bool{}
	for _, held := range holders { // the admitted come first
		chain := held.News.Chain
		if !held.admitted && !named[held.Key] && !trust.Founding.Has(held.Key) || chain.Verify(trust, verified) != nil {
			continue
		}
		h.Said[held.Key], verified = chain, chain
		for _, key := range chain.Head(trust.Founding).Keys() {
			named[key] = named[key] || held.admitted
		}
	}
	// Seats that doubt an epoch which the roster has left behind will never serve there.
	givenUp := func(epoch seat.Config) bool {
		return epoch.Behind(noted) && !slices.ContainsFunc(holders, func(held holder) bool {
			return held.sure && h.Has(held.Key) && held.News.Epoch/seat.RecoveryLeap == epoch.Rescues()
		})
	}
	chain := h.Finding(0)
	if tips, found := h.Tips(), chain.Head(trust.Founding); len(tips) > 0 && (!h.Living(found) || givenUp(found)) {
		chain = tips[0]
	}
	last := chain.Head(trust.Founding)
	c := Case{Next: last.RecoveredAfter(noted, turnover), Noted: noted}
	c.Next.Generation = min(c.Next.Generation, h.Ceiling(c.Next.Epoch))
	reports := seat.Reports{}
	for _, key := range last.Keys() {
		report := seat.Report{Boot: 1, Blank: last.Epoch > 0 && !last.Parked()}
		if i := slices.IndexFunc(holders, func(h holder) bool { return h.Key == key }); i >= 0 {
			report = seat.Report{Boot: holders[i].Boot, Epoch: holders[i].News.Epoch, Blank: holders[i].Blank, Earlier: holders[i].Earlier, Bequest: holders[i].Bequest}
		}
		if answering[key] {
			reports[key] = report
		}
		if !answering[key] || last.Lacks(key, report) {
			c.Missing = append(c.Missing, key)
		}
	}
	carried := slices.ContainsFunc(holders, func(h holder) bool { return last.Carries(h.Sum) })
	if last.Prospect(reports, nil).Able && (carried || !last.Parked()) && !givenUp(last) {
		return c, false
	}
	for _, held := range holders {
		if held.Sum.Count > 0 {
			c.Records = max(c.Records, held.Sum.Count)
			c.Current = c.Current || held.News.Epoch == last.Epoch && !held.Blank
		}
		if held.Sum.Count > 0 && held.admitted && !h.Has(held.Key) {
			c.Others = append(c.Others, held.Key)
		}
	}
	c.Current = c.Current || slices.ContainsFunc(last.Keys(), func(key identity.Key) bool { return !slices.Contains(c.Missing, key) })
	seatSurvives := slices.ContainsFunc(last.Keys(), func(key identity.Key) bool {
		return last.GaveAll(key) && !slices.Contains(c.Missing, key) && reports[key].Epoch == last.Epoch
	})
	if !seatSurvives || last.Stale() {
		c.Next = c.Next.AsStale()
	}
	if seatSurvives || (!last.Salvaging() || last.Whole()) && c.Next.AsWhole().Outlived(0) && slices.ContainsFunc(holders, func(held holder) bool {
		return held.admitted && h.Has(held.Key) && held.date.Whole(c.Next)
	}) {
		c.Next = c.Next.AsWhole()
	}
	if last.Parked() {
		c.Current = carried
	}
	c.Current = c.Current && !last.Behind(noted)
	var awake, seats []identity.Key
	for _, key := range h.Hosts {
		if answering[key] {
			awake = append(awake, key)
		}
	}
	slices.SortStableFunc(awake, func(a, b identity.Key) int { return cmp.Compare(h.Rank(a), h.Rank(b)) })
	for _, key := range awake {
		if len(seats) < seat.Founders && h.Count(append(seats, key), h.Homes) > len(seats) {
			seats, c.Next.Seats = append(seats, key), append(c.Next.Seats, seat.Seat{Key: key})
		} else {
			c.Others = append(c.Others, key)
		}
	}
	c.Unheard = !h.Most(awake, h.Homes) || !fence.Most(h.Panel, awake)
	return c, true
}
