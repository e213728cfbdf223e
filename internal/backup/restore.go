package backup

// A restore fills a folder that has "(unfinished)" in its name. restic writes only in a hidden folder within that, a
// batch at a time. Each file that then reads back as the backup has it is moved out, by a rename that replaces nothing.
// So the member may use, edit and move all that they can see. A later run tells what is left to do by contents alone.

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/budget"
)

// sleepersWait is longer than a night.
const sleepersWait = 16 * time.Hour

// sleepersPause spaces the rounds of a restore, each of which reads the restored files again.
var sleepersPause = budget.Backoff{First: 5 * time.Second, Max: 30 * time.Minute}

var (
	errRestoring  = errors.New("that restore is under way already")
	errFolderGone = errors.New("the folder of this restore has been moved or deleted, or its disk unplugged. " +
		"To go on, give that folder to --into")
)

// Restoration is what a restore would bring back, and where it would put that.
type Restoration struct {
	Into  string `json:"into"`
	Files int64  `json:"files"`
	Bytes int64  `json:"bytes"`
	// Damaged says that some of the backup's files may be lost. The counts may then leave some out.
	Damaged bool `json:"damaged,omitempty"`
}

// Restored is what a restore has brought back.
type Restored struct {
	Into string `json:"into"` // the folder that has the files
	// Unfinished says that some contents are Missing. The same restore goes on, and fetches only those.
	Unfinished bool `json:"unfinished,omitempty"`
	// Missing, in a restore that has finished, are only links and the like, which the disk cannot hold.
	Missing []Missing `json:"missing,omitempty"`
	// MetDamage says that some are missing from the bucket, where an undo may bring them back.
	MetDamage bool `json:"met_damage,omitempty"`
	// Bare counts the files that the disk would not give their dates, owners or permissions.
	Bare int `json:"bare,omitempty"`
}

// Missing is a file or a folder that a restore could not bring back.
type Missing struct {
	Path string `json:"path"` // in the backup
	Why  string `json:"why"`
}

// PlanRestore changes nothing.
func (s *Service) PlanRestore(ctx context.Context, w Wish) (plan Restoration, err error) {
	r, err := s.restoreOf(ctx, w)
	if err != nil {
		return plan, err
	}
	plan = Restoration{Into: r.into, Damaged: r.backup.Damaged || r.backup.Doubted || r.backup.lacksSupplement}
	isLink := false
	count := func(e Entry) {
		isLink = isLink || e.Type == "symlink" && e.Path == inside(w.Path)
		if e.Type != "dir" {
			plan.Files++
			plan.Bytes += e.Size
		}
	}
	err = s.walk(ctx, Spot{r.backup.Ref, w.Path}, count, "--recursive")
	switch {
	// A listing ends at the first folder that is lost, in restic 0.18.0 by a crash. A restore goes on.
	case blamesRepository(err), hasCrashed(err):
		plan.Damaged = true
		return plan, nil
	case err == nil && isLink: // restored, it would show today's files as if they were the backup's
		return plan, fmt.Errorf("in that backup, %s is only a link%s", w.Path, s.whereToLook(ctx, w.Ref))
	}
	return plan, err
}

// restore is one run of a restore.
type restore struct {
	*Service
	manifest
	backup   Snapshot
	into     string
	isPinned bool
	progress func(percent int64)
	result   Restored
}

func (s *Service) restoreOf(ctx context.Context, w Wish) (*restore, error) {
	into, err := w.Target()
	if err != nil {
		return nil, err
	}
	backup, err := s.find(ctx, w.Ref)
	if err != nil {
		return nil, err
	}
	m, err := w.manifestFor(backup, into)
	return &restore{Service: s, manifest: m, backup: backup, into: into}, err
}

// Restore brings back all that it can, and names the rest. The folder gets its name only once it lacks no contents.
// It fetches what is awake first, and then waits for the laptops that sleep.
func (s *Service) Restore(ctx context.Context, w Wish, progress func(percent int64)) (Restored, error) {
	r, err := s.restoreOf(ctx, w)
	if err != nil {
		return Restored{}, err
	}
	if _, busy := s.filling.LoadOrStore(r.folder, nil); busy {
		return Restored{}, errRestoring
	}
	defer s.filling.Delete(r.folder)
	r.progress, r.result.Into = progress, r.folder
	if err := r.begin(ctx); err != nil {
		return Restored{}, err
	}
	err = r.fetchPatiently(ctx)
	if gone := r.checkFolder(); gone != nil {
		return Restored{}, gone
	}
	if err != nil {
		return Restored{}, fmt.Errorf("%w. The unfinished restore is in %s", r.explain(err), r.folder)
	}
	if r.result.Unfinished {
		return r.result, nil
	}
	return r.finish(ctx)
}

// begin pins the backup, unless an earlier run's pin still holds.
func (r *restore) begin(ctx context.Context) error {
	notes, err := r.notesIn(ctx, r.backup.Repository)
	if err != nil {
		return err
	}
	for _, n := range notes {
		r.isPinned = r.isPinned || n.key == r.Pin && n.kind == pinNote && n.backup == r.Backup
	}
	if r.isPinned {
		return nil
	}
	// The key is the same after a crash or a move, which so leave no second pin.
	if own := r.noteKey(pinNote, r.backup) + "/"; !strings.HasPrefix(r.Pin, own) {
		r.Pin = fmt.Sprintf("%s%.6x", own, sha256.Sum256([]byte(r.folder)))
	}
	if err := r.ensurePinned(ctx); err != nil {
		return err
	}
	if err = r.write(); err != nil { // without the manifest, no run would know of the pin
		r.unpin(ctx, r.Pin)
	}
	return err
}

// ensurePinned lets a restore of this device's own backup go on while the bucket takes no writes for lack of room. The pin
// is owed meanwhile, and is stored before this device removes anything. Another device would know nothing of that debt.
func (r *restore) ensurePinned(ctx context.Context) error {
	if r.isPinned {
		return nil
	}
	err := r.pin(ctx, r.backup, r.Pin)
	r.isPinned = err == nil
	if !object.LacksRoom(err) {
		return err
	}
	if r.backup.Repository == r.State().Repository || r.IsRetired(r.backup.Repository) {
		return nil
	}
	r.cancelOwedPins(r.Pin)
	return fmt.Errorf("the device that made this backup could remove it meanwhile, and there is no room for a note to stop "+
		"that. Delete any file in your buckets, or revoke that device if it is lost: %w", err)
}

// fetchPatiently goes over the backup again for as long as some of it is asleep. If it is stopped meanwhile, its result
// names what is missing.
func (r *restore) fetchPatiently(ctx context.Context) error {
	isAsleep := func(m Missing) bool { return m.Why == whyAsleep }
	for round, began := 1, time.Now(); ; round++ {
		if err := r.fetchAll(ctx); err != nil || !slices.ContainsFunc(r.result.Missing, isAsleep) {
			return err
		}
		if time.Since(began) > sleepersWait || !wake.After(ctx, sleepersPause.After(round)) {
			return nil
		}
		r.result = Restored{Into: r.result.Into, Bare: r.result.Bare}
	}
}

func (r *restore) fetchAll(ctx context.Context) error {
	if r.backup.lacksSupplement {
		r.lack(r.Path, "the files that changed while this backup was made are lost from the bucket")
	}
	sources := []*source{{restore: r}}
	if r.backup.supplement != "" {
		sources = append(sources, &source{restore: r, isLate: true})
	}
	isThere := r.Path == "/"
	for _, f := range sources {
		if err := f.survey(ctx); err != nil {
			return err
		}
		isThere = isThere || len(f.wanted.children) > 0 || f.wanted.isUnlisted
	}
	if !isThere {
		return fmt.Errorf("that backup has no %s", r.Path)
	}
	if len(sources) > 1 {
		sources[0].wanted.giveWayTo(sources[1].wanted)
	}
	for _, f := range sources {
		if err := f.fetch(ctx); err != nil {
			return err
		}
	}
	return nil
}

// lack names something whose contents are not restored.
func (r *restore) lack(path, why string) {
	r.result.Unfinished = true
	r.result.Missing = append(r.result.Missing, Missing{path, why})
}

// checkFolder fails if the restore's folder has gone. restic would make another, which lacked the earlier batches.
func (r *restore) checkFolder() error {
	if _, isThere := readManifest(r.folder); !isThere {
		return errFolderGone
	}
	return nil
}

func (r *restore) finish(ctx context.Context) (Restored, error) {
	if r.folder != r.into {
		if err := safefile.RenameNew(r.folder, r.into); err != nil {
			return Restored{}, err
		}
	}
	r.unpin(ctx, r.Pin)
	r.result.Into = r.into
	err := removeTree(filepath.Join(r.into, workFolder))
	return r.result, errors.Join(err, safefile.SyncDir(r.into), safefile.SyncDir(filepath.Dir(r.into)))
}

// explain adds what the member can do about a run that could not go on.
func (r *restore) explain(err error) error {
	failure, _ := errors.AsType[*resticError](err)
	switch {
	case !blamesRepository(err):
		return err
	case failure.unanswered:
		return errAsleep
	}
	r.hasMetDamage()
	return fmt.Errorf("%w. If `keyroute history %s` shows that files were deleted there, undo that for each of them",
		err, Bucket)
}

// hasMetDamage has this device's repository examined, if the restore is from that.
func (r *restore) hasMetDamage() {
	r.result.MetDamage = true
	if r.backup.Repository == r.State().Repository {
		r.doubt("a restore has failed")
		wake.Signal(r.wake)
	}
}
