package index_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/ranking"
	"keyroute.example/keyroute/internal/roster"
)

var evenings = flag.Uint64("evenings", 20, "how many shuffled orders of lids a quick bedtime is tried with")

// lidOrder puts the sleepers in the order in which they go to bed.
type lidOrder func(s scene, sleepers []*indextest.Host) []*indextest.Host

// Sixteen homes never sleep, which is enough. All other lids close within a minute, and presence is as late as on a busy mesh.
//
// The orders are the same in every run. A rare one closes most of an epoch's lids by day, before presence tells of the first.
// That is lids-at-once, which has its own test.
func TestANightIsServedThoughBedtimeTakesAMinute(t *testing.T) {
	long(t)
	evening := func(name string, order lidOrder) {
		// The outer test waits for the inner one, which is parallel.
		t.Run(name, func(t *testing.T) { t.Run("bedtime", func(t *testing.T) { closeLidsWithinAMinute(t, order) }) })
	}
	evening("one bench last", sleepiestReplicaSetLast)
	for seed := uint64(0); seed < *evenings && !t.Failed(); seed++ {
		evening(fmt.Sprint(seed), shuffled(seed))
	}
}

func shuffled(seed uint64) lidOrder {
	return func(_ scene, sleepers []*indextest.Host) (order []*indextest.Host) {
		for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(len(sleepers)) {
			order = append(order, sleepers[i])
		}
		return order
	}
}

// sleepiestReplicaSetLast ends the evening with a burst of one partition's lids. By then its majority must be seats that never sleep.
func sleepiestReplicaSetLast(s scene, sleepers []*indextest.Host) []*indextest.Host {
	var last []*indextest.Host
	for _, bucket := range s.All {
		replicaSet := ranking.New(s.Roster).Of(bucket.Partition()).ReplicaSet()
		benched := slices.DeleteFunc(slices.Clone(sleepers), func(h *indextest.Host) bool { return !slices.Contains(replicaSet, h.Key) })
		if len(benched) > len(last) {
			last = benched
		}
	}
	first := slices.DeleteFunc(shuffled(0)(s, sleepers), func(h *indextest.Host) bool { return among(last, h.Key) })
	return append(first, last...)
}

func closeLidsWithinAMinute(t *testing.T, order lidOrder) {
	options := large
	options.Buckets, options.HintDelay = 24, 4*time.Second
	play(t, options, func(s scene) {
		var sleepers []*indextest.Host
		for i, h := range s.Hosts {
			if owl := i%6 == 0; owl {
				h.SetHabit(roster.UpEveryNight)
			} else {
				sleepers = append(sleepers, h)
			}
		}
		s.writeFor(time.Second)
		time.Sleep(time.Minute)
		for _, h := range order(s, sleepers) {
			h.Sleep()
			time.Sleep(time.Minute / time.Duration(len(sleepers)))
		}
		time.Sleep(time.Minute)
		if tried, failed := s.writeFor(time.Second / 2); len(failed) > 0 {
			s.t.Fatalf("%d of %d buckets refuse: %v", len(failed), tried, failed)
		}
	})
}
