package index_test

import (
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/halts"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/stuck"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// halts is what all running hosts say, as a report adds it up.
func (s scene) halts() (all halts.Report) {
	for _, h := range s.Hosts {
		if h.Server != nil {
			one := h.Server.Halts()
			all.Awaited, all.Ailing = append(all.Awaited, one.Awaited...), append(all.Ailing, one.Ailing...)
			all.Hopeless, all.Uncarried = all.Hopeless+one.Hopeless, all.Uncarried+one.Uncarried
		}
	}
	return all
}

func TestHostsSayWhatAPartitionWaitsForWheneverASurveyFindsItStuck(t *testing.T) {
	for name, c := range map[string]struct {
		homes int
		fault func(s scene, seats []*indextest.Host)
		said  func(h halts.Report, seats []*indextest.Host) bool // nil if it can go on
	}{
		"two seats of five are off": {homes: 5, fault: func(_ scene, seats []*indextest.Host) { kill(seats[:2]...) }},
		"three seats of five are off": {
			5, func(_ scene, seats []*indextest.Host) { kill(seats[:3]...) },
			func(h halts.Report, seats []*indextest.Host) bool { return slices.Contains(h.Awaited, seats[0].Key) },
		},
		"every seat is off": {
			12, func(_ scene, seats []*indextest.Host) { kill(seats...) },
			func(h halts.Report, seats []*indextest.Host) bool { return slices.Contains(h.Awaited, seats[0].Key) },
		},
		"every seat is off and revoked": {
			12, func(s scene, seats []*indextest.Host) { kill(seats...); s.Dismiss(seats...) },
			func(h halts.Report, _ []*indextest.Host) bool { return h.Hopeless > 0 },
		},
		"one disk of three is full, and the others reboot": {
			3, func(s scene, seats []*indextest.Host) {
				s.Net.Remove(s.Gateway("owner").Key) // or they would go on
				seats[0].SetFull(true)
				start(seats[1:]...)
			},
			func(h halts.Report, seats []*indextest.Host) bool { return slices.Contains(h.Ailing, seats[0].Key) },
		},
		"two disks of three are emptied": {
			3, func(_ scene, seats []*indextest.Host) {
				seats[0].Restore(nil)
				seats[1].Restore(nil)
				start(seats[:2]...)
			},
			func(h halts.Report, _ []*indextest.Host) bool { return h.Hopeless > 0 },
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, indextest.Options{Homes: c.homes, Hints: true}, func(s scene) {
				s.put("a", "1")
				time.Sleep(time.Minute)
				seats := s.Seats()
				c.fault(s, seats)
				time.Sleep(2 * time.Minute)
				h, stuck := s.halts(), s.stuck()
				if c.said == nil && (stuck || len(h.Awaited)+len(h.Ailing)+h.Hopeless+h.Uncarried > 0) || c.said != nil && !(stuck && c.said(h, seats)) {
					s.t.Errorf("stuck: %v; %+v", stuck, h)
				}
			})
		})
	}
}

func TestWardensSayThatNobodyHasBroughtTheRecords(t *testing.T) {
	long(t)
	play(t, large, func(s scene) {
		p, parked := s.Bucket.Partition(), s.chainOf(s.park()[0])
		time.Sleep(2 * time.Minute)
		parkedReplicas := s.holdersOf(parked)
		if h := s.halts(); h.Uncarried+h.Hopeless > 0 {
			s.t.Errorf("at night: %+v", h)
		}
		news := wire.News{Partition: p, Chain: parked}
		s.wakeAllBut(parkedReplicas...)
		for _, h := range s.except(parkedReplicas...) {
			if _, err := wire.Exchange.Call(s.t.Context(), s.gw.Endpoint, rpc.Call{To: h.Key}, news); err != nil {
				s.t.Fatal(err)
			}
		}
		time.Sleep(2 * time.Minute)
		if h := s.halts(); h.Uncarried == 0 {
			s.t.Errorf("in the morning: %+v in %+v", h, s.Latest())
		}
	})
}

func (s scene) stuck() bool {
	overview, err := stuck.Look(s.t.Context(), s.gw.Endpoint, s.Roster)
	cases := overview.DeadEnds()
	if err != nil {
		s.t.Fatal(err)
	}
	return slices.ContainsFunc(cases, func(c stuck.Case) bool { return c.Partition == s.Bucket.Partition() })
}

// Two seats could go on by themselves. But one has voted for a third, whose laptop the power cut has killed.
func TestAPartitionThatIsBoundToBecomeStuckIsFoundAtOnce(t *testing.T) {
	play(t, indextest.Options{Homes: 2, Hints: true}, func(s scene) {
		s.put("a", "1")
		s.drop(func(from identity.Key, call rpc.Call) bool {
			return call.Method == wire.Accept.Method && call.To != from
		})
		s.Grow(1)
		time.Sleep(time.Minute)
		kill(s.Hosts...)
		start(s.Hosts[:2]...)
		if len(s.Seats()) != 2 || !s.stuck() {
			s.t.Errorf("not found stuck: %+v", s.Latest())
		}
		s.drop(nil)
		s.Await(2*time.Minute, "the change", func() bool { return len(s.Seats()) == 3 })
		s.refuses(s.gw, "a")
		s.Hosts[2].Start()
		s.expect(s.gw, "a", "1")
	})
}

func kill(hosts ...*indextest.Host) { each(hosts, (*indextest.Host).Kill) }

func TestNewLaptopsSayThatTheIndexIsOnlyOnRemovedOnesThatAreOff(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		s.put("a", "1")
		old := s.Seats()
		kill(old...)
		s.Dismiss(old...)
		s.Grow(3)
		s.Await(20*time.Second, "a doubt", func() bool { return s.Hosts[3].Server.Halts().Checking })
		s.Await(2*time.Minute, "the report", func() bool { return s.halts().Hopeless > 0 })
		start(old...)
		s.switchOff(2*time.Minute, old...)
		s.Grow(3) // these have only to ask
		for range 150 {
			if time.Sleep(time.Second); s.halts().Hopeless > 0 {
				s.t.Fatal("a rescue is advised")
			}
		}
		if slices.ContainsFunc(s.except(old...), func(h *indextest.Host) bool { return h.Server.Halts().Checking }) {
			s.t.Error("a host still doubts")
		}
	})
}
