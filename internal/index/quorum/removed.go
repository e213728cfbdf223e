package quorum

import (
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
)

// restsOnRemoved reports whether a write has too few answers from admitted hosts. Removed laptops still count towards
// a majority, but may be switched off at any time.
func (r *run[Q, A]) restsOnRemoved(answers []Answer[A]) bool {
	admitted := 0
	for _, a := range answers {
		if r.ranking.Admitted(a.Seat) {
			admitted++
		}
	}
	return r.Write && admitted < seat.WriteHomes
}

// renewRemoved has a write that waits for admitted seats ask the removed ones again, as they hear of the next epoch.
func (r *run[Q, A]) renewRemoved(now time.Time) {
	answers := r.answers().Answers
	if len(answers) < r.need() || !r.restsOnRemoved(answers) {
		return
	}
	for _, a := range answers {
		if c := r.contact(a.Seat); !r.ranking.Admitted(a.Seat) && now.Sub(c.asked) >= lastRetry {
			c.reply, c.unready = nil, true
		}
	}
}

// summon tells the two hosts that are most likely to end a stranded epoch that one of its removed seats is awake.
func (d *Directory) summon(e *epoch, key identity.Key) {
	if d.ranking.Admitted(key) || !d.ranking.Stranded(e.Config) {
		return
	}
	d.mu.Lock()
	due := time.Since(e.summoned[key]) >= reportGap
	if due {
		if e.summoned == nil {
			e.summoned = map[identity.Key]time.Time{}
		}
		e.summoned[key] = time.Now()
	}
	d.mu.Unlock()
	if due {
		d.report(slices.Clone(d.ranking.Of(e.Partition).Hosts), key)
	}
}

// report names a seat to the first two of the hosts that seem awake.
func (d *Directory) report(hosts []identity.Key, key identity.Key) {
	hosts = slices.DeleteFunc(hosts, d.doubted)
	for _, host := range hosts[:min(len(hosts), 2)] {
		wire.Suspect.Notify(d.endpoint, host, key)
	}
}
