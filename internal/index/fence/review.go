package fence

import (
	"context"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/jury"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/mesh/identity"
)

// rosterPoll is how often a host that has just woken looks whether it has heard the roster's news.
const rosterPoll = 50 * time.Millisecond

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
	for _, p := range f.Held() {
		epoch := f.Store.Status(p).Config
		if f.isSure(epoch) {
			continue
		}
		backed := f.isBacked(epoch)
		sure := caughtUp && f.settles(epoch)
		if !backed && (sure || f.isBacked(epoch)) {
			f.Tasks.Go(func(context.Context) { f.backed(p) })
		}
		if sure {
			f.sure.Add(p)
			f.known[p], f.novice = epoch.Rescues(), false
			delete(f.fresh, p)
			delete(f.agreed, p)
			continue
		}
		f.doubts = true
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
	close(f.cleared)
	f.cleared = make(chan struct{})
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

// witnesses lists the hosts to ask about an epoch, its seats first. It needs f.mu.
func (f *Fence) witnesses(epoch seat.Config) []identity.Key {
	keys := append(epoch.Keys(), f.Ranking.Of(epoch.Partition).Hosts...)
	if r := f.fresh[epoch.Partition]; r != nil {
		keys = append(keys, r.givenUp...)
	}
	return keys
}

// concerned is witnesses, for a caller that does not hold f.mu.
func (f *Fence) concerned(epoch seat.Config) []identity.Key {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.witnesses(epoch)
}

// settles reports whether the recent answers make this host sure of the epoch's rescues. It needs f.mu.
func (f *Fence) settles(epoch seat.Config) bool {
	p, ours := epoch.Partition, epoch.Rescues()
	panel := jury.NewPanel(f.Ranking.Of(p))
	agree, patience, rival := []identity.Key{f.Self.Key}, time.Duration(0), false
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
		case theirs < ours && sure:
			rival = true
		case theirs > ours:
			patience = learnPatience // for this host to learn of it, unless it is a lie
		}
	}
	if ours <= f.known[p] {
		return f.outwaits(p, half(panel, f.butOneNovice(panel, agree)), patience)
	}
	if f.fresh[p] == nil {
		f.fresh[p] = &rescue{}
	}
	r, now := f.fresh[p], time.Now()
	if !Most(panel, agree) {
		r.backed = time.Time{}
		return false
	}
	if r.backed.IsZero() {
		r.backed, r.quiet = now, now
	} else if rival {
		r.quiet = now
	}
	return now.Sub(r.quiet) >= Wait || now.Sub(r.backed) >= longestWait
}

// butOneNovice allows for one disk that was emptied, whose host may be the only one of them that held a rescue. It needs f.mu.
func (f *Fence) butOneNovice(panel jury.Panel, keys []identity.Key) []identity.Key {
	i := slices.IndexFunc(keys, func(key identity.Key) bool {
		return slices.Contains(panel.Hosts, key) && (key == f.Self.Key && f.novice || key != f.Self.Key && f.peers[key].roll.Novice)
	})
	if i < 0 || len(panel.Hosts) == 1 {
		return keys
	}
	return slices.DeleteFunc(slices.Clone(keys), func(key identity.Key) bool { return key == keys[i] })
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
