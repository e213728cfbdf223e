package rescue

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/consent"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/found"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/roster"
)

// parallelTransfers is how many objects are copied back at once.
const parallelTransfers = 4

// Treatment is what to do with found objects that their bucket lacks.
type Treatment string

// The treatments.
const (
	Show     Treatment = ""
	CopyBack Treatment = "copy"
	Ignore   Treatment = "ignore" // never mention those versions again
)

// LackRequest asks which found objects the member's buckets lack.
type LackRequest struct {
	// Bucket is empty for those of which a laptop has set records aside, and those that a restore has replaced.
	Bucket      string    `json:"bucket"`
	Treatment   Treatment `json:"treatment"`
	WithDoubted bool      `json:"with_doubted"` // as in a ReadRequest
	// Steps is as in a RestoreRequest.
	Steps *consent.Steps `json:"-"`
}

// Lack is the found objects that one bucket lacks. They may be of writes that failed.
type Lack struct {
	Name     string   `json:"name"`
	Shown    string   `json:"shown"`  // the read-only bucket that has them
	Others   string   `json:"others"` // the one that has those which are set apart
	Objects  int64    `json:"objects"`
	Apart    int64    `json:"apart"`  // of those. They are not copied, but the owner must hear of them before letting go.
	Locked   int64    `json:"locked"` // of the others. They cannot be ignored.
	Examples []string `json:"examples,omitempty"`
	Sources           // a copy that has failed may have more
	Transfer
}

// Transfer counts found objects that were to be stored anew.
type Transfer struct {
	Copied     int64 `json:"copied"`
	Unreadable int64 `json:"unreadable"` // no laptop that answers has their contents
	Unshown    int64 `json:"unshown"`    // were left alone, as they or the bucket had changed since the plan was shown
}

// Lacking compares found records with the member's buckets.
func (s *Service) Lacking(ctx context.Context, q LackRequest) (lacks []Lack, _ error) {
	if !slices.Contains([]Treatment{Show, CopyBack, Ignore}, q.Treatment) {
		return nil, fmt.Errorf("there is no treatment %q", q.Treatment)
	}
	s.acting.Lock()
	defer s.endAction()
	inv, err := s.takeInventory(ctx, q.Bucket)
	if err != nil {
		return nil, err
	}
	known := q.Bucket == ""
	for _, bucket := range inv.buckets() {
		name, copies := inv.nameOf(bucket), s.suspects(inv, bucket)
		if q.Bucket != "" {
			copies = inv.copies[bucket]
		}
		if name != q.Bucket && (q.Bucket != "" || len(copies) == 0) {
			continue
		}
		known = true
		c, err := s.compare(ctx, inv, bucket, copies, q)
		if err != nil {
			return lacks, fmt.Errorf("%s: %w", name, err)
		}
		if c.Objects == 0 && len(c.Failed) == 0 {
			continue
		}
		shown := Found{Name: inv.meanings[bucket].name}
		if err := s.show(ctx, c.file, q.WithDoubted, &shown); err != nil {
			return lacks, err
		}
		c.Shown, c.Others = shown.Shown, shown.Others
		lacks = append(lacks, c.Lack)
	}
	if !known {
		return nil, errNothingFound(q.Bucket)
	}
	return lacks, nil
}

func errNothingFound(bucket string) error {
	return fmt.Errorf("no laptop that answers has any record of a bucket of yours called %q", bucket)
}

// suspects lists the copies of a bucket that are likely to have what the member's bucket of that name lacks.
func (s *Service) suspects(inv *inventory, bucket index.Bucket) []found.Copy {
	m, named := inv.meanings[bucket] // one with no name counts as the original index's
	copies := inv.copies[bucket]
	now := roster.IndexOf(inv.view, s.member.Key(), bucket.Partition())
	switch {
	case !s.isWhole(inv.view, now), roster.GivenUp(inv.view, s.member.Key(), m.in, bucket.Partition()):
		return nil
	case now.ID != m.in.ID:
		return copies
	case !named:
		return nil
	}
	return slices.DeleteFunc(slices.Clone(copies), func(c found.Copy) bool { return !c.SetAside() })
}

// comparison is one of a file with the bucket that has its name now.
type comparison struct {
	*file
	objects  *object.Gateway
	unnamed  bool // so there is no such bucket
	replaced bool // that bucket is another, whose stamps mean nothing here
	transfer *transfer
	steps    *consent.Steps

	mu sync.Mutex
	Lack
	seen []opened // in this batch
}

func (s *Service) compare(ctx context.Context, inv *inventory, bucket index.Bucket, copies []found.Copy,
	q LackRequest) (*comparison, error) {
	f, sources, err := s.gather(ctx, bucket, copies)
	if err != nil {
		return nil, err
	}
	j, err := s.judgeOf(f, q.WithDoubted)
	if err != nil {
		return nil, err
	}
	_, named := inv.meanings[bucket]
	c := &comparison{file: f, objects: s.Objects, unnamed: !named, replaced: s.isReplaced(inv, bucket)}
	c.Name, c.Sources = inv.nameOf(bucket), sources
	c.steps = q.Steps
	c.transfer = s.newTransfer(f, c.Name)
	_, err = j.tally(ctx, func(batch []history) error {
		keys, ctx := errgroup.WithContext(ctx)
		keys.SetLimit(parallelKeys)
		for _, h := range batch {
			keys.Go(func() error { return c.treatKey(ctx, h, q.Treatment) })
		}
		err := keys.Wait()
		seen := c.seen
		c.seen = nil
		return errors.Join(err, f.markSeen(seen))
	})
	if err != nil {
		return nil, err
	}
	c.Transfer = c.transfer.Transfer
	if q.Treatment == Ignore {
		return c, f.markCompared(copies, c.Unshown+c.Locked)
	}
	return c, f.markCompared(sources.readOf(copies), c.Objects-c.Copied)
}

// treatKey treats the newest version that counts, and the highest one if that is set apart.
func (c *comparison) treatKey(ctx context.Context, h history, treatment Treatment) error {
	if newest := h.newest(); newest >= 0 {
		if err := c.treat(ctx, h[newest:], treatment); err != nil {
			return err
		}
	}
	if !h[0].apart || h[0].ended {
		return nil
	}
	return c.treat(ctx, h, treatment)
}

// treat is about the first of some versions of a key.
func (c *comparison) treat(ctx context.Context, h history, treatment Treatment) error {
	o := h[0]
	if o.Deleted || c.wasSeen(o) {
		return nil
	}
	lacks, over, err := c.lacks(ctx, h)
	if err != nil {
		return err
	}
	step := o.step(c.bucket, over)
	switch {
	case !lacks:
	case treatment == Show:
		c.steps.Show(step)
	case !c.transfer.may(c.steps, step):
		treatment = Show
	}
	locked := lacks && o.retained && !o.apart // if it were ignored, the owner could let go of it
	settled := !lacks || treatment == Ignore && !locked
	if lacks && treatment == CopyBack && !o.apart {
		if settled, err = c.transfer.copy(ctx, o); err != nil {
			return err
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if settled { // or it would seem to be lacking once the key has been deleted, and its tombstone has expired
		c.seen = append(c.seen, o)
	}
	if lacks {
		c.Objects++
	}
	if locked {
		c.Locked++
	}
	if lacks && o.apart {
		c.Apart++
	}
	if key, _ := o.objectKey(); lacks && len(c.Examples) < maxExamples {
		c.Examples = append(c.Examples, key)
	}
	return nil
}

// lacks reports whether the first of a key's versions is later than what the bucket has. The answer is only shown to
// the owner, so across a restore it may rest on dates. It also returns the stamp that a copy would replace.
func (c *comparison) lacks(ctx context.Context, h history) (bool, index.Stamp, error) {
	if c.unnamed {
		return true, index.Stamp{}, nil
	}
	newest := h[0]
	current, stamp, err := c.objects.Record(ctx, c.Name, newest.Summary.Name)
	over := stamp
	if current.Deleted { // as the bucket may be, until the first copy makes it again
		over = index.Stamp{}
	}
	isCurrent := func(o opened) bool { // whatever the owner has done to its metadata since
		return !o.Deleted && !current.Deleted && reflect.DeepEqual(o.Detail.Segments, current.Detail.Segments)
	}
	switch {
	case errors.Is(err, object.ErrNoBucket):
		return c.replaced, index.Stamp{}, nil // the owner may have deleted it because it seemed empty
	case err != nil:
		return false, stamp, err
	case !c.replaced && newest.Record.Entry.Stamp.Compare(stamp) <= 0:
		return false, over, nil
	case newest.IsVersioned(): // a copy replaces nothing
		lacked, err := c.transfer.lackedVersions(ctx, newest)
		return len(lacked) > 0, index.Stamp{}, err
	case !c.replaced:
		return true, over, nil
	case isCurrent(newest):
		return false, over, nil
	}
	return slices.ContainsFunc(h, isCurrent) || newest.Summary.Modified > current.Summary.Modified, over, nil
}

// transfer stores found objects anew, as a client's copy would.
type transfer struct {
	objects *object.Gateway
	from    index.Bucket
	into    string
	turns   chan struct{}
	made    atomic.Bool

	mu sync.Mutex
	Transfer
}

func (s *Service) newTransfer(from *file, into string) *transfer {
	return &transfer{objects: s.Objects, from: from.bucket, into: into, turns: make(chan struct{}, parallelTransfers)}
}

// may reports whether a step was shown, and counts it if not.
func (t *transfer) may(shown *consent.Steps, step consent.Step) bool {
	if shown.Allows(step) {
		return true
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.Unshown++
	return false
}

// makeBucket makes the bucket unless it exists.
func (t *transfer) makeBucket(ctx context.Context) error {
	if t.made.Load() {
		return nil
	}
	err := t.objects.CreateBucket(ctx, t.into)
	if err != nil && !errors.Is(err, object.ErrBucketExists) {
		return err
	}
	t.made.Store(true)
	return nil
}

// copy reports whether the object's contents could be read.
func (t *transfer) copy(ctx context.Context, o opened) (copied bool, _ error) {
	t.turns <- struct{}{}
	defer func() { <-t.turns }()
	if err := t.makeBucket(ctx); err != nil {
		return false, err
	}
	err := t.store(ctx, o)
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case errors.Is(err, block.ErrMissing), errors.Is(err, block.ErrAsleep):
		t.Unreadable++
		return false, nil
	case err != nil:
		return false, err
	}
	t.Copied++
	return true, nil
}
