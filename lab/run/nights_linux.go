package run

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/lab/workload"
)

// playEarlierNights lets the nodes learn the laptops' habits as they would in life, before any data is loaded.
func (l *Lab) playEarlierNights(ctx context.Context) error {
	if l.opts.KnownHabits {
		return l.awaitSeats(ctx)
	}
	if l.opts.Nights == 0 {
		return nil
	}
	l.Net.Shape(true)
	defer l.Net.Shape(false)
	err := l.Urgently(func() error { return l.PlayNights(ctx, l.opts.Nights, l.opts.Day) })
	if err != nil {
		return err
	}
	if err := l.restoreDays(); err != nil {
		return err
	}
	if err := l.AwaitReady(ctx, l.InState(Awake)); err != nil {
		return err
	}
	return l.group.Barrier(ctx)
}

// shortensDays reports whether earlier nights are yet to be played, in days that are not the workload's.
func (l *Lab) shortensDays() bool { return l.opts.Nights > 0 && l.opts.Day > 0 && l.nights == 0 }

// restoreDays gives the laptops the workload's timers, after nights that were shortened. That takes a new process.
func (l *Lab) restoreDays() error {
	k, ours := l.system.(keyroute)
	if !ours || l.opts.Day == 0 {
		return nil
	}
	return Each(l.InState(Awake), 16, func(n *Node) error {
		if n.Role != workload.Laptop {
			return nil
		}
		settings, err := k.settings(n.Index)
		if err != nil {
			return err
		}
		path := filepath.Join(n.Dir, "config.json")
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		var file object // and not a config.Config, whose fields another release may not know
		if err := json.Unmarshal(data, &file); err != nil {
			return err
		}
		file["timers"] = settings["timers"]
		data, _ = json.Marshal(file) // it came from JSON
		if err := safefile.Write(path, data, 0o600); err != nil {
			return err
		}
		return n.Restart(workload.Crash)
	})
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
