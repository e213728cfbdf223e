package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"
)

const keepDays, keepWeeks, keepMonths = 14, 8, 12

// keep counts only the days, weeks and months that have a backup, so neither a long absence nor a wrong clock drops
// any. Backups with different tags are counted apart, so that no other takes the place of a complete one.
//
// It is for those that are verified, or have no tag but that of a spell. Of those that release 0.5 called complete,
// any may be the only one with some folder.
var keep = []string{
	"--tag=" + verifiedTag, "--tag=", "--group-by=tags",
	"--keep-last=3", fmt.Sprint("--keep-daily=", keepDays), fmt.Sprint("--keep-weekly=", keepWeeks),
	fmt.Sprint("--keep-monthly=", keepMonths),
}

var errClockAhead = errors.New("this computer's clock is ahead of the laptops', by which an undo can still bring " +
	"back what was deleted from " + Bucket)

func (s *Service) prune(ctx context.Context) error {
	if _, err := s.takeStock(ctx, ""); err != nil || s.State().Doubt != "" {
		return err // a doubt makes the check due instead
	}
	if err := s.refuseEarlyPrune(ctx); err != nil {
		return err
	}
	if err := s.tidy(ctx); err != nil {
		return err
	}
	if s.State().Damaged > 0 { // restic prunes nothing beside those
		return s.salvage(ctx)
	}
	all, err := s.ownSnapshots(ctx)
	if err != nil {
		return err
	}
	if err := s.forget(ctx, outlived(all)); err != nil {
		return err
	}
	thinned, err := s.thinnedOut(ctx, all)
	if err != nil {
		return err
	}
	if err := s.forget(ctx, thinned); err != nil {
		return err
	}
	if err := s.own(ctx, nil, "prune"); err != nil {
		return err
	}
	s.update(func(state *State) { state.Pruned = s.now() })
	return nil
}

// thinnedOut has restic name the backups that are not among those to keep.
func (s *Service) thinnedOut(ctx context.Context, all []Snapshot) (ids []string, _ error) {
	args := append([]string{"forget", "--dry-run", "--json"}, keep...)
	for _, snapshot := range all {
		if filter := "--tag=" + spellTag(snapshot.spell()); snapshot.spell() > 0 && !slices.Contains(args, filter) {
			args = append(args, filter)
		}
	}
	var unread error
	err := s.own(ctx, func(line []byte) {
		var groups []struct{ Remove []Snapshot }
		unread = errors.Join(unread, json.Unmarshal(line, &groups))
		for _, group := range groups {
			for _, snapshot := range group.Remove {
				ids = append(ids, snapshot.ID)
			}
		}
	}, args...)
	return ids, errors.Join(err, unread)
}

// refuseEarlyPrune fails if an undo can still mend a backup, although this device's clock says that it is too late.
func (s *Service) refuseEarlyPrune(ctx context.Context) error {
	state := s.State()
	if state.Damaged == 0 && len(state.Vanished) == 0 {
		return nil
	}
	now, err := s.LaptopsTime(ctx)
	if err == nil && now.Sub(state.LossFound) < salvageAfter {
		return errClockAhead
	}
	return err
}

// outlived names the backups that restic would keep for ever, as no new ones get their tags: those of release 0.5, and
// those of earlier spells. Such a one goes once others fill all the periods that are kept.
func outlived(all []Snapshot) (ids []string) {
	for _, old := range all {
		later := periodsAfter(old, all)
		if old.has(postdatedTag) || len(later.months) < keepMonths {
			continue
		}
		delete(later.months, old.Time.Format(monthOnly)) // whose last may be that of a slow clock
		isCovered := len(later.days) >= keepDays && len(later.weeks) >= keepWeeks && len(later.months) >= keepMonths
		isThinned := old.has(verifiedTag) || old.spell() > 0
		if old.Unverified || isThinned && later.spell > old.spell() && isCovered {
			ids = append(ids, old.ID)
		}
	}
	return ids
}

const monthOnly = "2006-01"

// periods are those in which some backups are dated.
type periods struct {
	days, months map[string]bool
	weeks        map[[2]int]bool
	spell        int // the last of theirs
}

// periodsAfter counts the verified backups that were made after one, and are dated later too. So a clock that has gone
// back can only make that one stay longer.
func periodsAfter(old Snapshot, all []Snapshot) periods {
	later := periods{days: map[string]bool{}, months: map[string]bool{}, weeks: map[[2]int]bool{}}
	for _, other := range all {
		isSound := other.Complete && !other.Unverified && !other.has(postdatedTag)
		if !isSound || other.spell() < old.spell() || !other.Time.After(old.Time) {
			continue
		}
		year, week := other.Time.ISOWeek()
		later.days[other.Time.Format(time.DateOnly)] = true
		later.weeks[[2]int{year, week}] = true
		later.months[other.Time.Format(monthOnly)] = true
		later.spell = max(later.spell, other.spell())
	}
	return later
}
