package backup

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const keepMonths = 12

// keep counts only the days, weeks and months that have a backup, so neither a long absence nor a wrong clock drops
// any. Backups with different tags are counted apart, so that no other takes the place of a complete one.
//
// It is for those that are verified, or have no tag. Of those that release 0.5 called complete, any may be the only one
// with some folder.
var keep = []string{
	"--tag=" + verifiedTag, "--tag=", "--group-by=tags",
	"--keep-last=3", "--keep-daily=14", "--keep-weekly=8", fmt.Sprint("--keep-monthly=", keepMonths),
}

var errRestoring = errors.New("a restore is under way")

func (s *Service) prune(ctx context.Context) error {
	if s.restoring.Load() > 0 {
		return errRestoring
	}
	if _, err := s.takeStock(ctx, ""); err != nil || s.State().Doubt != "" {
		return err // a doubt makes the check due instead
	}
	if err := s.unlock(ctx); err != nil {
		return err
	}
	if s.State().Damaged > 0 { // restic prunes nothing beside those
		return s.salvage(ctx)
	}
	all, err := s.ownSnapshots(ctx)
	if err != nil {
		return err
	}
	if ids := outlived(all); len(ids) > 0 {
		if err := s.own(ctx, nil, append([]string{"forget"}, ids...)...); err != nil {
			return err
		}
	}
	if err := s.own(ctx, nil, append([]string{"forget", "--prune"}, keep...)...); err != nil {
		return err
	}
	s.update(func(state *State) { state.Pruned = s.now() })
	return nil
}

// outlived names the backups of release 0.5, and those of a clock that was behind, that are followed by verified ones of
// all the months that are kept. It takes the newest first.
func outlived(all []Snapshot) (ids []string) {
	months, keptFrom := map[string]bool{}, time.Time{}
	for _, snapshot := range all {
		switch follows := snapshot.follows(); {
		case snapshot.has(postdatedTag):
		case len(months) < keepMonths && snapshot.Complete && !snapshot.Unverified:
			months[snapshot.Time.Format("2006-01")] = true
			keptFrom = snapshot.Time
		case len(months) < keepMonths:
		case snapshot.Unverified, !follows.IsZero() && follows.Before(keptFrom):
			ids = append(ids, snapshot.ID)
		}
	}
	return ids
}
