package backup

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// lookEvery is how soon after a sleep a backup catches up.
	lookEvery = time.Minute
	// A failure is followed by a wait that doubles up to longestRetry.
	firstRetry, longestRetry = 2 * time.Minute, time.Hour
	// checkEvery is under a day, so that each daily backup is checked.
	checkEvery = 20 * time.Hour
	pruneEvery = 7 * 24 * time.Hour
	// watchEvery is how often the bucket is compared with the inventory between backups.
	watchEvery = time.Hour
	// salvageAfter is how long damaged backups are left as they are. An undo can make them whole for that long.
	salvageAfter = 30 * 24 * time.Hour
	// grace is how late a backup may be before status warns.
	grace = 2 * 24 * time.Hour
)

// The steps, as an Activity names them.
const (
	backingUp = "backing up"
	checking  = "reading a sample back"
	pruning   = "removing old backups"
)

// next is the step that is due, or empty. It goes by the wall clock, which also runs during a sleep.
func (s State) next(now time.Time) string {
	due := func(last time.Time, every time.Duration) bool { return isDue(last, every, now) }
	switch {
	case len(s.Folders) == 0:
		return ""
	case s.Unfinished || s.Asked != s.Answered || due(s.Stored, s.every()):
		return backingUp
	case s.Doubt != "", s.Checked.Before(s.Stored) && due(s.Checked, checkEvery), s.Checked.After(now):
		return checking
	case s.awaitsUndo(now), s.awaitsRestore(now):
		return ""
	// Old backups may have the only copy of what the last one lacks. So they go only once that is known to be
	// complete, and has been read back.
	case s.Flaw == "" && !s.Checked.Before(s.Stored) && due(s.Pruned, pruneEvery):
		return pruning
	}
	return ""
}

// awaitsRestore reports whether a restore that release 0.6 began may yet be run again. Its backup has no pin.
func (s State) awaitsRestore(now time.Time) bool {
	const resumeWithin = 30 * 24 * time.Hour // as that release promised
	for _, begun := range s.Restores {
		if now.Sub(begun) < resumeWithin {
			return true
		}
	}
	return false
}

// awaitsUndo reports whether an undo can still mend a backup, whose other files must then stay.
func (s State) awaitsUndo(now time.Time) bool {
	return s.Damaged > 0 && now.Sub(s.DamagedSince) < salvageAfter || len(s.awaited(now)) > 0
}

func isDue(last time.Time, every time.Duration, now time.Time) bool {
	return now.Sub(last) >= every || last.After(now) // as after the clock has been set back
}

func (s Settings) every() time.Duration { return time.Duration(s.EveryHours) * time.Hour }

// now has no monotonic reading, by which Go would leave sleeps out.
func (s *Service) now() time.Time { return s.Now().Round(0) }

// Run takes each step as it falls due, until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	retry := firstRetry
	for ctx.Err() == nil {
		stepped, err := s.step(ctx)
		switch {
		case err != nil:
			wake.AfterOr(ctx, retry, s.wake)
			retry = min(2*retry, longestRetry)
		case stepped:
			retry = firstRetry
		default:
			wake.AfterOr(ctx, lookEvery, s.wake)
		}
	}
	return nil
}

// step takes the step that is due, if one is. One that fails stays due, so no later one is taken.
func (s *Service) step(ctx context.Context) (stepped bool, err error) {
	s.working.Lock()
	defer s.working.Unlock()
	s.dropSpentPins(ctx)
	_ = s.storeOwedPins(ctx) // a removal insists on it
	s.watch(ctx)
	state := s.State()
	step := state.next(s.now())
	if step == "" {
		s.noteDue(ctx)
		return false, nil
	}
	s.note(func(a *Activity) { a.Doing = step })
	defer s.note(func(a *Activity) { *a = Activity{Tried: state.Asked} })
	saving, stopSaving := context.WithCancel(ctx)
	defer stopSaving()
	go func() { // after a crash, all that the inventory lacks must be read back
		for wake.After(saving, lookEvery) {
			s.saveInventory()
		}
	}()
	if s.CheckChoices != nil {
		err = s.CheckChoices()
	}
	switch {
	case err != nil:
	case step == backingUp:
		err = s.backUp(ctx, state)
	case step == checking:
		err = s.check(ctx)
	case step == pruning:
		err = s.prune(ctx)
	}
	s.saveInventory()
	failure := ""
	if err != nil && ctx.Err() == nil {
		failure = fmt.Sprintf("%s has failed, and will be tried again: %s", step, plainly(err))
		s.Log.Warn("a step of the backup has failed; `keyroute backup` says why", "step", step)
	}
	s.update(func(r *State) { r.Failure = failure })
	return true, err
}

// watch notices between backups that files have gone from the bucket. If it cannot, the next look or backup will.
func (s *Service) watch(ctx context.Context) {
	state := s.State()
	if len(state.Folders) > 0 && state.next(s.now()) == "" && isDue(s.watched, watchEvery, s.now()) {
		s.watched = s.now()
		_, _ = s.takeStock(ctx, "")
		if isDue(s.sought, checkEvery, s.now()) {
			s.seekLost(ctx)
		}
	}
}

func plainly(err error) string {
	if errors.Is(err, object.ErrUnavailable) {
		return "too few laptops answer"
	}
	return err.Error()
}

// Verdict is how safe the device's folders are.
type Verdict struct {
	Text    string // empty if nothing is backed up
	Overdue bool   // there is no recent backup that is complete, and can be read back
	Damaged bool   // some backups have lost a part, which an undo may still bring back
	Flawed  bool
}

// Verdict judges the state at a time.
func (s State) Verdict(now time.Time) Verdict {
	if len(s.Folders) == 0 {
		return Verdict{Text: s.Failure, Overdue: s.Failure != ""}
	}
	v := Verdict{Text: "There is no complete backup yet.", Flawed: s.Good.IsZero()}
	if !s.Good.IsZero() {
		v.Text = "The last complete backup is from " + humanize.RelTime(s.Good, now, "ago", "ahead") + "."
		v.Text = strings.Replace(v.Text, "from now", "from just now", 1)
	}
	troubles := []string{s.Flaw, s.Failure}
	if s.Doubt != "" {
		troubles = append(troubles, "it is not known that any can be restored, as "+s.Doubt)
	}
	if s.Damaged > 0 {
		v.Damaged = true
		troubles = append(troubles, fmt.Sprintf("files were deleted or overwritten in the bucket, so %s cannot be "+
			"restored whole. `keyroute history %s` says when. Undo that for each of those files alone: to undo the "+
			"whole bucket also removes all later backups",
			english.Plural(s.Damaged, "backup", ""), Bucket))
	}
	for _, trouble := range troubles {
		if trouble != "" {
			v.Flawed = true
			v.Text += " " + strings.ToUpper(trouble[:1]) + strings.TrimSuffix(trouble[1:], ".") + "."
		}
	}
	if gone := s.awaited(now); len(gone) > 0 { // which is no flaw of those that are left
		v.Damaged = true
		v.Text += fmt.Sprintf(" Something has deleted or overwritten %s, such as %s/%s. If that was not you, undo it "+
			"for each of those files alone. `keyroute history %[2]s` says when it was.",
			english.Plural(len(gone), "earlier backup", ""), Bucket, gone[0])
	}
	isFirstTry := s.Stored.IsZero() && s.Failure == "" && (!s.Unfinished || now.Sub(s.Begun).Abs() <= grace)
	isLate := func(last time.Time) bool { // a date that lies ahead says nothing of how long ago it was
		return now.Sub(last) > s.every()+grace || last.After(now)
	}
	isOld := !isFirstTry && isLate(s.Good)
	// A new backup reuses what the earlier ones have stored. If that is damaged, only the check fails.
	isUnproven := (s.Failure != "" || s.Doubt != "") && isLate(s.Checked)
	v.Overdue = isOld || isUnproven
	return v
}
