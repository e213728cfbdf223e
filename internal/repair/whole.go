package repair

// A loss puts in doubt only the volumes of which the lost laptop may have had a needed copy. No ranking shows what it
// held as a stand-in. So each host remembers where it last saw each of its volumes whole.

import (
	"slices"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/mesh/identity"
)

// wholeness is a comparison that found all of this host's blocks of a volume in three homes. A restart forgets it.
type wholeness struct {
	sum   uint64
	hosts []identity.Key
}

// noteWhole takes the end of a volume's walk. An earlier sighting stands while its hosts are only silent. It needs f.mu.
func (f *shortfall) noteWhole(v block.Volume, w *walk, o outlook) {
	if f.whole == nil {
		f.whole = map[block.Volume]wholeness{}
	}
	if w.blocks > 0 && o.homes(w.complete) >= placement.Copies {
		f.whole[v] = wholeness{w.sum, w.complete}
		return
	}
	seen := f.whole[v]
	contradicts := func(host identity.Key) bool {
		return !slices.Contains(seen.hosts, host) || slices.Contains(w.answered, host) && !slices.Contains(w.complete, host)
	}
	if seen.sum != w.sum || slices.ContainsFunc(w.counted, contradicts) || slices.ContainsFunc(w.answered, contradicts) {
		delete(f.whole, v)
	}
}

// mayMiss reports whether the loss of a laptop may have left some of this host's blocks of a volume short of a copy.
// It needs f.mu.
func (f *shortfall) mayMiss(o outlook, v block.Volume, sum uint64, laptop identity.Key) bool {
	seen, doubts := f.whole[v], f.file.Doubts[v]
	if slices.Contains(seen.hosts, laptop) || slices.Contains(doubts, laptop) || f.file.Waiters[v] == laptop {
		return true
	}
	// The volume may have moved to the laptop while this host slept.
	holds, known := placement.WouldHold(o.view, uint16(v), o.gone, laptop)
	if holds || known && seen.sum == sum {
		return holds
	}
	return placement.MayHave(o.view, uint16(v), laptop)
}
