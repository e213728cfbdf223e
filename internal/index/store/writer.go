package store

// One goroutine makes all commits. Updates that wait together share one.

import (
	"errors"
	"maps"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/store/pages"
	"keyroute.example/keyroute/internal/wake"
)

// Update runs apply once, after all earlier updates, and returns when its changes are fsynced. An error
// from apply undoes nothing.
func (s *Store) Update(number uint16, apply func(*Tx) error) error {
	return s.submit(s.updates, nil, number, apply)
}

// UpdateFirst is Update, but goes before the updates that are waiting. It is for the steps of a change of seats, which must
// not queue behind the load that it is to relieve.
func (s *Store) UpdateFirst(number uint16, apply func(*Tx) error) error {
	return s.submit(s.updates, s.urgent, number, apply)
}

// UpdateLater is Update for bulk work that no request waits for. The commits that have such updates get only
// half of the writer's time while others wait.
func (s *Store) UpdateLater(number uint16, apply func(*Tx) error) error {
	return s.submit(s.later, nil, number, apply)
}

// submit queues an update for the writer. It also waits in a second queue, unless that is nil.
func (s *Store) submit(queue, shortcut chan<- update, number uint16, apply func(*Tx) error) error {
	u := update{partition: number, urgent: shortcut != nil, apply: apply, done: make(chan error, 1)}
	s.mu.Lock()
	err, stalled := s.refusal(), s.stalled
	s.mu.Unlock()
	if err != nil {
		return err
	}
	select {
	case queue <- u:
		return <-u.done
	case shortcut <- u:
		return <-u.done
	case <-stalled:
		return ErrStalled
	case <-s.closing:
		return ErrClosed
	}
}

func (s *Store) write() {
	defer close(s.closed)
	var (
		group, later []update
		laterDue     time.Time
	)
	for {
		s.mu.Lock()
		broken := s.broken
		s.mu.Unlock()
		if broken != nil {
			for _, u := range slices.Concat(group, later) {
				u.done <- broken
			}
			group, later = nil, nil
			if !s.restore() {
				return
			}
		}
		if len(group)+len(later) == 0 {
			select {
			case <-s.breaking:
				continue
			case u := <-s.updates:
				group = s.rest(u)
			case u := <-s.later:
				later = append(later, u)
			case <-s.closing:
				return
			}
		}
		group, later = s.fill(group), takeWaiting(later, s.later, maxGroup)
		due := time.Now().After(laterDue)
		cannotWait := func(u update) bool { return (u.urgent || !due) && !s.mayRest(u) }
		if len(later) == 0 || slices.ContainsFunc(group, cannotWait) {
			group = s.commitSome(group)
			continue
		}
		began := time.Now()
		rest := s.commitSome(slices.Concat(group, later))
		first := max(len(rest)-len(later), 0)
		group, later = slices.Clip(rest[:first]), rest[first:]
		laterDue = time.Now().Add(time.Since(began))
	}
}

// mayRest reports whether an update can wait while the disk is owed a rest.
func (s *Store) mayRest(u update) bool {
	return time.Now().Before(s.rested) && s.hurry.Load() == 0 && s.Status(u.partition).Sum.Count == 0
}

// commitSome makes one commit, and returns the updates that did not fit it.
func (s *Store) commitSome(group []update) (rest []update) {
	ended := s.watchCommit()
	results, err := s.commit(group)
	ended()
	for i, result := range results {
		group[i].done <- errors.Join(result, err)
	}
	if rest = slices.Delete(group, 0, len(results)); len(results) > 1 && len(rest) == 0 {
		time.Sleep(gatherFor)
	}
	return rest
}

// fill adds waiting updates to a group, and puts the urgent ones first.
func (s *Store) fill(group []update) []update {
	group = takeWaiting(group, s.urgent, 2*maxGroup)
	group = takeWaiting(group, s.updates, maxGroup)
	var urgent, others []update
	for _, u := range group {
		if u.urgent {
			urgent = append(urgent, u)
		} else {
			others = append(others, u)
		}
	}
	return append(urgent, others...)
}

func takeWaiting(group []update, queue <-chan update, limit int) []update {
	for len(group) < limit {
		select {
		case u := <-queue:
			group = append(group, u)
		default:
			return group
		}
	}
	return group
}

// Hurry lets the disk have no rest, until done is called.
func (s *Store) Hurry() (done func()) {
	s.hurry.Add(1)
	return func() { s.hurry.Add(-1) }
}

// rest gathers updates for as long as all are to empty partitions, and the disk is owed a rest.
func (s *Store) rest(u update) []update {
	group := []update{u}
	for len(group) < maxGroup && s.mayRest(u) {
		select {
		case u = <-s.updates:
			group = append(group, u)
		case <-time.After(time.Until(s.rested)):
		}
	}
	return group
}

// commit takes as many of the updates as fit, and at least one. It returns a result for each of those.
func (s *Store) commit(group []update) ([]error, error) {
	results, began := make([]error, len(group)), time.Now()
	tx, open, dirty := s.db.Write(), map[uint16]*Tx{}, false
	tx.ReadAt = s.pageReader(nil)
	defer s.removeEmptied()
	host := &Tx{tx: tx, store: s}
	err := tx.Check()
	if err == nil {
		err = guard(func() error { host.raiseFormat(); return nil })
		dirty = host.dirty
	}
	for i := 0; i < len(results) && err == nil; i++ {
		u := group[i]
		t := open[u.partition]
		if t == nil {
			s.mu.Lock()
			t = s.begin(tx, u.partition)
			s.mu.Unlock()
			t.commitBegan, t.format = began, host.format
			defer t.closeLogs()
			open[u.partition] = t
		}
		// An update that is cut off may have made half a change, so the whole commit fails with it.
		if err = guard(func() error { results[i] = t.update(u.apply); return nil }); errors.Is(results[i], ErrDamaged) {
			err = results[i]
		}
		if dirty = dirty || t.dirty; t.Brimming() || err != nil {
			results = results[:i+1]
		}
	}
	if !dirty && err == nil {
		return results, nil
	}
	var notes map[string][]byte
	if err == nil {
		err = guard(func() error {
			for _, number := range slices.Sorted(maps.Keys(open)) {
				open[number].finish()
			}
			notes = host.allNotes()
			return nil
		})
	}
	if err == nil {
		var doubtful bool
		if doubtful, err = s.save(tx); doubtful {
			s.doubtful = open
		}
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	if (s.failure == nil) != (err == nil) {
		wake.Signal(s.ailing)
	}
	if s.failure = err; err == nil || s.doubtful != nil {
		s.notes = notes
	}
	if errors.Is(err, ErrDamaged) || s.doubtful != nil {
		s.breakDown(s.db, err)
	}
	if err != nil {
		return results, err
	}
	tx.Show()
	s.changedPages.Add(int64(tx.Changed()))
	if s.db.Sparse() {
		wake.Signal(s.sparse)
	}
	for number, t := range open {
		s.partition(number).publish(t)
		for _, emptied := range t.emptied {
			s.emptied = append(s.emptied, emptiedLog{emptied, s.db.Written().Number()})
		}
		host.untidy = host.untidy || t.untidy
	}
	if host.untidy {
		wake.Signal(s.untidy)
	}
	return results, nil
}

// save makes a transaction durable. If it fails in doubt, nobody knows whether the commit is on the disk.
func (s *Store) save(tx *pages.Tx) (doubtful bool, err error) {
	if s.config.BeforeCommit != nil {
		if err := s.config.BeforeCommit(); err != nil {
			return false, err
		}
	}
	start := time.Now()
	if doubtful, err = tx.Commit(); time.Since(start) > slowCommit {
		s.rested = time.Now().Add(min(restShare*time.Since(start), longestRest))
	}
	if err == nil && s.config.AfterCommit != nil {
		err = s.config.AfterCommit()
		doubtful = err != nil
	}
	if err == nil {
		s.noteCommit(s.db.Written().Number())
	}
	return doubtful, err
}

func (p *partition) publish(t *Tx) {
	p.state, p.sum, p.total = t.state, t.sum, t.total
	if t.copied && !t.tidies {
		p.copied = time.Now()
	}
	if p.thawed.epoch != p.state.Config.Epoch {
		p.thawed = thawed{}
	}
	if t.stateChanged {
		close(p.changed)
		p.changed = make(chan struct{})
	}
}
