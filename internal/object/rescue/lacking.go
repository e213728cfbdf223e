package rescue

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"keyroute.example/keyroute/internal/consent"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/found"
	"keyroute.example/keyroute/internal/roster"
)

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
	Sealed   int64    `json:"sealed"` // of the objects. They do not open, so they can only be ignored.
	Examples []string `json:"examples,omitempty"`
	Sources           // a copy that has failed may have more
	Switches
	Transfer
}

// Lacking compares found records with the member's buckets.
func (s *Service) Lacking(ctx context.Context, q LackRequest) (lacks []Lack, _ error) {
	if !slices.Contains([]Treatment{Show, CopyBack, Ignore}, q.Treatment) {
		return nil, fmt.Errorf("there is no treatment %q", q.Treatment)
	}
	if err := s.Objects.HasNewestKey(); err != nil { // or what it cannot open would seem to be absent
		return nil, err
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
		if err := s.show(ctx, q.rules(c.file), &shown); err != nil {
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

func (q LackRequest) rules(f *file) judge {
	return judge{file: f, withDoubted: q.WithDoubted, compares: true}
}

// comparison is one of a file with the bucket that has its name now.
type comparison struct {
	*file
	transfer *transfer
	steps    *consent.Steps
	mark     mark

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
	j, err := s.prepare(new(q.rules(f)))
	if err != nil {
		return nil, err
	}
	c := &comparison{file: f, steps: q.Steps, mark: forItself}
	c.Name, c.Sources = inv.nameOf(bucket), sources
	relation := itself
	if _, named := inv.meanings[bucket]; !named {
		relation, c.mark = madeUp, s.markOf(bucket)
	} else if s.isReplaced(inv, bucket) {
		relation, c.mark = restored, s.markOf(bucket)
	}
	if c.transfer, err = s.newTransfer(ctx, j, c.Name, relation); err != nil {
		return nil, err
	}
	if relation == restored {
		j.unopened = func(o opened) { c.treatSealed(o, q.Treatment) }
	}
	_, err = j.histories(ctx, func(batch []history) error {
		err := inParallel(ctx, lasting(batch), func(ctx context.Context, h history) error {
			return c.treatKey(ctx, h, q.Treatment)
		})
		seen := c.seen
		c.seen = nil
		return errors.Join(err, f.markSeen(seen, c.mark))
	})
	if err != nil {
		return nil, err
	}
	c.Transfer = c.transfer.Transfer
	if q.Treatment == Ignore {
		return c, f.markCompared(copies, c.Unshown+c.Locked, c.mark)
	}
	return c, f.markCompared(sources.readOf(copies), c.Objects-c.Copied, c.mark)
}

// treatKey treats the highest version if that is set apart, and then the newest that counts.
func (c *comparison) treatKey(ctx context.Context, h history, treatment Treatment) error {
	if h[0].apart && !h[0].ended {
		if err := c.treat(ctx, h, treatment); err != nil {
			return err
		}
	}
	if newest := h.newest(); newest >= 0 {
		return c.treat(ctx, h[newest:], treatment)
	}
	return nil
}

// treatSealed takes a record that does not open. A later release may open it, so the owner must hear of it before
// letting go.
func (c *comparison) treatSealed(o opened, treatment Treatment) {
	if o.Record.Entry.Deleted || o.ended || c.wasSeen(o, c.mark) {
		return
	}
	c.Objects++
	c.Sealed++
	switch step := o.step(c.bucket); {
	case treatment != Ignore:
		c.steps.Show(step)
	case c.steps.Allows(step):
		c.seen = append(c.seen, o)
	default:
		c.transfer.count(&c.transfer.Unshown)
	}
}

// treat is about the first of some versions of a key.
func (c *comparison) treat(ctx context.Context, h history, treatment Treatment) error {
	o, t := h[0], c.transfer
	if o.Deleted || c.wasSeen(o, c.mark) {
		return nil
	}
	n, err := t.need(ctx, h)
	if err != nil {
		return err
	}
	switch {
	case !n.lacks():
	case treatment == Show:
		c.steps.Show(t.step(n))
	case !c.steps.Allows(t.step(n)):
		t.count(&t.Unshown)
		treatment = Show
	}
	locked := o.retained && !o.apart // if it were ignored, the owner could let go of it
	settled := !n.lacks() || treatment == Ignore && !locked
	if n.lacks() && treatment == CopyBack && !o.apart {
		if settled, err = t.copy(ctx, n); err != nil {
			return err
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if settled { // or it would seem to be lacking once the key has been deleted, and its tombstone has expired
		c.seen = append(c.seen, o)
	}
	if !n.lacks() {
		return nil
	}
	c.Objects++
	if locked {
		c.Locked++
	}
	if o.apart {
		c.Apart++
	}
	c.Switches.add(t.switches(n))
	c.Examples = withExample(c.Examples, o.title())
	return nil
}
