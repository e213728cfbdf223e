package repair

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// compareCalls is how many hosts are compared with at once.
const compareCalls = 16

var (
	errNoVolume    = errors.New("there is no such volume")
	errOtherRoster = errors.New("the host has another roster")
)

// walk is one volume's way down its succession, until hosts in three homes count as holding it.
type walk struct {
	summary
	ahead      []identity.Key // the hosts that it has yet to come to
	counted    []identity.Key // in distinct homes
	passed     passedOver
	reached    bool // it has come to this host, in a home where no other counted
	answered   []identity.Key
	complete   []identity.Key // this host, and those that have all of its blocks
	waiter     identity.Key   // a stand-in that has all but those which wait for an absent holder
	split      bool           // a host is full, so no one host need have them all
	unfinished bool
}

// passedOver is the hosts that do not count for some volumes, although they may for others.
type passedOver struct {
	newHolders []identity.Key // sleepers that have yet to replace a lost holder, and lost holders that are overdue
	behind     []identity.Key // see arrears.go
}

// advance counts the next hosts, up to three homes, and returns them.
func (w *walk) advance(o outlook) (hosts []identity.Key) {
	for i := 0; i < len(w.ahead) && len(w.counted) < placement.Copies; {
		if host := w.ahead[i]; !o.inHomeOf(host, w.counted) {
			hosts, w.counted, w.ahead = append(hosts, host), append(w.counted, host), slices.Delete(w.ahead, i, i+1)
		} else {
			i++ // its turn comes if the other turns out not to count
		}
	}
	return hosts
}

func (w *walk) discount(host identity.Key) {
	w.counted = slices.DeleteFunc(w.counted, func(other identity.Key) bool { return other == host })
}

// compare tells the hosts that should hold each volume what this host has of it. A host counts unless
// it has said that it is full, has been caught lying, is unresponsive, or is long in arrears. Above all a silent one counts: that is why a
// sleep of any length short of a verdict moves nothing. But a sleeper is passed over for a volume that it has only
// inherited: see newholders.go.
//
// A routine comparison also calls hosts that seem asleep, and audits those that answer.
func (s *Service) compare(ctx context.Context, volumes []block.Volume, routine bool) {
	if len(volumes) == 0 {
		return
	}
	unseen := s.short.doubting() && s.Blind()
	o, have := s.outlook(), s.stock.summarise(volumes)
	if unseen || s.short.doubting() && s.Blind() {
		s.short.overlook()
	}
	walks := make(map[block.Volume]*walk, len(volumes))
	for _, v := range volumes {
		walks[v] = &walk{summary: have[v], ahead: o.succession(v), complete: []identity.Key{s.self}}
		walks[v].passed.newHolders = s.overdueHolders(o, v)
	}
	var mu sync.Mutex
	for ctx.Err() == nil {
		asks, passed := map[identity.Key][]digest{}, map[identity.Key]passedOver{}
		for v, w := range walks {
			// A stand-in must know of a sleeping new holder before it, or it would wait on the strength of that one's copy.
			next := w.advance(o)
			newHolders := slices.DeleteFunc(slices.Clone(next), func(host identity.Key) bool { return !s.sleepingNewHolder(o, v, host) })
			for _, host := range next {
				if host == s.self {
					w.reached = true
				} else {
					asks[host] = append(asks[host], digest{Volume: v, Sum: w.sum})
					passed[host] = passedOver{
						newHolders: withSome(withSome(passed[host].newHolders, w.passed.newHolders), newHolders),
						behind:     append(passed[host].behind, w.passed.behind...),
					}
				}
			}
		}
		if len(asks) == 0 {
			break
		}
		each(slices.Collect(maps.Keys(asks)), compareCalls, func(host identity.Key) {
			var reply compareReply
			if routine || !s.cfg.Presence.Asleep(host) {
				reply = s.askCompare(ctx, o, host, asks[host], passed[host])
			}
			if routine && len(reply.Sums) > 0 {
				s.audit(ctx, o, host, asks[host], reply)
			}
			counts := !slices.Contains(s.uncounted(), host)
			mu.Lock()
			defer mu.Unlock()
			for i, d := range asks[host] {
				w := walks[d.Volume]
				passes := len(reply.Sums) == 0 && s.sleepingNewHolder(o, d.Volume, host)
				behind := s.isBehind(host, d.Volume)
				if counts && !passes && !behind {
					s.step(o, w, d.Volume, host, reply, i, routine)
					continue
				}
				w.discount(host)
				if passes {
					w.passed.newHolders = append(w.passed.newHolders, host)
				}
				if behind {
					w.passed.behind = append(w.passed.behind, host)
				}
				if len(reply.Sums) == 0 {
					s.schedule.await(host, d.Volume)
				}
			}
		})
	}
	each(slices.Collect(maps.Keys(walks)), compareCalls, func(v block.Volume) {
		w := walks[v]
		surplus := !w.reached && w.blocks > 0
		s.handingOff.set(v, w.summary, surplus)
		if w.blocks > 0 && (len(s.relievers(o, v, w.answered)) > 0 || surplus && s.retiring()) {
			s.handingOff.add(v, w.answered)
		}
		s.stock.noteBlocks(v, w.blocks)
		inDoubt := s.short.compared(v, w, o, len(s.awaited(o, v)) > 0)
		if inDoubt && w.split && s.inThreeHomes(ctx, o, v, w.answered) {
			s.short.confirm(v)
			inDoubt = false
		}
		if w.unfinished || surplus || inDoubt {
			s.schedule.retry(v)
		} else {
			s.schedule.done(v)
		}
	})
}

// inThreeHomes reports whether this host and some others between them have each of its blocks of a volume in three homes.
func (s *Service) inThreeHomes(ctx context.Context, o outlook, v block.Volume, others []identity.Key) bool {
	held, err := s.stock.list(v)
	if err != nil || o.homes(append(slices.Clone(others), s.self)) < placement.Copies {
		return false
	}
	lists := s.askLists(ctx, others, v, held, false)
	return !slices.ContainsFunc(held, func(info store.Info) bool {
		return o.homes(append(having(lists, info), s.self)) < placement.Copies
	})
}

// step takes a host's answer about the i-th volume of a call.
func (s *Service) step(o outlook, w *walk, v block.Volume, host identity.Key, reply compareReply, i int, routine bool) {
	switch {
	case len(reply.Sums) == 0 && routine && !s.suspected(host): // its next turn will do
	case len(reply.Sums) == 0:
		s.schedule.await(host, v)
		w.unfinished = w.unfinished || w.blocks > 0 || !s.cfg.Presence.Asleep(host)
	default:
		w.answered = append(w.answered, host)
		if reply.Sums[i] == w.sum || slices.Contains(reply.Supplied, v) {
			w.complete = append(w.complete, host)
		}
		if reply.Sums[i] == w.sum {
			return
		}
		if s.mayLack(o, v, host, reply) {
			w.waiter = host
			return
		}
		waits, _ := s.fetcher.waitsFor(digest{Volume: v, Sum: reply.Sums[i]}, nil)
		if waits && slices.Contains(reply.Supplied, v) {
			return
		}
		if reply.Full {
			w.discount(host)
			w.split = true
		}
		if reply.Sums[i] != 0 && w.reached {
			s.fetcher.offered(digest{Volume: v, Sum: reply.Sums[i]}, host, nil, true)
		}
		// The host will fetch what it lacks, but may fill up or restart before it has.
		w.unfinished = w.unfinished || !routine && !reply.Full && w.blocks > 0
	}
}

// mayLack reports whether a host says that all which it lacks of a volume waits, and has a reason to.
func (s *Service) mayLack(o outlook, v block.Volume, host identity.Key, reply compareReply) bool {
	if !slices.Contains(reply.Waiting, v) {
		return false
	}
	standIn, _ := o.view.Device(host)
	_, waits := s.knownAbsences(o).Wait(uint16(v), standIn)
	return waits && !slices.Contains(o.ranking(v, placement.Copies-1), host)
}

// askCompare returns a reply with no sums unless the host answered under the same roster. The host is told which
// others have been passed over, or it would leave the blocks to them.
func (s *Service) askCompare(
	ctx context.Context, o outlook, host identity.Key, digests []digest, passed passedOver,
) compareReply {
	request := compareRequest{Placement: o.view.Placement(), Verdicts: s.court.Digest(), Liars: s.uncounted(), Digests: digests}
	request.Liars = withSome(request.Liars, slices.Concat(passed.behind, passed.newHolders))
	request.Behind = withSome(nil, slices.Concat(passed.behind, s.dodgers()))
	reply, err := ask(ctx, s, compareMethod, rpc.Call{To: host, Class: pace.Copy}, request)
	if err != nil {
		s.court.Missed(host)
	} else if s.court.Sync(ctx, host, reply.Verdicts); len(reply.Sums) != len(digests) {
		err = errOtherRoster
	}
	if ctx.Err() == nil {
		s.noteAnswer(host, err)
	}
	if err != nil {
		return compareReply{}
	}
	return reply
}

// withSome adds other hosts to a list, up to maxLiars.
func withSome(hosts, others []identity.Key) []identity.Key {
	for _, other := range others {
		if len(hosts) < maxLiars && !slices.Contains(hosts, other) {
			hosts = append(hosts, other)
		}
	}
	return hosts
}

// compareShared makes due the volumes here of which a host is a holder.
func (s *Service) compareShared(host identity.Key) {
	o := s.outlook()
	for _, v := range s.stock.volumes() {
		if o.holds(v, host) {
			s.schedule.soon(v)
		}
	}
}

func (s *Service) serveCompare(ctx context.Context, from identity.Key, request compareRequest) (compareReply, error) {
	if len(request.Digests) > layout.Volumes || len(request.Liars) > maxLiars || len(request.Behind) > maxLiars {
		return compareReply{}, rpc.ErrTooLarge
	}
	volumes := make([]block.Volume, len(request.Digests))
	for i, d := range request.Digests {
		if volumes[i] = d.Volume; d.Volume >= layout.Volumes {
			return compareReply{}, errNoVolume
		}
	}
	s.court.Sync(ctx, from, request.Verdicts)
	reply, full := compareReply{Verdicts: s.court.Digest()}, s.stock.full()
	if request.Placement != s.cfg.Roster.Current().Placement() {
		return reply, nil
	}
	have := s.stock.summarise(volumes)
	reply.Full = s.stock.refuses(volumes...) // only now is it known which can be listed
	for _, d := range request.Digests {
		s.noteAccused(d.Volume, request.Behind)
		sum := have[d.Volume].sum
		if d.Sum != sum && s.fetcher.wasSupplied(d) {
			reply.Supplied = append(reply.Supplied, d.Volume)
		}
		if waits, _ := s.fetcher.waitsFor(d, request.Liars); waits {
			reply.Waiting = append(reply.Waiting, d.Volume)
		}
		if reply.Sums = append(reply.Sums, sum); d.Sum != sum && d.Sum != 0 && !full {
			s.fetcher.offered(d, from, request.Liars, false)
		}
	}
	return reply, nil
}
