package verdict

import (
	"time"

	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// A closed laptop stirs now and then with its network up, for too short a time to serve anyone. So a host
	// gives no sign of life until it has been awake for stirTicks, or for longestStir if that is less.
	stirTicks, longestStir = beatTicks, 5 * time.Minute
	// leastSleep is the shortest pause that counts as a sleep.
	leastSleep = 2 * time.Second
	// resignAfter is how long a disk is sick before its copies are made elsewhere. Waiting costs little beside
	// the hours that copying takes, and spares the cooperative a disk's hiccups.
	resignAfter = 15 * time.Second
)

// fit reports whether this host may give a sign of life.
func (c *Court) fit() bool { return c.vigil.left() == 0 && !c.sick() }

func (c *Court) sick() bool { return c.cfg.Sick != nil && c.cfg.Sick() }

// mindSickness signs the verdict on this host once that is due, and returns when to look again.
func (c *Court) mindSickness(since *time.Time) time.Duration {
	if since.IsZero() {
		*since = time.Now()
	}
	if left := resignAfter - time.Since(*since); left > 0 {
		return left
	}
	cooperative := c.cfg.Roster.Current().Cooperative()
	c.mu.Lock()
	if old := c.ledger[c.self]; !old.gone() {
		c.own = newBeat(c.cfg.Secret, cooperative, max(c.own.Number, old.Beat.Number)+1)
		signature := c.cfg.Secret.Sign(silencePurpose, c.own.statement(cooperative))
		c.ledger[c.self], c.dirty = record{Beat: c.own, Testimonies: []testimony{{Monitor: c.self, Signature: signature}}}, true
	}
	// It is told again and again, as gossip misses a few hosts and this one has no beats to carry the news.
	c.news = append(c.news, c.ledger[c.self])
	c.mu.Unlock()
	wake.Signal(c.hasNews)
	return min(time.Since(*since), c.tick())
}

// vigil measures how long this host has been awake without a break. Starting counts as long enough.
type vigil struct {
	needed time.Duration
	watch  *clock.Watch
}

func newVigil(wall clock.Wall, needed time.Duration) vigil {
	look := max(needed, leastSleep) / 4
	return vigil{needed, wall.Watch(clock.Breaks{Look: look, Pause: look + leastSleep, Sleep: leastSleep})}
}

// left is how much longer the host must stay awake.
func (v vigil) left() time.Duration {
	resumed := v.watch.Resumed()
	if resumed.IsZero() {
		return 0
	}
	return max(v.needed-resumed.Awake(), 0)
}
