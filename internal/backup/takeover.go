package backup

// A new computer can begin its repository as a copy of an old one's, without the snapshots. A copy inside a bucket shares
// its source's blocks, so restic then sends only what the old computer had not stored. The old repository is only read.
// The inventory lacks the copies, so all are read back before any backup that rests on them is called complete.

import (
	"context"
	"errors"
	"strings"

	"golang.org/x/sync/errgroup"
)

const copiesAtOnce = 8

var errHasBackups = errors.New("this computer has backups of its own already. Only one that has none can take over " +
	"another's")

func (s *Service) checkTakeOver(ctx context.Context, repository string) error {
	if !hexadecimal.MatchString(repository) {
		return errNoBackup
	}
	own, err := s.listStored(ctx, s.State().Repository+"/")
	if err != nil {
		return err
	}
	if len(own) > 0 || len(s.State().Folders) > 0 {
		return errHasBackups
	}
	_, err = s.Store.Stat(ctx, Bucket, repository+"/config")
	if isAbsent(err) {
		return errGone
	}
	return err
}

// takeOver copies the file "config" last, as a repository counts as made once it has that. It reports false if the old
// one has been deleted before anything was copied.
func (s *Service) takeOver(ctx context.Context, old string) (made bool, _ error) {
	own := s.State().Repository
	theirs, err := s.listStored(ctx, old+"/")
	if err != nil {
		return false, err
	}
	have, err := s.listStored(ctx, own+"/")
	if err != nil || theirs[old+"/config"] == "" {
		return false, err
	}
	copyOver := func(ctx context.Context, name string) error {
		file, err := s.Store.Stat(ctx, Bucket, old+name)
		if err == nil {
			_, err = s.Store.Copy(ctx, file, Bucket, own+name, nil)
		}
		return err
	}
	copies, copying := errgroup.WithContext(ctx)
	copies.SetLimit(copiesAtOnce)
	for key := range theirs {
		if name := strings.TrimPrefix(key, old); name != "/config" && !isSnapshot(key) && have[own+name] == "" {
			copies.Go(func() error { return copyOver(copying, name) })
		}
	}
	if err := copies.Wait(); err != nil {
		return false, err
	}
	return true, copyOver(ctx, "/config")
}
