package repair

// Where the index has successors, whether a block is garbage also depends on who wrote it: its member may be restoring,
// or may have let go. Only the block's header says so.

import (
	"context"
	"errors"
	"sync"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/index/successor"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// headerSource returns a block's header, which has been checked against its signature.
type headerSource func(block.Ref) (block.Header, error)

var errNoHeader = errors.New("no host has shown the block's header")

// writerMatters is false for all blocks of a cooperative that has never had a successor, which so reads no headers.
func (s *Service) writerMatters(partition uint16, generation uint64) bool {
	return len(successor.Chain(s.cfg.Roster.Current(), partition)) > 1 || !roster.Successor{}.Counts(generation)
}

// writerOf returns the zero key if the header cannot be had. The index then makes no exception for the block.
func (s *Service) writerOf(ref block.Ref, header headerSource) identity.Key {
	h, err := header(ref)
	if err != nil {
		return identity.Key{}
	}
	member, _ := s.cfg.Roster.Current().Owner(h.Writer)
	return member
}

// headersOf reads the headers of blocks that this host lacks from those that have them.
// It does so beforehand, so as not to use up the time that the index has to answer.
func (s *Service) headersOf(ctx context.Context, volume block.Volume, wants []*want) headerSource {
	var needed []*want
	seen := map[upload]bool{}
	for _, w := range wants {
		of := upload{w.ID.Partition, w.ID.Upload}
		if !seen[of] && len(w.sources) > 0 && s.writerMatters(w.ID.Partition, w.Generation) {
			seen[of] = true
			needed = append(needed, w)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, garbagePatience)
	defer cancel()
	var mu sync.Mutex
	headers := map[upload]block.Header{}
	each(needed, garbageCalls, func(w *want) {
		ref := block.Ref{ID: w.ID, Volume: volume}
		h, err := ask(ctx, s, headerMethod, rpc.Call{To: w.sources[0], Class: pace.Copy}, ref)
		if err == nil && h.Ref == ref && h.Signed() && h.OwnsName() {
			mu.Lock()
			defer mu.Unlock()
			headers[upload{w.ID.Partition, w.ID.Upload}] = h
		}
	})
	return func(ref block.Ref) (block.Header, error) {
		h, found := headers[upload{ref.ID.Partition, ref.ID.Upload}]
		if !found {
			return h, errNoHeader
		}
		return h, nil
	}
}
