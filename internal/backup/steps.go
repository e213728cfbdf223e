package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/object"
)

// ownCall is a call on this device's repository.
func (s *Service) ownCall(args ...string) call {
	waiting := func() { s.note(func(a *Activity) { a.Waiting = true }) }
	return call{repository: s.State().Repository, args: args, refused: waiting}
}

// own runs one.
func (s *Service) own(ctx context.Context, line func([]byte), args ...string) error {
	c := s.ownCall(args...)
	c.line = line
	return s.restic(ctx, c)
}

// prepare makes the repository, or else removes the locks and notices that a crash has left in it.
func (s *Service) prepare(ctx context.Context) error {
	_, err := s.Store.Stat(ctx, Bucket, s.State().Repository+"/config")
	if err == nil {
		return s.tidy(ctx)
	}
	if !isAbsent(err) {
		return err
	}
	s.inventory.replace(nil)
	s.update((*State).forgetBackups)
	err = s.Store.CreateBucket(ctx, Bucket)
	if err != nil && !errors.Is(err, object.ErrBucketExists) {
		return err
	}
	if old := s.State().takesOver; old != "" {
		if made, err := s.takeOver(ctx, old); made || err != nil {
			return err
		}
	}
	if err := s.dropUnusedKeys(ctx); err != nil {
		return err
	}
	return s.own(ctx, nil, "init")
}

func (s *Service) tidy(ctx context.Context) error {
	if err := s.unlock(ctx); err != nil {
		return err
	}
	return s.dropNotes(ctx, s.State().Repository, goingNote, "")
}

var errGutted = errors.New("a part of this computer's backups has been deleted from the bucket " + Bucket +
	". Undo that, or delete the rest to begin anew")

// dropUnusedKeys tidies up after an interrupted `restic init`, which stores its key first. restic would go on trying
// that key, and never open the new repository. But beside any other file, a key may be all that opens a backup.
func (s *Service) dropUnusedKeys(ctx context.Context) error {
	folder := s.State().Repository + "/"
	left, err := s.Store.List(ctx, Bucket, object.Query{Prefix: folder, Max: 100})
	if err != nil {
		return err
	}
	isNoKey := func(o object.Summary) bool {
		return !strings.HasPrefix(o.Key, folder+"keys/") && !strings.HasPrefix(o.Key, folder+notesFolder)
	}
	if left.Truncated || slices.ContainsFunc(left.Objects, isNoKey) {
		return errGutted
	}
	for _, key := range left.Objects {
		err = errors.Join(err, s.Store.Delete(ctx, Bucket, key.Key))
	}
	return err
}

func (s *Service) backUp(ctx context.Context, state State) error {
	began := s.now()
	s.cacheFailed.Store(false)
	s.update(func(now *State) {
		now.Unfinished = true
		now.Begun = cmp.Or(now.Begun, began)
	})
	chosen := state.Settings
	chosen.Skipped = append([]string{followed(s.Dir)}, chosen.Skipped...)
	from, err := surveyOf(ctx, chosen, nil)
	if err != nil {
		return err
	}
	disks := from.missDisks(state.Disks)
	marks := from.missSwapped(ctx, disks, state.Marks)
	s.update(func(now *State) {
		if now.Asked == state.Asked { // otherwise the member may just have given a disk up
			now.Disks, now.Marks = disks, marks
		}
	})
	if len(from.folders) == 0 {
		return errors.New(from.flaw())
	}
	if err := s.prepare(ctx); err != nil {
		return err
	}
	// New files are worth storing even beside old ones that cannot be read. judge tries this again, and reports it.
	_ = s.ensureWhole(ctx)
	passes, from, err := s.storeInPasses(ctx, from, chosen, began)
	if err != nil {
		return err
	}
	if err := s.judge(ctx, passes, from); err != nil {
		return err
	}
	s.update(func(now *State) {
		now.Stored = began
		now.takesOver = ""
		now.Unfinished = false
		now.Answered = state.Asked
		now.Flaw = ""
		if from.flaw() == "" {
			now.Good = began
		} else {
			now.Flaw = "the latest backup is not complete, as " + from.flaw()
		}
	})
	return nil
}

// maxPasses bounds a backup of folders in which files never stop coming and going, as a browser's do. What the last
// pass may have missed goes into a supplement.
const maxPasses = 3

// pass is one of a backup's snapshots.
type pass struct {
	snapshot string
	stored   map[pathHash]likeness
}

// covers reports whether it has a file at each of another's paths.
func (p pass) covers(other pass) bool {
	for path := range other.stored {
		if _, has := p.stored[path]; !has {
			return false
		}
	}
	return true
}

// storeInPasses makes snapshots until one leaves no file unaccounted for. It returns them all, and the survey of the
// last, which says what that one lacks.
func (s *Service) storeInPasses(
	ctx context.Context, from *survey, chosen Settings, at time.Time,
) (passes []pass, _ *survey, _ error) {
	late := s.newLateFiles()
	defer late.drop()
	for {
		snapshot, err := s.store(ctx, from, at)
		if err != nil {
			return nil, nil, err
		}
		stored, err := s.filesIn(ctx, snapshot)
		if err != nil {
			return nil, nil, err
		}
		passes = append(passes, pass{snapshot, stored})
		if len(passes) == maxPasses {
			if _, err := from.compare(ctx, chosen, stored, late.catch); err != nil {
				return nil, nil, err
			}
			return passes, from, s.storeSupplement(ctx, late, snapshot, from)
		}
		next, err := from.compare(ctx, chosen, stored, nil)
		if next == nil {
			return passes, from, err
		}
		hasGone := func(p *place) bool { return p.hasFiles && !next.has(p) }
		if wouldLackMore := next.flaw() != "" || slices.ContainsFunc(from.places, hasGone); wouldLackMore {
			from.lacks("a file may have been moved meanwhile, and a folder went away before that could be made sure of")
			return passes, from, nil
		}
		from = next
	}
}

func (s *Service) filesIn(ctx context.Context, snapshot string) (map[pathHash]likeness, error) {
	stored := map[pathHash]likeness{}
	add := entriesTo(func(e Entry) {
		if e.Type != "dir" {
			stored[hashOf(e.Path)] = likeness{e.Size, e.Modified.UnixNano()}
		}
	})
	return stored, s.own(ctx, add, "ls", "--json", "--no-lock", snapshot)
}

// store makes a snapshot of the chosen folders.
func (s *Service) store(ctx context.Context, from *survey, at time.Time) (snapshot string, err error) {
	isStoringAgain := s.State().Reread
	snapshot, err = s.snapshot(ctx, from, at, "", from.arguments())
	if err == nil && isStoringAgain {
		s.doubt("lost files have been stored again, and the older backups have not been examined since")
		s.update(func(state *State) { state.Reread = false })
	}
	return snapshot, err
}

// snapshot runs `restic backup` in a folder, and notes in the survey what that could not read.
//
// Contents can change while a file's size and dates stay: through mmap, or if a program puts the date back on exFAT or
// Windows. So restic reads every file each time (journal/bug-mapped-file-stays-stale.md).
func (s *Service) snapshot(ctx context.Context, from *survey, at time.Time, dir string, args []string) (string, error) {
	c := s.ownCall("backup", "--force", "--json", "--host="+s.Name, "--time="+at.In(resticZone()).Format(time.DateTime))
	c.args, c.dir = append(c.args, args...), dir
	var (
		last message
		done atomic.Int64
	)
	c.progress = done.Load
	c.line = func(line []byte) {
		m := messageOf(line)
		if m.Done > last.Done {
			s.note(func(a *Activity) { a.Percent, a.Waiting = int(100*m.Done), false })
		}
		if m.Type != "" && last.Snapshot == "" {
			last = m
			done.Store(m.Files + m.Bytes)
		}
	}
	err := s.restic(ctx, c)
	if failure, ok := errors.AsType[*resticError](err); ok && failure.code() == someUnread {
		from.lacks("%s cannot be read", cmp.Or(failure.item, "a file"))
		err = nil
	}
	if err == nil && last.Snapshot == "" {
		err = errors.New("restic has not said what it stored")
	}
	return last.Snapshot, err
}

var errLostMeanwhile = errors.New("a part of the backups has just been lost from the bucket " + Bucket)

// judge marks the last of a backup's snapshots as complete if it has all that was chosen, and the laptops have all that
// it needs. It then drops those that it covers. Otherwise it notes in the survey what is lacking.
func (s *Service) judge(ctx context.Context, passes []pass, from *survey) error {
	s.seekLost(ctx)
	switch err := s.ensureWhole(ctx); {
	case err != nil && (s.State().Doubt == "" || ctx.Err() != nil):
		return err
	case err != nil: // the check goes on with the doubt, and makes a backup due once that has ended
		from.lacks("%s: %s", s.State().Doubt, plainly(err))
	case s.State().Reread:
		return errLostMeanwhile
	}
	last := passes[len(passes)-1]
	if from.flaw() != "" {
		// Only its place among the others depends on this, and a repository that is in doubt may refuse.
		if err := s.tagNew(ctx, last.snapshot, false); err != nil {
			s.Log.Warn("could not tag a backup that is not complete")
		}
		return nil
	}
	var covered []string
	for _, earlier := range passes[:len(passes)-1] {
		if last.covers(earlier) {
			covered = append(covered, earlier.snapshot)
		}
	}
	if err := s.forget(ctx, covered); err != nil {
		return err
	}
	if err := s.trustAll(ctx); err != nil {
		return err
	}
	return s.tagNew(ctx, last.snapshot, true)
}
