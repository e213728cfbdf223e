// Package rescue is what a member's device does when laptops are lost. It gathers found records into files, and shows
// those as read-only buckets.
package rescue

import (
	"errors"
	"os"
	"path/filepath"
	"sync"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/found"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/seal"
)

// Config is what a Service is built from.
type Config struct {
	Dir      string // for found records; it is made when there are some
	Objects  *object.Gateway
	Endpoint rpc.Endpoint
	Roster   roster.Source
}

// Service is safe for concurrent use. Its actions run one at a time, while its Store goes on answering.
type Service struct {
	Config
	member  seal.Member
	laptops found.Client
	acting  sync.Mutex

	mu    sync.Mutex
	files map[string]*file // the open ones, by tag
}

// New touches no file.
func New(cfg Config) *Service {
	return &Service{
		Config:  cfg,
		member:  seal.NewMember(cfg.Objects.Member).WithEras(cfg.Objects.Eras),
		laptops: found.Client{Endpoint: cfg.Endpoint, Roster: cfg.Roster},
		files:   map[string]*file{},
	}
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

// Forget removes the found records from this device. The laptops keep theirs.
func (s *Service) Forget() error {
	s.acting.Lock()
	defer s.acting.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	return errors.Join(s.closeFiles(), os.RemoveAll(s.Dir))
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
	if f := s.files[tag]; f != nil {
		return f, nil
	}
	path := filepath.Join(s.Dir, tag+".db")
	if _, err := os.Stat(path); err != nil && bucket == nil {
		return nil, err
	}
	f, err := openFile(path, s.member, bucket)
	if err == nil {
		s.files[tag] = f
	}
	return f, err
}
