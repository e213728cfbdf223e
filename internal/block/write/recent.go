package write

import (
	"context"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/fade"
)

// Most of a small object's wait is for first contacts, so a gateway's small objects share a volume.
const (
	// sharedBytes is how much they put in one. That still spreads a backup widely enough to restore from many uplinks.
	sharedBytes = 4 << 20
	// The holders' answers hold for answerLife. After that they are asked again, unless the writer is in haste.
	answerLife = 3 * time.Second
	// Over bulkPace small objects a second are one job, which waits for the line and not for any of them. Their queue
	// does not show that, as most of them are between two round trips.
	bulkPace = 32
)

// recent is the volume that small objects share. It is drawn at random like any other. Preferring hosts that the
// gateway already talks to would put everyone's small objects on the few that are easiest to reach.
type recent struct {
	mu       sync.Mutex
	choice   *choice
	bytes    int64
	renewing bool
	pace     fade.Sum // objects a second
}

func (r *recent) inBulk() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.pace.Value(time.Second) > bulkPace
}

// set records the result of a search that began from likely, unless the volume has been renewed since.
func (r *recent) set(ch, likely *choice) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if likely != nil && r.choice != nil && r.choice.volume != likely.volume {
		return
	}
	if r.choice == nil || r.choice.volume != ch.volume {
		r.bytes = 0
	}
	r.choice = ch
}

// join counts a small object into the shared volume. That is returned as current if it can be used as it is, and
// as likely if it must be chosen again. Once it has had its share, the next is sought while it still serves.
func (c *Writer) join(size int64) (current, likely *choice) {
	r := &c.recent
	r.mu.Lock()
	defer r.mu.Unlock()
	r.pace.Add(1, time.Second)
	if r.choice == nil || c.usable(r.choice) < len(r.choice.holders) {
		return nil, nil
	}
	if r.bytes += size; r.bytes >= sharedBytes && !r.renewing {
		r.renewing = true
		go c.renew(size)
	}
	if time.Since(r.choice.made) < answerLife {
		return r.choice, nil
	}
	return nil, r.choice
}

func (c *Writer) renew(size int64) {
	ctx, cancel := context.WithTimeout(context.Background(), chooseTimeout)
	defer cancel()
	next, err := c.choose(ctx, &lane{affinity: block.NewAffinity()}, nil, size, false)
	c.recent.mu.Lock()
	defer c.recent.mu.Unlock()
	c.recent.choice, c.recent.bytes, c.recent.renewing = next, 0, false
	if err != nil {
		c.cfg.Log.Debug("no volume for the next small objects", "err", err) // the next of them looks again
	}
}
