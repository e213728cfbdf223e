package repair

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/repair/collect"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

var errNoHeader = errors.New("no host has shown the block's header")

func (s *Service) newCollector() *collect.Collector {
	return collect.New(collect.Config{
		Dir: s.cfg.Dir, Grace: time.Duration(s.cfg.Timers.CollectGrace), Store: s.cfg.Store, Index: s.cfg.Collector,
		Roster: s.cfg.Roster, Presence: s.cfg.Presence, Log: s.cfg.Log,
		IsOld: func(info store.Info) bool { return s.ageOf(info) == old }, Deleted: s.noteCollected,
	})
}

func (s *Service) noteCollected(info store.Info) {
	s.stock.noteDeleted(info.Ref)
	s.stock.collected[info.Volume].Store(true)
	s.meters.collected.Add(float64(info.Size))
}

// withoutGarbage leaves out what the other holders have yet to collect. Without this, holders that
// collect at different times would hand a block back and forth for ever. If the index does not answer,
// the block is copied. Such a copy looks young, so where this host has collected any, it asks about the young too.
func (f *fetcher) withoutGarbage(ctx context.Context, j *job, wants []*want) []*want {
	var suspects []store.Info
	var suspected []*want
	for _, w := range wants {
		if w.Age == old || f.stock.collected[j.volume].Load() {
			suspects = append(suspects, store.Info{
				Ref: block.Ref{ID: w.ID, Volume: j.volume}, Generation: w.Generation,
			})
			suspected = append(suspected, w)
		}
	}
	likely, certain := f.collector.GarbageAmong(ctx, suspects, f.headersOf(ctx, j.volume, suspected))
	view := f.cfg.Roster.Current()
	stays := func(key identity.Key) bool {
		host, admitted := view.Device(key)
		return admitted && !host.Retiring
	}
	// A laptop that retires, or has been removed, does not leave with the last copy of what a silent host may need.
	for _, w := range suspected {
		if !certain.Has(w.ID, w.Generation) && !slices.ContainsFunc(w.sources, stays) {
			delete(likely, collect.UploadOf(w.ID))
		}
	}
	maps.Copy(j.garbage, likely)
	return slices.DeleteFunc(wants, func(w *want) bool { return j.garbage.Has(w.ID, w.Generation) })
}

// headersOf reads the headers of blocks that this host lacks from those that have them.
// It does so beforehand, so as not to use up the time that the index has to answer.
func (s *Service) headersOf(ctx context.Context, volume block.Volume, wants []*want) collect.HeaderSource {
	var needed []*want
	seen := map[collect.Upload]bool{}
	for _, w := range wants {
		of := collect.UploadOf(w.ID)
		if !seen[of] && len(w.sources) > 0 && s.collector.WriterMatters(w.ID.Partition, w.Generation) {
			seen[of] = true
			needed = append(needed, w)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, collect.Patience)
	defer cancel()
	var mu sync.Mutex
	headers := map[collect.Upload]block.Header{}
	each(needed, collect.Calls, func(w *want) {
		ref := block.Ref{ID: w.ID, Volume: volume}
		h, err := ask(ctx, s, headerMethod, rpc.Call{To: w.sources[0], Class: pace.Copy}, ref)
		if err == nil && h.Ref == ref && h.Signed() && h.OwnsName() {
			mu.Lock()
			defer mu.Unlock()
			headers[collect.UploadOf(w.ID)] = h
		}
	})
	return func(ref block.Ref) (block.Header, error) {
		h, found := headers[collect.UploadOf(ref.ID)]
		if !found {
			return h, errNoHeader
		}
		return h, nil
	}
}
