package repair

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/repair/transfer"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

func keysOf(hosts []*host) (keys []identity.Key) {
	for _, h := range hosts {
		keys = append(keys, h.Key)
	}
	return keys
}

// onCall runs f before the host's first call of a method.
func (h *host) onCall(method string, f func()) {
	var once sync.Once
	h.before.Store(new(func(call rpc.Call) {
		if strings.HasPrefix(call.Method.Name, method) {
			once.Do(f)
		}
	}))
}

func TestGrowthMovesOnlyTheNewShare(t *testing.T) {
	withCooperative(t, 6, func(c *cooperative) {
		blocks := c.fill(60, 1)
		time.Sleep(time.Minute)
		added := []*host{c.enrol(6, testCapacity), c.enrol(0, testCapacity)} // a home, and a sibling
		c.publish()
		added[0].start()
		added[1].start()
		c.await(5*time.Minute, "rebalanced", func() bool {
			if slices.ContainsFunc(blocks, func(b block.Block) bool { return c.homes(b) < 3 }) {
				c.Fatal("a needed copy was dropped")
			}
			return c.placed(blocks)
		})
		c.wantSent(count(blocks, added[0].has) + count(blocks, added[1].has) + c.gained(blocks))
	})
}

// gained counts the blocks sent to the first host that belong there: its home has grown.
func (c *cooperative) gained(blocks []block.Block) int {
	return count(blocks, func(b block.Block) bool {
		return c.hosts[0].has(b) && slices.ContainsFunc(c.sent(), func(p push) bool { return p.ref == b.Ref && p.to == c.hosts[0].Key })
	})
}

func TestRetiringHostDrainsOnlyOnceOthersHaveAll(t *testing.T) {
	withCooperative(t, 5, func(c *cooperative) {
		r := c.ranking(0, 4)
		blocks := slices.Concat(c.fill(10, 1), c.store(0, 3, r[0])) // some have no other copy
		time.Sleep(time.Minute)
		r[3].sleep()
		r[0].Retiring = true
		c.publish()
		time.Sleep(testWait / 2)
		if left, _, _ := r[0].Remaining(); left < 4 || r[0].Progress().HandoffBlocks != left {
			c.Errorf("%d blocks remain while a new holder sleeps; progress is %+v", left, r[0].Progress())
		}
		r[3].wake()
		c.await(2*time.Minute, "drained", func() bool { left, _, _ := r[0].Remaining(); return left == 0 })
		if !c.placed(blocks) {
			c.Error("drained before the blocks were in place")
		}
	})
}

func TestStandInHandsOverWhenTheHolderWakes(t *testing.T) {
	withCooperative(t, 6, func(c *cooperative) {
		r := c.ranking(0, 4)
		r[2].sleep()
		blocks := c.store(0, 3, r[0], r[1], r[3])
		time.Sleep(3 * time.Hour)
		c.wantSent(0)
		r[2].wake()
		c.await(time.Minute, "handed over", func() bool { return c.placed(blocks) })
		c.wantSent(3)
	}, func(c *cooperative) { c.timers = config.Default().Timers })
}

func TestFullHostIsPassedOver(t *testing.T) {
	withCooperative(t, 6, func(c *cooperative) {
		r := c.ranking(0, 5)
		const room = 5 * (4096 + 128)
		r[3].store.SetCapacity(room)
		blocks := c.store(0, 20)
		time.Sleep(time.Minute)
		r[0].kill()
		c.await(verdictTime+5*time.Minute, "three homes", func() bool { return c.allIn(3, blocks) })
		if used := r[3].store.Usage().Bytes; used > room {
			c.Errorf("the full host holds %d bytes", used)
		}
		time.Sleep(24 * time.Hour)
		c.wantSent(20)
		r[3].store.SetCapacity(testCapacity)
		c.await(14*time.Hour, "moved up once there is room", func() bool { return count(blocks, r[4].has) == 0 && c.allIn(3, blocks) })
	})
}

func TestDropRefuses(t *testing.T) {
	for name, spoil := range map[string]func(c *cooperative, r []*host, b block.Block) (holders []*host){
		"nothing wrong": func(_ *cooperative, r []*host, _ block.Block) []*host { return r[:3] },
		"a holder that ranks lower": func(_ *cooperative, r []*host, b block.Block) []*host {
			r[4].put(b)
			return []*host{r[0], r[1], r[4]}
		},
		"one holder named twice": func(_ *cooperative, r []*host, _ block.Block) []*host { return []*host{r[0], r[1], r[1]} },
		"a holder asleep":        func(_ *cooperative, r []*host, _ block.Block) []*host { r[1].sleep(); return r[:3] },
		"a holder's copy damaged": func(c *cooperative, r []*host, b block.Block) []*host {
			c.flip(r[1], b)
			return r[:3]
		},
		"a holder that signs but cannot prove": func(_ *cooperative, r []*host, _ block.Block) []*host {
			r[1].lie()
			return r[:3]
		},
		"a holder with another roster": func(c *cooperative, r []*host, _ block.Block) []*host {
			r[1].roster = rostertest.New(c.devices(r[5])...)
			r[1].start()
			return r[:3]
		},
		"a roster that changes and changes back": func(c *cooperative, r []*host, _ block.Block) []*host {
			r[3].before.Store(new(func(call rpc.Call) {
				if strings.HasPrefix(call.Method.Name, "repair.prove") && call.To == r[0].Key {
					c.roster.Set(c.devices(r[5])...)
					c.publish()
				}
			}))
			return r[:3]
		},
		"receipts from before a sleep": func(c *cooperative, r []*host, _ block.Block) []*host {
			r[3].onCall("repair.prove", func() { r[3].sleep(); time.AfterFunc(time.Minute, r[3].wake) })
			return r[:3]
		},
		"a later generation stored meanwhile": func(c *cooperative, r []*host, b block.Block) []*host {
			r[3].onCall("repair.prove", func() { r[3].put(c.sign(b.Ref, 2, b.Data)) })
			return r[:3]
		},
	} {
		for _, at := range []level.Level{level.Checks, level.Fourth} {
			t.Run(fmt.Sprint(name, " at level ", at), func(t *testing.T) {
				withCooperative(t, 6, func(c *cooperative) {
					r := c.ranking(0, 6)
					b := c.store(0, 1, r[:4]...)[0]
					refs, _ := r[3].drop(context.Background(), []block.Ref{b.Ref}, keysOf(spoil(c, r, b)))
					dropped := len(refs) > 0
					if _, err := os.Stat(r[3].store.Path(b.Ref)); dropped != (name == "nothing wrong") || dropped != os.IsNotExist(err) {
						c.Errorf("dropped: %v; the file: %v", dropped, err)
					}
				}, func(c *cooperative) { c.roster.SetLevel(at) })
			})
		}
	}
}

// Each host hears of each roster at a time of its own, so that volumes change hands between hosts that
// disagree on who should have them.
func TestRostersThatDifferNeverCostACopy(t *testing.T) {
	for seed := range uint64(4) {
		t.Run("", func(t *testing.T) {
			withCooperative(t, 7, func(c *cooperative) {
				random := rand.New(rand.NewPCG(seed, 0))
				blocks := c.fill(8, 1)
				sources := make([]*rostertest.Source, len(c.hosts))
				for i, h := range c.hosts {
					sources[i] = rostertest.New(c.devices()...)
					h.roster = sources[i]
					h.start()
				}
				time.Sleep(time.Minute)
				for range 12 {
					for _, h := range c.hosts {
						h.Retiring = false
					}
					for range 3 {
						c.hosts[random.IntN(len(c.hosts))].Retiring = true
					}
					for _, i := range random.Perm(len(sources)) {
						sources[i].Set(c.devices()...)
						for range random.IntN(8) {
							time.Sleep(3 * time.Second)
							if slices.ContainsFunc(blocks, func(b block.Block) bool { return c.homes(b) < 3 }) {
								c.Fatal("a needed copy was dropped")
							}
						}
					}
				}
				c.publish()
				c.await(30*time.Minute, "settled", func() bool { return c.placed(blocks) })
			})
		})
	}
}

func TestLostStandInIsReplaced(t *testing.T) {
	withCooperative(t, 8, func(c *cooperative) {
		r := c.ranking(0, 5)
		r[2].store.SetCapacity(0)
		blocks := c.store(0, 3, r[0], r[1], r[3])
		time.Sleep(2 * time.Hour)
		r[3].kill()
		c.roster.Set(c.devices(r[3])...)
		c.await(time.Minute, "three homes", func() bool { return c.allIn(3, blocks) })
	})
}

// The copying outlasts several of the retiring host's pauses, which double.
func TestARetirementEndsSoonAfterItsLastBlockIsCopied(t *testing.T) {
	t.Parallel()
	for _, n := range []int{30, 45, 60} {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			withCooperative(t, 4, func(c *cooperative) {
				c.pushTime = time.Minute
				blocks, r := c.store(0, n), c.ranking(0, 4)
				r[0].Retiring = true
				c.publish()
				for int(r[3].store.Usage().Blocks) < n {
					time.Sleep(10 * time.Second)
				}
				c.await(30*time.Second, "handed on", func() bool { return c.placed(blocks) })
			})
		})
	}
}

func TestBlocksOfAFailedOrderAreSentOnceByAnotherSource(t *testing.T) {
	withCooperative(t, 3, func(c *cooperative) {
		r := c.ranking(0, 3)
		transfer.PullMethod.Handle(r[0].endpoint, func(ctx context.Context, from identity.Key, request transfer.Request) (transfer.Reply, error) {
			_, _ = r[0].replicator.Serve(ctx, from, request)
			return transfer.Reply{}, context.DeadlineExceeded
		})
		blocks := c.store(0, 20, r[:2]...)
		r[0].schedule.soon(0)
		time.Sleep(10 * time.Minute)
		if c.wantSent(len(blocks)); !c.allIn(3, blocks) {
			c.Error("a block lacks its third copy")
		}
	})
}

func TestAStandInHandsOnInBatchesAndKeepsWhatOneHolderCannotProve(t *testing.T) {
	withCooperative(t, 5, func(c *cooperative) {
		r := c.ranking(0, 4)
		var calls atomic.Int64
		r[3].before.Store(new(func(call rpc.Call) {
			if call.Method.ID == vouchMethod.ID && call.To == r[0].Key {
				calls.Add(1)
			}
		}))
		blocks := c.store(0, 3*batchBlocks, r...)
		c.flip(r[2], blocks[7])
		var refs []block.Ref
		for _, b := range blocks[:batchBlocks] {
			refs = append(refs, b.Ref)
		}
		if dropped, _ := r[3].drop(c.Context(), refs, keysOf(r[:3])); len(dropped) != batchBlocks-1 || !r[3].has(blocks[7]) {
			c.Fatalf("%d of %d were dropped, and one holder's copy of one is damaged", len(dropped), batchBlocks)
		}
		c.await(10*time.Minute, "handed on", func() bool { return c.placed(blocks) })
		if calls.Load() > 5 {
			c.Errorf("%d calls to one holder for %d blocks", calls.Load(), len(blocks))
		}
	})
}
