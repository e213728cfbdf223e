// Package files shows a member's buckets as folders and files, for their page. It is to a browser what package s3 is
// to an application, and its requests wait in the same queue.
package files

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"keyroute.example/keyroute/internal/admit"
	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/wake"
)

var (
	// ErrTaken refuses to replace a file unasked.
	ErrTaken = errors.New("something with that name is there already")
	// ErrBadRequest is wrapped by every refusal of a name or a size.
	ErrBadRequest = errors.New("that cannot be used")
)

// Service is the files of one member.
type Service struct {
	Stores object.Stores
	Queue  *admit.Queue
	Now    clock.Wall
	Dir    string // the node's
	// KeepsTiles reports whether the cooperative's level has tiles. Only Sweep needs it.
	KeepsTiles func() bool

	sweeps    sweeps
	origin    *Service // of which As has made this one
	accessKey string
	batches   bool // see InBatches
}

// As returns the same files for another author, whom the history of their writes names as it does an S3 key.
func (s *Service) As(accessKey string) *Service {
	return &Service{
		Stores: s.Stores, Queue: s.Queue, Now: s.Now, Dir: s.Dir, accessKey: accessKey, origin: s.first(),
	}
}

// InBatches returns the same files for one of many requests that have come at once. Those then share their rounds.
func (s *Service) InBatches() *Service {
	same := s.As(s.accessKey)
	same.batches = true
	return same
}

// first is the Service that has what all authors share.
func (s *Service) first() *Service {
	if s.origin != nil {
		return s.origin
	}
	return s
}

// Path names a file, or a folder if its key is empty or ends with a slash.
type Path struct {
	Bucket string `json:"bucket"`
	Key    string `json:"key"`
}

// IsFolder is also true of a whole bucket.
func (p Path) IsFolder() bool { return p.Key == "" || strings.HasSuffix(p.Key, "/") }

// Name is the path's last part.
func (p Path) Name() string {
	whole := strings.TrimRight(p.Bucket+"/"+p.Key, "/")
	return whole[strings.LastIndex(whole, "/")+1:]
}

// checkNewKey refuses a key that other programs could not store as a file. Those that exist may be anything.
func checkNewKey(key string) error {
	if len(key) > object.MaxKey {
		return fmt.Errorf("%w: a name and its folders may have %d bytes in all", ErrBadRequest, object.MaxKey)
	}
	if !utf8.ValidString(key) { // JSON would alter it, so the page could never name it again
		return fmt.Errorf("%w: a name must be in UTF-8", ErrBadRequest)
	}
	for part := range strings.SplitSeq(strings.TrimSuffix(key, "/"), "/") {
		if part == "" || part == "." || part == ".." {
			return fmt.Errorf("%w: a name cannot be empty, or only one or two dots", ErrBadRequest)
		}
	}
	return nil
}

// request is one piece of work with a place in the gateway's queue.
type request struct {
	object.Store
	caller object.Caller
	place  *admit.Request
}

// queued runs work once the queue lets it in, and ends it if it makes no progress. sends is the length of its body.
func queued[T any](
	ctx context.Context, s *Service, sends int64, work func(context.Context, request) (T, error),
) (result T, err error) {
	client := &admit.Client{Asked: s.Now.Now()}
	ctx, place := s.Queue.Arrive(ctx, sends)
	defer place.Leave()
	entry := place.Claim(admit.Claim{Program: admit.Program{Name: "the page"}, Reads: sends == 0})
	defer func() { entry.Exit(ctx, admit.Outcome{Failed: err != nil, Begun: true}) }()
	retry, err := entry.Enter(ctx)
	if err != nil {
		return result, err
	}
	caller := object.Caller{Place: place, Client: client, Retry: retry, AccessKey: s.accessKey, Batches: s.batches}
	result, err = work(ctx, request{Store: s.Stores.For(caller), caller: caller, place: place})
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("%w: %w", context.Cause(ctx), err)
	}
	return result, err
}

// do is queued for work with no body and no result.
func (s *Service) do(ctx context.Context, work func(context.Context, request) error) error {
	_, err := queued(ctx, s, 0, func(ctx context.Context, r request) (none struct{}, _ error) {
		return none, work(ctx, r)
	})
	return err
}

// mayPass reports whether waiting may mend a failure.
func mayPass(err error) bool {
	passing := []error{object.ErrUnavailable, object.ErrOverloaded, admit.ErrCrowded, admit.ErrOverdue, admit.ErrSlept}
	return slices.ContainsFunc(passing, func(reason error) bool { return errors.Is(err, reason) })
}

// patiently repeats a step while its failure may pass, until ctx ends.
func patiently(ctx context.Context, step func() error) error {
	for {
		if err := step(); !mayPass(err) || !wake.After(ctx, time.Second) {
			return err
		}
	}
}

// check tests a condition on the file at a path, if there is one.
func (r request) check(ctx context.Context, p Path, condition object.Condition) error {
	current, err := r.Stat(ctx, p.Bucket, p.Key)
	if err == nil {
		return condition(&current)
	}
	if errors.Is(err, object.ErrNoKey) {
		return nil
	}
	return err
}

// Stat finds a file's present version.
func (s *Service) Stat(ctx context.Context, p Path) (File, error) {
	return queued(ctx, s, 0, func(ctx context.Context, r request) (File, error) {
		o, err := r.Stat(ctx, p.Bucket, p.Key)
		return fileOf(o.Summary), err
	})
}
