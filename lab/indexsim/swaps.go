package indexsim

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"keyroute.example/keyroute/internal/index"
)

// swappers are the gateways that make only conditional writes, beside the others' plain ones.
const swappers = 3

// counterKey is the one key that has no plain writes, so that long chains of conditional ones form.
const counterKey = keys

var errUnmet = errors.New("the key does not have the expected value")

// keepSwapping reads a hot key, and replaces what it has read.
func (c *client) keepSwapping(end time.Time) {
	for ; time.Now().Before(end); time.Sleep(upTo(c.random, 600*time.Millisecond)) {
		limit := pick(c.random, []time.Duration{upTo(c.random, 600*time.Millisecond), 3 * time.Second, 12 * time.Second})
		ctx, cancel := context.WithTimeout(c.t.Context(), limit)
		key := pick(c.random, []int{counterKey, c.random.IntN(hotKeys)})
		if seen, err := c.get(ctx, key); err == nil {
			c.swap(ctx, key, value(seen.Record.Entry))
		}
		cancel()
	}
}

// swap counts as a read if it is refused. So nothing explains a read that returns its value all the same.
func (c *client) swap(ctx context.Context, key int, expected uint64) {
	call, began, v := c.tick(), time.Now(), c.newValue()
	var seen uint64
	next := func(reserved index.Reservation) (index.Record, uint64, error) {
		seen = value(reserved.Current.Record.Entry)
		if seen != expected && !reserved.Repeats {
			return index.Record{}, 0, errUnmet
		}
		entry := index.Entry{Name: name(key), Stamp: reserved.Stamp, Summary: binary.AppendUvarint(nil, v)}
		r := index.Record{Entry: entry}
		r.Fleeting = v%2 == 0 && key != counterKey
		return r, reserved.Generation, nil
	}
	c.gateway.Forget()
	_, err := c.gateway.Update(ctx, c.c.Bucket, name(key), index.Edit{Next: next})
	// Only a conditional write may end in doubt. Like one that had no quorum, it may or may not have taken effect.
	if errors.Is(err, index.ErrInDoubt) {
		err = index.ErrOvertaken
	}
	if errors.Is(err, errUnmet) {
		c.note(call, nil, access{key: key, value: seen})
	} else {
		c.note(call, err, access{key: key, write: true, value: v, swap: true, expected: expected, failed: err != nil})
	}
	c.noteAttempt(v, attempt{call: call, began: began, ended: time.Now(), unmet: errors.Is(err, errUnmet), swapped: err == nil})
}

// resume carries on a plain write that a conditional one has barred, as package bucket does.
func (c *client) resume(ctx context.Context, r index.Record, generation uint64, barred *index.Barred) (index.Record, error) {
	next := func(reserved index.Reservation) (index.Record, uint64, error) {
		r.Entry.Stamp = reserved.Stamp
		return r, generation, nil
	}
	result, err := c.gateway.Update(ctx, c.c.Bucket, r.Entry.Name, index.Edit{Resumes: barred, Next: next})
	stamp := result.Stamp
	r.Entry.Stamp = stamp
	return r, err
}

// checkLine fails if the counter's history shows a write that was refused, or hides one that was not.
func (l *load) checkLine(versions []index.Version) {
	var line index.Line
	shown := map[uint64]bool{}
	for _, v := range versions {
		passedOver := line.PassedOver(v.Record)
		shown[value(v.Record.Entry)] = shown[value(v.Record.Entry)] || !passedOver
	}
	for v, isShown := range shown {
		if a := l.attempts[v]; isShown && a.unmet || !isShown && a.swapped {
			l.t.Errorf("value %d was refused: %v, and the history shows it: %v", v, a.unmet, isShown)
		}
	}
}

// countSwaps returns how many conditional writes were stored, and how many refused.
func (l *load) countSwaps() (swapped, unmet int) {
	for _, a := range l.attempts {
		if a.swapped {
			swapped++
		} else if a.unmet {
			unmet++
		}
	}
	return swapped, unmet
}
