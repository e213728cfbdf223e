package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"time"
)

const (
	// sampleSize is about how much a check reads back. That takes 13 s at 20 Mbit/s.
	sampleSize = "32M"
	// spoiltFolder takes a repository's files whose contents are wrong. restic does not look there.
	spoiltFolder = "spoilt"
	// readingSpell is how long an examination reads before it lets a backup go first. A whole repository can take days.
	readingSpell = 10 * time.Minute
)

var errStillReading = errors.New("they are still being read back")

// check reads a sample back, or examines a repository that is in doubt.
func (s *Service) check(ctx context.Context) error {
	if err := s.prepare(ctx); err != nil {
		return err
	}
	if s.State().Doubt == "" {
		// restic fails every check while a backup is damaged. Only an examination tells whether there is more.
		if err := s.readSample(ctx); err != nil && (s.State().Damaged == 0 || !blamesRepository(err)) {
			return err
		}
	}
	switch err := s.ensureWhole(ctx); {
	case errors.Is(err, errStillReading):
		return nil // the doubt keeps this step due
	case err != nil:
		return err
	}
	s.update(func(state *State) { state.Checked = s.now() })
	return nil
}

// readSample does without restic's cache. That would hide damage to the lists of files, which a new laptop must fetch.
func (s *Service) readSample(ctx context.Context) error {
	c := s.ownCall("check", "--read-data-subset="+sampleSize)
	c.complaint = s.inventory.suspecter()
	err := s.restic(ctx, c)
	if blamesRepository(err) {
		s.doubt("a check of the stored files has failed")
	}
	return err
}

// ensureWhole returns nil only if the bucket has all that restic's index lists, and each backup that lacks something is
// tagged as damaged. A new backup then stores again whatever is missing.
func (s *Service) ensureWhole(ctx context.Context) error {
	listed, err := s.takeStock(ctx, "")
	if err != nil || s.State().Doubt == "" {
		return err
	}
	err = s.examine(ctx, listed)
	if failure, ok := errors.AsType[*resticError](err); ok && failure.unanswered && failure.ownDisk == nil { // so its verdict proves nothing
		err = errAsleep
	}
	if blamesRepository(err) || err != nil && !errors.Is(err, errStillReading) && s.staysLost(ctx) {
		s.distrustAll(ctx)
	}
	if blamesRepository(err) {
		return fmt.Errorf("%w. If files in %s were deleted or overwritten, undo that, or delete the folder %s there "+
			"to begin anew", err, Bucket, s.State().Repository)
	}
	return err
}

// examine ends a doubt. It erases nothing that a backup may need, so an undo can still bring everything back.
func (s *Service) examine(ctx context.Context, listed map[string]string) error {
	if err := s.setSpoiltAside(ctx, listed); err != nil {
		return err
	}
	gone, err := s.findVanished(ctx, listed)
	if err != nil {
		return err
	}
	laptops, err := s.LaptopsTime(ctx)
	if err != nil {
		return err
	}
	now := clocks{s.now(), laptops}
	s.update(func(state *State) { state.noteVanished(gone, listed, now) })
	s.inventory.replace(listed)
	if err := s.repair(ctx, nil, "index", "--no-cache"); err != nil {
		return err
	}
	isDamaged, err := s.findDamaged(ctx)
	if err != nil {
		return err
	}
	all, err := s.ownSnapshots(ctx)
	if err != nil {
		return err
	}
	s.update(func(state *State) { state.noteSnapshots(all, isDamaged, now) })
	if err := s.tagJust(ctx, all, damagedTag, isDamaged); err != nil {
		return err
	}
	if len(all) > 0 && !slices.ContainsFunc(all, isDamaged) {
		if err := s.readSample(ctx); err != nil {
			return err
		}
	}
	if err := s.trustAll(ctx); err != nil {
		return err
	}
	s.update(func(state *State) { state.Doubt = "" })
	return nil
}

// findVanished gives the backups of the inventory that an undo could bring back. restic cannot miss one whose own file
// has gone. The inventory may be an old one, so the history says whether the node removed them itself.
func (s *Service) findVanished(ctx context.Context, listed map[string]string) (gone []string, _ error) {
	for key := range s.inventory.all() {
		if !isSnapshot(key) || listed[key] != "" {
			continue
		}
		deletion, err := s.History.LastDeletion(ctx, Bucket, key)
		if err != nil {
			return nil, err
		}
		_, err = s.Store.Stat(ctx, Bucket, s.asideOf(key))
		if err != nil && !isAbsent(err) {
			return nil, err
		}
		if wasSpoilt := err == nil; !deletion.At.IsZero() && (wasSpoilt || deletion.AccessKey != KeyID) {
			gone = append(gone, key)
		}
	}
	return gone, nil
}

// clocks are the times by this device's clock and by the laptops'.
type clocks struct{ device, laptops time.Time }

// later dates a loss for the device's own clock, which may be slow now and right tomorrow.
func (c clocks) later() time.Time {
	if c.laptops.After(c.device) {
		return c.laptops
	}
	return c.device
}

func (s *State) noteVanished(gone []string, listed map[string]string, now clocks) {
	if len(s.awaited(now.device)) == 0 && now.laptops.Sub(s.LossFound) >= salvageAfter {
		s.Vanished = nil
	}
	vanished := slices.DeleteFunc(slices.Clone(s.Vanished), func(key string) bool { return listed[key] != "" })
	for _, key := range gone {
		if !slices.Contains(vanished, key) {
			vanished = append(vanished, key)
			s.VanishedSince, s.LossFound = now.later(), now.laptops
		}
	}
	s.Vanished = vanished
}

// awaited are the vanished backups while an undo can bring them back.
func (s State) awaited(now time.Time) []string {
	if now.Sub(s.VanishedSince) >= salvageAfter {
		return nil
	}
	return s.Vanished
}

// noteSnapshots makes the state agree with the device's backups, the newest first.
func (s *State) noteSnapshots(all []Snapshot, isDamaged func(Snapshot) bool, now clocks) {
	var good Snapshot
	s.Damaged = 0
	for _, snapshot := range slices.Backward(all) {
		switch {
		case isDamaged(snapshot):
			s.Damaged++
			if !snapshot.Damaged || s.DamagedSince.IsZero() {
				s.DamagedSince, s.LossFound = now.later(), now.laptops
				s.Reread = true
			}
		case snapshot.has(completeTag) && !lacksLateFiles(snapshot, all, isDamaged):
			good = snapshot
		}
	}
	if good.Time.Unix() != s.Good.Unix() { // restic has whole seconds
		s.Good = good.Time
	}
	if s.Reread || !good.has(verifiedTag) || s.Good.Unix() != s.Stored.Unix() {
		s.Unfinished = true
	}
}

// setSpoiltAside reads each file that is new, changed or suspected. It takes those that it moves away out of listed.
func (s *Service) setSpoiltAside(ctx context.Context, listed map[string]string) error {
	sound, began := map[string]bool{}, s.now()
	for again := true; again; {
		again = false
		known := s.inventory.all()
		for key, etag := range listed {
			expected, isKnown := known[key]
			if etag == expected || sound[key] || !contentFile.MatchString(key) {
				continue
			}
			if isDue(began, readingSpell, s.now()) {
				return errStillReading
			}
			spoilt, err := s.setAsideIfSpoilt(ctx, key)
			if err != nil {
				return err
			}
			if !spoilt {
				sound[key] = true
				s.inventory.edit(func(etags map[string]string) { etags[key] = etag })
				continue
			}
			delete(listed, key)
			if isKnown && expected == "" && !again { // only reading it has shown this, so any other file may be spoilt too
				again = true
				s.inventory.suspectAllBut(sound)
			}
		}
	}
	return nil
}

func (s *Service) setAsideIfSpoilt(ctx context.Context, key string) (spoilt bool, _ error) {
	sum := sha256.New()
	file, err := s.Store.Stat(ctx, Bucket, key)
	if err == nil {
		err = file.WriteRange(ctx, sum, 0, file.Size)
	}
	if err != nil {
		return false, fmt.Errorf("%s/%s cannot be read back: %s. If `keyroute status --all` says that it is lost, "+
			"delete it", Bucket, key, plainly(err))
	}
	if hex.EncodeToString(sum.Sum(nil)) == path.Base(key) {
		return false, nil
	}
	if _, err := s.Store.Copy(ctx, file, Bucket, s.asideOf(key), nil); err != nil {
		return true, err
	}
	return true, s.Store.Delete(ctx, Bucket, key)
}

func (s *Service) asideOf(key string) string {
	return path.Join(s.State().Repository, spoiltFolder, path.Base(key))
}

// repair runs `restic repair`. That takes a file which it cannot read for a damaged one, so it is stopped as soon as
// laptops do not answer.
func (s *Service) repair(ctx context.Context, line func([]byte), args ...string) error {
	c := s.ownCall(append([]string{"repair"}, args...)...)
	c.line, c.impatient = line, true
	return s.restic(ctx, c)
}

// What `restic repair snapshots --dry-run` prints for each snapshot, and then for a damaged one.
var (
	snapshotHeading = regexp.MustCompile(`^<?[sS]napshot ([0-9a-f]{8}) of `)
	wouldRepair     = regexp.MustCompile(`^would (save new|delete empty) snapshot`)
)

// findDamaged has restic say which snapshots need something that its index lacks.
func (s *Service) findDamaged(ctx context.Context) (func(Snapshot) bool, error) {
	damaged, current := map[string]bool{}, ""
	read := func(line []byte) {
		if heading := snapshotHeading.FindSubmatch(line); heading != nil {
			current = string(heading[1])
		} else if wouldRepair.Match(line) {
			damaged[current] = true
		}
	}
	err := s.repair(ctx, read, "snapshots", "--dry-run")
	return func(snapshot Snapshot) bool { return damaged[snapshot.ID[:8]] }, err
}
