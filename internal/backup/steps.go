package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/object"
)

const (
	// completeTag is given to a snapshot once it is known to lack nothing. So a crash leaves none that seems complete.
	completeTag = "complete"
	// sampleSize is about how much a check reads back. That takes 13 s at 20 Mbit/s.
	sampleSize = "32M"
	// someUnread is restic's exit code for a snapshot that lacks files which it could not read.
	someUnread = 3
)

// keep counts only the days, weeks and months that have a backup, so neither a long absence nor a wrong clock drops
// any. Complete backups are counted apart, so that no other takes the place of one.
var keep = []string{"--group-by=tags", "--keep-last=3", "--keep-daily=14", "--keep-weekly=8", "--keep-monthly=12"}

// own runs restic on this device's repository.
func (s *Service) own(ctx context.Context, line func([]byte), args ...string) error {
	waiting := func() { s.note(func(a *Activity) { a.Waiting = true }) }
	return s.restic(ctx, call{repository: s.State().Repository, args: args, line: line, refused: waiting})
}

// prepare makes the repository, or else removes the locks that a crash has left in it.
func (s *Service) prepare(ctx context.Context) error {
	_, err := s.Store.Stat(ctx, Bucket, s.State().Repository+"/config")
	if err == nil {
		return s.unlock(ctx)
	}
	absent := errors.Is(err, object.ErrNoKey) || errors.Is(err, object.ErrNoBucket)
	if !absent || errors.Is(err, object.ErrUnavailable) {
		return err
	}
	err = s.Store.CreateBucket(ctx, Bucket)
	if err != nil && !errors.Is(err, object.ErrBucketExists) {
		return err
	}
	if err := s.dropUnusedKeys(ctx); err != nil {
		return err
	}
	return s.own(ctx, nil, "init")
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
	isNoKey := func(o object.Summary) bool { return !strings.HasPrefix(o.Key, folder+"keys/") }
	if left.Truncated || slices.ContainsFunc(left.Objects, isNoKey) {
		return errGutted
	}
	for _, key := range left.Objects {
		err = errors.Join(err, s.Store.Delete(ctx, Bucket, key.Key))
	}
	return err
}

// unlock looks first, as each run of restic spends half a second on its password.
func (s *Service) unlock(ctx context.Context) error {
	locks, err := s.Store.List(ctx, Bucket, object.Query{Prefix: s.State().Repository + "/locks/", Max: 1})
	if err != nil || len(locks.Objects) == 0 {
		return err
	}
	return s.own(ctx, nil, "unlock")
}

func (s *Service) backUp(ctx context.Context, state State) error {
	began := s.now()
	s.update(func(r *State) { r.Unfinished = true })
	chosen := state.Settings
	chosen.Skipped = append([]string{followed(s.Dir)}, chosen.Skipped...)
	from, err := surveyOf(ctx, chosen, nil)
	if err != nil {
		return err
	}
	disks := from.missDisks(state.Disks, chosen)
	s.update(func(now *State) {
		if now.Asked == state.Asked { // otherwise the member may just have given a disk up
			now.Disks = disks
		}
	})
	if len(from.folders) == 0 {
		return errors.New(from.flaw())
	}
	if err := s.prepare(ctx); err != nil {
		return err
	}
	snapshot, err := s.store(ctx, from, began)
	if err != nil {
		return err
	}
	stored, err := s.filesOf(ctx, snapshot)
	if err != nil {
		return err
	}
	if err := from.compare(ctx, chosen, stored); err != nil {
		return err
	}
	flaw := from.flaw()
	if flaw == "" {
		if err := s.own(ctx, nil, "tag", "--add", completeTag, snapshot); err != nil {
			return err
		}
	}
	s.update(func(r *State) {
		r.Stored = began
		r.Unfinished = false
		r.Answered = state.Asked
		r.Flaw = ""
		if flaw == "" {
			r.Good = began
		} else {
			r.Flaw = "the latest backup is not complete, as " + flaw
		}
	})
	return nil
}

// store makes a snapshot, and notes in the survey what restic could not read.
func (s *Service) store(ctx context.Context, from *survey, at time.Time) (snapshot string, err error) {
	args := []string{"backup", "--json", "--host=" + s.Name, "--time=" + at.Local().Format(time.DateTime)}
	var last message
	follow := func(line []byte) {
		m := messageOf(line)
		if m.Done > last.Done {
			s.note(func(a *Activity) { a.Percent, a.Waiting = int(100*m.Done), false })
		}
		if m.Type != "" && last.Snapshot == "" {
			last = m
		}
	}
	err = s.own(ctx, follow, append(args, from.arguments()...)...)
	if failure, ok := errors.AsType[*resticError](err); ok && failure.code() == someUnread {
		from.lacks("%s cannot be read", cmp.Or(failure.item, "a file"))
		err = nil
	}
	if err == nil && last.Snapshot == "" {
		err = errors.New("restic has not said what it stored")
	}
	return last.Snapshot, err
}

// filesOf lists the files and links in one of this device's snapshots.
func (s *Service) filesOf(ctx context.Context, snapshot string) (map[pathHash]bool, error) {
	files := map[pathHash]bool{}
	add := entriesTo(func(e Entry) {
		if e.Type != "dir" {
			files[hashOf(e.Path)] = true
		}
	})
	return files, s.own(ctx, add, "ls", "--json", "--no-lock", snapshot)
}

// check does without restic's cache. That would hide damage to the lists of files, which a new laptop must fetch.
func (s *Service) check(ctx context.Context) error {
	err := s.unlock(ctx)
	if err == nil {
		err = s.own(ctx, nil, "check", "--read-data-subset="+sampleSize)
	}
	if err == nil {
		s.update(func(r *State) { r.Checked = s.now() })
	}
	return err
}

var errRestoring = errors.New("a restore is under way")

func (s *Service) prune(ctx context.Context) error {
	if s.restoring.Load() > 0 {
		return errRestoring
	}
	err := s.unlock(ctx)
	if err == nil {
		err = s.own(ctx, nil, append([]string{"forget", "--prune"}, keep...)...)
	}
	if err == nil {
		s.update(func(r *State) { r.Pruned = s.now() })
	}
	return err
}
