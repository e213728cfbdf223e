package rescue

// A rescue by release 0.4 could undo a bucket's deletion, and leave its entry out of the member's list. If only guests wrote to
// it afterwards, nothing listed it again. So before a device first lists the buckets, it asks the rescued partitions which of the
// member's they have. No later release can leave such a bucket.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/found"
	"keyroute.example/keyroute/internal/index/stuck"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/safefile"
)

// relistedFile is there once that has been done, and is empty unless a bucket's name was not found.
const relistedFile = "relisted"

var errUnasked = fmt.Errorf("%w: the laptops must once be asked for buckets that an old rescue has left off your list, "+
	"and too few of them answer", object.ErrUnavailable)

func (s store) Buckets(ctx context.Context) ([]object.Bucket, error) {
	if err := s.service.AwaitCompared(); err != nil {
		return nil, err
	}
	if _, err := os.Stat(s.service.relistedPath()); err != nil && len(s.service.rescued()) > 0 {
		s.service.acting.Lock()
		_, err := s.service.relistRescued(ctx)
		s.service.endAction()
		if err != nil {
			return nil, err
		}
	}
	return s.Store.Buckets(ctx)
}

func (s *Service) relistedPath() string { return filepath.Join(s.Dir, relistedFile) }

// rescued lists the partitions that 0.4 has rescued, and that the member still uses. A restore lists all that it makes.
func (s *Service) rescued() (partitions []uint16) {
	view := s.Roster.Current()
	for p := range uint16(index.Partitions) {
		if view.LastRescue(p) > 0 && roster.IndexOf(view, s.member.Key(), p).Number == 0 {
			partitions = append(partitions, p)
		}
	}
	return partitions
}

// nameless counts the buckets that are off the list because no record has their names. It needs s.acting.
func (s *Service) nameless(ctx context.Context) (int, error) {
	if left, err := os.ReadFile(s.relistedPath()); err == nil && len(left) == 0 || len(s.rescued()) == 0 {
		return 0, nil
	}
	return s.relistRescued(ctx)
}

// relistRescued lists each of the member's buckets in those partitions again, and counts those whose names it cannot find.
// It needs s.acting.
func (s *Service) relistRescued(ctx context.Context) (nameless int, _ error) {
	search, err := s.searchRescued(ctx)
	if err != nil {
		return 0, err
	}
	inv, err := s.inventoryOf(ctx, search)
	if err != nil {
		return 0, err
	}
	rescued := s.rescued()
	for id := range inv.copies {
		if !slices.Contains(rescued, id.Partition()) {
			continue
		}
		if m, named := inv.meanings[id]; named {
			err = errors.Join(err, s.Objects.ListAgain(ctx, m.name))
			continue
		}
		lookup, failure := s.Objects.Index.Get(ctx, id, index.PolicyName)
		if failure != nil {
			return 0, errUnasked
		}
		if policy := lookup.Record.Entry; !policy.Stamp.IsZero() && !policy.Deleted {
			nameless++
		}
	}
	if err != nil {
		return 0, err
	}
	if os.MkdirAll(s.Dir, 0o700) == nil { // on a full disk, it is done again
		_ = safefile.Write(s.relistedPath(), make([]byte, min(nameless, 1)), 0o600)
	}
	return nameless, nil
}

// searchRescued fails unless enough laptops answer to have all the records of each rescued partition.
func (s *Service) searchRescued(ctx context.Context) (search found.Search, _ error) {
	overview, err := stuck.Look(ctx, s.Endpoint, s.Roster)
	if err == nil {
		search, err = s.laptops.Search(ctx, overview.Silent...)
	}
	if err != nil {
		return search, err
	}
	isStuck := func(p uint16) bool { _, isStuck := overview.Case(roster.Successor{}, p); return isStuck }
	hasGone := func(laptop roster.Device) bool { return slices.Contains(overview.Answering, laptop.Key) }
	if slices.ContainsFunc(s.rescued(), isStuck) || slices.ContainsFunc(search.Silent, hasGone) {
		return search, errUnasked
	}
	return search, nil
}
