package backup

// Any device may be restoring a backup that its own device is about to remove. The restore stores a pin, and then looks
// for a notice of the removal. The removal stores its notice, and then looks for pins. A listing shows every write that
// was acknowledged before it began, so at least one of them sees the other, and gives way. No clock takes part.

import (
	"context"
	"errors"
	"slices"
	"strings"

	"keyroute.example/keyroute/internal/object"
)

var errGoing = errors.New("that backup is no longer among those that are kept, and its device is removing it. " +
	"Choose another from `keyroute backup list`")

// pin keeps a backup from being removed until the key is deleted, or this device is revoked.
func (s *Service) pin(ctx context.Context, backup Snapshot, key string) error {
	s.pinning.Lock()
	s.unspend(key)
	s.pinning.Unlock()
	if err := s.putNote(ctx, key); err != nil {
		if object.LacksRoom(err) && !slices.Contains(s.State().owed, key) {
			s.update(func(state *State) { state.owed = changed(state.owed, []string{key}, nil) })
		}
		return err
	}
	notes, err := s.notesIn(ctx, backup.Repository)
	if err != nil {
		return err
	}
	if notes.has(goingNote, backup.lastingID()) {
		s.unpin(ctx, key)
		return errGoing
	}
	// A removal deletes its notice last, so one that has ended shows only by the backup's absence.
	_, err = s.current(ctx, backup)
	if errors.Is(err, errGone) {
		s.unpin(ctx, key)
	}
	return err
}

// current is a backup under the ID that it has now.
func (s *Service) current(ctx context.Context, backup Snapshot) (Snapshot, error) {
	if backup.supplement == "" {
		if _, err := s.Store.Stat(ctx, Bucket, backup.Repository+"/snapshots/"+backup.ID); !isAbsent(err) {
			return backup, err
		}
	}
	all, err := s.snapshotsIn(ctx, backup.Repository)
	if err != nil {
		return backup, err
	}
	i := slices.IndexFunc(all, func(now Snapshot) bool { return now.lastingID() == backup.lastingID() })
	if i < 0 {
		return backup, errGone
	}
	return all[i], nil
}

// unpin leaves it to a later step if the laptops do not answer.
func (s *Service) unpin(ctx context.Context, key string) {
	s.cancelOwedPins(key)
	if s.Store.Delete(ctx, Bucket, key) != nil {
		s.update(func(state *State) { state.spent = append(slices.Clone(state.spent), key) })
	}
}

func (s *Service) dropSpentPins(ctx context.Context) {
	s.pinning.Lock()
	defer s.pinning.Unlock()
	for _, key := range s.State().spent {
		if s.Store.Delete(ctx, Bucket, key) != nil {
			return
		}
		s.unspend(key)
	}
}

func (s *Service) unspend(key string) {
	if slices.Contains(s.State().spent, key) {
		s.update(func(state *State) { state.spent = changed(state.spent, nil, []string{key}) })
	}
}

// storeOwedPins stores those that were refused for lack of room. Their restores may have stopped since.
func (s *Service) storeOwedPins(ctx context.Context) error {
	s.pinning.Lock()
	defer s.pinning.Unlock()
	for _, key := range s.State().owed {
		if err := s.putNote(ctx, key); err != nil {
			return err
		}
		s.update(func(state *State) { state.owed = changed(state.owed, nil, []string{key}) })
	}
	return nil
}

// cancelOwedPins takes the beginning of their keys. Once it returns, none of them is being stored.
func (s *Service) cancelOwedPins(prefix string) {
	s.pinning.Lock()
	defer s.pinning.Unlock()
	isMeant := func(key string) bool { return strings.HasPrefix(key, prefix) }
	if slices.ContainsFunc(s.State().owed, isMeant) {
		s.update(func(state *State) { state.owed = slices.DeleteFunc(slices.Clone(state.owed), isMeant) })
	}
}

// Release gives up all unfinished restores of a backup, so that it ages out like any other. Their folders stay.
func (s *Service) Release(ctx context.Context, ref Ref) error {
	backup, err := s.find(ctx, ref)
	if err != nil {
		return err
	}
	s.cancelOwedPins(s.noteKey(pinNote, backup))
	return s.dropNotes(ctx, ref.Repository, pinNote, backup.lastingID())
}

// announceRemoval returns those of the backups that no restore needs, and that none will begin on. Those that are
// pinned already get no notice. The caller drops the notices once the backups have gone, or else the next step does.
func (s *Service) announceRemoval(ctx context.Context, backups []Snapshot) ([]Snapshot, error) {
	backups = slices.DeleteFunc(slices.Clone(backups), func(backup Snapshot) bool { return backup.Pinned })
	for _, backup := range backups {
		if err := s.putNote(ctx, s.noteKey(goingNote, backup)); err != nil {
			return nil, err
		}
	}
	if err := s.storeOwedPins(ctx); err != nil {
		return nil, err
	}
	notes, err := s.notesIn(ctx, s.State().Repository)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(backups, func(backup Snapshot) bool { return notes.has(pinNote, backup.lastingID()) }), nil
}

// forget removes some of this device's backups, with their supplements. It spares those that are pinned.
func (s *Service) forget(ctx context.Context, ids []string) error {
	if len(ids) == 0 {
		return nil
	}
	all, err := s.ownSnapshots(ctx)
	if err != nil {
		return err
	}
	isSpared := func(backup Snapshot) bool { return !slices.Contains(ids, backup.ID) }
	going, err := s.announceRemoval(ctx, slices.DeleteFunc(all, isSpared))
	if err != nil {
		return err
	}
	args := []string{"forget"}
	for _, backup := range going {
		args = append(args, backup.ID)
		if backup.supplement != "" {
			args = append(args, backup.supplement)
		}
	}
	if len(going) > 0 {
		if err := s.own(ctx, nil, args...); err != nil {
			return err
		}
	}
	for _, backup := range going {
		if backup.supplement == "" {
			continue
		}
		if err := s.dropNotes(ctx, backup.Repository, lateNote, backup.lastingID()); err != nil {
			return err
		}
	}
	return s.dropNotes(ctx, s.State().Repository, goingNote, "")
}
