package repair

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/repair/transfer"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// maxEntries keeps a page of a list inside one message, and maxPages bounds the caller's memory. Pages start at a
// random range, so every range of a still longer list gets its turn.
const maxEntries, maxPages = 100_000, 4

func (s *Service) serveList(_ context.Context, _ identity.Key, request listRequest) (listReply, error) {
	if request.Volume >= layout.Volumes {
		return listReply{}, errNoVolume
	}
	removed, before := s.outlook().removed(s.self), whole
	if removed {
		before, _ = s.sight()
	}
	held, err := s.stock.list(request.Volume)
	// A host that fails to answer counts as a sleeper, which has its copies. So it says that it has none, and takes none.
	if err != nil && (removed || !s.cfg.Store.Unlistable(request.Volume)) {
		return listReply{}, err
	}
	reply := s.page(held, request)
	if removed {
		after, _ := s.sight()
		reply.Sight = max(before, after)
	}
	return reply, nil
}

// page lists as many of the ranges that differ as fit.
func (s *Service) page(held []store.Info, request listRequest) listReply {
	sums := transfer.SumsOf(held)
	reply := listReply{Full: s.stock.refuses(request.Volume), Differ: sums.Differ(&request.Sums) &^ request.Done}
	var ranges [transfer.Ranges][]entry
	for _, info := range held {
		if at := transfer.RangeOf(info.ID); reply.Differ.Has(info.ID) {
			ranges[at] = append(ranges[at], entry{ID: info.ID, Generation: info.Generation, Size: uint32(info.Size), Age: s.ageOf(info)})
		}
	}
	for i, first := 0, rand.N(transfer.Ranges); i < transfer.Ranges; i++ {
		at := (first + i) % transfer.Ranges
		entries := ranges[at]
		if reply.Sum += sums[at]; len(reply.Entries)+len(entries) > maxEntries {
			reply.More |= 1 << at
			if len(reply.Entries) > 0 {
				continue
			}
			rand.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
			entries = entries[:maxEntries]
		}
		reply.Entries = append(reply.Entries, entries...)
	}
	return reply
}

// listing is how another host's blocks of a volume differ from a list of this host's.
type listing struct {
	full    bool
	sum     uint64
	sight   sight
	differ  transfer.RangeSet
	partial bool // it has more than the entries
	entries map[block.ID]entry
}

// has reports whether the host has a block that is on the list.
func (l listing) has(info store.Info) bool {
	e, listed := l.entries[info.ID]
	return !l.differ.Has(info.ID) || listed && e.Generation >= info.Generation
}

// having lists the hosts that have a block.
func having(lists map[identity.Key]listing, info store.Info) (hosts []identity.Key) {
	for host, l := range lists {
		if l.has(info) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// askLists returns the listings of the hosts that answer.
func (s *Service) askLists(ctx context.Context, hosts []identity.Key, v block.Volume, held []store.Info, punch bool) map[identity.Key]listing {
	var mu sync.Mutex
	all, request := map[identity.Key]listing{}, listRequest{Volume: v, Sums: transfer.SumsOf(held)}
	each(hosts, len(hosts), func(host identity.Key) {
		if l, err := s.askList(ctx, rpc.Call{To: host, Class: pace.Copy, Punch: punch}, request); err == nil {
			mu.Lock()
			defer mu.Unlock()
			all[host] = l
		}
	})
	return all
}

func (s *Service) askList(ctx context.Context, how rpc.Call, request listRequest) (listing, error) {
	l := listing{partial: true, entries: map[block.ID]entry{}}
	for page := 0; page < maxPages && l.partial; page++ {
		reply, err := ask(ctx, s, listMethod, how, request)
		if err != nil {
			return listing{}, err
		}
		if page == 0 { // later pages may have more than this stands for, but no less
			l.sum = reply.Sum
		}
		l.sight = max(l.sight, reply.Sight)
		l.full, l.differ, l.partial = reply.Full, l.differ&request.Done|reply.Differ&^request.Done, reply.More != 0
		for _, e := range slices.DeleteFunc(reply.Entries[:min(len(reply.Entries), maxEntries)], func(e entry) bool { return e.Size > block.MaxSize }) {
			l.entries[e.ID] = e
		}
		request.Done |= ^reply.More
	}
	return l, nil
}
