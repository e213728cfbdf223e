// Package rescue is what a member's device does when laptops are lost. It gathers found records into files, shows
// those as read-only buckets, and restores the member's buckets from them. docs/contributors/successors.md has the rules.
package rescue

import (
	"context"
	"errors"
	"os"
	"strings"
	"sync"
	"sync/atomic"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/found"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

// Config is what a Service is built from.
type Config struct {
	Dir      string // for found records; it is made when there are some
	Objects  *object.Gateway
	Endpoint rpc.Endpoint
	Roster   roster.Source
	Signer   Signer
	// Lacks returns those of the blocks that a laptop does not have. It fails if the laptop cannot tell.
	Lacks func(ctx context.Context, laptop identity.Key, refs []block.Ref) ([]block.Ref, error)
	// Inform returns those of the laptops that have come to the same roster as this device, and have saved it.
	Inform func(ctx context.Context, laptops []identity.Key) map[identity.Key]bool
	// RecoveredFile is there from a device's recovery until it has compared rosters. It may be empty.
	RecoveredFile string
}

// Signer adds this device's statements to the roster. Each is on the device's disk when the call returns.
type Signer interface {
	Leave(successor roster.Hash) error
	Restored(successor roster.Hash) error
}

// Service is safe for concurrent use. Its actions run one at a time, while its Store goes on answering.
type Service struct {
	Config
	member  seal.Member
	laptops found.Client
	acting  sync.Mutex

	hasAsked  atomic.Bool   // see WantsWord
	compared  chan struct{} // closed once the device may serve; see CompareRosters
	comparing sync.Once

	mu    sync.Mutex
	files map[string]*file // the open ones, by tag
}

// New writes no file.
func New(cfg Config) *Service {
	s := &Service{
		Config:  cfg,
		member:  seal.NewMember(cfg.Objects.Member).WithEras(cfg.Objects.Eras),
		laptops: found.Client{Endpoint: cfg.Endpoint, Roster: cfg.Roster},
		files:   map[string]*file{},
	}
	s.recallRecovery()
	return s
}

// Close closes the files.
func (s *Service) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.closeFiles()
}

func (s *Service) closeFiles() (err error) {
	for _, f := range s.files {
		err = errors.Join(err, f.db.Close())
	}
	clear(s.files)
	return err
}

// endAction closes the files that no client reads, as a member may have a thousand buckets.
func (s *Service) endAction() {
	defer s.acting.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	for tag, f := range s.files {
		if a, _ := f.about(); a.Views == 0 {
			_ = f.db.Close() // every change has been committed
			delete(s.files, tag)
		}
		f.path = s.renumber(f.path)
	}
}

// Forget removes the found records from this device. The laptops keep theirs.
func (s *Service) Forget() error {
	s.acting.Lock()
	defer s.acting.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	return errors.Join(s.closeFiles(), s.removeFiles())
}

// fileOf opens the file of one of the member's buckets, or makes it.
func (s *Service) fileOf(bucket index.Bucket) (*file, error) {
	if err := os.MkdirAll(s.Dir, 0o700); err != nil {
		return nil, err
	}
	f, err := s.open(tagOf(bucket), &bucket)
	if err == nil && f.bucket != bucket {
		return nil, errors.New("two of your buckets need the same file: run `keyroute rescue forget`, and read one")
	}
	return f, err
}

// open returns the file with a tag. If there is none it makes one for the bucket, or fails with os.ErrNotExist if
// that is nil.
func (s *Service) open(tag string, bucket *index.Bucket) (*file, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.files[tag]
	if f != nil && bucket != nil && f.replaced() { // what is written to it now would be gone at the next start
		_ = f.db.Close() // every change has been committed
		delete(s.files, tag)
		f = nil
	}
	if f != nil {
		if bucket != nil { // the caller is about to write
			f.path = s.renumber(f.path)
		}
		return f, nil
	}
	path, err := s.pathToOpen(tag, bucket != nil)
	if err != nil {
		return nil, err
	}
	err = surviveDamage(path, func() (err error) {
		f, err = openFile(path, s.member, bucket)
		return err
	})
	if err != nil {
		return nil, err
	}
	f.path = s.renumber(path)
	s.files[tag] = f
	return f, nil
}

// stored lists the buckets that have files.
func (s *Service) stored() (buckets []index.Bucket, _ error) {
	names, err := s.folder().Names()
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	for _, name := range names {
		tag, isOurs := strings.CutSuffix(name, s.suffix())
		if !isOurs {
			continue
		}
		f, err := s.open(tag, nil)
		switch {
		case errors.Is(err, os.ErrNotExist): // it was never started
		case err != nil:
			return nil, err
		case f.bucket.Owner == s.member.Key():
			buckets = append(buckets, f.bucket)
		}
	}
	return buckets, nil
}
