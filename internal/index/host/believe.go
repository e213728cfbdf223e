package host

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/jury"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// A branch outruns a rival that is at most maxLead epochs ahead, by one epoch in each outrunGap. A
	// larger lead is a liar's, and the gap keeps liars from making the seats do nothing else.
	maxLead   = 64
	outrunGap = 20 * time.Second
)

var errUnbacked = errors.New("the partition's hosts do not hold that epoch")

// learn stores the chain's head, if it is news and to be believed. That may take a hearing of some seconds.
func (s *Server) learn(p uint16, chain seat.Chain) error {
	if p >= record.Partitions {
		return fmt.Errorf("there is no partition %d", p)
	}
	for first := true; ; first = false {
		known := s.store.Status(p)
		if known.Known() && (chain.Epoch() < known.Config.Epoch || chain.Head(known.Config).Same(known.Config)) {
			return nil
		}
		trust := s.ranking.Trust(p)
		if err := chain.Verify(trust, known.Chain); err != nil {
			return err
		}
		if s.evident(known.State, trust, chain) {
			return s.adopt(p, chain)
		}
		rescuing := chain[len(chain)-1].Recovery()
		own := false
		_, err, _ := s.hearings.Do(fmt.Sprint(p, rescuing), func() (any, error) {
			if own = true; rescuing {
				if err := s.takeRescue(s.tasks.ctx, p, chain); err == nil || chain.Head(trust.Founding).Has(s.self.Key) {
					return nil, err
				}
			}
			return nil, s.inquire(s.tasks.ctx, p, chain)
		})
		if s.store.Status(p).Config.Epoch >= chain.Epoch() {
			return nil
		}
		if own || !first {
			return errors.Join(errUnbacked, err)
		}
	}
}

// evident reports whether a verified chain needs no hearing, as that of every ordinary change does not.
func (s *Server) evident(known seat.State, trust seat.Trust, chain seat.Chain) bool {
	head := chain.Head(trust.Founding)
	switch {
	case len(chain) == 0:
		return true
	case known.Config.Epoch > 0 || head.Epoch == 1 && trust.Founding.Has(s.self.Key):
		if known.Accepted != nil && known.Accepted.Link.Config.Same(head) {
			return true
		}
		return chain.Extends(trust.Cooperative, known.Chain.Head(trust.Founding))
	case head.Epoch == 1:
		// The founders are no standing authority: their word counts only while the ranking favours them.
		signers := slices.DeleteFunc(trust.Founding.Keys(), func(founder identity.Key) bool {
			return !slices.ContainsFunc(chain[0].Votes, func(v seat.Vote) bool { return v.Key == founder })
		})
		return s.court.Open(head.Partition).Most(signers, seat.Target)
	}
	return false
}

// inquire holds a hearing about a chain that does not extend this host's, and follows the verdict.
func (s *Server) inquire(ctx context.Context, p uint16, claim seat.Chain) error {
	known, court := s.store.Status(p), s.court
	h := court.Open(p, claim)
	if len(known.Chain) > 0 {
		h.Said[s.self.Key] = known.Chain
	}
	if known.Config.Has(s.self.Key) {
		h.Claims = append(h.Claims, known.Chain)
	}
	court.Hear(ctx, h, func() bool { return h.Plain() != nil })
	if len(known.Chain) == 0 {
		delete(h.Said, s.self.Key) // its own ignorance is no evidence
	}
	verdict, trail := court.Judge(ctx, h, known.Chain, h.Homes/2+1)
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case verdict.Epoch() > known.Config.Epoch:
		head := verdict.Head(h.Founding)
		s.Log.Debug("epoch believed after a hearing", "partition", p, "epoch", head.Epoch, "from", known.Config.Epoch,
			"witnesses", len(h.Witnesses(head)), "answers", len(h.Said), "homes", h.Homes, "trail", len(trail))
		s.lengthenTrail(p, known.Chain, trail)
		return s.adopt(p, verdict)
	case len(verdict) > 0 && verdict.Head(h.Founding).Same(known.Config):
		return s.outrun(h, known.Config, claim.Head(h.Founding))
	}
	return nil
}

// outrun ends this seat's epoch, which has won a hearing, if a living rival's number is as high. Hosts
// never go back in number, so only then can the rival's seats join this branch and hand their records in.
func (s *Server) outrun(h jury.Hearing, own, rival seat.Config) error {
	if !own.Has(s.self.Key) || !h.Living(rival) || rival.Epoch-own.Epoch > maxLead {
		return nil
	}
	s.mu.Lock()
	young := time.Since(s.duty(own.Partition).began) < outrunGap
	s.mu.Unlock()
	if young {
		return nil
	}
	s.Log.Warn("a seat of the index has voted for two epochs; they are being merged", "partition", own.Partition, "epoch", own.Epoch)
	defer s.lookAt(own.Partition, nil)
	ballot := seat.Ballot{Round: 1, Boot: s.self.Boot}
	_, err := s.vote(s.self.Key, wire.Order{News: wire.News{Partition: own.Partition, Epoch: own.Epoch}}, ballot,
		func(state seat.State) (seat.State, bool) { return state.Seal(ballot) })
	return err
}

// adopt stores the head of a chain that is believed, if it is still news.
func (s *Server) adopt(p uint16, chain seat.Chain) error {
	founding, late, owes := s.ranking.Founding(p), false, false
	s.lengthenTrail(p, s.store.Status(p).Chain, chain)
	err := s.store.Update(p, func(tx *store.Tx) error {
		was := tx.State()
		if next, news := was.Learn(s.runs, tx.Sum(), founding, chain); news {
			tx.SetState(next)
			late = next.Late
			lostSeat := was.Config.Has(s.self.Key) && !next.Holds(s.self)
			owes = tx.Sum().Count > 0 && (lostSeat || next.Config.Epoch-was.Config.Epoch >= seat.RecoveryLeap)
		}
		return nil
	})
	if owes {
		s.owe(p)
	}
	// The other seats may not know that this one has restarted.
	s.lookAt(p, func(d *duty) { d.announce = d.announce || late })
	if late {
		wake.Signal(s.recheck)
	}
	return err
}

// lengthenTrail leads a partition's trail on to later links. It is kept in memory, so it starts from the stored chain.
func (s *Server) lengthenTrail(p uint16, stored, later seat.Chain) {
	if later.Epoch() <= stored.Epoch() {
		return
	}
	panel := s.court.Open(p).Panel
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.trails[p] == nil {
		s.trails[p] = stored
	}
	if later.Epoch() > s.trails[p].Epoch() {
		s.trails[p] = panel.Lengthen(s.trails[p], later)
	}
}

func (s *Server) trail(_ context.Context, _ identity.Key, p uint16) (seat.Chain, error) {
	p %= record.Partitions
	stored, panel := s.store.Status(p).Chain, s.court.Open(p).Panel
	s.mu.Lock()
	defer s.mu.Unlock()
	return panel.Lengthen(s.trails[p], stored), nil
}

// brief swaps epochs with one ranked host of one of this host's partitions, with records or without. That keeps
// the ranking fit to judge and to take a seat at night, and makes two branches meet.
func (s *Server) brief(ctx context.Context, stocked bool) {
	held := slices.DeleteFunc(s.held(), func(p uint16) bool { return s.store.Status(p).Sum.Count > 0 != stocked })
	if len(held) == 0 {
		return
	}
	p, court := held[rand.N(len(held))], s.court
	st, panel := s.store.Status(p), court.Open(p).Panel
	awake := slices.DeleteFunc(panel.Hosts[:panel.Homes], func(key identity.Key) bool { return key == s.self.Key || court.Asleep(key) })
	if len(awake) == 0 || st.Config.Epoch == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	news := wire.News{Partition: p, Epoch: st.Config.Epoch - 1, Chain: st.Chain}
	if theirs, err := wire.Exchange.Call(ctx, s.Endpoint, rpc.Call{To: awake[rand.N(len(awake))], Class: pace.Index}, news); err == nil {
		s.hear(p, theirs)
	}
}
