package undo

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/consent"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/lifecycle/sweep"
)

const (
	// parallelKeys is for keys with versions, which take many rounds. It leaves the gateway room for its other work.
	parallelKeys = 32
	// keysInMemory is how many of those share one search for blocks.
	keysInMemory = 256
)

// run is one pass over a history.
type run struct {
	Undoer
	Request
	progress func(writes int64) // nil if it only plans or checks
	checks   bool               // what is still to do, after the writes

	past       *object.Past
	dropped    index.Since
	floor      uint64            // of the bucket at that time
	versioning object.Versioning // as the run began
	revived    bool
	later      bool // the seats have taken a write since that time
	// keys are those with versions that may have changed, each with the versions whose own records have.
	keys map[string][]format.VersionID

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
	if r.floor, err = r.past.FloorBefore(ctx, r.To); err != nil {
		return Plan{}, err
	}
	r.plan.Objects = map[Action]*Tally{}
	r.plan.LongAgo = r.Objects.Now().Sub(r.To) > index.Retention*r.Objects.Generation
	r.versioning = r.past.Versioning()
	r.keys = map[string][]format.VersionID{}
	if !r.checks {
		if err := r.findUnsure(ctx); err != nil {
			return r.plan, err
		}
	}
	if r.progress != nil && r.plan.NeedsExactTime {
		return r.plan, ErrUnsure
	}
	// The keys come last, so that no plain write follows the switching on of versioning.
	if err := r.walkNames(ctx); err != nil {
		return r.plan, err
	}
	if err := r.walkKeys(ctx); err != nil {
		return r.plan, err
	}
	// This device's clock may be slow, and must not refuse a time that the history shows.
	if !r.checks && !r.later && r.plan.IsEmpty() && r.To.After(r.Objects.Now().Add(index.Leeway)) {
		return Plan{}, ErrFuture
	}
	if r.Key == "" {
		err = r.revive(ctx)
	}
	return r.plan, err
}

func (r *run) newChoice() *choice { return &choice{before: r.To, floor: r.floor} }

// choose reads the history of one name.
func (r *run) choose(ctx context.Context, name index.Name) (*choice, error) {
	c := r.newChoice()
	query := index.HistoryQuery{First: name, Last: &name}
	return c, follow(ctx, r.past, query, func() *choice { return c }, func([]*choice) error { return nil })
}

// walkNames goes through the names that have changed. It settles those that stand alone, and notes the others' keys.
func (r *run) walkNames(ctx context.Context) error {
	walk := func(query index.HistoryQuery) error {
		query.ChangedAfter = r.To.Add(-time.Millisecond)
		return follow(ctx, r.past, query, r.newChoice, func(choices []*choice) error {
			return r.settle(ctx, r.sort(choices), object.BatchWidth)
		})
	}
	if r.progress != nil && r.Key == "" { // lifecycle rules go on deleting until they are put back, so they come first
		rules := r.past.NameOfSetting(object.RulesSetting)
		if err := walk(index.HistoryQuery{First: rules, Last: &rules}); err != nil {
			return err
		}
	}
	query := r.query(r.past)
	if err := walk(query); err != nil || query.Last == nil || len(r.keys) == 0 {
		return err
	}
	return walk(index.HistoryQuery{}) // the one key had versions, in an earlier life of its bucket
}

// sort returns the tasks of the names that stand alone, and notes the keys of the others.
func (r *run) sort(choices []*choice) (tasks []task) {
	for _, c := range choices {
		r.later = r.later || c.oldest != nil
		subject := c.subject()
		if subject == nil || !r.has(r.past, *subject) {
			continue
		}
		switch ids := r.keys[subject.Key]; {
		case subject.Filed && (c.had || c.loss(r.dropped) != Nothing):
			r.keys[subject.Key] = append(ids, subject.Content().ID())
		case subject.Filed:
		case r.goesByVersions(c) && !subject.Setting && !subject.Unreadable:
			r.keys[subject.Key] = ids
		default:
			tasks = append(tasks, plainTask{c, r})
		}
	}
	return tasks
}

// goesByVersions takes the history of an object's record.
func (r *run) goesByVersions(head *choice) bool {
	return r.versioning.Status != object.Unversioned || head.hadVersion()
}

func (r *run) walkKeys(ctx context.Context) error {
	for keys := range slices.Chunk(slices.Sorted(maps.Keys(r.keys)), keysInMemory) {
		tasks := make([]task, len(keys))
		reads, reading := errgroup.WithContext(ctx)
		reads.SetLimit(parallelKeys)
		for i, key := range keys {
			reads.Go(func() (err error) {
				tasks[i], err = r.readKey(reading, key, r.keys[key])
				return err
			})
		}
		if err := reads.Wait(); err != nil {
			return err
		}
		tasks = slices.DeleteFunc(tasks, func(t task) bool { return !r.goesByVersions(t.of()) })
		if err := r.settle(ctx, tasks, parallelKeys); err != nil {
			return err
		}
	}
	return nil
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

func writes(t task) bool {
	return slices.ContainsFunc(t.effects(), func(c change) bool { return c.action.writes() })
}

// settle deals with some tasks, so many at a time.
func (r *run) settle(ctx context.Context, tasks []task, parallel int) error {
	if err := r.skipMissing(ctx, tasks); err != nil {
		return err
	}
	if slices.ContainsFunc(tasks, writes) {
		if err := r.revive(ctx); err != nil {
			return err
		}
	}
	acts, ctx := errgroup.WithContext(ctx)
	acts.SetLimit(parallel)
	for _, t := range tasks {
		acts.Go(func() error { return r.act(ctx, t) })
	}
	return acts.Wait()
}

// skipMissing has each task give up the versions whose blocks are missing. Sleeping holders are no reason for that.
func (r *run) skipMissing(ctx context.Context, tasks []task) error {
	for {
		var objects []object.Object
		ends := make([]int, len(tasks))
		for i, t := range tasks {
			objects = append(objects, t.sought()...)
			ends[i] = len(objects)
		}
		if len(objects) == 0 {
			return nil
		}
		found, err := r.Seek(ctx, objects)
		if err != nil {
			return err
		}
		var again []task
		start := 0
		for i, t := range tasks {
			own := found[start:ends[i]]
			start = ends[i]
			if !slices.Contains(own, object.Missing) {
				r.noteUnseen(t, own)
				continue
			}
			if err := t.giveUp(ctx, own); err != nil {
				return err
			}
			again = append(again, t)
		}
		tasks = again
	}
}

// noteUnseen counts what a task puts back although it may well prove lost.
func (r *run) noteUnseen(t task, found []object.Presence) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, o := range t.sought() {
		if found[i] == object.Astray {
			r.plan.Unseen.add(change{key: o.Key, size: o.Size})
		}
	}
}

// act carries a task out, unless the run only plans or checks, and counts it.
func (r *run) act(ctx context.Context, t task) error {
	switch {
	case !writes(t):
	case r.checks:
		r.leaveAlone(t)
		return nil
	case r.progress == nil:
		r.Steps.Show(t.step())
		r.noteNeeds(t)
	default:
		err := r.write(ctx, t)
		if errors.Is(err, object.ErrChanged) {
			r.leaveAlone(t)
			return nil
		}
		if err != nil {
			return err
		}
	}
	r.count(t)
	return nil
}

// write fails with object.ErrChanged unless the task is the one that was shown, from first to last.
func (r *run) write(ctx context.Context, t task) error {
	if !r.Steps.Allows(t.step()) {
		return object.ErrChanged
	}
	if versioning, locking := t.needs(); versioning || locking {
		if err := r.past.SwitchOn(ctx, locking); err != nil {
			return err
		}
		r.noteNeeds(t)
	}
	began, err := t.write(ctx)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.plan.Began = earliest(r.plan.Began, began) // a write that failed may take effect too
	return err
}

func (r *run) noteNeeds(t task) {
	versioning, locking := t.needs()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.plan.SwitchesVersioning = r.plan.SwitchesVersioning || versioning
	r.plan.SwitchesLocking = r.plan.SwitchesLocking || locking
}

func (r *run) count(t task) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, c := range t.effects() {
		r.plan.count(c)
	}
	if !writes(t) {
		undone := t.of().undone
		if r.plan.Began.IsZero() || undone.Before(r.plan.Began) { // a run meets the rules that it has put back itself
			r.plan.EarlierRun = earliest(r.plan.EarlierRun, undone)
		}
		return
	}
	r.metRule = r.metRule || t.of().writer == sweep.Author
	if r.progress != nil {
		r.progress(r.plan.Writes())
	}
}

func (r *run) leaveAlone(t task) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, c := range t.effects() {
		if c.action.writes() {
			r.plan.Unshown.add(change{key: c.key, version: c.version})
		}
	}
	r.metRule = r.metRule || t.of().writer == sweep.Author
}

// earliest passes over a time that is not set.
func earliest(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}
