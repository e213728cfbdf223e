package index_test

import (
	"fmt"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/wire"
)

func TestChangesTakeOneRound(t *testing.T) {
	for _, size := range []int{0, 10, 400} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			play(t, indextest.Options{Homes: 7, Hints: true}, func(s scene) {
				s.fill("k", size)
				gw, l := s.Gateway("owner"), &listing{}
				expect := func(what string, want int) {
					s.within(roundTrip, what, func() {
						if got := s.follow(gw, l); got != want {
							s.t.Fatalf("%s: %d entries, want %d", what, got, want)
						}
					})
				}
				expect("a first listing", size)
				expect("nothing new", 0)
				s.put("k1", "")
				s.put("new", "1")
				s.put("new", "2")
				expect("a little new", 2)

				sleeper := s.Seats()[0]
				sleeper.Sleep()
				s.replaced(5*time.Second, sleeper)
				s.expect(gw, "new", "2")
				expect("a new epoch", 0)
			})
		})
	}
}

func TestChangesOfALargeBucket(t *testing.T) {
	long(t)
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.fill("k", 6500)
		l := &listing{}
		if got := s.follow(s.gw, l); got != 6500 {
			s.t.Fatalf("%d entries", got)
		}
		s.fill("more", 20)
		for _, h := range s.Hosts {
			h.Start()
		}
		if got := s.follow(s.gw, l); got != 20 {
			s.t.Fatalf("%d entries", got)
		}
	})
}

func TestAFollowerGetsEachEntryOnceAsItsBucketOutgrowsAReply(t *testing.T) {
	long(t)
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		l := &listing{}
		for i, count := range []int{wire.MaxScanned - 50, 100, 5, 0} {
			s.fill(fmt.Sprint(i, "/"), count)
			if got := s.follow(s.gw, l); got != count {
				s.t.Fatalf("%d entries after %d writes", got, count)
			}
		}
		if sum := l.cursor.Freeze(); sum != s.Hosts[0].Server.Store.Status(s.Bucket.Partition()).Sum {
			s.t.Fatalf("the follower's digest of %d stamps is not the seats'", sum.Count)
		}
	})
}
