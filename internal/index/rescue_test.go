package index_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/fence"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/rescue"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// plan surveys the cooperative, and returns a plan for the bucket's partition with so many signatures.
func (s scene) plan(signers int) (rescue.Plan, string) {
	s.t.Helper()
	cases, err := rescue.Survey(s.t.Context(), s.gw.Endpoint, s.Roster)
	cases = slices.DeleteFunc(cases, func(c rescue.Case) bool { return c.Next.Partition != s.Bucket.Partition() })
	if err != nil || len(cases) != 1 {
		s.t.Fatalf("survey: %+v, %v", cases, err)
	}
	plan := rescue.NewPlan(cases)
	for i := range 2 * signers {
		plan.Sign(s.Roster.Current(), s.Member(fmt.Sprint("home ", i/2)))
	}
	return plan, rescue.Describe(cases, identity.Key.Short)
}

// offer gives a plan straight to its hosts, without the checks that Apply makes.
func (s scene) offer(plan rescue.Plan) {
	for _, h := range s.Hosts {
		wire.Exchange.Call(s.t.Context(), s.gw.Endpoint, rpc.Call{To: h.Key}, wire.News{Partition: s.Bucket.Partition(), Chain: plan.Links})
	}
}

func TestRescue(t *testing.T) {
	for _, lost := range []int{3, 5} {
		t.Run(fmt.Sprint(lost, " seats lost"), func(t *testing.T) {
			play(t, indextest.Options{Homes: 12, Hints: true}, func(s scene) {
				s.put("a", "1")
				time.Sleep(time.Minute)
				gone := s.Seats()[:lost]
				for _, h := range gone {
					h.Kill()
				}
				time.Sleep(time.Hour)
				s.refuses(s.gw, "a")

				short, text := s.plan(2)
				if !strings.Contains(text, gone[0].Key.Short()) || !strings.Contains(text, "only the missing laptops had") {
					s.t.Fatal(text)
				}
				if short.Apply(s.t.Context(), s.gw.Endpoint, s.Roster) == nil {
					s.t.Fatal("two members are enough")
				}
				s.offer(short)
				s.refuses(s.gw, "a")

				plan, _ := s.plan(3)
				if err := plan.Apply(s.t.Context(), s.gw.Endpoint, s.Roster); err != nil {
					s.t.Fatal(err)
				}
				s.expect(s.gw, "a", "1")
				s.put("a", "2")
				for _, h := range gone {
					h.Start()
				}
				time.Sleep(time.Minute)
				s.expect(s.Gateway("owner"), "a", "2")
			})
		})
	}
}

func TestRescuePlanLapsesWhenTheSeatsReturn(t *testing.T) {
	play(t, indextest.Options{Homes: 7, Hints: true}, func(s scene) {
		gone := s.Seats()[:3]
		for _, h := range gone {
			h.Kill()
		}
		plan, _ := s.plan(3)
		for _, h := range gone {
			h.Start()
		}
		s.put("a", "1")
		time.Sleep(time.Minute)
		if err := plan.Apply(s.t.Context(), s.gw.Endpoint, s.Roster); !errors.Is(err, rescue.ErrChanged) {
			s.t.Fatal(err)
		}
		s.offer(plan)
		time.Sleep(time.Minute)
		s.expect(s.Gateway("owner"), "a", "1")
		if epoch := s.Latest().Epoch; epoch >= seat.RecoveryLeap {
			s.t.Fatalf("epoch %d", epoch)
		}
	})
}

// signers makes three members who keep no home, and signs the plan with them.
func (s scene) signers(plan rescue.Plan) (names []string) {
	for i := range 3 {
		names = append(names, fmt.Sprint("signer ", i))
		s.Gateway(names[i])
		plan.Sign(s.Roster.Current(), s.Member(names[i]))
	}
	return names
}

// stranded loses three seats for good, and returns a plan that three members without homes have signed.
func (s scene) stranded() (plan rescue.Plan, signers []string) {
	for _, h := range s.Seats()[:3] {
		h.Kill()
	}
	plan, _ = s.plan(0)
	return plan, s.signers(plan)
}

func TestExpelledMembersRescueNothing(t *testing.T) {
	play(t, indextest.Options{Homes: 9, Hints: true}, func(s scene) {
		s.put("a", "1")
		plan, signers := s.stranded()
		s.Expel(signers[0])
		s.offer(plan)
		time.Sleep(time.Minute + fence.Wait)
		s.refuses(s.Gateway("owner"), "a")
	})
}

func TestRescuedPartitionIsCollectedAgain(t *testing.T) {
	const generation = time.Minute
	play(t, indextest.Options{Homes: 9, Hints: true, Generation: generation}, func(s scene) {
		s.put("a", "1", upload.ID)
		plan, _ := s.stranded()
		if err := plan.Apply(s.t.Context(), s.gw.Endpoint, s.Roster); err != nil {
			s.t.Fatal(err)
		}
		s.put("a", "")
		s.age(20)
		s.garbage(false)
		s.age(11)
		s.garbage(true)
	})
}

func TestRescueNeedsMostHomes(t *testing.T) {
	play(t, indextest.Options{Homes: 7, Hints: true}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Minute)
		gone := s.Seats()[:4]
		for _, h := range gone {
			h.Kill()
		}
		plan, _ := s.plan(3)
		if err := plan.Apply(s.t.Context(), s.gw.Endpoint, s.Roster); !errors.Is(err, rescue.ErrUnheard) {
			s.t.Fatal(err)
		}
		s.offer(plan)
		s.refuses(s.gw, "a")
		for _, h := range gone {
			s.Expel(h.Keeper())
		}
		plan, _ = s.plan(0)
		s.signers(plan)
		if err := plan.Apply(s.t.Context(), s.gw.Endpoint, s.Roster); err != nil {
			s.t.Fatal(err)
		}
		s.expect(s.gw, "a", "1")
	})
}

// Of four homes two are lost and revoked, and the laptop of a third is retiring.
func TestARescueNeedsTwoSeats(t *testing.T) {
	play(t, indextest.Options{Homes: 4, Hints: true}, func(s scene) {
		s.put("a", "1")
		time.Sleep(time.Minute)
		kill(s.Hosts[:2]...)
		plan, _ := s.plan(0)
		plan.Links[0].Config.Seats = []seat.Seat{{Key: s.Hosts[2].Key}}
		s.signers(plan)
		s.Dismiss(s.Hosts[:2]...)
		devices := slices.Concat(s.Roster.Current().Hosts(), s.Roster.Current().Gateways())
		retiring := &devices[slices.IndexFunc(devices, func(d roster.Device) bool { return d.Key == s.Hosts[3].Key })]
		retiring.Retiring, retiring.Weight = true, 0
		s.Roster.Set(devices...)
		if s.offer(plan); s.Latest().Epoch >= seat.RecoveryLeap {
			s.t.Error("a host took a plan with one seat")
		}
		if _, err := rescue.Survey(s.t.Context(), s.gw.Endpoint, s.Roster); err == nil || !strings.Contains(err.Error(), "--no-retire") {
			s.t.Errorf("the survey ends with %v", err)
		}
	})
}

// An earlier release could leave a partition so.
func TestOneSeatAcknowledgesNoWrite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := indextest.New(t, indextest.Options{Homes: 1})
		gw := c.Gateway("owner")
		if _, err := gw.Get(t.Context(), c.Bucket, name("a")); err != nil {
			t.Fatal(err)
		}
		if _, err := gw.Reserve(t.Context(), c.Bucket, name("a")); !errors.Is(err, index.ErrNoQuorum) {
			t.Fatalf("a write begins with %v", err)
		}
		c.Grow(1)
		time.Sleep(3 * time.Minute)
		if _, err := gw.Reserve(t.Context(), c.Bucket, name("a")); err != nil {
			t.Fatal(err)
		}
	})
}

func TestRescueOutlastsItsSigners(t *testing.T) {
	play(t, indextest.Options{Homes: 12, Hints: true}, func(s scene) {
		s.put("a", "1")
		plan, signers := s.stranded()
		if err := plan.Apply(s.t.Context(), s.gw.Endpoint, s.Roster); err != nil {
			s.t.Fatal(err)
		}
		s.put("a", "2")
		s.Expel(signers[0])
		s.expect(s.Gateway("owner"), "a", "2")
	})
}

// A former seat holds a write that the partition forgot, and whose blocks are gone.
func TestRescueRevivesNoForgottenWrite(t *testing.T) {
	for _, back := range []string{"before", "after"} {
		t.Run("it is back "+back, func(t *testing.T) {
			play(t, indextest.Options{Homes: 12, Hints: true, Generation: generation}, func(s scene) {
				s.put("a", "kept")
				sleeper := s.Seats()[4]
				s.abandon(sleeper, "a", "forgotten", upload.ID)
				sleeper.Kill()
				s.drop(nil)
				s.replaced(time.Minute, sleeper)
				s.age(3)
				s.garbage(true)
				for _, h := range s.Seats()[:3] {
					h.Kill()
				}
				if back == "before" {
					sleeper.Start()
				}
				plan, _ := s.plan(3)
				if err := plan.Apply(s.t.Context(), s.gw.Endpoint, s.Roster); err != nil {
					s.t.Fatal(err)
				}
				s.Await(generation+2*fence.Wait, "the end of the lost seats' leases", s.Converged)
				s.expect(s.gw, "a", "kept")
				sleeper.Start()
				time.Sleep(5 * time.Minute)
				s.expect(s.gw, "a", "kept")
			})
		})
	}
}

// After a power cut three seats need every vote, and one of them cannot store its own.
func TestASeatThatCannotWriteCanBeRescued(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		s.put("a", "1")
		each(s.Hosts, (*indextest.Host).Kill)
		s.Hosts[0].Start()
		s.Hosts[0].SetFull(true)
		each(s.Hosts[1:], (*indextest.Host).Start)
		time.Sleep(time.Minute)
		s.refuses(s.gw, "a")
		plan, text := s.plan(3)
		if !strings.Contains(text, s.Hosts[0].Key.Short()) {
			s.t.Fatal(text)
		}
		if err := plan.Apply(s.t.Context(), s.gw.Endpoint, s.Roster); err != nil {
			s.t.Fatal(err)
		}
		s.expect(s.gw, "a", "1")
		s.put("a", "2")
	})
}

// The plan names the three sound hosts, though five answer.
func TestTwoSeatsThatCannotWriteCanBeRescued(t *testing.T) {
	for how, sicken := range map[string]func(*testing.T, *indextest.Host){
		"full": func(_ *testing.T, h *indextest.Host) {
			h.Start()
			h.SetFull(true)
		},
		"the index cannot be opened": func(t *testing.T, h *indextest.Host) {
			h.Dir = filepath.Join(h.Dir, store.FileName, "below a file")
			h.Resume()
			if !h.Server.Ailing() {
				t.Fatal("the index was opened")
			}
		},
	} {
		t.Run(how, func(t *testing.T) {
			play(t, indextest.Options{Homes: 5, Hints: true}, func(s scene) {
				s.put("a", "1")
				time.Sleep(time.Minute)
				each(s.Hosts, (*indextest.Host).Kill)
				for _, h := range s.Hosts[:2] {
					sicken(s.t, h)
				}
				each(s.Hosts[2:], (*indextest.Host).Start)
				time.Sleep(time.Minute)
				s.refuses(s.gw, "a")
				s.rescue()
				s.expect(s.gw, "a", "1")
				s.put("a", "2")
			})
		})
	}
}

// Most homes lose their power. Of those that come back, two have lost their disks, and so know of no seats to ask first.
func TestAPlanDoesNotWaitForLostLaptopsInEachPartition(t *testing.T) {
	long(t)
	const partitions = 200
	play(t, indextest.Options{Homes: 7, Buckets: partitions}, func(s scene) {
		for _, bucket := range s.All {
			if _, err := s.gw.Get(s.t.Context(), bucket, name("a")); err != nil {
				s.t.Fatal(err)
			}
		}
		each(s.Hosts[4:], (*indextest.Host).Sleep)
		s.Hosts[2].Restore(nil)
		s.Hosts[3].Restore(nil)
		each(s.Hosts[:4], (*indextest.Host).Start)
		cases, err := rescue.Survey(s.t.Context(), s.gw.Endpoint, s.Roster)
		cases = slices.DeleteFunc(cases, func(c rescue.Case) bool { return c.Next.Epoch%seat.RecoveryLeap == 0 })
		if err != nil || len(cases) < partitions/2 {
			s.t.Fatal(len(cases), err)
		}
		plan := rescue.NewPlan(cases)
		s.signers(plan)
		s.within(time.Minute, "the plan", func() {
			if err := plan.Apply(s.t.Context(), s.gw.Endpoint, s.Roster); err != nil {
				s.t.Fatal(err)
			}
		})
	})
}
