package router

import (
	"testing"
	"time"

	"keyroute.example/keyroute/mesh/internal/peers"
	"keyroute.example/keyroute/mesh/pace"
)

func TestSheddingNeedsAStandingQueueAndSparesSmallCalls(t *testing.T) {
	_, _, n, _ := newBench(t, true)
	// ticks passes a long transfer and small calls while neighbours measure these queues.
	ticks := func(count int, queues ...time.Duration) (bulk, calls int) {
		for range count {
			for range 400 {
				if n.table.Sheds(pace.Live, MaxBulkPayload) {
					bulk++
				}
				if n.table.Sheds(pace.Index, MaxPayload) || n.table.Sheds(pace.Live, 100) {
					calls++
				}
			}
			for _, q := range queues {
				n.table.Line.Shedding.Sample(q)
			}
			n.overlay.TendShedding()
		}
		return bulk, calls
	}
	const full = 200 * time.Millisecond
	if bulk, _ := ticks(20, full, full, 0); bulk > 0 {
		t.Errorf("%d packets shed for queues in other homes", bulk)
	}
	if bulk, _ := ticks(4, full, full); bulk > 0 {
		t.Errorf("%d packets shed for a burst of one second", bulk)
	}
	if bulk, calls := ticks(20, full, full); bulk < 20*400/2 || calls > 0 {
		t.Errorf("under a standing queue, %d bulk packets and %d calls shed", bulk, calls)
	}
	ticks(20, 0, 0)
	if bulk, _ := ticks(4, 0, 0); bulk > 0 {
		t.Errorf("%d packets shed after the queue has gone", bulk)
	}
	n.paces = true
	if bulk, _ := ticks(20, full, full); bulk > 0 {
		t.Errorf("%d packets shed by a node that paces them", bulk)
	}
}

func TestABacklogInTheSocketIsShedAndOnePauseIsNot(t *testing.T) {
	_, _, n, _ := newBench(t, true)
	ticks := func(count int, waits ...time.Duration) (shed int) {
		for range count {
			for i := range 400 {
				if n.Waited(waits[i%len(waits)]); n.table.Sheds(pace.Live, MaxBulkPayload) {
					shed++
				}
			}
			n.overlay.TendShedding()
		}
		return shed
	}
	if shed := ticks(1, time.Second) + ticks(20, 0, 200*time.Millisecond); shed > 0 {
		t.Errorf("%d packets shed after pauses", shed)
	}
	if shed := ticks(20, 300*time.Millisecond); shed < 20*400/4 {
		t.Errorf("%d packets shed under a standing backlog", shed)
	}
}

func TestStrangersLeaveMembersTheirShareOfSeeking(t *testing.T) {
	_, _, n, _ := newBench(t, true)
	for range 1000 {
		n.table.MaySeek(&peers.Peer{})
		n.table.MayDoubt(&peers.Peer{})
	}
	for range peers.DoubtBurst / 2 {
		member := &peers.Peer{}
		if member.Standing.Admitted = true; !n.table.MaySeek(member) || !n.table.MayDoubt(member) {
			t.Fatal("a member cannot be sought")
		}
	}
}
