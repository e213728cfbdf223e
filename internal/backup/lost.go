package backup

import (
	"context"
	"maps"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/object"
)

// seekWidth files are looked for at once, which leaves the line to the member's own requests.
const seekWidth = 16

// seekLost raises a doubt if the laptops have lost a block of one of the repository's files. A listing cannot show that.
func (s *Service) seekLost(ctx context.Context) {
	s.sought = s.now()
	for _, key := range s.lostOf(ctx, s.inventory.all()) {
		if contentFile.MatchString(key) { // without any other, restic cannot open the repository
			s.inventory.edit(func(etags map[string]string) { etags[key] = "" })
		}
		s.doubt("the laptops lack a part of the stored files")
	}
}

// staysLost reports whether the laptops lack a file that is suspected, or one that opens the repository.
func (s *Service) staysLost(ctx context.Context) bool {
	files := s.inventory.all()
	maps.DeleteFunc(files, func(key, etag string) bool { return etag != "" && contentFile.MatchString(key) })
	return len(s.lostOf(ctx, files)) > 0
}

// lostOf takes a part of the inventory. A file whose laptops do not answer is not lost: many sleep every night.
func (s *Service) lostOf(ctx context.Context, files map[string]string) (lost []string) {
	var (
		seeking errgroup.Group
		mu      sync.Mutex
	)
	seeking.SetLimit(seekWidth)
	for key := range files {
		if ctx.Err() != nil {
			break
		}
		seeking.Go(func() error {
			if file, err := s.Store.Stat(ctx, Bucket, key); err == nil && file.IsLost(ctx) {
				mu.Lock()
				defer mu.Unlock()
				lost = append(lost, key)
			}
			return nil
		})
	}
	_ = seeking.Wait()
	return lost
}

// doubtedFile is in a repository that lacks something, while no examination can tell which backups need that. restic
// ignores it. Tags would give every backup a new ID, just when people restore.
const doubtedFile = "/doubted"

func (s *Service) isDoubted(ctx context.Context, repository string) (bool, error) {
	_, err := s.Store.Stat(ctx, Bucket, repository+doubtedFile)
	if isAbsent(err) {
		return false, nil
	}
	return err == nil, err
}

// distrustAll has all the member's devices list none of this one's backups as complete.
func (s *Service) distrustAll(ctx context.Context) {
	s.update(func(state *State) { state.Good = time.Time{} })
	doubted, err := s.isDoubted(ctx, s.State().Repository)
	if err == nil && !doubted {
		_, err = s.Store.Put(ctx, Bucket, s.State().Repository+doubtedFile, nil, object.Body{Reader: http.NoBody})
	}
	if err != nil && ctx.Err() == nil { // the examination stays due, and leads here again
		s.Log.Warn("could not mark the backups that may be damaged")
	}
}

// trustAll takes that back, once each backup that lacks something is tagged as damaged.
func (s *Service) trustAll(ctx context.Context) error {
	doubted, err := s.isDoubted(ctx, s.State().Repository)
	if !doubted {
		return err
	}
	return s.Store.Delete(ctx, Bucket, s.State().Repository+doubtedFile)
}
