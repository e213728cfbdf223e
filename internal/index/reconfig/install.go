package reconfig

// A proposer merges the frozen records, and brings them to the next seats.

import (
	"cmp"
	"context"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/copies"
	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/reconfig/policy"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// vetOwnCopy sees to it that the other hosts may copy from this one, if it is an outside proposer or its disk has diverged.
func (pr *attempt) vetOwnCopy(ctx context.Context) error {
	old := pr.Config
	if old.Parked() || old.Has(pr.host.Self.Key) && !pr.Diverged {
		return nil
	}
	var disks []seat.Seat
	for _, v := range pr.reports.Voters(old) {
		if !v.Blank {
			disks = append(disks, v.Seat)
		}
	}
	_, err := pr.sound(ctx, disks)
	return err
}

// sound returns the sources whose records count, and leaves this host with no others. If it has diverged and its own do not
// count, the change falls to those sources. If none of them can propose, it takes their records as an outside proposer does.
func (pr *attempt) sound(ctx context.Context, sources []seat.Seat) ([]seat.Seat, error) {
	old, self := pr.Config, pr.host.Self
	if !pr.Diverged {
		sound := old.Sound(sources, pr.reports)
		if old.Has(self.Key) {
			return sound, nil
		}
		return sound, pr.align(ctx, sound)
	}
	if !slices.Contains(sources, self) {
		sources = append(slices.Clone(sources), self)
	}
	if _, reported := pr.reports[self.Key]; !reported {
		return nil, policy.ErrDeferred
	}
	sound := old.Sound(sources, pr.reports)
	proposes := func(s seat.Seat) bool { return pr.host.Ranking.Admitted(s.Key) && !pr.reports[s.Key].Ailing }
	switch {
	case slices.Contains(sound, self):
		return sound, nil
	case len(sound) == 0 || slices.ContainsFunc(sound, proposes):
		return nil, policy.ErrDeferred
	}
	return sound, pr.align(ctx, sound)
}

// align makes this host's copy equal to a source's, as it may hold writes that the partition has forgotten.
func (pr *attempt) align(ctx context.Context, sources []seat.Seat) error {
	old := pr.Config
	own := pr.host.Store.Status(old.Partition).Sum
	equal := slices.ContainsFunc(sources, func(s seat.Seat) bool { return pr.reports[s.Key].Sum == own })
	if len(sources) == 0 || equal {
		return nil
	}
	from := wire.Source{Partition: old.Partition, Epoch: old.Epoch, Boot: sources[0].Boot}
	return pr.copier.Pull(ctx, sources[0].Key, from, copies.Mirror, pace.Index)
}

// gather merges the sources' records into this host's.
func (pr *attempt) gather(ctx context.Context, sources []seat.Seat) error {
	old := pr.Config
	read := []record.Sum{pr.host.Store.Status(old.Partition).Sum} // a source with one of these digests has nothing new
	var differing []seat.Seat
	for _, source := range sources {
		theirs := pr.reports[source.Key].Sum
		if source.Key != pr.host.Self.Key && !slices.Contains(read, theirs) {
			differing = append(differing, source)
			read = append(read, theirs)
		}
	}
	if len(differing) == 0 {
		return nil
	}
	failures, err := pr.copier.GatherAll(ctx, differing, wire.Source{Partition: old.Partition, Epoch: old.Epoch})
	for i, failure := range failures {
		if failure != nil {
			pr.blame(differing[i].Key)
		}
	}
	return cmp.Or(err, cmp.Or(failures...))
}

// install brings this host's records to the planned hosts, and returns those that then hold them.
func (pr *attempt) install(ctx context.Context, planned []seat.Seat) ([]seat.Seat, error) {
	old := pr.Config
	merged := pr.host.Store.Status(old.Partition)
	if merged.Config.Epoch != old.Epoch {
		return nil, local.ErrSuperseded
	}
	if err := pr.voter.markInstalled(old.Partition, old.Epoch); err != nil {
		return nil, err
	}
	if err := pr.noteEarly(); err != nil {
		return nil, err
	}
	// A marked host whose digest is the merged one needs nothing more, which saves a round while writes wait.
	ready, lacking := map[identity.Key]seat.Boot{}, []identity.Key{}
	for _, next := range planned {
		report := pr.reports[next.Key]
		if next.Key == pr.host.Self.Key || report.Sum == merged.Sum && report.Marked {
			ready[next.Key] = report.Boot
		} else {
			lacking = append(lacking, next.Key)
		}
	}
	began, s := time.Now(), pr.situation()
	_, err := pr.run(ctx, round{
		step: wire.Install, to: lacking, terms: wire.Order{Sum: &merged.Sum}, wait: pr.policy.ForInstalls(s, planned, len(ready), 0),
		heard: func(from identity.Key, a wire.Answer) policy.Wait {
			ready[from] = a.Report.Boot
			return pr.policy.ForInstalls(s, planned, len(ready), time.Since(began))
		},
	})
	if err != nil {
		return nil, err
	}
	var seats []seat.Seat
	for _, next := range planned {
		if boot, ok := ready[next.Key]; ok {
			seats = append(seats, seat.Seat{Key: next.Key, Boot: boot})
		} else {
			pr.blame(next.Key)
		}
	}
	if !old.Enough(len(seats)) {
		return nil, seat.ErrNoSeats
	}
	return seats, nil
}

// markInstalled notes on the disk that this host has been given the records. Should the disk go back to before that, its
// records can then be told from those of the seats that only restarted. Most hosts have the mark already.
func (s *Voter) markInstalled(p uint16, epoch uint64) error {
	if s.host.Store.Status(p).Installed(s.host.Self) {
		return nil
	}
	return s.host.Store.UpdateFirst(p, func(tx *store.Tx) error {
		state := tx.State()
		if state.Config.Epoch == epoch {
			state.Matched = true
			tx.SetState(state)
		}
		return nil
	})
}

// alignDigests installs once more if the seats do not all have this host's digest, as those with another would not serve.
// A sitting seat that was late for the freeze may have brought a write that the merge lacks, so that is merged first.
func (pr *attempt) alignDigests(ctx context.Context, installed []seat.Seat) ([]seat.Seat, error) {
	old := pr.Config
	own := pr.host.Store.Status(old.Partition).Sum
	differing := slices.DeleteFunc(slices.Clone(installed), func(s seat.Seat) bool {
		return s.Key == pr.host.Self.Key || pr.reports[s.Key].Sum == own
	})
	if len(differing) == 0 {
		return installed, nil
	}
	if other, outvoted := pr.outvotedBy(differing); outvoted {
		if err := pr.align(ctx, []seat.Seat{other}); err != nil {
			return nil, err
		}
	}
	void := old.Void(pr.reports)
	sources := slices.DeleteFunc(differing, func(s seat.Seat) bool {
		report := pr.reports[s.Key]
		counts := !report.Diverged || void && old.Uneven(s.Key, report)
		return old.Parked() || !old.Has(s.Key) || report.Blank || !counts
	})
	if err := pr.gather(ctx, sources); err != nil {
		return nil, err
	}
	return pr.install(ctx, installed)
}

// outvotedBy returns one of a majority of frozen seats that have copied this host's records, and have all come to the same
// other digest. They have left out a record that only this host has, and that it cannot prove. That was never acknowledged,
// so this host gives it up too. Otherwise no other seat could serve in the epoch that it proposes.
func (pr *attempt) outvotedBy(differing []seat.Seat) (_ seat.Seat, outvoted bool) {
	old, alike := pr.Config, map[record.Sum]int{}
	for _, s := range differing {
		report := pr.reports[s.Key]
		if !old.Has(s.Key) || old.Parked() || report.Blank || report.Diverged || report.Promised == (seat.Ballot{}) {
			continue
		}
		if alike[report.Sum]++; alike[report.Sum] == old.Majority() {
			return s, true
		}
	}
	return seat.Seat{}, false
}

// refill replaces planned hosts that did not take the records, if so few did that the voters might refuse them.
func (pr *attempt) refill(ctx context.Context, planned, ready []seat.Seat) ([]seat.Seat, error) {
	if len(ready) >= min(len(planned), pr.Planner.Size()-1) {
		return ready, nil
	}
	defer func(before []identity.Key) { pr.excluded = before }(pr.excluded) // the others may still vote
	for _, next := range planned {
		if !(seat.Config{Seats: ready}).Has(next.Key) {
			delete(pr.reports, next.Key)
			pr.excluded = append(pr.excluded, next.Key)
		}
	}
	if err := pr.probeAgain(ctx); err != nil {
		return nil, err
	}
	if planned = pr.policy.Seats(pr.situation()); len(planned) <= len(ready) {
		return ready, nil
	}
	return pr.install(ctx, planned)
}
