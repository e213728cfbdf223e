package index_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// sleepsOnAFailedWrite leaves a write on one seat of three, which then sleeps while an epoch begins without that write.
func (s scene) sleepsOnAFailedWrite(prepare func()) (pair []*indextest.Host, sleeper *indextest.Host) {
	s.put("a", "kept")
	prepare()
	seats := s.Seats()
	pair, sleeper = seats[:2], seats[2]
	s.abandon(sleeper, "a", "failed")
	sleeper.Sleep()
	s.drop(nil)
	pair[1].Crash()
	pair[1].Resume()
	time.Sleep(time.Minute)
	s.expect(s.gw, "a", "kept")
	return pair, sleeper
}

func TestAWriteThatAnEpochBeganWithoutNeverTakesEffect(t *testing.T) {
	for name, then := range map[string]func(s scene, pair []*indextest.Host, sleeper *indextest.Host){
		"the sleeper wakes": func(_ scene, _ []*indextest.Host, sleeper *indextest.Host) { sleeper.Wake() },
		"it reboots":        func(_ scene, _ []*indextest.Host, sleeper *indextest.Host) { sleeper.Start() },
		"another is lost": func(_ scene, pair []*indextest.Host, sleeper *indextest.Host) {
			pair[1].Kill()
			sleeper.Wake()
		},
		"it is read before the seats can move": func(s scene, pair []*indextest.Host, sleeper *indextest.Host) {
			s.drop(func(_ identity.Key, call rpc.Call) bool { return call.Method == wire.Probe.Method })
			sleeper.Wake()
			time.Sleep(time.Minute)
			if st, _ := sleeper.Seat(); st.Serving || st.Epoch != s.Latest().Epoch {
				s.t.Errorf("the sleeper's seat is %+v", st)
			}
			s.refuses(s.seeing("owner", pair[0], sleeper), "a")
			s.drop(nil)
		},
		"it alone can propose": func(s scene, _ []*indextest.Host, sleeper *indextest.Host) {
			s.drop(func(from identity.Key, call rpc.Call) bool {
				return call.Method == wire.Probe.Method && from != sleeper.Key
			})
			sleeper.Wake()
			time.Sleep(time.Minute)
			s.drop(nil)
		},
		"the others' files are moved": func(_ scene, pair []*indextest.Host, sleeper *indextest.Host) {
			pair[0].Kill()
			remakeTidemark(pair[0])
			pair[0].Start()
			pair[1].Kill()
			remakeTidemark(pair[1])
			pair[1].Start()
			sleeper.Wake()
		},
	} {
		t.Run(name, func(t *testing.T) {
			playAtBothLevels(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
				pair, sleeper := s.sleepsOnAFailedWrite(func() {})
				then(s, pair, sleeper)
				time.Sleep(time.Minute)
				s.expect(s.seeing("owner", pair[0], sleeper), "a", "kept")
			})
		})
	}
}

// Paxos has decided an epoch whose start nobody has. All the seats restart before they hear of it, each with other records,
// and the sleeper's disk is from before its install.
func TestAnOldDiskBringsBackNoRefusedWrite(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		pair, sleeper := s.sleepsOnAFailedWrite(func() {})
		s.stopProposals()
		sleeper.Wake()
		time.Sleep(time.Minute)
		chain := s.chainOf(sleeper)
		link := seat.Link{Config: chain[len(chain)-1].Config.Next(0, time.Hour), Ballot: seat.Ballot{Round: 1, Boot: 1}}
		link.Config.Start = &record.Sum{Lo: 1}
		for _, h := range s.Hosts {
			link.Config.Seats = append(link.Config.Seats, h.Server.Self)
		}
		s.plant(pair[0], s.Endorse(s.gw.Member, s.unwritten("b", "straggler")))
		for _, h := range s.Hosts {
			link.Votes = append(link.Votes, link.Sign(s.Roster.Current().Cooperative(), h.Secret))
			h.Kill()
		}
		news := wire.News{Partition: s.Bucket.Partition(), Chain: append(chain, link)}
		for _, h := range s.Hosts {
			h.Start()
			_, err := wire.Exchange.Call(s.t.Context(), h.Endpoint, rpc.Call{To: h.Key}, news)
			s.want(err, nil)
		}
		s.Await(time.Minute, "the void epoch", func() bool { return s.Latest().Epoch == link.Config.Epoch })
		s.drop(nil)
		time.Sleep(time.Minute)
		s.expect(s.Gateway("owner"), "a", "kept")
	})
}

// The sleeper's records come to equal the others' by themselves, so it has nothing to copy.
func TestAHostIsMarkedBeforeAnEpochNamesIt(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		pair, sleeper := s.sleepsOnAFailedWrite(func() {})
		s.stopProposals()
		sleeper.Wake()
		time.Sleep(time.Minute)
		status := func(h *indextest.Host) store.Status { return h.Server.Store.Status(s.Bucket.Partition()) }
		var kept record.Item
		s.edit(pair[0], func(tx *store.Tx) {
			kept = tx.Get(record.Key{Bucket: s.Bucket.ID(), Name: name("a")})
			kept.Body = slices.Clone(kept.Body)
		})
		s.plant(sleeper, kept)
		s.plant(sleeper, record.Item{Key: record.Keep(kept, record.Since{}).Key})
		if status(sleeper).Sum != status(pair[0]).Sum || status(sleeper).Installed(sleeper.Server.Self) {
			s.t.Fatal("the sleeper has other records, or a mark")
		}
		s.drop(func(_ identity.Key, call rpc.Call) bool {
			if call.Method == wire.Accept.Method && !status(sleeper).Installed(sleeper.Server.Self) {
				s.t.Error("an epoch is proposed while the sleeper has no mark")
			}
			return false
		})
		s.Await(time.Minute, "a new epoch", s.Converged)
	})
}

// A proposer copies ahead from the seat that seems furthest on.
func TestASleeperWithManyFailedWritesIsNotCopiedFrom(t *testing.T) {
	long(t)
	playAtBothLevels(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		pair, sleeper := s.sleepsOnAFailedWrite(func() {
			for i := range 520 {
				s.abandon(s.Seats()[2], string(rune('b'+i)), "failed")
			}
		})
		sleeper.Wake()
		time.Sleep(time.Minute)
		s.expect(s.seeing("owner", pair[0], sleeper), "a", "kept")
	})
}

func TestAWakingSleeperCostsOneEpochAndHoldsUpNoWriteUntilThen(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		_, sleeper := s.sleepsOnAFailedWrite(func() {})
		s.fill("night", 50)
		before := s.Latest().Epoch
		s.drop(func(_ identity.Key, call rpc.Call) bool { return call.Method == wire.Probe.Method })
		sleeper.Wake()
		for range 50 {
			s.within(3*roundTrip, "a write", func() { s.put("b", "1") })
		}
		s.drop(nil)
		s.Await(20*time.Second, "a new epoch", s.Converged)
		if epochs := s.Latest().Epoch - before; epochs != 1 {
			s.t.Errorf("it took %d epochs", epochs)
		}
	})
}

func TestASeatThatMissesTheFreezeWithAFailedWriteCostsNoFurtherEpoch(t *testing.T) {
	play(t, indextest.Options{Homes: 5}, func(s scene) {
		s.put("a", "1")
		seats, before := s.Seats(), s.Latest().Epoch
		s.abandon(seats[4], "a", "2")
		s.drop(func(_ identity.Key, call rpc.Call) bool {
			catchesUp := call.Method == wire.Survey.Method && call.Class != pace.Index
			return call.To == seats[4].Key && (catchesUp || call.Method == wire.Freeze.Method)
		})
		seats[3].Crash()
		seats[3].Resume()
		s.Await(10*time.Second, "a new epoch", func() bool { return s.Latest().Epoch > before && s.Converged() })
		if epochs := s.Latest().Epoch - before; epochs != 1 {
			s.t.Errorf("it took %d epochs", epochs)
		}
	})
}

// voidEpoch has the honest seats vote for themselves and the liar, with a start that none of them has.
func (l *liar) voidEpoch() {
	next := seat.Config{Partition: l.news.Partition, Epoch: l.news.Epoch + 1, Generation: 1}
	next.Seats = []seat.Seat{{Key: l.self.Key, Boot: 1}}
	for key, answer := range l.order(wire.Probe, l.honest, wire.Order{}) {
		next.Seats = append(next.Seats, seat.Seat{Key: key, Boot: answer.Report.Boot})
	}
	chain, voted := l.decide(seat.NewProposal(next, record.Sum{}, nil))
	if !voted {
		l.t.Fatal("the false start got no votes")
	}
	l.tell(chain)
	l.news.Chain, l.news.Epoch = chain, next.Epoch
	l.stopProposals()
}

// stopProposals still lets the seats ask each other how they stand.
func (s scene) stopProposals() {
	s.drop(func(_ identity.Key, call rpc.Call) bool {
		var order wire.Order
		return call.Method == wire.Probe.Method && codec.Unmarshal(call.Body, &order) == nil && order.News.Epoch != math.MaxUint64
	})
}

// spoil makes the seats diverged, and keeps them from beginning another epoch.
func (s scene) spoil(seats []*indextest.Host) {
	s.stopProposals()
	for _, h := range seats {
		err := h.Server.Store.Update(s.Bucket.Partition(), func(tx *store.Tx) error {
			state := tx.State()
			state.Diverged = true
			tx.SetState(state)
			return nil
		})
		if err != nil {
			s.t.Fatal(err)
		}
	}
}

// A diverged seat's records are mostly dropped. So the liar first has every honest seat made to diverge. From level 4 it can
// do that only among three seats.
func TestLyingProposerCannotEmptyAPartitionByAFalseStart(t *testing.T) {
	for name, attack := range map[string]func(l *liar){
		"it names empty hosts": func(l *liar) {
			proposal := l.recruit(l.spares)
			l.order(wire.Freeze, l.honest, wire.Order{Ballot: seat.Ballot{Round: 1, Boot: 1}})
			time.Sleep(time.Minute) // until the seats relent
			chain, _ := l.decide(proposal)
			l.announce(chain)
		},
		"it installs an empty copy": func(l *liar) {
			for _, h := range l.honest {
				wire.Check.Call(l.t.Context(), l.endpoint, rpc.Call{To: h.Key}, wire.Claims{Boot: 1}) // so that it is not silent
				l.order(wire.Install, []*indextest.Host{h}, wire.Order{})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, indextest.Options{Homes: 14, Level: level.Checks}, func(s scene) {
				s.put("a", "1")
				l := s.corrupt()
				l.voidEpoch()
				if slices.ContainsFunc(l.honest, func(h *indextest.Host) bool { st, _ := h.Seat(); return st.Serving }) {
					s.t.Fatal("a seat serves though it lacks the start")
				}
				attack(l)
				s.Net.Remove(l.self.Key)
				s.drop(nil)
				time.Sleep(time.Minute)
				s.expect(s.gw, "a", "1")
			})
		})
	}
}

func TestLyingProposerCannotMakeOneVoidEpochAfterAnotherAtOnce(t *testing.T) {
	play(t, indextest.Options{Homes: 14, Level: level.Checks}, func(s scene) {
		s.put("a", "1")
		l := s.corrupt()
		l.voidEpoch()
		if _, voted := l.decide(l.recruit(l.spares)); voted {
			s.t.Fatal("a seat voted for another false start")
		}
	})
}
