package undo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/consent"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/lifecycle/sweep"
)

const (
	// examples is how many objects a plan names for each action.
	examples = 5
	// parallelWrites is for writes that go in no batches. It leaves the gateway room for its other work.
	parallelWrites = 32
	// unreadable stands for the key of a name of which no version opens.
	unreadable = "(a record that cannot be read)"
)

// Times that are surely a slip.
var (
	ErrFuture = errors.New("that time has not come yet")
	ErrNoTime = errors.New("give the time to go back to, which must be after 1970")
)

// Request asks to have some objects as they were just before a time.
type Request struct {
	Scope
	To time.Time `json:"to"`
}

// Tally counts the objects that have one action.
type Tally struct {
	Objects  int64    `json:"objects"`
	Versions int64    `json:"versions,omitempty"` // how many of Objects are only one S3 version of an object
	Bytes    int64    `json:"bytes"`
	First    []string `json:"first"` // the lowest few keys
}

func (t *Tally) add(subject *object.Version, size int64) {
	t.Objects++
	t.Bytes += size
	if subject.Filed {
		t.Versions++
	}
	key := cmp.Or(subject.Key, unreadable)
	at, named := slices.BinarySearchFunc(t.First, key, strings.Compare)
	if named {
		return
	}
	t.First = slices.Insert(t.First, at, key)
	t.First = t.First[:min(len(t.First), examples)]
}

// Plan is what an undo will do, or has done.
type Plan struct {
	MakesBucket bool              `json:"makes_bucket,omitempty"` // which has been deleted
	ListsBucket bool              `json:"lists_bucket,omitempty"` // which a stolen device may have only hidden
	MendsList   bool              `json:"mends_list,omitempty"`   // of buckets, which a stolen device has spoilt
	Objects     map[Action]*Tally `json:"objects"`
	Settings    int64             `json:"settings,omitempty"` // of the bucket, that are changed
	// Earlier counts the objects among those that get an earlier version, as the one of that time cannot be read.
	Earlier Tally `json:"earlier"`
	// Unshown counts the objects and settings that have changed since the plan was shown, and so were not as of that
	// time when the undo ended.
	Unshown Tally `json:"unshown"`
	// BucketChanged says the same of the bucket itself, which has been deleted or hidden again.
	BucketChanged bool `json:"bucket_changed,omitempty"`
	// RulesStay says that lifecycle rules made some of the changes, and that the undo has not stopped them.
	RulesStay bool `json:"rules_stay,omitempty"`
	// Began is set once it has written something. To undo it, go back to that time.
	Began time.Time `json:"began,omitzero"`
	// EarlierRun is set if another undo, perhaps an interrupted one, had done some of the work. It is that one's Began.
	EarlierRun time.Time `json:"earlier_run,omitzero"`
	// LongAgo says that objects which existed at that time may have left the past since, so that nothing names them.
	LongAgo bool `json:"long_ago,omitempty"`
}

// IsEmpty reports whether there is nothing to do, and nothing known that cannot be done.
func (p Plan) IsEmpty() bool {
	return p.Writes() == 0 && p.Lost() == 0 && !p.MakesBucket && !p.ListsBucket && !p.MendsList
}

// Writes is how many objects and settings are changed.
func (p Plan) Writes() int64 {
	writes := p.Settings
	for action, tally := range p.Objects {
		if action.writes() {
			writes += tally.Objects
		}
	}
	return writes
}

// Lost is how many objects cannot be as they were.
func (p Plan) Lost() int64 {
	lost := p.Earlier.Objects
	for action, tally := range p.Objects {
		if !action.writes() {
			lost += tally.Objects
		}
	}
	return lost
}

func (a Action) writes() bool { return a == Undelete || a == Revert || a == Remove }

// Undoer plans and makes undos, for the member of one gateway.
type Undoer struct {
	Objects *object.Gateway
	Seek    object.Seeker
	Steps   *consent.Steps // Plan shows them, and Apply takes no others
}

// Plan changes nothing.
func (u Undoer) Plan(ctx context.Context, q Request) (Plan, error) {
	return (&run{Undoer: u, Request: q}).walk(ctx)
}

// Apply works the plan out again, and carries out what was shown of it. It calls progress with the number of writes so
// far, one call at a time. It leaves alone whatever is already as it was, so after a failure a new plan has the rest.
func (u Undoer) Apply(ctx context.Context, q Request, progress func(writes int64)) (Plan, error) {
	work := &run{Undoer: u, Request: q, progress: progress}
	done, err := work.walk(ctx)
	if err != nil {
		return done, err
	}
	// A pass sees each name once, and others can write behind it. So only a second pass can say how things were left.
	check := &run{Undoer: u, Request: q, checks: true}
	left, err := check.walk(ctx)
	if err != nil {
		return done, fmt.Errorf("checking what the undo has left: %w", err)
	}
	done.Unshown = left.Unshown
	done.BucketChanged = left.MakesBucket || left.ListsBucket || left.MendsList
	if done.BucketChanged || !work.metRule && !check.metRule {
		return done, nil
	}
	rules, err := u.Objects.Configured(ctx, q.Bucket, object.RulesSetting)
	done.RulesStay = rules.Text != "" && rules.By.AccessKey != "" // those that an undo has put back name no key, and rest
	return done, err
}

// run is one pass over a history.
type run struct {
	Undoer
	Request
	progress func(writes int64) // nil if it only plans or checks
	checks   bool               // what is still to do, after the writes

	past    *object.Past
	dropped index.Since
	revived bool
	later   bool // the seats have taken a write since that time

	mu      sync.Mutex
	plan    Plan
	metRule bool // a lifecycle rule has made one of the changes to take back
}

func (r *run) walk(ctx context.Context) (_ Plan, err error) {
	if r.To.Unix() <= 0 { // records from before release 0.5 would seem later, and be removed
		return Plan{}, ErrNoTime
	}
	r.To = r.To.Truncate(time.Millisecond) // as the seats' times are
	if r.past, err = r.Objects.Past(ctx, r.Bucket); err != nil {
		return Plan{}, err
	}
	if r.dropped, err = r.past.Dropped(ctx); err != nil {
		return Plan{}, err
	}
	floor, err := r.past.FloorBefore(ctx, r.To)
	if err != nil {
		return Plan{}, err
	}
	r.plan.Objects = map[Action]*Tally{}
	r.plan.LongAgo = r.Objects.Now().Sub(r.To) > index.Retention*r.Objects.Generation
	query := r.query(r.past)
	query.ChangedAfter = r.To.Add(-time.Millisecond)
	begin := func() *choice { return &choice{before: r.To, floor: floor} }
	queries := []index.HistoryQuery{query}
	if r.progress != nil && r.Key == "" { // lifecycle rules go on deleting until they are put back, so they come first
		rules := r.past.NameOfSetting(object.RulesSetting)
		queries = slices.Insert(queries, 0, index.HistoryQuery{
			First: rules, Last: &rules, ChangedAfter: query.ChangedAfter,
		})
	}
	for _, query := range queries {
		err = follow(ctx, r.past, query, begin, func(choices []*choice) error { return r.settle(ctx, choices) })
		if err != nil {
			return r.plan, err
		}
	}
	// This device's clock may be slow, and must not refuse a time that the history shows.
	if !r.later && r.plan.IsEmpty() && r.To.After(r.Objects.Now().Add(index.Leeway)) {
		return Plan{}, ErrFuture
	}
	if r.Key == "" {
		err = r.revive(ctx)
	}
	return r.plan, err
}

// revive comes before the first write.
func (r *run) revive(ctx context.Context) error {
	if r.revived {
		return nil
	}
	r.revived = true
	r.plan.MakesBucket = !r.past.Exists
	catalog, err := r.past.Catalog(ctx)
	if err != nil {
		return err
	}
	r.plan.ListsBucket = !catalog.Lists
	r.plan.MendsList = catalog.Spoilt()
	step := consent.StepOf(r.plan.MakesBucket, r.plan.ListsBucket, r.plan.MendsList)
	if r.progress == nil {
		r.Steps.Show(step)
		return nil
	}
	if !r.Steps.Allows(step) {
		return consent.ErrChanged
	}
	if err := catalog.Mend(ctx); err != nil {
		return err
	}
	return r.past.Revive(ctx)
}

// settle deals with some names.
func (r *run) settle(ctx context.Context, choices []*choice) error {
	r.later = r.later || slices.ContainsFunc(choices, func(c *choice) bool { return c.oldest != nil })
	outside := func(c *choice) bool { return c.subject() == nil || !r.has(r.past, *c.subject()) }
	choices = slices.DeleteFunc(choices, outside)
	if err := r.skipMissing(ctx, choices); err != nil {
		return err
	}
	if slices.ContainsFunc(choices, func(c *choice) bool { return c.action(r.dropped).writes() }) {
		if err := r.revive(ctx); err != nil {
			return err
		}
	}
	writes, ctx := errgroup.WithContext(ctx)
	writes.SetLimit(object.BatchWidth)
	if r.past.Versioned() {
		writes.SetLimit(parallelWrites)
	}
	for _, c := range choices {
		writes.Go(func() error { return r.act(ctx, c, c.action(r.dropped)) })
	}
	return writes.Wait()
}

// skipMissing has each choice give up the versions whose blocks are missing. Sleeping holders are no reason for that.
func (r *run) skipMissing(ctx context.Context, choices []*choice) error {
	for {
		var (
			asking  []*choice
			objects []object.Object
		)
		for _, c := range choices {
			if action := c.action(r.dropped); action == Undelete || action == Revert {
				asking = append(asking, c)
				objects = append(objects, c.wanted[0].Object)
			}
		}
		if len(asking) == 0 {
			return nil
		}
		found, err := r.Seek(ctx, objects)
		if err != nil {
			return err
		}
		choices = nil
		for i, c := range asking {
			if found[i] == object.Missing {
				c.skip()
				choices = append(choices, c)
			}
		}
	}
}

// act carries an action out, unless the run only plans, and counts it.
func (r *run) act(ctx context.Context, c *choice, action Action) (err error) {
	var began time.Time
	switch {
	case !action.writes():
	case r.checks && c.subject().Filed && r.Steps.Allows(c.step()):
		// The step has been taken, and nobody has written since. The S3 version came back under another ID, as its own
		// was in use.
		return nil
	case r.checks && action == Remove && c.written.IsZero():
		return nil // the undo has made this head itself, for a locked version that had outlived its own
	case r.checks:
		r.leaveAlone(c)
		return nil
	case r.progress == nil:
		r.Steps.Show(c.step())
	case !r.Steps.Allows(c.step()):
		r.leaveAlone(c)
		return nil
	case len(c.wanted) == 0:
		began, err = r.past.Remove(ctx, *c.subject())
	default:
		began, err = r.past.Restore(ctx, c.wanted[0])
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.plan.Began = earliest(r.plan.Began, began) // a write that failed may take effect too
	if action == Nothing {
		r.plan.EarlierRun = earliest(r.plan.EarlierRun, c.undone)
	}
	// To bring an S3 version back writes its object's record too, so a run can meet its own work.
	if !r.plan.Began.IsZero() && !r.plan.EarlierRun.Before(r.plan.Began) {
		r.plan.EarlierRun = time.Time{}
	}
	if err != nil {
		return err
	}
	r.plan.count(c, action)
	r.metRule = r.metRule || action.writes() && c.writer == sweep.Author
	if r.progress != nil && action.writes() {
		r.progress(r.plan.Writes())
	}
	return nil
}

func (r *run) leaveAlone(c *choice) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.plan.Unshown.add(c.subject(), 0)
	r.metRule = r.metRule || c.writer == sweep.Author
}

// earliest passes over a time that is not set.
func earliest(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

func (p *Plan) count(c *choice, action Action) {
	if c.subject().Setting {
		if action.writes() {
			p.Settings++
		}
		return
	}
	var size int64
	if len(c.wanted) > 0 {
		size = c.wanted[0].Size
		if c.skipped {
			p.Earlier.add(c.subject(), size)
		}
	} else if action == Remove {
		size = c.current.Size
	}
	if action == Nothing {
		return
	}
	if p.Objects[action] == nil {
		p.Objects[action] = &Tally{}
	}
	p.Objects[action].add(c.subject(), size)
}
