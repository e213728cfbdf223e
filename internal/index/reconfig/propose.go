package reconfig

import (
	"context"
	"errors"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/jury"
	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/outlook"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
)

// lateVotes is how long a change that has a quorum of promises or votes waits for the other seats'.
const lateVotes = 60 * time.Millisecond

// lateInAStream replaces it for promises while writes stream in, as each late seat then has some that the others lack.
const lateInAStream = 500 * time.Millisecond

// ErrAwake ends a change that a wrong hint has called for.
var ErrAwake = errors.New("the seat that was said to be asleep answers")

var (
	errDeferred = errors.New("another seat is changing the epoch")
	errSluggish = errors.New("the change can wait until the disk is quicker")
	errNoSeats  = errors.New("too few hosts hold the records")
)

// attempt drives one seat.Change over the network.
type attempt struct {
	*Proposer
	outlook.Outlook
	reports   seat.Reports
	ownAt     map[identity.Key]record.Sum // this host's digest when each report came
	asked     map[identity.Key]bool
	quick     map[identity.Key]bool // its last copy took less time than writes would wait for it
	skipped   []identity.Key        // not probed, as they seem asleep
	excluded  []identity.Key
	excused   []identity.Key // not asked, but told the result
	behind    identity.Key   // the third of three seats, if it is left to catch up
	unused    bool           // the partition is one of hundreds here that are empty, and no request waits for it
	stalled   bool
	hurried   bool           // the probe did not wait for every host
	withdrawn []identity.Key // devices that no longer object
}

// Change ends a partition's epoch, if what the hosts report still calls for that. unused says that the partition is one of
// hundreds here that are empty, and that no request waits for it. canWait is asked just before writes would be held up.
func (s *Proposer) Change(ctx context.Context, p uint16, unused bool, canWait func(outlook.Outlook) bool) error {
	pr := &attempt{
		Proposer: s, Outlook: s.observer.Assess(p), unused: unused, reports: seat.Reports{},
		ownAt: map[identity.Key]record.Sum{}, asked: map[identity.Key]bool{}, quick: map[identity.Key]bool{},
	}
	if !pr.Able || !pr.Wanted {
		return nil
	}
	old := pr.Config
	pr.excuse()
	if err := pr.preVote(ctx); err != nil {
		return err
	}
	if err := pr.probe(ctx); err != nil {
		return err
	}
	if old.Quorum(pr.reports.Voters(old)) != nil && pr.CalledFor(pr.Planner.Plan(pr.reports), pr.reports) {
		if err := pr.excludeStalled(ctx); err != nil {
			return err
		}
	}
	planned := pr.Planner.Plan(pr.reports)
	parking := pr.Parks(planned)
	switch {
	case !pr.stalled && pr.preceded():
		return errDeferred
	case !pr.stalled && pr.leavesVoid():
		return errDeferred
	case old.Quorum(pr.reports.Voters(old)) == nil:
		return local.ErrNoQuorum
	case !pr.CalledFor(planned, pr.reports) && !pr.endsObjection(ctx, planned):
		return nil
	case pr.engaged():
		return errDeferred
	case parking && pr.hurried: // parking lasts the night, so it waits until the late ones are known to be away
		return errPassedOver
	case pr.awaitSkipped(planned, parking):
		return errPassedOver
	}

	if err := pr.askAround(ctx); err != nil {
		return err
	}
	if err := pr.vetOwnCopy(ctx); err != nil {
		return err
	}

	planned, freezing, err := pr.closeGaps(ctx, planned)
	if err != nil {
		return err
	}

	// All that may have been done on a hint alone.
	if err := pr.confirm(ctx, pr.skipped); err != nil {
		return err
	}

	if canWait(pr.Outlook) {
		return errSluggish
	}

	change := seat.NewChange(old, s.host.Self, pr.reports)
	if err := pr.freeze(ctx, change, freezing); err != nil {
		return err
	}
	if !change.Free() {
		value := pr.inherit(ctx, pr.provable(change))
		return pr.decide(ctx, change, change.Propose(value))
	}
	value, err := pr.choose(ctx, change, planned, parking)
	if err != nil {
		return err
	}
	if value, err = pr.proveStart(ctx, change.Ballot(), value); err != nil {
		return err
	}
	return pr.decide(ctx, change, change.Propose(value))
}

// freeze runs phase 1. If some of the first quorum have accepted a value, it waits a little for seats that have not.
// It also waits a moment for the rest. One may hold a write that the freeze cut in two, which would otherwise surface
// in the vote, where each seat has each other copy it in turn.
func (pr *attempt) freeze(ctx context.Context, change *seat.Change, seats []identity.Key) error {
	waiting, stop := context.WithCancel(ctx)
	defer stop()
	awaited := slices.DeleteFunc(slices.Clone(seats), func(key identity.Key) bool { _, ok := pr.reports[key]; return !ok })
	brisk := pr.unused || pr.stalled || pr.Config.Parked()
	patience := lateVotes
	if pr.copier.Streams(pr.Config.Partition) {
		patience = lateInAStream
	}
	terms := &wire.Order{Ballot: change.Ballot()}
	err := pr.step(waiting, wire.Freeze, seats, terms, func(from identity.Key, a wire.Answer) bool {
		awaited = slices.DeleteFunc(awaited, func(key identity.Key) bool { return key == from })
		if !pr.isSigned(from, a.Report) {
			return false
		}
		if change.Promise(from, a.Report); change.Frozen() {
			time.AfterFunc(max(canvassPatience*pr.host.Peers.Patience(true), patience), stop)
		}
		if change.Free() {
			time.AfterFunc(patience, stop)
		}
		return change.Free() && (brisk || len(awaited) == 0)
	})
	if change.Frozen() && !errors.Is(err, local.ErrSuperseded) {
		return ctx.Err()
	}
	return err
}

// choose brings the frozen records to the planned hosts, and returns the value to propose.
func (pr *attempt) choose(
	ctx context.Context, change *seat.Change, planned []seat.Seat, parking bool,
) (none seat.Proposal, err error) {
	old, sources := pr.Config, pr.sources(change)
	if old.Parked() {
		sources = nil // this host has the records, and the other wardens' are of no epoch
	}
	if sources, err = pr.sound(ctx, sources); err != nil {
		return none, err
	}
	if now := pr.observer.Assess(old.Partition); now.Config.Epoch == old.Epoch { // the copies may have taken minutes
		pr.Awake = now.Awake
	}
	if err := pr.waitFor(pr.awaited(pr.reports)); err != nil { // a seat may have rebooted since it was asked
		return none, err
	}
	if err := pr.hearStandbys(ctx, sources); err != nil {
		return none, err
	}
	next := old.Next(pr.Awake, pr.Length)
	shut := old.ShuttingOut(pr.toShutOut())
	if next.Objections, err = pr.objections(ctx, sources); err != nil {
		return none, err
	}
	if next.Seats, err = pr.install(ctx, sources, planned); err != nil {
		return none, err
	}
	if parking {
		sum := pr.host.Store.Status(old.Partition).Sum
		parked := old.Park(pr.host.Ranking.Of(old.Partition).Wardens(), sum, pr.Awake)
		parked.Objections, parked.Shut = next.Objections, shut
		return seat.Proposal{Link: seat.Link{Config: parked}, Sum: sum}, nil
	}
	if next.Seats, err = pr.refill(ctx, planned, next.Seats); err != nil {
		return none, err
	}
	if next.Seats, err = pr.alignDigests(ctx, next.Seats); err != nil {
		return none, err
	}
	if !pr.Planner.Enough(next.Seats) {
		return none, errNoSeats
	}
	st := pr.host.Store.Status(old.Partition)
	if !pr.host.Leads(st.State, st.Sum) { // its disk has lost records meanwhile, which removed voters would not notice
		return none, local.ErrNotSeat
	}
	pr.reports[pr.host.Self.Key] = seat.Report{Boot: pr.host.Self.Boot, Sum: st.Sum, Receipt: pr.voter.receipt(st)}
	next = pr.keepThird(next)
	next.Strict, next.Shut = old.Strict || pr.voter.turnsStrict(next), shut
	return seat.NewProposal(next, st.Sum, pr.reports), nil
}

// toShutOut lists the revoked devices that the frozen seats have been asked to shut out.
func (pr *attempt) toShutOut() (devices []identity.Key) {
	for _, key := range pr.Config.Keys() {
		devices = append(devices, pr.reports[key].ToShut...)
	}
	return slices.DeleteFunc(devices, func(device identity.Key) bool { return !pr.host.IsRevoked(device) })
}

// retrying reports whether an earlier attempt to end this epoch has failed.
func (pr *attempt) retrying() bool { return pr.scheduler.Retrying(pr.Config.Partition) }

// decide runs phase 2 and spreads the result.
func (pr *attempt) decide(ctx context.Context, change *seat.Change, value seat.Proposal) error {
	link, next := value.Link, value.Link.Config
	old, trust := pr.Config, pr.host.Ranking.Trust(pr.Config.Partition)
	// Votes beyond a majority keep the chain short, and let hosts believe it without a hearing. They are waited
	// for briefly, as reads wait too.
	voting, stop := context.WithCancel(ctx)
	defer stop()
	linger := lateVotes
	if next.Parked() {
		linger = pr.host.Peers.Patience(true)
	}
	voters := slices.DeleteFunc(old.Keys(), func(key identity.Key) bool {
		return old.Parked() && pr.host.BeliefOf(key).Absent()
	})
	terms := &wire.Order{Proposal: &value, Promises: pr.furtherPromises(change, value)}
	beyondDoubt := min(pr.host.Ranking.WriteQuorum(old), len(pr.reports.Voters(old))) // or each host asks the other seats
	err := pr.step(voting, wire.Accept, voters, terms, func(from identity.Key, a wire.Answer) bool {
		if a.Vote != nil {
			if vote := (seat.Vote{Key: from, Signature: *a.Vote}); link.Signed(trust.Cooperative, vote) {
				change.Vote(vote, a.Report)
			}
		}
		link, decided := change.Decided()
		if decided && len(link.Votes) < beyondDoubt {
			time.AfterFunc(max(linger, pr.host.Peers.Patience(true)), stop)
			return false
		}
		if decided {
			time.AfterFunc(linger, stop)
		}
		answering := len(pr.reports.Voters(old))
		return decided && (len(link.Votes) >= answering || !next.Parked() && answering < jury.Signers)
	})
	decided, ok := change.Decided()
	if !ok || errors.Is(err, local.ErrSuperseded) {
		return err
	}
	chain := pr.Chain.Extend(trust.Founding, decided)
	told := map[identity.Key]seat.Chain{}
	for _, key := range pr.newsworthy(next) {
		told[key] = chain
	}
	for _, key := range slices.Concat(next.Keys(), pr.excused) {
		if next.Parked() && pr.host.BeliefOf(key).Absent() {
			continue
		}
		told[key] = chain
		if !old.Has(key) && !next.Parked() {
			pr.moved.Inc()
		}
	}
	for key := range pr.reports {
		told[key] = seat.Chain{decided} // it knows the old epoch
	}
	delete(told, pr.host.Self.Key)
	for key, news := range told {
		pr.tell(key, next.Partition, news)
	}
	reason := pr.reason(next)
	pr.epochs.WithLabelValues(reason).Inc()
	pr.host.Log.Debug("epoch begun", "partition", next.Partition, "epoch", next.Epoch, "reason", reason,
		"seats", len(next.Seats), "records", pr.Sum.Count)
	err = pr.verifier.Adopt(next.Partition, chain)
	for _, key := range next.Keys() {
		pr.checker.FollowUp(key, next.Partition) // one that hears late misses the first writes
	}
	return err
}

// reason names the main cause of a change.
func (pr *attempt) reason(next seat.Config) string {
	old := pr.Config
	switch {
	case old.Epoch == 0:
		return "founding"
	case next.Parked():
		return "parking"
	case old.Parked():
		return "morning"
	}
	for _, was := range old.Seats {
		switch b := pr.host.BeliefOf(was.Key); {
		case pr.reports[was.Key].Unsure && !pr.reports[was.Key].Late:
			return "unsure"
		case slices.Contains(next.Seats, was):
		case b.Hinted:
			return "asleep"
		case b.Silent:
			return "silent"
		case b.Leaving:
			return "leaving"
		case b.Boot != was.Boot:
			return "restarted"
		}
	}
	if next.Generation > old.Generation {
		return "generation"
	}
	return "ranking"
}

// keepThird adds the sleeper to an epoch of two seats, unless a new generation can be put off no longer.
func (pr *attempt) keepThird(next seat.Config) seat.Config {
	old, longest := pr.Config, pr.Length*outlook.OverdueGenerations
	key, away := outlook.Third(old, next.Seats, pr.reports)
	away = away || !pr.behind.IsZero() && key == pr.behind && pr.IsPair(next.Seats)
	if !away || pr.host.Lost(key) || !pr.host.Ranking.Admitted(key) || old.Due(pr.Awake, longest) {
		return next
	}
	same := old.Next(pr.Awake, longest)
	same.Seats, same.Objections = next.Seats, next.Objections
	return same.Keeping(old)
}
