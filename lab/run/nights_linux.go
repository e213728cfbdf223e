package run

import (
	"context"
	"time"
)

// playEarlierNights lets the nodes learn the laptops' habits as they would in life, before any data is loaded.
func (l *Lab) playEarlierNights(ctx context.Context) error {
	if l.opts.Nights == 0 {
		return nil
	}
	l.Net.Shape(true)
	defer l.Net.Shape(false)
	err := l.Urgently(func() error { return l.PlayNights(ctx, l.opts.Nights, l.opts.Day) })
	if err != nil {
		return err
	}
	if err := l.AwaitReady(ctx, l.InState(Awake)); err != nil {
		return err
	}
	return l.group.Barrier(ctx)
}

// PlayNights moves the lids through whole days of the workload's habits, and returns at nine in the evening with
// all of them open. A day is as long as the workload's, unless another length is given.
func (l *Lab) PlayNights(ctx context.Context, count int, day time.Duration) error {
	events, length, err := l.Plan.Nights(l.nights, count, day)
	if err != nil {
		return err
	}
	l.nights += count
	start, err := l.group.Agree(ctx, lead)
	if err != nil {
		return err
	}
	l.Logf("playing %d nights, which take %v", count, length)
	faults := l.newFaults(l.newWatch(start))
	defer faults.undo()
	if err := faults.play(ctx, events, start, length); err != nil {
		return err
	}
	return sleepUntil(ctx, start.Add(length))
}
