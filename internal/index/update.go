package index

// An update is compare-and-swap on one name, by Paxos. The reservation is the ballot: a majority of the seats show their
// records, and bar all that lie below the new stamp. The gateway makes the next record from the newest, and puts it.
//
// If a rival's barrier stops that record, it may still lie on some seats, and may yet take effect. So the gateway reserves
// again, and learns what has become of it from the newest record's trail, or else from the seats' traces. Package host
// explains barriers, and lab/swapmodel checks the rules.

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/quorum"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// An update gives up once it has made updateAttempts, and has also tried for updatePatience.
	updateAttempts, updatePatience = 8, 2 * quorum.Patience
	// After a lost attempt it waits for up to as long as that took, then twice as long, and so on up to 1<<maxDoublings.
	maxDoublings = 4
	// Attempts count as no shorter and no longer than this. A long one has waited for the seats, and not for rivals.
	shortAttempt, longAttempt = 5 * time.Millisecond, 250 * time.Millisecond
	// liftPatience bounds the round that lifts a barrier. One that stays costs others time, and no right answer.
	liftPatience = time.Second
)

// contention is an ErrNoQuorum whose cause is other writers.
type contention string

func (c contention) Error() string { return string(c) }

func (contention) Unwrap() error { return ErrNoQuorum }

// ErrOvertaken means that other writes have replaced the name's record, and the seats cannot tell if this one came first.
var ErrOvertaken error = contention("other writes of the same name overtook this one, which may have taken effect")

var errContended error = contention("too many devices are writing the same name at once")

// Edit is a write that depends on the record which it replaces.
type Edit struct {
	// ID names the write. If a recent one had the same, the edit counts as done. Zero means a random one.
	ID WriteID
	// Retried says that another call may have had the same ID. The history is then searched for its write.
	Retried bool
	// After says that such a write can lie only above this stamp, so that the search need go no further back.
	After Stamp
	// Resumes is set to carry on a plain write, whose ID the edit then has.
	Resumes *Barred
	// Unconditional says that its client has set no condition, and so takes success for no proof that rivals have lost.
	// An edit that resumes a plain write always is.
	Unconditional bool
	// Next makes the record for a reservation, and names its generation as for Put. It may be called several times.
	// Its error ends the update. It is returned as it is only if the outcome is Refused.
	// ErrOutranked asks for another reservation instead.
	Next func(Reservation) (r Record, generation uint64, err error)

	deletes bool // see wire.ReserveRequest
}

// Barred is the ErrOutranked of a plain write that a conditional one or a new policy has stopped. An Edit can resume it.
type Barred struct{ sent *draft }

func (*Barred) Error() string { return ErrOutranked.Error() }

func (*Barred) Unwrap() error { return ErrOutranked }

// update is one call of Update.
type update struct {
	*Client
	Edit
	bucket Bucket
	name   Name
	began  int64 // see wire.ReserveRequest

	sent    []*draft       // those of its records that may have taken effect or may yet, from the lowest stamp up
	settled record.Signed  // the last record that it has seen on a majority
	refusal error          // what Next has returned in the latest attempt
	ignored []identity.Key // seats that have shown a record which the others disown

	epoch    uint64 // of its latest ballot
	policy   Stamp  // likewise
	tried    bool   // it has reserved before
	searched Stamp  // the history has no earlier attempt up to this record
}

// Update implements Index.
func (c *Client) Update(ctx context.Context, bucket Bucket, name Name, edit Edit) (Result, error) {
	u := &update{Client: c, Edit: edit, bucket: bucket, name: name, searched: edit.After}
	if edit.Resumes != nil {
		u.ID, u.Unconditional = edit.Resumes.sent.WriteID(), true
		u.sent = append(u.sent, edit.Resumes.sent)
		defer c.lanes.resume(fullName{bucket, name})()
	}
	stamp, err := u.run(ctx)
	return u.conclude(ctx, stamp, err)
}

// run makes attempts until one has taken effect, or cannot be followed by another.
func (u *update) run(ctx context.Context) (Stamp, error) {
	leave, err := u.lanes.enter(ctx, u.name)
	if err != nil {
		return Stamp{}, err
	}
	defer leave()
	u.began = u.lanes.now()
	began := time.Now()
	for attempts := 1; attempts <= updateAttempts || time.Since(began) < updatePatience; attempts++ {
		tried := time.Now()
		u.refusal = nil
		stamp, err := u.attempt(ctx)
		refused := u.refusal != nil && !errors.Is(err, ErrOutranked) && len(u.sent) == 0
		if refused && u.Retried {
			stamp, err = u.recall(ctx, record.Top, err)
		}
		if !errors.Is(err, ErrOutranked) {
			return stamp, err
		}
		took := min(max(time.Since(tried), shortAttempt), longAttempt)
		wake.After(ctx, rand.N(took<<min(attempts-1, maxDoublings)))
	}
	return Stamp{}, errContended
}

// ballot is a reservation with a barrier, and the records that its seats held.
type ballot struct {
	stamp    Stamp
	promised promised
	held     quorum.Result[wire.GetReply]
	reading  *reading
	place    *batchPlace // nil unless it is part of a batch
	spent    bool        // its barrier has been lifted, or a record has been sent under it
	ended    bool        // the seats have been sent a record, or told that the update leaves their queue
}

// attempt sends at most one record. It fails with ErrOutranked if another attempt may succeed.
func (u *update) attempt(ctx context.Context) (_ Stamp, err error) {
	b, err := u.reserveBallot(ctx)
	if err != nil {
		return Stamp{}, err
	}
	// An update that left the queue and came back would bar the next one's record, and then have to write that back.
	defer func() { u.lift(ctx, b, errors.Is(err, ErrOutranked)) }()
	newest, found, holders := b.reading.newest(b.held.Answers)
	// If the seats moved between the reservation's rounds, the stamp lies below the writes of their new epoch.
	if b.stamp.Epoch() != b.held.Config.Epoch || newest.Compare(b.stamp) >= 0 {
		return Stamp{}, ErrOutranked
	}
	own := u.sentUnder(newest)
	// Seats may hold a locked record that they have not acknowledged, as a certificate of this epoch could still replace it.
	if own != nil && !own.Lock.IsZero() && own.epoch == b.held.Config.Epoch {
		if !own.repeatsIn(own.epoch) {
			return Stamp{}, errContended
		}
		return u.repeat(ctx, b, own)
	}
	if len(holders) >= b.held.Quorum() || newest.IsZero() {
		u.settled = found.signed
	}
	if newest != u.settled.Record.Entry.Stamp {
		if own != nil && own.repeatsIn(b.held.Config.Epoch) {
			return u.repeat(ctx, b, own)
		}
		if err := u.writeBack(ctx, b); err != nil {
			return Stamp{}, err
		}
	}
	return u.decide(ctx, b)
}

func (u *update) reserveBallot(ctx context.Context) (*ballot, error) {
	key := record.Key{Bucket: u.bucket.ID(), Name: u.name}
	least, _ := u.marks.Get(key)
	b, err := u.promiseBallot(ctx)
	if err != nil {
		return nil, err
	}
	result := b.promised
	u.epoch, u.policy = result.Config.Epoch, result.Policy
	u.lanes.setClock(certOf(result, b.stamp).Earliest())
	b.held = quorum.Result[wire.GetReply]{Config: result.Config, Policy: result.Policy, Floor: result.Floor}
	for _, a := range result.Answers {
		b.reading.take(a.Body.Held)
		b.held.Answers = append(b.held.Answers, quorum.Answer[wire.GetReply]{Seat: a.Seat, Body: a.Body.Held})
	}
	wentBack, err := u.wentBack(ctx, u.bucket, u.name, least, b.held)
	if err == nil && wentBack { // a read waits for a seat that has what this device has seen
		u.lift(ctx, b, true)
		_, _, err = u.read(ctx, u.bucket, u.name, nil)
		err = cmp.Or(err, ErrOutranked)
	}
	return b, err
}

// promiseBallot has a majority promise a stamp, and show signed records. Only a first attempt may be part of a batch, as
// those do not wait in the seats' queues. Nor do they search for a write.
func (u *update) promiseBallot(ctx context.Context) (_ *ballot, err error) {
	b := &ballot{reading: &reading{view: u.roster.Current(), key: record.Key{Bucket: u.bucket.ID(), Name: u.name}}}
	var wait time.Duration
	if !u.tried && u.sought().Write == 0 {
		u.tried, wait = true, u.batchWait(u.bucket, u.name)
	}
	if wait > 0 {
		if err := u.promiseInBatch(ctx, b, wait); err != nil || b.place != nil {
			return b, err
		}
	}
	request := wire.ReserveRequest{Bucket: u.bucket, Name: u.name, Barriers: true, Began: u.began, Deletes: u.deletes}
	request.Sought, u.tried = u.sought(), true
	b.stamp, b.promised, err = u.agree(ctx, request, u.ignored...)
	return b, err
}

// promiseInBatch gives the ballot a place, unless the seats differ on its stamp or one has not shown its record.
func (u *update) promiseInBatch(ctx context.Context, b *ballot, wait time.Duration) error {
	p, err := u.joinBatch(ctx, batchKind{bucket: u.bucket, barriers: true}, u.name, wait)
	if err != nil {
		return err
	}
	if p.batch != nil {
		b.stamp, b.promised = p.promised()
	}
	hides := func(a quorum.Answer[wire.ReserveReply]) bool { return !b.reading.shows(a.Body.Held) }
	if p.batch == nil || slices.ContainsFunc(b.promised.Answers, hides) {
		u.lift(ctx, &ballot{stamp: Stamp{Tie: p.tie}}, false)
		return nil
	}
	b.place = p
	return nil
}

// lift ends a ballot's barrier, unless a record has been sent under it. That record may lie on a seat, and relies on the barrier.
// stays keeps the update's place in the seats' queue.
func (u *update) lift(ctx context.Context, b *ballot, stays bool) {
	if b.ended || b.spent && stays {
		return
	}
	b.spent, b.ended = true, !stays
	ctx, cancel := context.WithTimeout(ctx, liftPatience)
	defer cancel()
	_, _ = quorum.Round[wire.LiftRequest, struct{}]{
		Method: wire.Lift, Partition: u.bucket.Partition(), Everyone: true,
		Body: wire.LiftRequest{Bucket: u.bucket, Name: u.name, Tie: b.stamp.Tie, Stays: stays},
	}.Run(ctx, u.directory)
}

func (u *update) sentUnder(stamp Stamp) *draft {
	i := slices.IndexFunc(u.sent, func(d *draft) bool { return d.Entry.Stamp == stamp })
	if i < 0 {
		return nil
	}
	return u.sent[i]
}

// writeBack has a majority store another writer's record. Until they do it may never take effect, so nothing is decided
// on it. The ballot's own barrier would keep it out.
func (u *update) writeBack(ctx context.Context, b *ballot) error {
	u.lift(ctx, b, true)
	signed, err := u.confirm(ctx, u.bucket, b.reading, &b.held)
	if err == nil {
		u.settled = signed
		return nil
	}
	if errors.Is(err, ErrNoQuorum) || errors.Is(err, record.ErrNewer) || ctx.Err() != nil {
		return err
	}
	u.lift(ctx, b, false) // the record's own writer may be waiting behind this update, and can send it again
	u.ignored = append(u.ignored, disownedAt(err)...)
	return ErrOutranked
}

// repeat sends the edit's own record again, under the ballot's stamp. It is the newest, but a rival's barrier may keep it from
// a majority under the stamp that it has.
func (u *update) repeat(ctx context.Context, b *ballot, own *draft) (Stamp, error) {
	reservation := u.reservation(b)
	reservation.Current, reservation.Repeats = Lookup{Record: own.Record, Guest: own.permit != nil}, true
	r, generation, err := u.Next(reservation)
	if err != nil {
		u.refusal = err
		return Stamp{}, err
	}
	if !own.Exact { // a trail ends with the latest plain write
		r.Parent, r.Trail = own.Entry.Stamp, own.NextTrail()
		return u.put(ctx, b, r, generation, nil)
	}
	// The first copy may leave with the few seats that have it. So this one must itself pass over the rivals that the first
	// did, or the history would show a refused one as a version.
	r.Parent, r.Trail = own.Parent, own.Trail
	return u.put(ctx, b, r, generation, append(slices.Clone(own.earlier), *own.attempt))
}

// repeatsIn reports whether the seats of an epoch could check the parent of a repeat.
func (d *draft) repeatsIn(epoch uint64) bool {
	return !d.Exact || d.attempt != nil && d.epoch == epoch && len(d.earlier) < wire.MaxEarlier
}

// decide acts on the newest record, which a majority has.
func (u *update) decide(ctx context.Context, b *ballot) (Stamp, error) {
	current := u.settled.Record
	if err := u.settled.Understood(); err != nil {
		return Stamp{}, err
	}
	stamp, err := u.outcome(ctx, b)
	switch {
	case err == nil:
		written := Record{Entry: Entry{Name: u.name, Stamp: stamp}}
		if own := u.sentUnder(stamp); own != nil {
			written = own.Record
		}
		return stamp, u.checkInTime(ctx, u.bucket, written, b.held.Floor)
	case errors.Is(err, ErrOutranked): // the seats must catch up with each other, and no other update need wait for that
		u.settled = record.Signed{}
		u.lift(ctx, b, false)
		return Stamp{}, err
	case !errors.Is(err, errNoEffect):
		return Stamp{}, err
	}
	hasSent := len(u.sent) > 0
	u.sent = u.pending(b)
	// The seats have been asked only about what followed this call's own record. A guest has nobody else to ask for the rest.
	if hasSent && len(u.sent) == 0 && u.Retried && !current.Recalls(u.searched) {
		return Stamp{}, ErrOutranked
	}
	lookup, err := u.interpret(ctx, u.bucket, u.name, lookupOf(u.settled, b.held), b.held.Floor)
	if err != nil {
		return Stamp{}, err
	}
	if lookup.Record.Entry.Stamp != current.Entry.Stamp { // a closing policy has been replaced meanwhile
		return Stamp{}, ErrOutranked
	}
	reservation := u.reservation(b)
	reservation.Current = lookup
	r, generation, err := u.Next(reservation)
	if err != nil {
		u.refusal = err
		return Stamp{}, err
	}
	stamp, err = u.recallBeforeWriting(ctx)
	if !errors.Is(err, errNoEffect) {
		return stamp, err
	}
	r.Parent, r.Trail = current.Entry.Stamp, current.NextTrail()
	return u.put(ctx, b, r, generation, nil)
}

// outcome returns the stamp under which the edit counts as made, or errNoEffect if nothing shows that it has been.
func (u *update) outcome(ctx context.Context, b *ballot) (Stamp, error) {
	current := u.settled.Record
	if stamp, done := current.Includes(u.ID); done {
		return stamp, nil
	}
	if len(u.sent) == 0 {
		return u.outcomeOfEarlierCall(ctx, b)
	}
	first := u.sent[0].Entry.Stamp
	if current.Recalls(first) {
		return Stamp{}, errNoEffect
	}
	stamp, err := u.traced(ctx, b)
	if errors.Is(err, errUntraced) {
		stamp, err = u.untraced(first)
	}
	if err == nil && len(u.pending(b)) > 0 { // it could take effect a second time
		return Stamp{}, ErrOvertaken
	}
	return stamp, err
}

// untraced is outcome for a write that the seats cannot trace. If the history would not keep it anyway, it counts as made
// once a plain one has replaced it, although no seat may have its record. See replaced.
func (u *update) untraced(first Stamp) (Stamp, error) {
	switch {
	case u.Unconditional && u.sent[0].Lasts(), !u.settled.Record.ReachesPlain() || u.name.Guarded():
		return Stamp{}, ErrOvertaken
	case !u.Unconditional:
		return Stamp{}, ErrInDoubt
	}
	return first, nil
}

// outcomeOfEarlierCall is outcome for an update that has sent nothing itself.
func (u *update) outcomeOfEarlierCall(ctx context.Context, b *ballot) (Stamp, error) {
	current := u.settled.Record
	if !u.Retried || current.Recalls(u.searched) {
		return Stamp{}, errNoEffect
	}
	stamp, err := u.traced(ctx, b)
	if errors.Is(err, errUntraced) { // recall reads the history before anything is written or refused
		return Stamp{}, errNoEffect
	}
	if errors.Is(err, errNoEffect) {
		u.searched = current.Entry.Stamp
	}
	return stamp, err
}

// pending returns the records that were sent and may yet take effect. One never will if a majority has a higher one, or
// if an epoch has begun without it.
func (u *update) pending(b *ballot) []*draft {
	return slices.DeleteFunc(slices.Clone(u.sent), func(d *draft) bool {
		return d.Entry.Stamp.Compare(u.settled.Record.Entry.Stamp) < 0 || d.epoch < b.held.Config.Epoch
	})
}

func (u *update) reservation(b *ballot) Reservation {
	reservation := u.reservationOf(u.name, b.stamp, b.promised)
	reservation.Policy = b.held.Policy
	reservation.Write = cmp.Or(u.ID, reservation.Write)
	u.ID = reservation.Write
	return reservation
}

func (u *update) put(
	ctx context.Context, b *ballot, r Record, generation uint64, earlier []wire.Attempt,
) (Stamp, error) {
	if b.spent { // its barrier was lifted for a write-back
		return Stamp{}, ErrOutranked
	}
	r.Exact, r.Write = true, 0
	if r.WriteID() != u.ID {
		r.Write = u.ID
	}
	d, err := u.draft(ctx, u.bucket, r, generation)
	if err != nil {
		return Stamp{}, err
	}
	d.earlier = earlier
	b.spent, b.ended = true, true
	u.sent = append(u.sent, d)
	if b.place != nil {
		_, err = u.sendInBatch(ctx, d, b.place)
		return b.stamp, err
	}
	d.attempt = &wire.Attempt{Stamp: b.stamp, Cert: certOf(b.promised, b.stamp)}
	_, err = u.send(ctx, d, d.attempt.Cert)
	return b.stamp, err
}
