package index_test

import (
	"context"
	"math"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// liar is a seat whose program has been replaced. It says that the partition is empty.
type liar struct {
	scene
	self     *indextest.Host
	endpoint rpc.Endpoint
	honest   []*indextest.Host // the other seats
	spares   []*indextest.Host
	news     wire.News
	round    uint64 // added to its ballots
}

func (s scene) corrupt() *liar {
	seats := s.Seats()
	l := &liar{scene: s, self: seats[len(seats)-1], honest: seats[:len(seats)-1], news: wire.News{Partition: s.Bucket.Partition()}}
	l.spares = slices.DeleteFunc(slices.Clone(s.Hosts), func(h *indextest.Host) bool { return slices.Contains(seats, h) })
	// The honest seats would replace it in a moment; it is given all the time it wants.
	s.drop(func(_ identity.Key, call rpc.Call) bool {
		return call.Method == wire.Probe.Method
	})
	l.self.Kill()
	l.endpoint = s.Net.Add(l.self.Key, nil)
	wire.Survey.Handle(l.endpoint, func(_ context.Context, _ identity.Key, q wire.SurveyRequest) (wire.SurveyReply, error) {
		return wire.SurveyReply{Findings: make([]wire.Finding, len(q.Ranges))}, nil
	})
	l.news.Chain, _ = wire.Exchange.Call(s.t.Context(), l.endpoint, rpc.Call{To: seats[0].Key}, l.news)
	l.news.Epoch = l.news.Chain.Epoch()
	return l
}

func (l *liar) order(step wire.Step, to []*indextest.Host, order wire.Order) map[identity.Key]wire.Answer {
	order.News = l.news
	answers := map[identity.Key]wire.Answer{}
	for _, h := range to {
		if answer, err := step.Call(l.t.Context(), l.endpoint, rpc.Call{To: h.Key}, order); err == nil {
			answers[h.Key] = answer
		}
	}
	return answers
}

// recruit proposes hosts, with their receipts for the digest of the first.
func (l *liar) recruit(hosts []*indextest.Host) seat.Proposal {
	next, reports := seat.Config{Partition: l.news.Partition, Epoch: l.news.Epoch + 1, Generation: 1}, seat.Reports{}
	next.Strict = l.news.Chain.Head(next).Strict
	for key, answer := range l.order(wire.Probe, hosts, wire.Order{}) {
		next.Seats, reports[key] = append(next.Seats, seat.Seat{Key: key, Boot: answer.Report.Boot}), answer.Report
	}
	return seat.NewProposal(next, reports[hosts[0].Key].Sum, reports)
}

// ballotOf gives the host a ballot of its own for each one that a test names, in the same order.
func ballotOf(old seat.Config, by *indextest.Host, named seat.Ballot) seat.Ballot {
	if !old.Narrow() {
		named.Round *= seat.MostSeats
	}
	return old.OwnBallot(by.Key, named)
}

// prove returns the order to accept a proposal, with all the promises that the epoch's running seats would give.
func (s scene) prove(old seat.Config, by *indextest.Host, proposal seat.Proposal, ballot seat.Ballot, own ...seat.Promise) wire.Order {
	ballot = ballotOf(old, by, ballot)
	promises := seat.Promises(own)
	for _, key := range old.Keys() {
		if h := s.Host(key); h.Server != nil {
			st := h.Server.Store.Status(old.Partition)
			st.Promised = ballot
			promises = append(promises, st.Promise(s.Roster.Current().Cooperative(), h.Secret, st.Sum))
		}
	}
	proposal.Link.Ballot = ballot
	if s.Roster.Current().Level() >= level.Fourth {
		proposal.Holders = promises.Holding(proposal.Sum, func(identity.Key) bool { return true })
	}
	proposal = proposal.SignedAsAuthor(s.Roster.Current().Cooperative(), old, by.Secret)
	return wire.Order{Proposal: &proposal, Promises: promises}
}

// prove adds the liar's own promise, which says that it has the proposed records.
func (l *liar) prove(proposal seat.Proposal, ballot seat.Ballot) wire.Order {
	own := seat.State{Config: l.news.Chain.Head(seat.Config{})}
	own.Promised = ballotOf(own.Config, l.self, ballot)
	return l.scene.prove(own.Config, l.self, proposal, ballot, own.Promise(l.Roster.Current().Cooperative(), l.self.Secret, proposal.Sum))
}

// decide returns the next epoch's chain, if the honest seats vote for it.
func (l *liar) decide(proposal seat.Proposal) (seat.Chain, bool) {
	order := l.prove(proposal, seat.Ballot{Round: 9 + l.round, Boot: 1})
	link := order.Proposal.Link
	for key, answer := range l.order(wire.Accept, l.honest, order) {
		if answer.Vote != nil {
			link.Votes = append(link.Votes, seat.Vote{Key: key, Signature: *answer.Vote})
		}
	}
	return append(slices.Clone(l.news.Chain), link), len(link.Votes) > 0
}

func (l *liar) tell(chain seat.Chain) {
	for _, h := range l.Hosts {
		wire.Exchange.Call(l.t.Context(), l.endpoint, rpc.Call{To: h.Key}, wire.News{Partition: l.news.Partition, Chain: chain})
	}
}

// announce tells everyone, and has the old seats leave for good.
func (l *liar) announce(chain seat.Chain) {
	l.tell(chain)
	for _, h := range l.honest {
		h.Kill()
	}
}

// Below level 4 a proposal has no proof of its start, so the voters must see to it that the next seats get their records.
func TestLyingProposerNamesEmptyHosts(t *testing.T) {
	play(t, indextest.Options{Homes: 14, Level: level.Checks}, func(s scene) {
		s.put("a", "1")
		l := s.corrupt()
		proposal := l.recruit(l.spares)
		if proposal.Sum != (record.Sum{}) {
			s.t.Fatal("the spares should be empty")
		}
		chain, _ := l.decide(proposal)
		l.announce(chain)
		s.drop(nil) // its epoch names a false start, so those hosts serve only in the next
		s.expect(s.gw, "a", "1")
	})
}

// Only five seats leave enough standbys for an epoch of their own.
func TestLyingProposerEmptiesHostsThatHaveSigned(t *testing.T) {
	play(t, indextest.Options{Homes: 9, Level: level.Checks}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Minute) // for the standbys
		l := s.corrupt()
		standbys := slices.DeleteFunc(l.spares, func(h *indextest.Host) bool {
			return l.order(wire.Probe, []*indextest.Host{h}, wire.Order{})[h.Key].Report.Sum.Count == 0
		})
		chain, _ := l.decide(l.recruit(standbys))
		// Nothing may mend the damage: neither catching up, nor what was set aside.
		s.drop(func(_ identity.Key, call rpc.Call) bool {
			return call.Method == wire.Survey.Method && call.To != l.self.Key
		})
		l.order(wire.Install, standbys, wire.Order{})
		l.announce(chain)
		s.expect(s.gw, "a", "1")
	})
}

func TestLyingProposerNamesKeysOfItsOwn(t *testing.T) {
	play(t, indextest.Options{Homes: 5, Laptops: 3}, func(s scene) {
		s.put("a", "1")
		l := s.corrupt()
		sum := l.order(wire.Freeze, l.honest, wire.Order{Ballot: seat.Ballot{Round: 1}})[l.honest[0].Key].Report.Sum
		own := map[string][]identity.Secret{"strangers": {l.self.Secret, s.Member("x"), s.Member("y")}}
		for _, h := range s.Hosts {
			if h.Home == l.self.Home {
				own["siblings"] = append(own["siblings"], h.Secret)
			}
		}
		own["gateways"] = []identity.Secret{l.self.Secret, s.Gateway("liar").Secret, s.Gateway("liar").Secret}
		for range 2 {
			for kind, secrets := range own {
				next, reports := seat.Config{Partition: l.news.Partition, Epoch: l.news.Epoch + 1, Generation: 1}, seat.Reports{}
				next.Strict = true
				held := seat.Holding{Cooperative: s.Roster.Current().Cooperative(), Partition: next.Partition, Epoch: l.news.Epoch, Boot: 1, Sum: sum}
				for _, secret := range secrets {
					next.Seats = append(next.Seats, seat.Seat{Key: secret.Key(), Boot: 1})
					reports[secret.Key()] = seat.Report{Boot: 1, Sum: sum, Receipt: held.Sign(secret)}
				}
				if _, voted := l.decide(seat.NewProposal(next, sum, reports)); voted {
					s.t.Fatal("a seat voted for", kind)
				}
			}
			time.Sleep(time.Minute) // nor do they once they relent
		}
	})
}

// A value that one seat has accepted must be proposed again, though its hosts cannot all be shown the records.
func TestAcceptedValueWhoseHostHasGone(t *testing.T) {
	play(t, indextest.Options{Homes: 8, Level: level.Checks}, func(s scene) {
		s.put("a", "1")
		l := s.corrupt()
		proposal := l.recruit(l.spares)
		proposal.Link.Ballot = seat.Ballot{Round: 1, Boot: 1}
		l.order(wire.Accept, l.honest[:1], wire.Order{Proposal: &proposal})
		l.spares[0].Kill()
		s.drop(nil)
		s.Await(time.Minute, "a new epoch", func() bool { return s.Latest().Epoch > l.news.Epoch && s.Converged() })
		s.expect(s.gw, "a", "1")
	})
}

// A promise is kept on disk, so one that no ballot can exceed would end the partition for good.
func TestLyingProposerCannotUseUpTheBallots(t *testing.T) {
	play(t, indextest.Options{Homes: 8}, func(s scene) {
		s.put("a", "1")
		l := s.corrupt()
		for _, round := range []uint64{1, 1 << 20, math.MaxUint64} {
			l.order(wire.Freeze, l.honest, wire.Order{Ballot: seat.Ballot{Round: round, Boot: math.MaxUint64}})
		}
		s.Net.Remove(l.self.Key)
		s.drop(nil)
		s.Await(time.Minute, "a new epoch", func() bool { return s.Latest().Epoch > l.news.Epoch && s.Converged() })
		s.put("a", "2")
	})
}

// The liar and one other seat have acknowledged the write. That one sleeps, and the third has missed it.
func TestALiarKeepsNoWriteOutOfTheNextEpochWhileASeatSleeps(t *testing.T) {
	if knownbug.Open(t, "one-liar-among-three", `a is "old"`) {
		return
	}
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		s.put("a", "old")
		seats, key := s.Seats(), record.Key{Bucket: s.Bucket.ID(), Name: name("a")}
		s.only(seats[:2]...)
		s.put("a", "new")
		seats[1].Sleep()
		s.want(seats[0].Server.Store.Update(s.Bucket.Partition(), func(tx *store.Tx) error {
			kept := slices.Collect(tx.Past(key.Bucket, record.NameStamp{Name: key.Name, Stamp: record.Top}))[0]
			kept.Body = slices.Clone(kept.Body)
			old, err := record.Decode(kept.Body)
			tx.Replace(record.Unkeep(kept, old))
			tx.Replace(record.Item{Key: kept.Key})
			return err
		}), nil)
		s.drop(nil)
		s.nextEpoch()
		seats[1].Wake()
		time.Sleep(10 * time.Minute)
		s.expect(s.Gateway("owner"), "a", "new")
	})
}
