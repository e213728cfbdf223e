package index_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/ranking"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// ranked lists the hosts by their rank for the bucket's partition.
func (s scene) ranked() (hosts []*indextest.Host) {
	for _, key := range ranking.New(s.Roster).Of(s.Bucket.Partition()).Hosts {
		hosts = append(hosts, s.Host(key))
	}
	return hosts
}

func (s scene) chainOf(h *indextest.Host) seat.Chain {
	chain, _ := wire.Exchange.Call(s.t.Context(), s.gw.Endpoint, rpc.Call{To: h.Key}, wire.News{Partition: s.Bucket.Partition()})
	return chain
}

// spared fails if a collector would delete the upload.
func (s scene) spared() {
	s.t.Helper()
	if garbage, _ := s.Collector().Poll(s.t.Context(), s.Bucket.Partition(), []index.Upload{upload}); len(garbage.Unopposed) > 0 {
		s.t.Error("the blocks of an acknowledged write are garbage")
	}
}

// unharmed fails unless "a", which names the upload, reads as "1" through old and new gateways, and stays writable.
func (s scene) unharmed() {
	s.t.Helper()
	s.spared()
	s.expect(s.Gateway("owner"), "a", "1")
	s.expect(s.gw, "a", "1")
	s.gw = s.Gateway("owner")
	s.put("b", "2")
	time.Sleep(time.Minute)
	s.expect(s.Gateway("owner"), "a", "1")
	s.expect(s.Gateway("owner"), "b", "2")
}

func TestFalseRescue(t *testing.T) {
	for onto, seats := range map[string]func(gang, ranked []*indextest.Host) []*indextest.Host{
		"the signers' hosts": func(gang, _ []*indextest.Host) []*indextest.Host { return gang },
		"empty hosts":        func(_, ranked []*indextest.Host) []*indextest.Host { return ranked[9:] },
		"the ranking's best": func(_, ranked []*indextest.Host) []*indextest.Host { return ranked[:5] },
	} {
		t.Run(onto, func(t *testing.T) {
			play(t, indextest.Options{Homes: 12, Hints: true}, func(s scene) {
				s.put("a", "1", upload.ID)
				time.Sleep(time.Minute)
				ranked := s.ranked()
				gang := s.Turn(ranked[0], ranked[1], ranked[6]) // two of them seats
				for range 2 {                                   // while the two are seats, and when they have been replaced
					chain := gang.Rescue(seats(gang.Hosts, ranked)...)
					gang.Claim(s.t.Context(), chain)
					gang.Claim(s.t.Context(), gang.Sign(chain, chain.Epoch()+1, gang.Hosts...))
					time.Sleep(time.Minute)
				}
				s.unharmed()
				if epoch := s.Latest().Epoch; epoch >= seat.RecoveryLeap {
					s.t.Fatalf("epoch %d", epoch)
				}
			})
		})
	}
}

// Hosts cannot tell sleepers from the lost, so they take no rescue, whichever seats it names.
func TestNoRescueIsTakenWhileMostSeatsSleep(t *testing.T) {
	play(t, indextest.Options{Homes: 12, Hints: true}, func(s scene) {
		s.put("a", "1", upload.ID)
		time.Sleep(time.Minute)
		ranked := s.ranked()
		s.only(ranked[:5]...)
		s.put("late", "1")
		for _, h := range ranked[:4] {
			h.Sleep()
		}
		s.drop(nil)
		gang := s.Turn(ranked[9:]...)
		gang.Claim(s.t.Context(), gang.Rescue(append(ranked[4:7:7], gang.Hosts...)...))
		gang.Claim(s.t.Context(), gang.Rescue(ranked[4:9]...))
		time.Sleep(5 * time.Minute)
		if epoch := s.Latest().Epoch; epoch >= seat.RecoveryLeap {
			s.t.Fatal("hosts took a rescue")
		}
		s.refuses(s.Gateway("owner"), "late")
		for _, h := range ranked[:4] {
			h.Wake()
		}
		time.Sleep(2 * time.Minute)
		s.expect(s.gw, "late", "1")
		s.unharmed()
	})
}

func TestFoundersForgeAChain(t *testing.T) {
	for name, forge := range map[string]func(gang *indextest.Gang, first seat.Chain, latest uint64) seat.Chain{
		"from the founding": func(g *indextest.Gang, _ seat.Chain, _ uint64) seat.Chain { return g.Sign(nil, 1000, g.Hosts...) },
		"from the first":    func(g *indextest.Gang, first seat.Chain, _ uint64) seat.Chain { return g.Sign(first, 1000, g.Hosts...) },
		"of the same number": func(g *indextest.Gang, _ seat.Chain, latest uint64) seat.Chain {
			return g.Sign(nil, latest, g.Hosts...)
		},
		"the first, revived": func(_ *indextest.Gang, first seat.Chain, _ uint64) seat.Chain { return first },
		"with a single seat": func(g *indextest.Gang, _ seat.Chain, _ uint64) seat.Chain { return g.Sign(nil, 1000, g.Hosts[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, indextest.Options{Homes: 3, Hints: true, Generation: generation}, func(s scene) {
				founders, first := slices.Clone(s.Hosts), s.chainOf(s.Hosts[0])
				s.put("a", "1", upload.ID)
				s.Grow(11)
				s.Await(generation, "growth", func() bool { return slices.Equal(s.Seats(), s.ranked()[:10]) && s.Converged() })
				if seated := slices.DeleteFunc(s.Seats(), func(h *indextest.Host) bool { return !slices.Contains(founders, h) }); len(seated) > 3 {
					s.t.Fatal("the founders still have a majority")
				}
				s.expect(s.gw, "a", "1")
				s.age(2)
				latest := s.Latest().Epoch
				gang := s.Turn(founders...)
				gang.Claim(s.t.Context(), forge(gang, first, latest))
				s.unharmed()
			})
		})
	}
}

// The seats' majority can stop the partition and answer as it likes. It cannot destroy what honest hosts have.
func TestPresentMajorityDestroysNothing(t *testing.T) {
	play(t, indextest.Options{Homes: 12, Hints: true}, func(s scene) {
		s.put("a", "1", upload.ID)
		time.Sleep(time.Minute)
		seats := s.Seats()
		chain, gang := s.chainOf(seats[0]), s.Turn(seats[:5]...)
		gang.Claim(s.t.Context(), gang.Sign(chain, chain.Epoch()+1, gang.Hosts...))
		s.spared()
		for _, h := range gang.Hosts {
			s.Expel(h.Keeper())
			s.Net.Remove(h.Key)
		}
		time.Sleep(5 * time.Minute)
		s.refuses(s.Gateway("owner"), "a")
		s.found("a", "1")
	})
}

// force adds the liar's own vote to those that the proposal gets.
func (l *liar) force(proposal seat.Proposal) seat.Chain {
	chain, _ := l.decide(proposal)
	link := &chain[len(chain)-1]
	link.Votes = append(link.Votes, link.Sign(l.Roster.Current().Cooperative(), l.self.Secret))
	return chain
}

// Neither at once, nor when the seats have been kept waiting and ask less.
func TestLyingProposerCannotPickItsFriends(t *testing.T) {
	play(t, indextest.Options{Homes: 14}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Minute)
		l, ranked := s.corrupt(), s.ranked()
		s.drop(func(_ identity.Key, call rpc.Call) bool {
			return call.Method == wire.Install.Method || call.Method == wire.Accept.Method
		})
		for range 2 {
			for choice, hosts := range map[string][]*indextest.Host{
				"two from far down": slices.Concat(ranked[:5], ranked[12:]), "three seats": ranked[:3], "two seats": ranked[:2],
			} {
				proposal := l.recruit(hosts)
				l.round += 1000
				if _, voted := l.decide(proposal); voted {
					s.t.Fatal("a seat voted for", choice)
				}
			}
			time.Sleep(time.Minute)
		}
	})
}

// The first seat could not reach the best candidates, so it has accepted a choice that every other refuses.
func TestRefusedChoiceBindsNobody(t *testing.T) {
	play(t, indextest.Options{Homes: 14}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Minute)
		l, ranked := s.corrupt(), s.ranked()
		l.honest = l.honest[:1]
		if _, voted := l.decide(l.recruit(slices.Concat(ranked[:5], ranked[12:]))); !voted {
			s.t.Fatal("the first seat should accept")
		}
		s.Net.Remove(l.self.Key)
		s.drop(func(from identity.Key, call rpc.Call) bool {
			return call.Method == wire.Freeze.Method && from != ranked[0].Key
		})
		s.replaced(15*time.Second, l.self)
	})
}

func TestLyingProposerCannotHurryGenerations(t *testing.T) {
	play(t, indextest.Options{Homes: 5}, func(s scene) {
		r, started := s.next(s.gw, "a", "1", upload.ID)
		l := s.corrupt()
		for i := range uint64(2) {
			proposal := l.recruit(l.honest)
			proposal.Link.Config.Generation = started + i + 1
			proposal.Link.Config.Seats = append(proposal.Link.Config.Seats, seat.Seat{Key: l.self.Key, Boot: 1})
			if chain, voted := l.decide(proposal); voted {
				l.news.Chain, l.news.Epoch = chain, chain.Epoch()
				l.order(wire.Probe, l.honest, wire.Order{})
			}
		}
		if _, err := s.gw.Put(s.t.Context(), s.Bucket, r, started); err != nil || s.Latest().Generation != started+1 {
			s.t.Fatal(s.Latest().Generation, err)
		}
	})
}

// Three seats of seven claim to be busy, report a value that nobody accepted, fail every copy and outbid every ballot.
func TestLyingSeatsCannotStallAChange(t *testing.T) {
	play(t, indextest.Options{Homes: 12}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Minute)
		seats := s.Seats()
		chain := s.chainOf(seats[0])
		old, gang := chain.Head(seat.Config{}), s.Turn(seats[:3]...)
		packed := seat.Proposal{Link: gang.Sign(nil, old.Epoch+1, gang.Hosts...)[0]}
		packed.Link.Config.Generation = old.Generation
		var spoiling sync.WaitGroup
		ended := func() bool { return s.Latest().Epoch > old.Epoch }
		for i, e := range gang.Endpoints {
			boot := old.Seats[i].Boot
			wire.Check.Handle(e, func(context.Context, identity.Key, wire.Claims) (wire.Claims, error) {
				return wire.Claims{Boot: boot}, nil
			})
			for _, step := range []wire.Step{wire.Probe, wire.Freeze} {
				step.Handle(e, func(_ context.Context, _ identity.Key, order wire.Order) (wire.Answer, error) {
					return wire.Answer{Report: seat.Report{Boot: boot, Epoch: old.Epoch, Busy: true, Promised: order.Ballot, Accepted: &packed}}, nil
				})
			}
			spoiling.Go(func() {
				order := wire.Order{News: wire.News{Partition: old.Partition, Epoch: old.Epoch}}
				for end := time.Now().Add(20 * time.Minute); !ended() && time.Now().Before(end); {
					for _, h := range seats[3:] {
						if answer, err := wire.Freeze.Call(s.t.Context(), e, rpc.Call{To: h.Key}, order); err == nil {
							order.Ballot.Round = max(order.Ballot.Round, answer.Report.Promised.Round+1)
						}
					}
				}
			})
		}
		s.t.Log("the change took", s.Await(20*time.Minute, "a new epoch", ended))
		spoiling.Wait()
		s.put("a", "2")
	})
}

// That forks only an epoch that is narrow.
func TestSeatVotesTwice(t *testing.T) {
	play(t, indextest.Options{Homes: 14, Level: level.Checks}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Minute)
		l, ranked := s.corrupt(), s.ranked()
		var gateways []*indextest.Gateway
		var branches []seat.Chain
		voters, seats := [][]*indextest.Host{l.honest[:3], l.honest[3:]}, [][]*indextest.Host{}
		for i, half := range voters {
			seats = append(seats, slices.Concat(half, ranked[7+i:8+i]))
			l.honest = half
			chain := l.force(l.recruit(seats[i]))
			branches = append(branches, chain)
			gateways = append(gateways, s.Gateway("owner"))
		}
		s.Net.Remove(l.self.Key)
		sides := [][]identity.Key{}
		for i, hosts := range [][]*indextest.Host{slices.Concat(seats[0], ranked[9:11]), slices.Concat(seats[1], ranked[11:])} {
			sides = append(sides, []identity.Key{gateways[i].Key})
			for _, h := range hosts {
				sides[i] = append(sides[i], h.Key)
				wire.Exchange.Call(s.t.Context(), gateways[i].Endpoint, rpc.Call{To: h.Key}, wire.News{Partition: l.news.Partition, Chain: l.news.Chain})
			}
		}
		s.Net.Partition(sides[0], sides[1])
		for i, side := range sides {
			for _, key := range side[1:] {
				wire.Exchange.Call(s.t.Context(), gateways[i].Endpoint, rpc.Call{To: key}, wire.News{Partition: l.news.Partition, Chain: branches[i]})
			}
		}
		s.drop(nil)
		for i, key := range []string{"left", "right"} {
			s.gw = gateways[i]
			s.put(key, "1")
		}
		time.Sleep(time.Minute)
		s.Net.Heal()
		time.Sleep(10 * time.Minute)
		// One branch wins for everybody. What the other took is not current, but its owner can still find it.
		won, lost := "left", "right"
		if got, _ := s.get(s.Gateway("owner"), won); got == "" {
			won, lost = lost, won
		}
		for _, gw := range append(gateways, s.Gateway("owner")) {
			s.expect(gw, "a", "1")
			s.expect(gw, won, "1")
			s.expect(gw, lost, "")
		}
		s.found(lost, "1")
	})
}

// A write reaches two seats of five, and a third that forgets it. The two then sleep through a seat change.
func TestSeatForgetsAWrite(t *testing.T) {
	play(t, indextest.Options{Homes: 8, Hints: true, Level: level.Checks}, func(s scene) {
		seats := s.Seats()
		s.only(seats[:3]...)
		s.put("a", "1", upload.ID)
		each(seats[:2], (*indextest.Host).Sleep)
		chain := s.chainOf(seats[2])
		s.drop(func(_ identity.Key, call rpc.Call) bool { return call.Method == wire.Probe.Method })
		l := &liar{scene: s, self: seats[2], honest: seats[3:], news: wire.News{Partition: s.Bucket.Partition(), Epoch: chain.Epoch(), Chain: chain}}
		l.endpoint = s.Turn(l.self).Endpoints[0]
		time.Sleep(5 * time.Second)
		chain = l.force(l.recruit(s.ranked()[3:]))
		l.honest = nil
		each(seats[:2], (*indextest.Host).Kill)
		l.announce(chain)
		s.Net.Remove(l.self.Key)
		s.drop(nil)
		s.expect(s.Gateway("owner"), "a", "")
		seats[0].Start()
		s.Await(time.Hour, "its return to a seat", func() bool { return slices.Contains(s.Seats(), seats[0]) && s.Converged() })
		s.expect(s.Gateway("owner"), "a", "")
		s.found("a", "1")
	})
}

// seatAfterImage has a seat sleep with a failed write until that is garbage, and then return. The image is from the epoch just
// before it took its seat again, as one from further back would count as an empty disk. It is nil if two changes were needed.
func (s scene) seatAfterImage(sleeper *indextest.Host) (image []byte) {
	s.abandon(sleeper, "a", "forgotten", upload.ID)
	sleeper.Sleep()
	s.drop(nil)
	s.replaced(time.Minute, sleeper)
	s.age(2)
	s.garbage(true)

	var imaged atomic.Uint64
	p, stores := s.Bucket.Partition(), map[identity.Key]*store.Store{}
	for _, h := range s.Hosts {
		stores[h.Key] = h.Server.Store
	}
	s.drop(func(from identity.Key, call rpc.Call) bool {
		copies := from == sleeper.Key && (call.Method == wire.Survey.Method || call.Method == wire.Latest.Method)
		return (copies || call.Method == wire.Probe.Method) && stores[from].Status(p).Config.Epoch > imaged.Load()
	})
	sleeper.Wake()
	epoch := s.Latest().Epoch
	s.Await(time.Minute, "the news", func() bool { return stores[sleeper.Key].Status(p).Config.Epoch == epoch })
	synctest.Wait()
	if stores[sleeper.Key].Status(p).Sum == stores[s.Seats()[0].Key].Status(p).Sum {
		s.t.Fatal("the image would lack the forgotten write")
	}
	image = sleeper.Disk()
	imaged.Store(epoch)
	s.Await(time.Minute, "the next epoch", func() bool { return s.Latest().Epoch > epoch })
	time.Sleep(time.Second)
	if slices.Contains(s.Seats(), sleeper) {
		return image
	}
	s.drop(nil)
	s.Await(time.Minute, "its return", func() bool { return slices.Contains(s.Seats(), sleeper) && s.Converged() })
	return nil
}

// A host is put back to its disk from just before it took a seat, and every seat restarts. From level 4, copies leave
// such a record out too.
func TestOldDiskRevivesNoForgottenWrite(t *testing.T) {
	playAtBothLevels(t, indextest.Options{Homes: 5, Hints: true, Generation: generation}, func(s scene) {
		s.put("a", "kept")
		sleeper := s.Seats()[4]
		var oldDisk []byte
		for oldDisk == nil {
			oldDisk = s.seatAfterImage(sleeper)
		}
		kill(s.Hosts...)
		s.drop(nil)
		sleeper.Restore(oldDisk)
		start(s.Hosts...)
		s.expect(s.gw, "a", "kept")
	})
}
