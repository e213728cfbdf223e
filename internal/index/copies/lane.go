package copies

import (
	"context"
	"time"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// lanePatience is how long a change of seats waits for a catch-up to end by itself.
	lanePatience = 300 * time.Millisecond
	// A standby that has gained streamWrites records pulls again after streamGap. Were it to wait for the next check,
	// it would be thousands of writes behind a bucket that is being filled, just when a seat needs it.
	streamWrites, streamGap = 32, 2 * time.Second
	// It stops once quietPulls together have brought fewer.
	quietPulls = 3
)

// enterLane waits until no other pull of the partition runs. A catch-up can take minutes, so a change of seats ends
// it. A later one resumes where it stopped.
func (pl *puller) enterLane(ctx context.Context) (_ context.Context, leave func(), _ error) {
	pl.mu.Lock()
	l := pl.lane(pl.source.Partition)
	pl.mu.Unlock()
	urgent := !pl.yields && pl.how.Class != pace.Copy
	for entered := false; !entered; {
		select {
		case l.copying <- struct{}{}:
			entered = true
		case <-time.After(lanePatience):
			pl.mu.Lock()
			if urgent && l.giveWay != nil {
				l.giveWay()
			}
			pl.mu.Unlock()
		case <-ctx.Done():
			return nil, nil, ctx.Err()
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	if pl.yields {
		pl.mu.Lock()
		l.giveWay = cancel
		pl.mu.Unlock()
	}
	return ctx, func() { cancel(); <-l.copying }, nil
}

// catchUp pulls for as long as each local.CopyTimeout brings many records.
func (pl *puller) catchUp(ctx context.Context) error {
	pl.yields = true
	for {
		before := pl.host.Store.Status(pl.source.Partition).Sum.Count
		limited, cancel := context.WithTimeout(ctx, local.CopyTimeout)
		err := pl.run(limited)
		timedOut := limited.Err() != nil && ctx.Err() == nil
		cancel()
		if !timedOut || pl.host.Store.Status(pl.source.Partition).Sum.Count < before+largePartition {
			return err
		}
	}
}

// keepUp has a standby go on pulling while writes stream in, if the pull that began at was has shown such a stream.
func (s *Copier) keepUp(was store.Status, gained func()) {
	p := was.Config.Partition
	streams := s.host.Store.Status(p).Sum.Count >= was.Sum.Count+streamWrites
	if !s.isStandby(was) || !streams || s.following[p].Swap(true) {
		return
	}
	s.host.Tasks.Go(func(ctx context.Context) {
		defer s.following[p].Store(false)
		// The growth counts whichever pull brought it. A check's may take half, and neither would then show a stream.
		for quiet := 0; quiet < quietPulls && wake.After(ctx, streamGap); quiet++ {
			st, seats := s.host.Store.Status(p), s.host.AwakeSeats(p)
			if len(seats) == 0 || !s.isStandby(st) {
				return
			}
			if st.Sum.Count >= was.Sum.Count+streamWrites {
				was, quiet = st, 0
			}
			s.CatchUp(seats[0], st, record.Sum{}, gained)
		}
	})
}

func (s *Copier) isStandby(st store.Status) bool {
	return !st.Config.Has(s.host.Self.Key) && !st.Config.Parked()
}
