package repair

import (
	"context"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// fake is what an altered host, which stores nothing, answers.
type fake struct {
	compare func(compareRequest) compareReply
	list    listReply
	prove   error // nil for a wrong proof
}

func differing(q compareRequest) compareReply {
	return compareReply{Sums: make([]uint64, len(q.Digests))}
}

func agreeing(q compareRequest) (reply compareReply) {
	for _, d := range q.Digests {
		reply.Sums = append(reply.Sums, d.Sum)
	}
	return reply
}

// byTurns agrees and differs in turn, each for as long as lies between two audits of a debt.
func byTurns() func(compareRequest) compareReply {
	return func(q compareRequest) compareReply {
		if time.Now().Unix()/int64((testWait/gapShare).Seconds())%2 == 0 {
			return agreeing(q)
		}
		return differing(q)
	}
}

func TestAHostThatNeverStoresItsBlocksStopsCounting(t *testing.T) {
	for name, f := range map[string]fake{
		"it will fetch them":                 {compare: differing, list: listReply{Differ: 1<<64 - 1}},
		"it differs in no block":             {compare: differing},
		"it is too busy to answer":           {compare: agreeing, prove: rpc.ErrBusy},
		"it lacks them and is busy by turns": {compare: byTurns(), list: listReply{Differ: 1<<64 - 1}, prove: rpc.ErrBusy},
		"it has all but garbage": {list: listReply{Differ: 1<<64 - 1}, compare: func(q compareRequest) compareReply {
			reply := differing(q)
			for _, d := range q.Digests {
				reply.Supplied = append(reply.Supplied, d.Volume)
			}
			return reply
		}},
	} {
		t.Run(name, func(t *testing.T) {
			withCooperative(t, 4, func(c *cooperative) {
				r := c.ranking(0, 3)
				r[2].store.SetCapacity(1) // which it does not admit
				compareMethod.Handle(r[2].endpoint, func(_ context.Context, _ identity.Key, q compareRequest) (compareReply, error) {
					return f.compare(q), nil
				})
				listMethod.Handle(r[2].endpoint, func(context.Context, identity.Key, listRequest) (listReply, error) { return f.list, nil })
				proveMethod.Handle(r[2].endpoint, func(context.Context, identity.Key, proveRequest) (proof, error) { return proof{}, f.prove })
				urgeMethod.Handle(r[2].endpoint, func(context.Context, identity.Key, urgeRequest) (urgeReply, error) {
					return urgeReply{Done: true}, nil
				})
				blocks := c.store(0, 3, r[:2]...)
				c.await(24*time.Hour, "three homes", func() bool { return c.allIn(3, blocks) })
				for range 24 {
					if time.Sleep(time.Hour); !c.allIn(3, blocks) {
						c.Fatal("the stand-in has dropped its copies")
					}
				}
			})
		})
	}
}

func TestAHostThatKeepsHalvingWhatItLacksGoesOnCounting(t *testing.T) {
	withCooperative(t, 4, func(c *cooperative) {
		r := c.ranking(0, 3)
		s, h := r[0].Service, holding{Host: r[1].Key, Volume: 77}
		audit := func(lacks int, times int) {
			for range times {
				s.noteAudit(h, finding{lacks: lacks})
				s.arrears.mu.Lock()
				d := s.arrears.debts[h]
				d.Behind.Last -= testWait.Milliseconds() // as if this host had slept for long
				s.arrears.debts[h] = d
				s.arrears.mu.Unlock()
			}
		}
		for lacks := 1000; lacks > 100; lacks /= 2 {
			if audit(lacks, unreachedWaits*gapShare); s.isBehind(h.Host, h.Volume) {
				c.Fatalf("it does not count with %d blocks to go", lacks)
			}
		}
		audit(100, 1)
		s.saveArrears(s.outlook())
		r[0].kill()
		r[0].start()
		if s = r[0].Service; !s.isBehind(h.Host, h.Volume) {
			c.Error("it counts, although it has nearly stopped")
		}
		if s.noteAudit(h, finding{}); s.isBehind(h.Host, h.Volume) {
			c.Error("it does not count, although it has caught up")
		}
	})
}

func TestAStandInFetchesNothingTwiceForAHostThatKeepsOnlySome(t *testing.T) {
	withCooperative(t, 4, func(c *cooperative) {
		r := c.ranking(0, 3)
		c.store(0, 3, r...)
		blocks := c.store(0, 3, r[:2]...)
		r[2].store.SetCapacity(1)
		compareMethod.Handle(r[2].endpoint, func(_ context.Context, _ identity.Key, q compareRequest) (compareReply, error) {
			return differing(q), nil
		})
		urgeMethod.Handle(r[2].endpoint, func(context.Context, identity.Key, urgeRequest) (urgeReply, error) {
			return urgeReply{Done: true}, nil
		})
		c.await(24*time.Hour, "three homes", func() bool { return c.allIn(3, blocks) })
		time.Sleep(time.Hour)
		before := len(c.sent())
		if time.Sleep(24 * time.Hour); len(c.sent()) > before || !c.allIn(3, blocks) {
			c.Errorf("%d more copies have been sent", len(c.sent())-before)
		}
	})
}
