package copies

// How a host asks the seats about the records that it doubts. doubt.go has the rules.

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/ranking"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// fewDoubts is the most records about which a late answer has all the other seats asked at once.
	fewDoubts = 16
	// bulkPatience replaces local.StepTimeout for more than that, which a cold disk takes seconds to look up.
	bulkPatience = 30 * time.Second
)

// canvass is the asking about one set of records.
type canvass struct {
	*puller
	state    seat.State
	held     bool // the seats say what they hold, and not what they have promised
	open     []*question
	unasked  []identity.Key
	silent   []identity.Key
	awaited  int
	diverged int // seats that began the epoch with other records than its start
	answers  chan answer
	ended    bool // a seat knows a later epoch
}

type answer struct {
	wire.HoldsReply
	from  identity.Key
	asked []*question
	heard bool
}

// run asks the seats until each question is settled, or none is left to answer. Nearly always the first one settles them.
func (c *canvass) run(ctx context.Context) error {
	if c.held {
		c.checkEndorsements()
	}
	if c.open = slices.DeleteFunc(c.open, (*question).isTrue); len(c.open) == 0 {
		return nil
	}
	patience, few := bulkPatience, len(c.open) <= fewDoubts
	if few {
		patience = local.StepTimeout
	}
	asking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	c.unasked = c.likeliestFirst()
	c.answers = make(chan answer, len(c.unasked))
	late := time.NewTicker(c.host.Peers.Patience(true))
	defer late.Stop()
	first := 1
	if !c.held {
		first = vouchers
	}
	for c.ask(asking, first); c.awaited > 0; {
		select {
		case <-late.C:
			if few {
				c.ask(asking, len(c.unasked))
			} else {
				c.ask(asking, 1)
			}
		case a := <-c.answers:
			c.take(a)
			if len(c.open) == 0 {
				c.host.AwaitWitnesses(c.state.Config, nil)
				return nil
			}
			if c.awaited == 0 || a.heard && c.held {
				c.ask(asking, len(c.unasked))
			}
		}
	}
	if c.ended {
		return local.ErrSuperseded
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return c.decideTheRest()
}

// likeliestFirst lists the hosts to ask. Restart voters need hold no records, so the seats that parked an epoch are asked too.
func (c *canvass) likeliestFirst() []identity.Key {
	epoch := c.state.Config
	rank := func(key identity.Key) int {
		switch {
		case key == c.how.To && !c.held:
			return 0
		case key == c.how.To || key == c.host.Self.Key || c.host.BeliefOf(key).Absent():
			return 2
		}
		return 1
	}
	seats := epoch.Keys()
	if epoch.Parked() {
		for _, vote := range c.state.Chain[len(c.state.Chain)-1].Votes {
			if !slices.Contains(seats, vote.Key) {
				seats = append(seats, vote.Key)
			}
		}
		seats = slices.DeleteFunc(seats, func(key identity.Key) bool { return c.host.BeliefOf(key).Absent() })
	}
	rand.Shuffle(len(seats), func(i, j int) { seats[i], seats[j] = seats[j], seats[i] })
	return slices.SortedStableFunc(slices.Values(seats), func(a, b identity.Key) int { return rank(a) - rank(b) })
}

func (c *canvass) ask(ctx context.Context, seats int) {
	seats = min(seats, len(c.unasked))
	for _, key := range c.unasked[:seats] {
		a := answer{from: key, asked: slices.Clone(c.open)}
		go func() {
			a.HoldsReply, a.heard = c.askSeat(ctx, key, a.asked)
			c.answers <- a
		}()
	}
	c.unasked, c.awaited = c.unasked[seats:], c.awaited+seats
}

// askSeat returns no testimonies if the seat has none to give. A liar must gain nothing by telling only some seats of a new epoch.
func (c *canvass) askSeat(ctx context.Context, to identity.Key, questions []*question) (_ wire.HoldsReply, heard bool) {
	call := c.askHolds
	if !c.held {
		call = c.askVouch
	}
	reply, err := call(ctx, to, questions)
	if err == nil && reply.Epoch < c.source.Epoch {
		c.epochs.Teach(ctx, to, c.source.Partition, c.state.Chain)
		reply, err = call(ctx, to, questions)
	}
	if err != nil || len(reply.Testimonies) != len(questions) {
		reply.Testimonies = nil
	}
	_, unable := errors.AsType[*rpc.RemoteError](err) // its disk cannot be read
	return reply, err == nil || unable
}

func (c *canvass) askHolds(ctx context.Context, to identity.Key, questions []*question) (all wire.HoldsReply, _ error) {
	request := wire.HoldsRequest{Source: wire.Source{Partition: c.source.Partition, Epoch: c.source.Epoch}}
	for _, q := range questions {
		request.Records = append(request.Records, wire.Shown{Key: q.Key, Stamp: q.Stamp, Print: q.Print, Spent: q.Spent})
	}
	for len(request.Records) > 0 {
		reply, err := counted(ctx, c.puller, to, wire.Holds, request)
		answered := len(reply.Testimonies)
		if err != nil || answered == 0 || answered > len(request.Records) {
			return wire.HoldsReply{VouchReply: wire.VouchReply{Epoch: reply.Epoch}}, err
		}
		request.Records = request.Records[answered:]
		reply.Testimonies = append(all.Testimonies, reply.Testimonies...)
		all = reply
	}
	return all, nil
}

func (c *canvass) askVouch(ctx context.Context, to identity.Key, questions []*question) (wire.HoldsReply, error) {
	request := wire.VouchRequest{Source: wire.Source{Partition: c.source.Partition, Epoch: c.source.Epoch}}
	for _, q := range questions {
		request.Doubts = append(request.Doubts, q.Doubt)
	}
	reply, err := counted(ctx, c.puller, to, wire.Vouch, request)
	return wire.HoldsReply{VouchReply: reply}, err
}

// take counts an answer, and leaves the questions open that it does not settle.
func (c *canvass) take(a answer) {
	c.awaited--
	c.ended = c.ended || a.Epoch > c.source.Epoch
	if !a.heard {
		c.silent = append(c.silent, a.from)
	}
	// An outside proposer or a proposer may have a second laptop in its home, and that one a seat.
	withSource := c.held && c.sharesHome(a.from, c.how.To)
	for i, testimony := range a.Testimonies {
		if q := a.asked[i]; !withSource || !q.ofSource {
			q.hear(a, testimony)
		}
	}
	if a.Diverged {
		c.diverged++
	}
	c.open = slices.DeleteFunc(c.open, func(q *question) bool { return q.isTrue() || q.isDisowned(c.state.Config) })
}

func (c *canvass) sharesHome(one, other identity.Key) bool {
	view := c.host.Roster.Current()
	a, known := roster.Laptop(view, one)
	b, _ := roster.Laptop(view, other)
	return one == other || known && a.Home == b.Home
}

// checkEndorsements settles what needs no seat's answer. A parked epoch's digest says which writes it has, so any endorsement will
// do to show that a body is true.
func (c *canvass) checkEndorsements() {
	epoch, view := c.state.Config, c.host.Roster.Current()
	for _, q := range c.open {
		if epoch.Parked() {
			q.endorsed = ranking.IsEndorsed(view, q.record.Body)
			continue
		}
		q.endorsed = ranking.IsEndorsedIn(view, epoch, q.record.Body)
		q.overdue = q.endorsed && q.suspect && c.isOld(q.record)
	}
}

// isOld reports whether no seat would take a record from its writer any more. The clock only decides between taking a write
// that was never acknowledged and leaving it out, and both are right.
func (c *canvass) isOld(item record.Item) bool {
	signed, _ := record.Decode(item.Body) // it has been verified
	return c.host.Now().Sub(time.UnixMilli(signed.Record.Taken)) > wire.Leeway
}

// decideTheRest fails if a record has to wait for more seats. The others are then taken, unless they are disowned.
func (c *canvass) decideTheRest() error {
	if !c.held {
		return c.decideSuspects()
	}
	for _, q := range c.open {
		q.excluded = !q.endorsed && c.beganWithout(q)
		if !q.endorsed && !q.excluded && !ranking.IsEndorsed(c.host.Roster.Current(), q.record.Body) {
			c.host.AwaitWitnesses(c.state.Config, c.silent)
			return errUnvouched
		}
	}
	return nil
}

// beganWithout reports whether a record is no part of the epoch's start. Each sure seat had all of that, even if its disk has
// gone back since. So it takes the word of one honest one: this host's own, or two others'. A void epoch's start counts for nothing.
func (c *canvass) beganWithout(q *question) bool {
	epoch := c.state.Config
	if epoch.Parked() || len(epoch.Seats)-c.diverged < epoch.Majority() {
		return false
	}
	return len(q.starters) >= vouchers || slices.Contains(q.starters, c.host.Self.Key)
}

// decideSuspects is decideTheRest for an epoch that is not strict.
func (c *canvass) decideSuspects() error {
	epoch, awaited := c.state.Config, slices.DeleteFunc(slices.Clone(c.silent), c.host.Lost)
	if len(epoch.Seats)-len(c.silent) < epoch.Majority() {
		return errUnvouched
	}
	// A seat that is lost is waited for only where the partition is stuck without it anyway. Or a laptop that is stolen with a
	// device would stop it for good. A seat that has been away is no reason to wait either. Or any ended grant could stop three
	// homes that sleep in turn.
	undecided := func(q *question) bool { return q.disowned-q.absent+len(awaited) >= epoch.Majority() }
	if !slices.ContainsFunc(c.open, undecided) {
		return nil
	}
	c.host.AwaitWitnesses(epoch, awaited)
	return errUnvouched
}
