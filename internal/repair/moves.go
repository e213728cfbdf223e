package repair

import (
	"slices"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/repair/queue"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// ranker gives the blocks that this host lacks of one volume their ranks. Its work is to tell a move, which can wait
// for the day and for its budget, from a repair, which cannot.
type ranker struct {
	outlook
	displaced []identity.Key // the hosts that would hold the volume but for habits
	presumed  []identity.Key // silent hosts that are taken to have every block
	uncounted []identity.Key
}

func (f *fetcher) newRanker(o outlook, v block.Volume, lists map[identity.Key]listing, liars []identity.Key) ranker {
	r := ranker{outlook: o, uncounted: liars}
	if !placement.FollowsHabits(o.view) {
		return r
	}
	r.displaced = o.displaced(v)
	// A sleep must not turn a move into a repair, so a silent host counts. But a displaced one may have handed its
	// blocks on long ago. Just after a loss, only the copies that are seen count.
	if !f.justLostAHolder(o, v) && !f.schedule.blank.Load() {
		hosts := append(o.ranking(v, placement.Copies), r.displaced...)
		r.presumed = slices.DeleteFunc(hosts, func(host identity.Key) bool {
			_, answered := lists[host]
			return answered || host == f.self
		})
	}
	return r
}

// justLostAHolder reports whether a laptop that may have held a volume has been lost within the last wait.
func (f *fetcher) justLostAHolder(o outlook, v block.Volume) bool {
	ages := f.lossAges()
	if len(ages) == 0 {
		return false
	}
	likeliest := placement.Search(o.view, uint16(v))
	return slices.ContainsFunc(likeliest[:min(len(likeliest), placement.Reach)], func(host roster.Device) bool {
		age, lost := ages[host.Key]
		return lost && age < time.Duration(f.cfg.Timers.RepairWait)
	})
}

func (r ranker) rank(w *want) queue.Rank {
	if r.moves(w) {
		return queue.Move
	}
	return queue.RankOf(r.homes(slices.DeleteFunc(slices.Clone(w.sources), r.removed)))
}

func (r ranker) moves(w *want) bool {
	if w.mending || !placement.FollowsHabits(r.view) {
		return false
	}
	counted := slices.DeleteFunc(slices.Concat(w.sources, r.presumed), func(key identity.Key) bool {
		host, _ := r.view.Device(key)
		return host.Weight == 0 || r.gone[key] || slices.Contains(r.uncounted, key)
	})
	displaced := func(host identity.Key) bool { return slices.Contains(r.displaced, host) }
	// Any other young block is with a stand-in, and goes to its holder at once.
	return r.homes(counted) >= placement.Copies && (slices.ContainsFunc(counted, displaced) || w.Age == old)
}
