package fence

// With two homes awake, an outage at either leaves both in doubt, and half of the homes sleep until the morning. So a
// laptop that never sleeps takes leases by day. Each is a host's promise to hold up any rescue until the lease is over, or
// until its holder has heard of that rescue. While it has enough of them, a seat may serve though it is in doubt.
//
// A lease makes nobody sure, as that would outlast it.

import (
	"context"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/jury"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// A lease lasts a generation, and longestLease at most. It is renewed so many times meanwhile.
	longestLease, renewals = 24 * time.Hour, 8
	// A holder counts on all but one part in drift of it, as clocks do not run alike.
	drift = 100
	// leasesAtOnce is how many hosts are asked in one quietGap.
	leasesAtOnce = 8
)

// lease is the latest that one host has given to this one. Fence.mu guards it.
type lease struct {
	tried, began time.Time // when it was asked for: at all, and with success
	term         time.Duration
	rescues      wire.Rescues // that its giver held
}

// cover lets a seat in doubt serve for a lapse.
type cover struct {
	since   time.Time
	rescues uint64
	own     bool // by this host's leases, and not on the word of one that has some
}

func (f *Fence) term() time.Duration { return min(f.Generation, longestLease) }

// renewLeases needs f.mu.
func (f *Fence) renewLeases() {
	view, room := f.Roster.Current(), leasesAtOnce
	hosts := view.Hosts()
	needless := f.term() <= 2*lapse || len(hosts) <= 4 && len(hosts) == layout.Of(view).Homes() // any two are half
	if needless || !f.Tireless() || f.Ailing() || !f.Ranking.Admitted(f.Self.Key) {
		return
	}
	for _, host := range hosts {
		if f.leases[host.Key] == nil {
			f.leases[host.Key] = &lease{}
		}
		l := f.leases[host.Key]
		if room == 0 || host.Key == f.Self.Key || f.Jury.Asleep(host.Key) || age(l.began) < f.term()/renewals || age(l.tried) < askSleepers {
			continue
		}
		asked := time.Now()
		room, l.tried = room-1, asked
		f.Tasks.Go(func(ctx context.Context) {
			ctx, cancel := context.WithTimeout(ctx, answerLife)
			defer cancel()
			roll, err := wire.Muster.Call(ctx, f.Endpoint, rpc.Call{To: host.Key, Class: pace.Index}, wire.MusterRequest{Lease: true})
			f.mu.Lock()
			defer f.mu.Unlock()
			if term := min(roll.Lease, longestLease); err == nil && term > 0 {
				l.began, l.term, l.rescues = asked, term-term/drift, roll.Rescues
			}
		})
	}
}

// leased reports whether any later rescue of the epoch must wait for this host. The leases must do without any one giver, whose
// disk may lose the promise. It needs f.mu.
func (f *Fence) leased(epoch seat.Config) bool {
	p := epoch.Partition
	if len(f.leases) == 0 || epoch.Rescues() != f.known[p] {
		return false
	}
	panel := jury.NewPanel(f.Ranking.Of(p))
	givers := slices.DeleteFunc(slices.Clone(panel.Hosts), func(key identity.Key) bool {
		l := f.leases[key]
		return key != f.Self.Key && (l == nil || age(l.began) >= l.term || l.rescues[p] > epoch.Rescues())
	})
	return halfWithoutAny(panel, givers, func(key identity.Key) bool { return key != f.Self.Key })
}

// renewCover needs f.mu.
func (f *Fence) renewCover(epoch seat.Config) {
	p, ours := epoch.Partition, epoch.Rescues()
	if f.leased(epoch) {
		f.covers[p] = cover{since: time.Now(), rescues: ours, own: true}
		return
	}
	for _, key := range f.Ranking.Of(p).Hosts {
		if peer := f.peers[key]; peer != nil && age(peer.answered) < answerLife && peer.roll.Rescues[p] == ours && peer.roll.Leased.Has(p) {
			f.covers[p] = cover{since: peer.answered, rescues: ours}
			return
		}
	}
}

// isCovered needs f.mu.
func (f *Fence) isCovered(epoch seat.Config) bool {
	c, ok := f.covers[epoch.Partition]
	return ok && c.rescues == epoch.Rescues() && age(c.since) < lapse
}

// DropLeases must come before this host goes back on a rescue, whose seats no longer wait for its leases.
func (f *Fence) DropLeases() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.dropLeases()
}

// dropLeases needs f.mu.
func (f *Fence) dropLeases() {
	clear(f.leases)
	clear(f.covers)
}
