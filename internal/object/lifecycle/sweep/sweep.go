// Package sweep carries out the lifecycle rules of a member's buckets. Hosts can read neither rules nor names, so the
// device through which they were set does it. Its deletes are like any others, and can be undone.
//
// A listing only says what to look at. Whether something is due is decided from its own record, by times that the
// seats have signed, and the delete takes effect only if that still holds. So neither a wrong clock nor a sleep in the
// middle of a pass deletes anything early.
package sweep

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"time"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/lifecycle"
	"keyroute.example/keyroute/internal/wake"
)

// Author stands for the access key in the history of what a rule has deleted.
const Author = "lifecycle"

const (
	// firstLook is soon enough for a device that is on only for its backup.
	firstLook = 5 * time.Minute
	lookEvery = time.Hour
)

// Sweeper is one device's share of the work.
type Sweeper struct {
	objects  *object.Gateway
	mayWrite MayWrite
	done     map[string]occasion // the last whole pass over each bucket
}

// occasion is what calls for a pass. Things fall due at midnight UTC, so one a day is enough until the rules are set again.
type occasion struct {
	rules [sha256.Size]byte
	taken int64
	date  string
}

// MayWrite reports whether this device has an S3 key with the ID, and lets it write to the bucket.
type MayWrite func(accessKey, bucket string) bool

// New makes a Sweeper. It keeps nothing on disk.
func New(objects *object.Gateway, mayWrite MayWrite) *Sweeper {
	return &Sweeper{objects: objects.As(object.Caller{AccessKey: Author}), mayWrite: mayWrite}
}

// Run sweeps until ctx ends. Its waits are random, so that devices which started together do not sweep together.
func (s *Sweeper) Run(ctx context.Context) error {
	for wait := firstLook; wake.AfterOr(ctx, wait/2+rand.N(wait), s.objects.RulesChanged()); wait = lookEvery {
		err := s.Sweep(ctx)
		if err != nil && ctx.Err() == nil {
			s.objects.Log.Info("lifecycle rules, if there are any, will be tried again later", "error", err)
		}
	}
	return nil
}

// Sweep makes a pass over each of the member's own buckets that needs one.
func (s *Sweeper) Sweep(ctx context.Context) error {
	names, err := s.objects.OwnNames(ctx)
	if err != nil {
		return err
	}
	done := map[string]occasion{}
	for _, name := range names {
		var failure error
		done[name], failure = s.sweep(ctx, name, s.done[name])
		if !errors.Is(failure, object.ErrNoBucket) {
			err = cmp.Or(err, failure)
		}
	}
	s.done = done
	return err
}

// sweep is given the occasion of the bucket's last whole pass, and returns that for the next time.
func (s *Sweeper) sweep(ctx context.Context, name string, last occasion) (_ occasion, err error) {
	p := &pass{Sweeper: s, bucket: name}
	p.set, err = s.objects.AnnounceRules(ctx, name)
	if err != nil {
		return last, err
	}
	if !s.obeys(name, p.set) {
		return occasion{}, nil
	}
	p.rules, err = lifecycle.Parse(p.set.Text)
	if err != nil {
		return last, err
	}
	p.now, err = s.objects.AgreedTime(ctx, name)
	present := occasion{rules: sha256.Sum256([]byte(p.set.Text)), taken: p.set.Taken, date: p.now.UTC().Format(time.DateOnly)}
	if err != nil || present == last {
		return last, err
	}
	if err := p.run(ctx); err != nil {
		return last, err
	}
	return present, nil
}
