package contact

import (
	"cmp"
	"context"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// Gathering gets a block into two homes. A writer runs one, and so does a holder that passes the block on.
type Gathering struct {
	Hosts []identity.Key // in distinct homes, best first. Only their receipts count.
	Width int            // how many are sent the block at once while none has stalled
	// Start begins an attempt, which reports on news. So far is the state of the others.
	Start func(ctx context.Context, to identity.Key, soFar *Gathered, news func(Delivery))
	// Hurry, if set, is asked every HurryEvery whether to start another attempt although none has stalled.
	Hurry      func() bool
	HurryEvery time.Duration
}

// Gathered is how far a Gathering has come.
type Gathered struct {
	Receipts []block.Receipt // of distinct hosts
	Started  []identity.Key  // in order
	Failed   []identity.Key  // hosts without a receipt that stalled or refused, or are said to have
	Last     Delivery        // that brought the latest receipt
	Err      error           // why there are too few receipts; nil if there are enough
}

// Has reports whether a host has signed for the block.
func (g *Gathered) Has(host identity.Key) bool {
	return slices.ContainsFunc(g.Receipts, func(r block.Receipt) bool { return r.Holder == host })
}

// Neediest lists the hosts other than to. First comes the one that is likeliest to lack the block in the end.
func (g *Gathered) Neediest(hosts []identity.Key, to identity.Key) []identity.Key {
	progress := func(host identity.Key) int {
		switch {
		case g.Has(host):
			return 3
		case slices.Contains(g.Failed, host):
			return 1
		case slices.Contains(g.Started, host):
			return 2
		}
		return 0
	}
	others := slices.DeleteFunc(slices.Clone(hosts), func(host identity.Key) bool { return host == to })
	slices.Reverse(others) // the last host is the last to be tried
	slices.SortStableFunc(others, func(a, b identity.Key) int { return progress(a) - progress(b) })
	return others
}

func (g *Gathered) take(d Delivery, hosts []identity.Key) {
	g.Err = cmp.Or(d.Err, g.Err)
	for _, r := range d.Receipts {
		if slices.Contains(hosts, r.Holder) && !g.Has(r.Holder) {
			g.Receipts, g.Last = append(g.Receipts, r), d
		}
	}
	for _, host := range append(d.Failed, d.To) {
		if slices.Contains(hosts, host) && !slices.Contains(g.Failed, host) {
			g.Failed = append(g.Failed, host)
		}
	}
	g.Failed = slices.DeleteFunc(g.Failed, g.Has)
}

// Run returns once there are enough receipts, or no hope of them. It ends the attempts that are left.
func (g Gathering) Run(ctx context.Context) (result Gathered) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	news, running := make(chan Delivery), map[identity.Key]Delivery{} // with the latest news of each
	report := func(d Delivery) {
		select {
		case news <- d:
		case <-ctx.Done():
		}
	}
	var review <-chan time.Time
	if g.Hurry != nil {
		review = time.Tick(g.HurryEvery)
	}
	result.Err = rpc.ErrUnreachable
	for hurry := false; len(result.Receipts) < block.Quorum; {
		untried := slices.DeleteFunc(slices.Clone(g.Hosts), func(k identity.Key) bool { return result.Has(k) || slices.Contains(result.Started, k) })
		hopes, patience := 0, lastPatience
		for _, d := range running {
			if !d.Stalled {
				hopes++
			} else if d.Alive {
				patience = lastDiskPatience
			}
		}
		possible := len(result.Receipts)+len(untried)+len(running) >= block.Quorum
		if len(untried) > 0 && possible && (hopes < min(g.Width, block.Quorum-len(result.Receipts)) || hurry && g.Hurry()) {
			g.Start(ctx, untried[0], &result, report)
			result.Started, running[untried[0]], hurry = append(result.Started, untried[0]), Delivery{}, false
			continue
		}
		var giveUp <-chan time.Time
		if hurry = false; len(running) == 0 {
			return result
		} else if hopes == 0 {
			giveUp = time.After(patience)
			review = nil
		}
		select {
		case <-ctx.Done():
			result.Err = ctx.Err()
			return result
		case <-giveUp:
			return result
		case <-review:
			hurry = true
		case d := <-news:
			if running[d.To] = d; !d.Stalled {
				delete(running, d.To)
			}
			result.take(d, g.Hosts)
		}
	}
	result.Err = nil
	return result
}
