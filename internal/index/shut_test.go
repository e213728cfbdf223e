package index_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/mesh/identity"
)

// shutOut revokes a member's device and has the partition shut it out. Then every host forgets the revocation, as if it had
// slept through that.
func (s scene) shutOut(member string, stolen *indextest.Gateway) {
	other := s.Gateway(member)
	view := s.Roster.Current()
	s.Revoke(stolen.Key)
	s.want(other.ShutOut(s.t.Context(), s.Bucket.Partition(), stolen.Key), nil)
	s.Roster.Set(slices.Concat(view.Hosts(), view.Gateways())...)
}

func (s scene) denies(gw *indextest.Gateway) {
	s.t.Helper()
	_, err := gw.Reserve(s.t.Context(), s.Bucket, name("a"))
	s.want(err, index.ErrDenied)
	_, err = s.get(gw, "a")
	s.want(err, index.ErrDenied)
}

func TestSeatsThatHaveNotHeardOfARevocationRefuseADeviceThatIsShutOut(t *testing.T) {
	for _, member := range []string{"owner", "friend"} {
		t.Run(member, func(t *testing.T) {
			play(t, indextest.Options{Homes: 12, Hints: true}, func(s scene) {
				s.grant(s.friend(true))
				seats, stolen := s.widen(8), s.Gateway(member)
				s.expect(stolen, "a", "1")
				s.shutOut(member, stolen)
				s.denies(stolen)
				for _, h := range seats[:5] {
					h.Kill()
					s.replaced(time.Minute, h)
				}
				s.denies(stolen)
				s.put("a", "2")
			})
		})
	}
}

func TestAnEpochShutsOutAllDelegatesOfAnOffice(t *testing.T) {
	play(t, indextest.Options{Homes: 5}, func(s scene) {
		office, desk, tablet := s.Gateway("owner"), s.Gateway("owner"), s.Gateway("owner")
		s.Roster.SetOffices(map[identity.Key]identity.Key{desk.Key: office.Key, tablet.Key: office.Key})
		s.put("a", "1")
		s.expect(desk, "a", "1")
		s.shutOut("owner", office)
		s.denies(desk)
		s.denies(tablet)
		s.put("a", "2")
	})
}

func TestADeviceStaysShutOutOverANight(t *testing.T) {
	play(t, large, func(s scene) {
		s.put("a", "1")
		stolen := s.Gateway("owner")
		s.shutOut("owner", stolen)
		s.park()
		s.wakeAllBut()
		time.Sleep(time.Minute)
		s.expect(s.gw, "a", "at night")
		s.denies(stolen)
	})
}

func TestShuttingADeviceOutEndsNoEpochThatItCannotReach(t *testing.T) {
	play(t, indextest.Options{Homes: 5}, func(s scene) {
		s.widen(5)
		epoch := s.Latest().Epoch
		s.shutOut("stranger", s.Gateway("stranger"))
		if time.Sleep(time.Minute); s.Latest().Epoch != epoch {
			s.t.Fatal("the epoch has ended")
		}
	})
}

func TestNoDeviceIsShutOutThatIsNotRevoked(t *testing.T) {
	play(t, indextest.Options{Homes: 5}, func(s scene) {
		s.widen(5)
		s.want(s.Gateway("owner").ShutOut(s.t.Context(), s.Bucket.Partition(), s.gw.Key), index.ErrNoQuorum)
		s.want(s.Gateway("stranger").ShutOut(s.t.Context(), s.Bucket.Partition(), s.gw.Key), index.ErrDenied)
		l := s.corrupt()
		proposal := l.recruit(l.honest)
		proposal.Link.Config.Shut = []seat.Shut{{Device: s.gw.Key, Generation: 1}}
		if _, voted := l.decide(proposal); voted {
			s.t.Fatal("a seat has voted to shut it out")
		}
	})
}

func TestALyingProposerLetsNoDeviceBackIn(t *testing.T) {
	play(t, indextest.Options{Homes: 5}, func(s scene) {
		s.widen(5)
		s.shutOut("owner", s.Gateway("owner"))
		time.Sleep(time.Minute)
		l := s.corrupt()
		proposal := l.recruit(l.honest)
		if _, voted := l.decide(proposal); voted {
			s.t.Fatal("a seat has voted for an epoch that lists no device")
		}
		proposal.Link.Config.Shut = l.news.Chain.Head(seat.Config{}).Shut
		if _, voted := l.decide(proposal); !voted {
			s.t.Fatal("no seat has voted for one that lists it")
		}
	})
}

// revokeMany revokes so many devices of a member at once, and returns how many the partition has shut out.
func (s scene) revokeMany(member string, devices int) (shut int) {
	asker, results := s.Gateway(member), make(chan error)
	var stolen []identity.Key
	for range devices {
		stolen = append(stolen, s.Gateway(member).Key)
	}
	s.Roster.Remove(stolen...)
	for _, device := range stolen {
		go func() { results <- asker.ShutOut(s.t.Context(), s.Bucket.Partition(), device) }()
	}
	for range stolen {
		if <-results == nil {
			shut++
		}
	}
	return shut
}

func TestOneMemberLeavesOthersRoomToShutDevicesOut(t *testing.T) {
	long(t)
	play(t, indextest.Options{Homes: 6, Hints: true}, func(s scene) {
		s.grant(index.Grant{Member: record.Everyone})
		if shut := s.revokeMany("careless", 70); shut != seat.ShutEach {
			s.t.Errorf("%d devices of one member are listed", shut)
		}
		for i := range 15 {
			if shut := s.revokeMany(fmt.Sprint("member ", i), seat.ShutEach); shut != seat.ShutEach {
				s.t.Fatalf("%d devices of member %d are listed", shut, i)
			}
		}
		if shut := s.revokeMany("one too many", 1); shut > 0 {
			s.t.Error("a full epoch says that it has shut a device out")
		}
		sleeper := s.Seats()[0]
		sleeper.Sleep()
		s.replaced(time.Minute, sleeper)
		s.put("a", "1")
		s.expect(s.Gateway("owner"), "a", "1")
	})
}
