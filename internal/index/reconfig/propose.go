package reconfig

// A proposer goes through the phases of a seat.Course. It asks its policy whom to ask and how long to wait, and keeps the
// rules whatever that says.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/outlook"
	"keyroute.example/keyroute/internal/index/reconfig/policy"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
)

// ErrAwake ends a change that a wrong hint has called for.
var ErrAwake = errors.New("the seat that was said to be asleep answers")

var (
	errNeedless = errors.New("what the hosts report calls for no change")
	errSluggish = errors.New("the change can wait until the disk is quicker")
)

// attempt drives one seat.Course over the network.
type attempt struct {
	*Proposer
	outlook.Outlook
	course  *seat.Course
	unused  bool // see policy.Situation
	canWait func(outlook.Outlook) bool
	spent   [seat.Ended]time.Duration // in each phase

	reports   seat.Reports
	ownAt     map[identity.Key]record.Sum // this host's digest when each report came
	asked     map[identity.Key]bool
	quick     map[identity.Key]bool // its last copy took less time than writes would wait for it
	skipped   []identity.Key        // not probed, as they seem asleep
	excluded  []identity.Key
	excused   []identity.Key // not asked, but told the result
	stalled   bool
	hurried   bool           // the probe did not wait for every host
	withdrawn []identity.Key // devices that no longer object

	planned []seat.Seat   // from Probing on
	parking bool          // likewise
	behind  identity.Key  // from Copying on: the third of three seats, if it is left to catch up
	early   <-chan result // from Freezing on: see installEarly
	next    seat.Config   // from Merging on; it gets its seats in Installing
}

// phases has the work of each phase.
var phases = [seat.Ended]func(*attempt, context.Context) error{
	seat.Probing: (*attempt).plan, seat.Hearing: (*attempt).hear, seat.Copying: (*attempt).prepare,
	seat.Freezing: (*attempt).freeze, seat.Inheriting: (*attempt).inherit, seat.Merging: (*attempt).merge,
	seat.Installing: (*attempt).seatHosts, seat.Proving: (*attempt).proveStart, seat.Voting: (*attempt).vote,
	seat.Announcing: (*attempt).announce,
}

// Change ends a partition's epoch, if what the hosts report still calls for that. unused says that the partition is one of
// hundreds here that are empty, and that no request waits for it. canWait is asked just before writes would be held up.
func (s *Proposer) Change(ctx context.Context, p uint16, unused bool, canWait func(outlook.Outlook) bool) error {
	pr := &attempt{
		Proposer: s, Outlook: s.observer.Assess(p), unused: unused, canWait: canWait, reports: seat.Reports{},
		ownAt: map[identity.Key]record.Sum{}, asked: map[identity.Key]bool{}, quick: map[identity.Key]bool{},
	}
	if !pr.Able || !pr.Wanted {
		return nil
	}
	for pr.course = seat.NewCourse(pr.Config, s.host.Self); pr.course.Phase != seat.Ended; {
		phase, began := pr.course.Phase, time.Now()
		err := phases[phase](pr, ctx)
		if errors.Is(err, errNeedless) {
			return nil
		}
		if err == nil {
			err = pr.course.Step(pr.reports)
		}
		pr.spent[phase] = time.Since(began)
		s.phaseTimes.WithLabelValues(phase.String()).Add(pr.spent[phase].Seconds())
		if err != nil {
			return fmt.Errorf("%v: %w", phase, err)
		}
	}
	return nil
}

// situation is what the policy gets to see.
func (pr *attempt) situation() policy.Situation {
	return policy.Situation{
		Outlook: pr.Outlook, Self: pr.host.Self.Key, Reports: pr.reports, Prompt: pr.host.Peers.Patience(true),
		Ahead:  func(reports seat.Reports) []identity.Key { return pr.observer.Ahead(pr.Outlook, reports) },
		Unused: pr.unused, Streams: pr.copier.Streams(pr.Config.Partition), Retrying: pr.retrying(),
		Stalled: pr.stalled, Impatient: pr.hasWaitedEnough(), Hurried: pr.hurried, Drained: pr.voter.HoldsWrites(pr.Config.Partition),
	}
}

// retrying reports whether an earlier attempt to end this epoch has failed.
func (pr *attempt) retrying() bool { return pr.scheduler.Retrying(pr.Config.Partition) }

// plan finds out who is there, and whether the change falls to this host.
func (pr *attempt) plan(ctx context.Context) error {
	old := pr.Config
	pr.excused = pr.policy.Excused(pr.situation(), pr.host.Peers.Leavers())
	pr.excluded = slices.Clone(pr.excused)
	if err := pr.preVote(ctx); err != nil {
		return err
	}
	if err := pr.probe(ctx); err != nil {
		return err
	}
	if old.Quorum(pr.reports.Voters(old)) == nil {
		return seat.ErrNoQuorum
	}
	if pr.CalledFor(pr.Planner.Plan(pr.reports), pr.reports) {
		if err := pr.excludeStalled(ctx); err != nil {
			return err
		}
	}
	pr.planned = pr.policy.Seats(pr.situation())
	pr.parking = pr.Parks(pr.planned)
	if err := pr.policy.Defers(pr.situation(), pr.planned); err != nil {
		return err
	}
	if !pr.CalledFor(pr.planned, pr.reports) && !pr.endsObjection(ctx, pr.planned) {
		return errNeedless
	}
	if pr.awaitSkipped(pr.planned, pr.parking) {
		return policy.ErrUnheard
	}
	return nil
}

// hear makes sure that no old disk, this host's included, passes for the whole truth.
func (pr *attempt) hear(ctx context.Context) error {
	if err := pr.askAround(ctx); err != nil {
		return err
	}
	return pr.vetOwnCopy(ctx)
}

// prepare does all that can be done before writes wait.
func (pr *attempt) prepare(ctx context.Context) (err error) {
	if pr.planned, err = pr.closeGaps(ctx, pr.planned); err != nil {
		return err
	}
	// All that may have been done on a hint alone.
	if err := pr.confirm(ctx, pr.skipped); err != nil {
		return err
	}
	if pr.canWait(pr.Outlook) {
		return errSluggish
	}
	return nil
}

// freeze runs phase 1.
func (pr *attempt) freeze(ctx context.Context) error {
	change, seats := pr.course.Change, pr.policy.ToFreeze(pr.situation(), pr.lagging())
	late := slices.DeleteFunc(slices.Clone(seats), func(key identity.Key) bool { _, ok := pr.reports[key]; return !ok })
	began, s := time.Now(), pr.situation()
	failures, err := pr.run(ctx, round{
		step: wire.Freeze, to: seats, terms: wire.Order{Ballot: change.Ballot()}, wait: policy.ForAll,
		heard: func(from identity.Key, a wire.Answer) policy.Wait {
			late = slices.DeleteFunc(late, func(key identity.Key) bool { return key == from })
			if !pr.isSigned(from, a.Report) {
				return policy.ForAll
			}
			change.Promise(from, a.Report)
			if from == pr.host.Self.Key {
				pr.installEarly()
			}
			return pr.policy.ForPromises(s, change, len(late), time.Since(began))
		},
	})
	if err == nil && !change.Frozen() {
		return failures.err()
	}
	return err
}

// merge gives this host every write that the epoch may have acknowledged, and drafts the next epoch.
func (pr *attempt) merge(ctx context.Context) (err error) {
	old, sources := pr.Config, pr.sources(pr.course.Change)
	if old.Parked() {
		sources = nil // this host has the records, and the other restart voters' are of no epoch
	}
	if sources, err = pr.sound(ctx, sources); err != nil {
		return err
	}
	if now := pr.observer.Assess(old.Partition); now.Config.Epoch == old.Epoch { // the copies may have taken minutes
		pr.Awake = now.Awake
	}
	if err := pr.waitFor(pr.awaited(pr.reports)); err != nil { // a seat may have rebooted since it was asked
		return err
	}
	if err := pr.hearStandbys(ctx, sources); err != nil {
		return err
	}
	pr.next = old.Next(pr.Awake, pr.Length)
	pr.next.Shut = old.ShuttingOut(pr.toShutOut())
	if pr.next.Objections, err = pr.objections(ctx, sources); err != nil {
		return err
	}
	return pr.gather(ctx, sources)
}

// seatHosts brings the merged records to the planned hosts, and makes the value to propose.
func (pr *attempt) seatHosts(ctx context.Context) (err error) {
	old, next := pr.Config, pr.next
	if next.Seats, err = pr.install(ctx, pr.planned); err != nil {
		return err
	}
	if pr.parking {
		sum := pr.host.Store.Status(old.Partition).Sum
		parked := old.Park(pr.host.Ranking.Of(old.Partition).RestartVoters(), sum, pr.Awake)
		parked.Objections, parked.Shut = next.Objections, next.Shut
		pr.course.Value = seat.Proposal{Link: seat.Link{Config: parked}, Sum: sum}
		return nil
	}
	if next.Seats, err = pr.refill(ctx, pr.planned, next.Seats); err != nil {
		return err
	}
	if next.Seats, err = pr.alignDigests(ctx, next.Seats); err != nil {
		return err
	}
	next.Seats = pr.Planner.Unnarrowed(next.Seats, len(pr.planned), pr.Frozen() && pr.retrying())
	if !pr.Planner.Enough(next.Seats) {
		return seat.ErrNoSeats
	}
	st := pr.host.Store.Status(old.Partition)
	if !pr.host.Leads(st.State, st.Sum) { // its disk has lost records meanwhile, which removed voters would not notice
		return local.ErrNotSeat
	}
	pr.reports[pr.host.Self.Key] = seat.Report{Boot: pr.host.Self.Boot, Sum: st.Sum, Receipt: pr.voter.receipt(st)}
	next = pr.keepThird(next)
	next.Strict, next.Shut = old.Strict || pr.voter.turnsStrict(next), pr.next.Shut
	pr.course.Value = seat.NewProposal(next, st.Sum, pr.reports)
	return nil
}

// toShutOut lists the revoked devices that the frozen seats have been asked to shut out.
func (pr *attempt) toShutOut() (devices []identity.Key) {
	for _, key := range pr.Config.Keys() {
		devices = append(devices, pr.reports[key].ToShut...)
	}
	devices = slices.DeleteFunc(devices, func(device identity.Key) bool { return !pr.host.IsRevoked(device) || pr.Config.ShutsOut(device) })
	return pr.Config.WithinShares(devices, pr.host.Roster.Current().Owner)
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
