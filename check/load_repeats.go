//go:build linux

package main

// A load in which any write may meet any other, name its object in any way, and be repeated after anything.

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
)

// These buckets never change their versioning. The vaults have it on.
var (
	plainBucket     = switchedPrefix + marker + "-plain"
	suspendedBucket = switchedPrefix + marker + "-suspended"
)

// subject is one new key, for few enough requests that every order can be tried.
type subject struct {
	*Load
	bucket, key string
	locks       bool
	made        *Record // the acknowledged writes of its versions

	mu      sync.Mutex
	upsets  []func() // each takes away something that a write under way was made from
	largest int      // the size of its largest contents
}

// newSubject writes the key's first version, and returns nil if that fails.
func (l *Load) newSubject(bucket string) *subject {
	s := &subject{Load: l, bucket: bucket, key: fmt.Sprint(marker, next(), ".txt"), locks: !switched(bucket)}
	s.largest = 20_000
	first := l.owner().store(bucket, s.key, s.newContent(), 0)
	if !first.ok() {
		return nil
	}
	s.made = &Record{ops: []*Op{first}}
	return s
}

func (s *subject) newContent() content {
	what, _ := newContent(pick(24, 500, s.largest))
	return what
}

// recent picks a version that was acknowledged, most often the last.
func (s *subject) recent() *Op {
	known := s.made.all()
	return known[len(known)-1-skewed(len(known))]
}

// change makes one write of any kind.
func (s *subject) change(g *Client) {
	target := s.recent()
	id := pick("", target.Version, target.Version, nullVersion)
	match := int64(ifPresent)
	if target.Content > 0 {
		match = pick(target.Content, target.Content, target.Content, ifPresent)
	}
	ifMatch := pick(0, match, match)
	condition := pick(0, 0, match, match, ifAbsent)
	var o *Op
	switch x := rand.IntN(20); {
	case x < 3:
		o = g.store(s.bucket, s.key, s.newContent(), condition)
	case x < 5:
		o = g.store(s.bucket, s.key, s.contentLike(target), condition)
	case x < 8 && target.Content > 0:
		o = g.storeCopy(target, id, s.bucket, s.key, condition)
	case x < 11:
		o = s.copyFromElsewhere(g, condition)
	case x < 13:
		o = s.complete(g, condition)
	case x < 16:
		o = g.remove(s.bucket, s.key, id, ifMatch)
	case x < 18:
		o = g.removeInBatch(s.bucket, s.key, id, ifMatch)
	case x < 19 && s.locks && target.Content > 0:
		o = g.setLock(s.named(id), pick(governance, holdOn, holdOff))
	default:
		o = g.setTag(s.named(id))
	}
	if o.ok() && addsVersion(o) && o.Version != "" {
		s.made.add(o)
	}
}

func (s *subject) named(id string) *Op { return &Op{Bucket: s.bucket, Key: s.key, Version: id} }

// contentLike gives a version's own bytes again, as a lock file has, if a PUT of them would have the same ETag.
func (s *subject) contentLike(made *Op) content {
	tag := etagFor(made.Content)
	what, known := contentOf(tag)
	if !known || strings.Contains(tag, "-") {
		return s.newContent()
	}
	return what
}

// copyFromElsewhere stores a source in the subject's bucket or in a new one, and copies it.
func (s *subject) copyFromElsewhere(g *Client, condition int64) *Op {
	owner := s.owner()
	bucket := s.bucket
	if g.owns() && rand.IntN(2) == 0 {
		bucket = fmt.Sprint(lifePrefix, switchedPrefix, marker, next())
		if o := owner.makeBucket(bucket); !o.ok() {
			return o
		}
		if rand.IntN(2) == 0 {
			owner.setVersioning(bucket, "Enabled")
		}
	}
	source := owner.store(bucket, fmt.Sprint(marker, next(), ".txt"), s.newContent(), 0)
	if !source.ok() {
		return source
	}
	s.mayUpset(func() {
		owner.remove(bucket, source.Key, pick("", source.Version, source.Version), 0)
		if bucket != s.bucket && rand.IntN(2) == 0 {
			owner.deleteBucket(bucket)
		}
	})
	return g.storeCopy(source, pick("", source.Version), s.bucket, s.key, condition)
}

func (s *subject) complete(g *Client, condition int64) *Op {
	what := s.newContent()
	o := &Op{Kind: "V-PUT", How: byComplete, Bucket: s.bucket, Key: s.key, Write: next(), Content: what.id, If: condition}
	q, failed := g.stage(s.bucket, s.key, o.Write, what)
	if failed != nil {
		return failed
	}
	s.mayUpset(func() {
		s.owner().send(&Op{Bucket: s.bucket, Key: s.key}, request{method: "DELETE", query: q.query})
	})
	return g.addVersion(o, withCondition(q, condition))
}

func (s *subject) mayUpset(upset func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.upsets = append(s.upsets, upset)
}

// look reads all that the key shows.
func (s *subject) look() {
	s.owner().getCurrent(s.bucket, s.key)
	s.owner().listVersions(s.bucket, s.key)
	if id := pick("", nullVersion, s.recent().Version); rand.IntN(2) == 0 {
		s.owner().getTag(s.named(id))
	} else if id != "" {
		s.owner().getVersion(s.named(id))
	}
}

// duel starts a few writes within milliseconds of each other, and looks at what they have left.
func (s *subject) duel() {
	for range 3 {
		atOnce(pick(2, 2, 3), func(int) {
			sleep(0.008 * rand.Float64())
			g := s.owner()
			s.change(pick(g, g, g.sdk(nil)))
		})
		s.look()
	}
}

// repeatAfter loses the answer to one write. The event, and perhaps other writes, come before its repeat.
func (s *subject) repeatAfter(g *Client, event func()) {
	for range rand.IntN(3) {
		s.change(s.owner())
	}
	s.upsets = nil
	sdk := g.sdk(func() {
		for _, upset := range slices.Clone(s.upsets) {
			if rand.IntN(3) > 0 {
				upset()
			}
		}
		for range rand.IntN(3) {
			s.change(s.owner())
		}
		event()
		if rand.IntN(2) == 0 {
			s.look()
		}
	})
	if x := rand.IntN(8); x == 0 {
		sdk.heldUp = true
	} else if x < 3 && g.owns() {
		sdk.next = s.owner()
	}
	s.change(sdk)
	s.look()
}

func (s *subject) play() {
	if s == nil {
		return
	}
	if rand.IntN(2) == 0 {
		s.duel()
	} else {
		s.repeatAfter(s.owner(), func() {})
	}
}

// stockSubjects makes the buckets that repeats needs beside the vaults.
func (c *Coop) stockSubjects() {
	for _, b := range []string{plainBucket, suspendedBucket} {
		c.need("a bucket is made", 90, func() bool {
			o := c.owners[0].makeBucket(b)
			return o.ok() || o.Status == 409
		})
	}
	c.insist(func() *Op { return c.owners[0].setVersioning(suspendedBucket, "Suspended") })
}

// lastingBucket has versioning off, suspended or on. No guest has it, so its copies keep their ETags.
func lastingBucket() string { return pick(plainBucket, suspendedBucket, suspendedBucket, vaults[1]) }

// repeats starts that load.
func (l *Load) repeats(think float64) {
	l.repeat(8, think, func() { l.newSubject(lastingBucket()).play() })
	l.repeat(2, think, l.repeatAcrossSwitches)
}

// repeatAcrossSwitches takes a new bucket's keys through changes of its versioning, so that null versions lie among
// others. In the end the bucket gets locks, which its null versions must obey too.
func (l *Load) repeatAcrossSwitches() {
	bucket := fmt.Sprint(switchedPrefix, marker, next())
	if !l.owner().makeBucket(bucket).ok() {
		return
	}
	var subjects []*subject
	for _, status := range []string{"Enabled", "Suspended", "Enabled"} {
		var switching sync.Once
		flip := func() { switching.Do(func() { l.owner().setVersioning(bucket, status) }) }
		older := subjects
		subjects = slices.DeleteFunc([]*subject{l.newSubject(bucket), l.newSubject(bucket)}, isNil)
		parallel(subjects, 2, func(s *subject) { s.repeatAfter(l.owner(), flip) })
		flip()
		parallel(older, 2, (*subject).play)
	}
	const locks = "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled></ObjectLockConfiguration>"
	locked := l.owner().configure(bucket, "object-lock", locks).ok()
	for _, s := range subjects {
		s.locks = locked
		s.play()
	}
}

func isNil(s *subject) bool { return s == nil }

// repeatAround has many writes lose their answers, lets one event befall them all, and then has them repeated.
func (l *Load) repeatAround(event func(), largest int, who func() (g *Client, bucket string)) {
	const writes = 48
	var sent sync.WaitGroup
	sent.Add(writes)
	happen := sync.OnceFunc(event)
	atOnce(writes, func(int) {
		arrive := sync.OnceFunc(sent.Done)
		defer arrive()
		sleep(3 * rand.Float64())
		g, bucket := who()
		if s := l.newSubject(bucket); s != nil {
			s.largest = largest
			s.repeatAfter(g, func() {
				arrive()
				sent.Wait()
				happen()
			})
		}
	})
}
