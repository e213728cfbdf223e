package spare

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/internal/statefile"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// poolSize bounds the hosts that share a budget, and so one tally's work and the harm of a false one.
	poolSize = 320
	// A new tally waits to hear from every host of its pool that is awake, but no longer than quorumPatience.
	quorumPatience = time.Minute
	// Hosts hear nothing of a delete. So once writes have added one countShare to the pool, and then paused
	// for quietTime, its sponsors ask the index what is still live. They also do so in their routine.
	countShare, quietTime = 100, 6 * time.Second
	// saveEvery bounds what a crash makes a tally forget.
	saveEvery = 10 * time.Minute
	// No one host's report counts for more reads than maxReads, or more budget than maxShare times its bytes.
	maxReads, maxShare = 1 << 32, placement.Spares
	// lavishShare is the further budget for each byte of small uploads on an empty disk. A ration leaves some unspent.
	lavishShare = placement.MostSpares + 1
)

var errBadReport = errors.New("the report is not of a disk that size")

// poolOf is the pool that a host is in.
func poolOf(view roster.View, host identity.Key) uint16 {
	return binary.BigEndian.Uint16(host[len(host)-4:]) % uint16(pools(view))
}

func pools(view roster.View) int { return 1 + len(view.Hosts())/poolSize }

// tallier is the host that keeps the tally of another's pool. While it sleeps, the pool's spare copies stay as they are.
func (c Config) tallier(of identity.Key) identity.Key {
	view, gone := c.Roster.Current(), c.Repair.Gone()
	hosts := slices.DeleteFunc(slices.Clone(view.Hosts()), func(host roster.Device) bool { return gone[host.Key] || host.Retiring })
	if len(hosts) == 0 {
		return of
	}
	return layout.Closest(binary.BigEndian.AppendUint16([]byte("spare tally"), poolOf(view, of)), hosts).Key
}

// tally adds up its pool's reports, and keeps a ration that they can afford together. A budget for each host
// alone would be wasted on those that happen to hold large objects, and fall short on the rest.
type tally struct {
	Config
	wake chan struct{}

	mu sync.Mutex
	tallyFile
	total   placement.Stock
	changed bool // total has, since the ration was worked out
	// makeshift means that the ration was made for only some of a round's reports. It must not stand just because it spends enough.
	makeshift bool
	began     time.Time // of the wait for a first round of reports
	grown     int64     // bytes written since the last count
	grewAt    time.Time
	saved     time.Time
	unsaved   bool
}

// tallyFile is kept on disk, as a sleeper's stock could not be asked for again.
type tallyFile struct {
	Ration   placement.Ration          `cbor:"1,keyasint"`
	Accounts map[identity.Key]*account `cbor:"2,keyasint,omitempty"`
	Complete bool                      `cbor:"3,keyasint,omitempty"` // the first round of reports is in
	Count    uint32                    `cbor:"4,keyasint,omitempty"` // as in allotment
}

type account struct {
	Stock placement.Stock  `cbor:"1,keyasint"`
	Told  placement.Ration `cbor:"2,keyasint"`
	Count uint32           `cbor:"3,keyasint,omitempty"` // that it was told
	owed  bool             // it has yet to hear of a count, or of a ration that gives its stock other copies
}

func newTally(cfg Config) *tally {
	t := &tally{Config: cfg, wake: make(chan struct{}, 1), saved: time.Now()}
	var file tallyFile
	if statefile.Recall(cfg.Log, t.path(), &file) == statefile.Present {
		t.Ration, t.Complete, t.Count = file.Ration, file.Complete, file.Count
	}
	t.Accounts = map[identity.Key]*account{}
	for host, a := range file.Accounts {
		if a != nil && t.plausible(host, a.Stock) {
			t.Accounts[host] = a
			t.total.Add(a.Stock, 1)
		}
	}
	reportMethod.Handle(cfg.Endpoint, t.serveReport)
	return t
}

func (t *tally) path() string { return filepath.Join(t.Dir, "tally.v1") }

func (t *tally) plausible(host identity.Key, stock placement.Stock) bool {
	device, _ := t.Roster.Current().Device(host)
	var sum int64
	for cell, bytes := range stock.Bytes {
		if cell >= placement.Kinds*placement.Lots || bytes < 0 || bytes > 2*device.Capacity-sum {
			return false
		}
		sum += bytes
	}
	for kind, reads := range stock.Reads {
		if kind >= placement.Kinds || reads < 0 || reads > maxReads {
			return false
		}
	}
	if stock.Striped < 0 || stock.Striped > 2*device.Capacity || stock.Lavish < 0 || stock.Lavish/lavishShare > sum {
		return false
	}
	return stock.Budget >= 0 && stock.Budget/maxShare <= sum+stock.Striped
}

func (t *tally) serveReport(_ context.Context, from identity.Key, stock placement.Stock) (allotment, error) {
	if t.tallier(from) != t.Endpoint.Self() {
		return allotment{}, errNotNow
	}
	if !t.plausible(from, stock) {
		return allotment{}, errBadReport
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	defer wake.Signal(t.wake)
	if len(t.Accounts) == 0 {
		t.began = time.Now()
	}
	grown := total(stock)
	if old := t.Accounts[from]; old != nil {
		t.total.Add(old.Stock, -1)
		grown -= total(old.Stock)
	}
	if grown > 0 {
		t.grown, t.grewAt = t.grown+grown, time.Now()
	}
	a := &account{Stock: stock}
	t.Accounts[from], t.changed, t.unsaved = a, true, true
	t.total.Add(stock, 1)
	if !t.Complete && len(stock.Bytes) > 0 {
		a.owed = true
		return allotment{}, errNotNow
	}
	t.curb()
	a.Told, a.Count = t.Ration, t.Count
	return allotment{t.Ration, t.Count}, nil
}

// curb keeps the ration within the budget while reports come in. It needs t.mu.
func (t *tally) curb() {
	if t.Ration.Spend(t.total) > t.total.Most() {
		t.reckon()
		t.changed, t.makeshift = true, true
	}
}

// reckon brings the ration up to date. It needs t.mu.
func (t *tally) reckon() {
	last := t.Ration
	if t.makeshift {
		last = placement.Ration{Boost: last.Boost}
	}
	t.changed, t.makeshift = false, false
	view := t.Roster.Current()
	next := last.Next(t.total, layout.Of(view).Homes())
	if next != t.Ration {
		t.Log.Debug("a new ration of spare copies", "budget", t.total.Budget, "steps", fmt.Sprint(next.Steps), "boost", fmt.Sprint(next.Boost))
	}
	t.Ration = next
	for _, a := range t.Accounts {
		a.owed = a.Count != t.Count && len(a.Stock.Bytes) > 0
		if a.Told != t.Ration {
			for cell := range a.Stock.Bytes {
				a.owed = a.owed || a.Told.Spares(cell) != t.Ration.Spares(cell)
			}
		}
	}
}

func (t *tally) run(ctx context.Context) {
	defer t.save()
	for pause := time.Duration(0); wake.After(ctx, gather); {
		wait := t.Routine
		if pause = retry.Next(pause); t.round() {
			pause = 0
		} else {
			wait = min(pause, quietTime)
		}
		if time.Since(t.saved) > saveEvery {
			t.save()
		}
		wake.AfterOr(ctx, wait, t.wake)
	}
}

// round closes the accounts that belong elsewhere, and asks the hosts whose ration is out of date to
// report. It reports whether there were none.
func (t *tally) round() (done bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.Accounts) == 0 {
		t.Complete, t.grown = false, 0
		return true
	}
	view, gone, tallied := t.Roster.Current(), t.Repair.Gone(), map[uint16]bool{}
	members, missing := map[identity.Key]bool{}, false
	for _, host := range view.Hosts() {
		pool := poolOf(view, host.Key)
		if _, known := tallied[pool]; !known {
			tallied[pool] = t.tallier(host.Key) == t.Endpoint.Self()
		}
		members[host.Key] = tallied[pool] && !gone[host.Key]
		if members[host.Key] && t.Accounts[host.Key] == nil && !t.Presence.Asleep(host.Key) {
			missing = true
			if !t.Complete {
				nudgeMethod.Notify(t.Endpoint, host.Key, struct{}{})
			}
		}
	}
	for host, a := range t.Accounts {
		if !members[host] {
			t.total.Add(a.Stock, -1)
			delete(t.Accounts, host)
			t.unsaved = true
		}
	}
	if t.Complete = t.Complete || !missing || time.Since(t.began) > quorumPatience; !t.Complete {
		return false
	}
	if t.countDue() && time.Since(t.grewAt) > quietTime {
		t.Count, t.grown, t.unsaved = t.Count+1, 0, true
	}
	t.reckon()
	done = !t.countDue()
	for host, a := range t.Accounts {
		if a.owed && !t.Presence.Asleep(host) {
			nudgeMethod.Notify(t.Endpoint, host, struct{}{})
			done = false
		}
	}
	return done
}

// countDue reports whether so much has been written that much may have been overwritten. It needs t.mu.
func (t *tally) countDue() bool { return t.grown > total(t.total)/countShare }

func (t *tally) pending() (n int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.countDue() {
		n++
	}
	for host, a := range t.Accounts {
		if t.changed || a.owed && !t.Presence.Asleep(host) {
			n++
		}
	}
	return n
}

func (t *tally) save() {
	t.mu.Lock()
	var raw []byte
	if t.unsaved {
		raw = codec.Marshal(t.tallyFile)
	}
	t.saved, t.unsaved = time.Now(), false
	t.mu.Unlock()
	if raw == nil {
		return
	}
	if err := safefile.WriteChecked(t.path(), raw); err != nil {
		t.Log.Warn("cannot save the tally of spare copies", "err", err)
	}
}
