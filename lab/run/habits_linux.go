package run

import (
	"context"
	"encoding/json"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/roster/habit"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/lab/shard"
	"keyroute.example/keyroute/lab/workload"
)

const (
	// knownNights is how many nights a planted diary has seen.
	knownNights = 3
	// The index is at rest once fewer than restingEpochs begin in restPoll, of all its partitions.
	restPoll, restingEpochs = 15 * time.Second, 20
	restTimeout             = 3 * time.Minute
)

// plantDiary gives a laptop the diary that its habit would have written. The node counts the time until its start
// as an absence, so that must follow at once.
func (l *Lab) plantDiary(n *Node) error {
	if !l.opts.KnownHabits || n.Role != workload.Laptop {
		return nil
	}
	file := struct {
		habit.Diary
		Saved time.Time `json:"saved"`
	}{habit.Diary{Lapses: knownNights}, time.Now()}
	if slices.Contains(l.Plan.Tireless(), n.Index) {
		file.Diary = habit.Diary{Streak: knownNights}
	}
	data, err := json.Marshal(file)
	if err != nil {
		return err
	}
	return safefile.WriteChecked(filepath.Join(n.Dir, "habit.json"), data)
}

// awaitSeats gives the index the day in which it would follow the habits that it has learnt.
func (l *Lab) awaitSeats(ctx context.Context) error {
	type poll struct {
		Epochs int64
		GiveUp bool
	}
	until, last := time.Now().Add(restTimeout), l.epochs(ctx)
	for {
		err := sleep(ctx, restPoll)
		if err != nil {
			return err
		}
		now := l.epochs(ctx)
		polls, err := shard.Gather(ctx, l.group, poll{now - last, time.Now().After(until)})
		if err != nil {
			return err
		}
		last = now
		var all poll
		for _, p := range polls {
			all = poll{all.Epochs + p.Epochs, all.GiveUp || p.GiveUp}
		}
		l.Logf("%d epochs have begun in %v", all.Epochs, restPoll)
		if all.Epochs < restingEpochs || all.GiveUp {
			return nil
		}
	}
}

// epochs counts those that this machine's laptops have begun.
func (l *Lab) epochs(ctx context.Context) int64 {
	var begun atomic.Int64
	_ = Each(l.laptops(), 16, func(n *Node) error {
		m, _ := n.Scrape(ctx) // a host that is down fails the preload that follows
		for _, count := range m.By("keyroute_index_epochs_total", "reason") {
			begun.Add(int64(count))
		}
		return nil
	})
	return begun.Load()
}
