package fence

import (
	"context"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/jury"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
)

// rosterPoll is how often a host that has just woken looks whether it has heard the roster's news.
const rosterPoll = 50 * time.Millisecond

// pursue reviews the answers, unless this host rests from that. A slow one must keep time, and the lock, to answer others.
// It goes on asking meanwhile, or too few answers would count at one time. It returns how soon to look again, and needs f.mu.
func (f *Fence) pursue() time.Duration {
	began := time.Now()
	if rest := f.rested.Sub(began); rest > 0 {
		f.ask(f.wanted, false)
		return min(rest, waveGap)
	}
	pause, longest := f.review(), quietGap/2
	if len(f.fresh) > 0 { // a rescue's wait must see each answer
		longest = waveGap
	}
	f.rested = time.Now().Add(min(4*time.Since(began), longest))
	return pause
}

// review makes sure of the seats that the answers so far allow, and asks about the rest. It returns how soon to
// look again. It needs f.mu.
func (f *Fence) review() time.Duration {
	var keys, watched []identity.Key
	listed := map[identity.Key]bool{f.Self.Key: true}
	// The members may have taken this laptop off the roster, so that the rest are most homes.
	if f.Removed() {
		return quietGap
	}
	caughtUp := f.Roster.CaughtUp()
	f.doubts = false
	var relearnt wire.PartitionSet
	heard := f.heard()
	for _, epoch := range f.inDoubt(caughtUp, &relearnt) {
		p := epoch.Partition
		backed := f.isBacked(epoch)
		sure := caughtUp && f.settles(epoch, heard)
		if !backed && (sure || f.isBacked(epoch)) {
			f.Tasks.Go(func(context.Context) { f.backed(p) })
		}
		if sure {
			if epoch.Has(f.Self.Key) {
				f.sure.Add(p)
			}
			f.learn(epoch, &relearnt)
			delete(f.fresh, p)
			delete(f.agreed, p)
			continue
		}
		if f.doubts = true; caughtUp && epoch.Has(f.Self.Key) && !f.overtaken(epoch) {
			f.renewCover(epoch)
		}
		r := f.fresh[p]
		for _, key := range f.witnesses(epoch) {
			if !listed[key] {
				listed[key], keys = true, append(keys, key)
			}
			if r != nil && !r.backed.IsZero() && key != f.Self.Key && !slices.Contains(watched, key) {
				watched = append(watched, key)
			}
		}
	}
	if relearnt != (wire.PartitionSet{}) {
		f.Tasks.Go(func(context.Context) { _ = f.Store.Relearnt(relearnt) }) // or the next run is only more careful
	}
	close(f.cleared)
	f.cleared = make(chan struct{})
	f.wanted = keys
	f.ask(watched, true)
	switch more := f.ask(keys, false); {
	case !caughtUp && f.doubts:
		return rosterPoll
	case more || f.doubts && len(f.agreed) > 0:
		return waveGap
	case f.doubts:
		return quietGap / 2
	}
	return quietGap
}

// inDoubt lists the epochs whose seat this host is not sure of. Then come those that it has no seat in, but in which
// others would ask it about a rescue that its disk may have lost. It needs f.mu.
func (f *Fence) inDoubt(caughtUp bool, relearnt *wire.PartitionSet) (epochs []seat.Config) {
	for _, p := range f.Held() {
		if epoch := f.Store.Status(p).Config; !f.isSure(epoch) {
			epochs = append(epochs, epoch)
		}
	}
	forgotten := wire.PartitionSet(f.Store.Forgotten())
	if forgotten == (wire.PartitionSet{}) || !f.Ranking.Admitted(f.Self.Key) || !caughtUp {
		f.doubts = forgotten != wire.PartitionSet{}
		return epochs
	}
	for p := range uint16(record.Partitions) {
		epoch := f.Store.Status(p).Config
		if epoch.Partition = p; !forgotten.Has(p) || epoch.Has(f.Self.Key) && !f.isSure(epoch) {
			continue
		}
		if !f.isSure(epoch) && (f.Founds == nil || f.Founds(p)) && slices.Contains(jury.NewPanel(f.Ranking.Of(p)).Hosts, f.Self.Key) {
			epochs = append(epochs, epoch)
		} else {
			relearnt.Add(p)
		}
	}
	return epochs
}

// witnesses lists the hosts to ask about an epoch, its seats first. It needs f.mu.
func (f *Fence) witnesses(epoch seat.Config) []identity.Key {
	keys := append(epoch.Keys(), f.Ranking.Of(epoch.Partition).Hosts...)
	if r := f.fresh[epoch.Partition]; r != nil {
		keys = slices.Concat(keys, r.givenUp, r.awaited)
	}
	return keys
}

// concerned is witnesses, for a caller that does not hold f.mu.
func (f *Fence) concerned(epoch seat.Config) []identity.Key {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.witnesses(epoch)
}

// answers sums up those that count as a review begins, with this host's own. They only spare it a closer look at the
// partitions that they cannot settle, whatever else they say.
type answers struct {
	from []identity.Key
	sure wire.PartitionSet // in any of them
}

// heard needs f.mu.
func (f *Fence) heard() answers {
	all := answers{from: []identity.Key{f.Self.Key}}
	for key, peer := range f.peers {
		if age(peer.answered) < answerLife {
			all.from = append(all.from, key)
			for i, bits := range peer.roll.Sure {
				all.sure[i] |= bits
			}
		}
	}
	return all
}

// settles reports whether the recent answers make this host sure of the epoch's rescues. It needs f.mu.
func (f *Fence) settles(epoch seat.Config, heard answers) bool {
	p, ours := epoch.Partition, epoch.Rescues()
	panel := jury.NewPanel(f.Ranking.Of(p))
	if ours <= f.known[p] && !heard.sure.Has(p) && !half(panel, heard.from) {
		return f.outwaits(p, false, 0)
	}
	agree, patience, rival := []identity.Key{f.Self.Key}, time.Duration(0), false
	var behind []identity.Key
	for _, key := range f.witnesses(epoch) {
		peer := f.peers[key]
		if peer == nil || age(peer.answered) >= answerLife {
			if key != f.Self.Key && !f.Jury.Asleep(key) && slices.Contains(panel.Hosts, key) {
				patience = max(patience, grace)
			}
			continue
		}
		switch theirs, sure := peer.roll.Rescues[p], peer.roll.Sure.Has(p); {
		case theirs == ours && sure && panel.Has(key):
			return true
		case theirs == ours:
			agree = append(agree, key)
		case theirs < ours:
			behind, rival = append(behind, key), rival || sure || peer.roll.Leased.Has(p)
		case theirs > ours:
			patience = learnPatience // for this host to learn of it, unless it is a lie
		}
	}
	if f.overtaken(epoch) {
		return f.outwaits(p, false, 0)
	}
	if ours <= f.known[p] {
		return f.outwaits(p, f.halfRemember(p, panel, append(agree, behind...)), patience)
	}
	r, now := f.rescueOf(epoch), time.Now()
	if !Most(panel, agree) {
		r.backed = time.Time{}
		return false
	}
	if r.first.IsZero() {
		r.first = now
	}
	if r.backed.IsZero() || now.Sub(r.first) < longestLease && f.promised(p, r, agree) {
		r.backed, r.quiet = now, now
	} else if rival {
		r.quiet = now
	}
	return now.Sub(r.quiet) >= Wait || now.Sub(r.backed) >= longestWait
}

// overtaken reports whether the roster knows of a later rescue. No count of homes or leases then clears a doubt, as those who
// held that rescue may have left the roster since.
func (f *Fence) overtaken(epoch seat.Config) bool {
	return epoch.Behind(f.Roster.Current().LastRescue(epoch.Partition))
}

// halfRemember reports whether the hosts are half of the homes, even without any one whose disk may have lost a rescue.
// That one might be the only one of them that held it. It needs f.mu.
func (f *Fence) halfRemember(p uint16, panel jury.Panel, keys []identity.Key) bool {
	return len(panel.Hosts) == 1 && half(panel, keys) || halfWithoutAny(panel, keys, func(key identity.Key) bool {
		forgotten := wire.PartitionSet(f.Store.Forgotten())
		if key != f.Self.Key {
			forgotten = f.peers[key].roll.Forgotten
		}
		return forgotten.Has(p)
	})
}

// promised reports whether one of a rescue's holders may have given a lease that it must wait for. It needs f.mu.
func (f *Fence) promised(p uint16, r *rescue, holders []identity.Key) bool {
	own, loaded := f.promises.peek()
	r.awaited = nil
	for _, key := range holders {
		leases := own
		if key != f.Self.Key {
			leases = f.peers[key].roll.Leases
		}
		for holder := range Awaited(f.Ranking, p, r.givenUp, leases) {
			if !r.told[holder] && !slices.Contains(r.awaited, holder) {
				r.awaited = append(r.awaited, holder)
			}
		}
	}
	return len(r.awaited) > 0 || !loaded
}

// outwaits reports whether half of the homes have agreed for long enough. They can all have missed a rescue if the
// roster has changed since. So the rest are heard too, if they are awake. It needs f.mu.
func (f *Fence) outwaits(p uint16, agreed bool, patience time.Duration) bool {
	if !agreed {
		delete(f.agreed, p)
		return false
	}
	if _, before := f.agreed[p]; !before {
		f.agreed[p] = time.Now()
	}
	return time.Since(f.agreed[p]) >= patience
}
