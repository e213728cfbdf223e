package indexsim

// The past is checked against each write that is not fleeting, and that was acknowledged or read. It was replaced no
// earlier than it was last known to be current. So for index.Retention generations from then, the history must have it,
// and its upload must not be garbage.

import (
	"time"

	"keyroute.example/keyroute/internal/index"
)

// effect is a write that has taken effect.
type effect struct {
	record     index.Record
	known      int64  // the tick from which that was known
	first      uint64 // a generation that is no later than that of its write
	generation uint64 // and one that is no later than that in which it was replaced
}

// attempt is when a write began and ended, on the load's clock and on the seats'.
type attempt struct {
	call           int64
	began, ended   time.Time
	swapped, unmet bool // the answer to a conditional write
}

// noteEffect takes a record that a write or a read has just returned, a generation in which it was not yet replaced, and its age then.
func (l *load) noteEffect(r index.Record, generation, age uint64) {
	now := l.tick()
	l.mu.Lock()
	defer l.mu.Unlock()
	if r.Entry.Stamp.IsZero() || r.Fleeting {
		return
	}
	e, met := l.effects[value(r.Entry)]
	if !met {
		e = effect{record: r, known: now, first: generation - age}
	}
	e.generation = max(e.generation, generation)
	l.effects[value(r.Entry)] = e
}

func (l *load) noteAttempt(value uint64, a attempt) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.attempts[value] = a
}

// mustStay reports whether the seats must still have it in a generation. A tombstone that is current may expire sooner.
func (e effect) mustStay(generation uint64) bool {
	return generation <= e.generation+index.Retention && !e.record.Entry.Deleted
}

// auditPast needs the clients to have stopped. It returns how many kept records it has found.
func (c *client) auditPast() (kept int) {
	found := map[uint64]bool{}
	var counter []index.Version
	err := c.gateway.History(c.t.Context(), c.c.Bucket, index.HistoryQuery{}, func(versions []index.Version) error {
		for _, v := range versions {
			found[value(v.Record.Entry)] = true
			c.checkProvenance(v.Record)
			if v.Record.Entry.Name == name(counterKey) {
				counter = append(counter, v)
			}
			if !v.Current {
				kept++
			}
		}
		return nil
	})
	if err != nil {
		c.t.Errorf("the history after the faults ended: %v", err)
		return 0
	}
	c.checkLine(counter)
	now := c.c.Latest().Generation
	for v, e := range c.effects {
		if e.mustStay(now) && !found[v] {
			c.t.Errorf("value %d was current in generation %d, and has left the history by %d", v, e.generation, now)
		}
	}
	return kept
}

// checkProvenance fails a record that is dated outside its write, or that passes off an earlier effect as a failed write.
func (l *load) checkProvenance(r index.Record) {
	a, ours := l.attempts[value(r.Entry)]
	if !ours {
		return
	}
	if r.Taken < a.began.UnixMilli() || r.Taken > a.ended.UnixMilli() {
		l.t.Errorf("value %d was written from %v to %v, and is dated %v", value(r.Entry), a.began, a.ended, time.UnixMilli(r.Taken))
	}
	for v, e := range l.effects {
		earlier := e.record.Entry
		between := r.Parent.Compare(earlier.Stamp) < 0 && earlier.Stamp.Compare(r.Entry.Stamp) < 0
		if earlier.Name == r.Entry.Name && e.known < a.call && between && !l.expiredSince(e, a) {
			l.t.Errorf("value %d hides value %d, which had taken effect before it began", value(r.Entry), v)
		}
	}
}

// expiredSince reports whether so long lies between an effect and a write that a deletion can have come and expired.
func (l *load) expiredSince(e effect, a attempt) bool {
	return l.generationAfter(a.call) >= e.first+index.Retention
}

// checkCollection fails if an upload was called garbage while a record that names it had to be kept.
func (l *load) checkCollection() {
	for v, e := range l.effects {
		for _, id := range e.record.Uploads {
			if at := l.collected[id]; at != 0 && e.mustStay(l.generationAfter(at)) {
				l.t.Errorf("value %d was current in generation %d, and its upload garbage by %d", v, e.generation, l.generationAfter(at))
			}
		}
	}
}
