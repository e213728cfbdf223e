package read

import (
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/mesh"
)

const (
	// detourSlack is how much later than offered a detour may end without counting as late.
	detourSlack = 200 * time.Millisecond
	// The share of late detours is a mean over about lateMemory of them. Above lateShare, a gateway
	// starts only as many at once as the share on time earns of detourSlots, and at least one.
	lateMemory, lateShare, detourSlots = 6, 0.4, 4
	// One each is too many where relays are few, so a late detour is then followed by a rest of
	// restFactor times its lateness, up to longestRest.
	restFactor, longestRest = 2, 5 * time.Second
	// overloadMemory is how long a source's word that it is overloaded counts as proof that this gateway
	// is not alone. Without that, late detours may be its own slow line.
	overloadMemory = 10 * time.Second
)

// isDetour reports whether bulk data on a path crosses the uplinks of other homes than its sender's.
func isDetour(p mesh.Path) bool {
	return p.Kind == mesh.Relayed || p.Kind < mesh.Direct && (p.Best == mesh.Relayed || p.Best == mesh.Routed)
}

// detours limits a gateway's pulls through other homes while those have queues, which no offer states.
type detours struct {
	mu         sync.Mutex
	running    []*detour
	delivered  int64 // bytes of all this gateway's pulls
	late       float64
	restUntil  time.Time
	overloadAt time.Time
}

type detour struct {
	due       time.Time
	delivered int64 // when it began
	judged    bool
}

// begin records a pull that should be whole by due. The result is for end, and nil unless it is a detour.
func (d *detours) begin(path mesh.Path, due time.Time) *detour {
	if !isDetour(path) {
		return nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	u := &detour{due: due.Add(detourSlack), delivered: d.delivered}
	d.running = append(d.running, u)
	return u
}

// end records the end of any pull, and how many good bytes it brought.
func (d *detours) end(u *detour, bytes int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if u != nil {
		now := time.Now()
		if late := d.lateness(u, now); late > 0 {
			d.judge(u, true)
			d.restUntil = latest(d.restUntil, now.Add(min(restFactor*late, longestRest)))
		} else if bytes > 0 {
			d.judge(u, false)
		}
		d.running = slices.DeleteFunc(d.running, func(other *detour) bool { return other == u })
	}
	d.delivered += int64(bytes)
}

// lateness leaves out the time that this gateway's other pulls may have taken from a shared relay.
func (d *detours) lateness(u *detour, now time.Time) time.Duration {
	return now.Sub(u.due) - time.Duration(d.delivered-u.delivered)*block.UsualByteTime
}

func (d *detours) judge(u *detour, late bool) {
	if !u.judged {
		u.judged = true
		d.late += (float64(boolInt(late)) - d.late) / lateMemory
	}
}

// full reports whether a new read should do without a detour. Those still running count as soon as they
// are late, since in a collapse none ends for many seconds.
func (d *detours) full(now time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, u := range d.running {
		if d.lateness(u, now) > 0 {
			d.judge(u, true)
		}
	}
	return d.late > lateShare && (float64(len(d.running)) >= max(1, (1-d.late)*detourSlots) || now.Before(d.restUntil))
}

// heardOverload records that a source has called itself overloaded.
func (d *detours) heardOverload(now time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.overloadAt = now
}

func (d *detours) amidOverload(now time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return now.Sub(d.overloadAt) < overloadMemory
}
