package index_test

// Disks that are given more writes than they can take.

import (
	"fmt"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/store"
)

// backlog queues updates that keep a host's disk busy for so long. Each takes a commit of its own, as bulk work does.
func (s scene) backlog(h *indextest.Host, length time.Duration) {
	const each = 200 * time.Millisecond
	disk := h.Server.Store
	for i := range length / each {
		go disk.Update(s.Bucket.Partition(), func(tx *store.Tx) error {
			time.Sleep(each)
			tx.SetNote("backlog", fmt.Append(nil, i))
			return nil
		})
	}
}

func TestAChangeOfSeatsGoesBeforeTheDisksBacklog(t *testing.T) {
	play(t, indextest.Options{Homes: 12, Hints: true}, func(s scene) {
		s.put("a", "1")
		each(s.Hosts, func(h *indextest.Host) { s.backlog(h, 40*time.Second) })
		for _, h := range s.Seats()[:4] {
			h.Sleep()
			time.Sleep(8 * time.Second)
		}
		time.Sleep(time.Minute)
		s.expect(s.gw, "a", "1")
	})
}

// Each write that waits holds memory. The others have acknowledged these, so the seat can copy them later.
func TestASeatThatFallsBehindDropsTheWritesThatNobodyAwaits(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		s.put("a", "1")
		slow := s.Seats()[2]
		s.only(s.Hosts...)
		s.backlog(slow, 10*time.Second)
		s.fill("f", 100)
		time.Sleep(12 * time.Second)
		if st, _ := slow.Seat(); st.Records > 1 {
			t.Errorf("it has kept %d writes waiting for ten seconds", st.Records-1)
		}
		s.drop(nil)
		s.Await(time.Minute, "agreement", s.Converged)
	})
}
