package sorted

import (
	"context"
	"slices"

	"keyroute.example/keyroute/internal/index/snapshot"
	"keyroute.example/keyroute/internal/scratch"
)

const (
	// A pile's run is merged with all younger ones once those have pileRatio times its entries. So each entry is
	// rewritten once for every fourfold growth.
	pileRatio = 3
	// pileBatch is how much of each of a pile's runs a scan holds. There may be dozens.
	pileBatch = 32 << 10
)

// Pile is runs that a gateway keeps for itself, in temporary files. With it, a gateway sorts more names than fit its
// memory. It is a value: Add returns a new one. The zero value is empty.
type Pile struct {
	runs []piled // oldest first
}

type piled struct {
	Run
	pages *Pages
}

// Add puts entries, which are in order, on top. It takes its keys and its cache from like. dir is as for scratch.In.
func (p Pile) Add(ctx context.Context, like Pages, dir string, entries []Entry) (Pile, error) {
	if len(entries) == 0 {
		return p, nil
	}
	first, younger := len(p.runs), len(entries)
	for i, run := range slices.Backward(p.runs) {
		if younger >= pileRatio*run.Count {
			first = i
		}
		younger += run.Count
	}
	scan := &Scan{}
	scan.CoverWith(Pile{runs: p.runs[first:]})
	scan.Cover(entries)
	packs := &localPacks{file: scratch.In(dir), offsets: map[snapshot.Hash]int64{}}
	like.Store, like.Fetch = packs.store, packs.fetch
	run, err := like.writeRun(ctx, scan.Next, false)
	if err != nil {
		return p, err
	}
	return Pile{runs: append(p.runs[:first:first], piled{run, &like})}, nil
}

// CoverWith adds a pile's entries, which hide those that the scan has so far.
func (s *Scan) CoverWith(p Pile) {
	for _, run := range p.runs {
		c := run.pages.cursor(run.Run)
		c.mostBytes = pileBatch
		s.cursors = slices.Insert(s.cursors, 0, c)
	}
}

// localPacks holds one run, which is not read by others until it is whole.
type localPacks struct {
	file    *scratch.File
	offsets map[snapshot.Hash]int64
}

func (l *localPacks) store(_ context.Context, pack []byte) error {
	place, err := l.file.Add(pack)
	l.offsets[snapshot.HashOf(pack)] = place.Offset
	return err
}

func (l *localPacks) fetch(_ context.Context, spans []snapshot.Span, accept func([]byte) bool) error {
	var all []byte
	for _, span := range spans {
		data, err := l.file.Read(scratch.Place{
			Offset: l.offsets[span.Pack] + int64(span.Offset), Length: int(span.Length),
		})
		if err != nil {
			return err
		}
		all = append(all, data...)
	}
	if !accept(all) {
		return ErrDamaged
	}
	return nil
}
