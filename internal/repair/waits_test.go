package repair

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/repair/risk"
	"keyroute.example/keyroute/internal/repair/transfer"
	"keyroute.example/keyroute/internal/rpc"
)

const townHomes = 21

// holiday is a volume in a town. Some of its blocks have rows, and the bare ones have none.
type holiday struct {
	*cooperative
	r             []*host
	covered, bare []block.Block
	rows          atomic.Int64 // that each covered block has
}

func withHoliday(t *testing.T, test func(*holiday)) {
	h := &holiday{}
	withCooperative(t, townHomes, func(c *cooperative) {
		h.cooperative, h.r, h.covered, h.bare = c, c.ranking(0, 6), c.store(0, 12), c.store(0, 3)
		h.rows.Store(8)
		time.Sleep(time.Minute)
		test(h)
	}, func(c *cooperative) { c.cover = h.rowsOf })
}

func (h *holiday) rowsOf(context.Context, block.Volume, []block.ID) map[block.ID]risk.Protection {
	rows, n := map[block.ID]risk.Protection{}, int(h.rows.Load())
	for _, b := range h.covered {
		rows[b.ID] = risk.Protection{Rows: n}
	}
	return rows
}

// leave has the first holder go, and waits until its bare blocks have been copied.
func (h *holiday) leave() {
	h.r[0].kill()
	h.await(verdictTime+5*time.Minute, "bare blocks copied", func() bool { return h.allIn(3, h.bare) })
	time.Sleep(2 * time.Minute)
	h.wantSent(len(h.bare))
}

func (h *holiday) awaitAllCopied(limit time.Duration) {
	h.Helper()
	h.await(limit, "three homes", func() bool { return h.allIn(3, h.covered) })
}

func TestAHolidayCopiesOnlyWhatHasNoRows(t *testing.T) {
	withHoliday(t, func(h *holiday) {
		h.leave()
		if short := h.r[1].Progress().Short; short.Waiting != 15 || short.Blocks != 0 {
			h.Errorf("a holder reports %+v", short)
		}
		if !slices.Contains(h.r[3].Fetching(), 0) {
			h.Error("an upgrade would count on the stand-in's copy")
		}
		h.r[3].sleep() // the stand-in's night, in which more is written
		h.r[1].schedule.soon(0)
		time.Sleep(testWait / 4)
		h.r[3].wake()
		h.r[3].start()
		time.Sleep(3 * testWait)
		h.r[0].start()
		h.await(10*time.Minute, "handed back", func() bool { return h.placed(h.covered) && h.placed(h.bare) && quiet(h.hosts...) })
		h.wantSent(len(h.bare))
		if short := h.r[1].Progress().Short; short.Waiting != 0 {
			h.Errorf("after the return a holder reports %+v", short)
		}
	})
}

func TestAWaitEnds(t *testing.T) {
	const soon = 10 * time.Minute
	for name, end := range map[string]func(*holiday) (within time.Duration){
		"after 14 days":               func(*holiday) time.Duration { return 7*testWait - verdictTime - 2*time.Minute },
		"when the rows are dropped":   func(h *holiday) time.Duration { h.rows.Store(1); return testWait/2 + soon },
		"when its keeper revokes it":  func(h *holiday) time.Duration { h.roster.Remove(h.r[0].Key); return soon },
		"when another holder retires": func(h *holiday) time.Duration { h.r[1].Retiring = true; h.publish(); return soon },
	} {
		t.Run(name, func(t *testing.T) {
			withHoliday(t, func(h *holiday) {
				h.leave()
				h.awaitAllCopied(end(h))
			})
		})
	}
}

func TestWhatIsDownToOneCopyGetsASecondAtOnce(t *testing.T) {
	for name, sleeps := range map[string]bool{"on the first stand-in": false, "on the next if that sleeps": true} {
		t.Run(name, func(t *testing.T) {
			withHoliday(t, func(h *holiday) {
				h.leave()
				h.r[1].kill()
				if time.Sleep(testWait); sleeps {
					h.r[3].sleep()
				}
				h.await(verdictTime-testWait+10*time.Minute, "a second copy", func() bool { return h.allIn(2, h.covered) })
				if time.Sleep(testWait / 4); !sleeps {
					h.wantSent(len(h.covered) + 2*len(h.bare))
					if short := h.r[2].Progress().Short; short.Waiting == 0 || short.Blocks != 0 {
						h.Errorf("the last holder reports %+v", short)
					}
					h.awaitAllCopied(5 * testWait) // when the first has been away for 14 days
				}
			})
		})
	}
}

func TestNoStandInWaitsOnTheStrengthOfAnHeirThatSleeps(t *testing.T) {
	withHoliday(t, func(h *holiday) {
		h.r[0].kill()
		time.Sleep(testWait)
		h.r[3].sleep()
		h.r[1].kill()
		h.roster.Remove(h.r[1].Key)
		h.await(verdictTime-testWait+10*time.Minute, "a second copy", func() bool { return h.allIn(2, h.covered) })
	})
}

func TestAWaitEndsByTheCountOfTheOtherHolders(t *testing.T) {
	withHoliday(t, func(h *holiday) {
		h.leave()
		time.Sleep(5 * testWait)
		h.r[3].wipe() // it takes the verdict for a new one
		h.r[3].start()
		h.awaitAllCopied(testWait)
	})
}

func TestAnAnnouncedAbsenceIsAwaitedUntilItsEnd(t *testing.T) {
	withHoliday(t, func(h *holiday) {
		h.roster.SetAway(h.r[0].Key, time.Now().Add(9*testWait))
		h.leave()
		time.Sleep(8 * testWait)
		h.wantSent(len(h.bare))
		h.awaitAllCopied(testWait + 5*time.Minute)
	})
}

func TestASpareCopyOnTheStandInLetsABlockWait(t *testing.T) {
	withHoliday(t, func(h *holiday) {
		h.r[0].kill()
		time.Sleep(testWait)
		terms := risk.Wait{Absent: keysOf(h.r[:1])}
		fixture.Must(h, h.r[3].shelf.Spares.Put(h.bare[0], h.writer.Key()))
		var wants []*want
		for _, b := range h.bare {
			wants = append(wants, &want{entry: entry{ID: b.ID, Generation: b.Generation}, sources: keysOf(h.r[1:3]), homesAbove: 2})
		}
		waiting := h.r[3].fetcher.mayWait(h.Context(), h.r[3].outlook(), 0, terms, wants)
		if len(waiting) != 1 || !waiting[wants[0]] {
			h.Errorf("%d blocks wait, and one has a spare copy", len(waiting))
		}
	})
}

func TestABlockThatOneHomeHasNeverWaits(t *testing.T) {
	withHoliday(t, func(h *holiday) {
		h.r[2].store.SetCapacity(0)
		fixture.Must(h, h.r[2].store.Delete(h.covered[0].Ref))
		h.r[0].kill()
		h.await(verdictTime+5*time.Minute, "copied", func() bool { return h.r[3].has(h.covered[0]) })
	})
}

func TestNothingWaitsBelowLevelFour(t *testing.T) {
	withHoliday(t, func(h *holiday) {
		h.roster.SetLevel(level.Checks)
		h.r[0].kill()
		h.awaitAllCopied(verdictTime + 5*time.Minute)
	})
}

func TestALossLeavesNoDoubtAboutWhatItsLaptopNeverHeld(t *testing.T) {
	withCooperative(t, 12, func(c *cooperative) {
		r := c.ranking(0, 12)
		c.store(0, 5)
		r[0].schedule.soon(0)
		r[1].schedule.soon(0)
		time.Sleep(time.Hour)
		r[2].sleep()
		c.roster.Remove(r[3].Key)
		if time.Sleep(2 * time.Minute); !quiet(r[:2]...) {
			c.Fatalf("a holder reports %+v", r[0].Progress().Short)
		}
		// Blocks that no comparison has seen may be on any stand-in.
		blocks := c.store(0, 2, r[0], r[1], r[5])
		r[5].kill()
		c.roster.Remove(r[5].Key)
		admitted := slices.Concat(r[:3], r[4:5], r[6:])
		time.Sleep(time.Minute)
		if r[0].Progress().Short.Blocks == 0 && count(admitted, func(h *host) bool { return h.has(blocks[0]) }) < 3 {
			c.Error("a block in two homes is not in doubt")
		}
	})
}

func TestSlicesWaitOnTheirRealRowsUntilThoseAreGone(t *testing.T) {
	withStripes(t, func(m *member) {
		s := m.settled()
		sent, away := len(m.sent()), m.holders(s, 0)[0]
		away.kill()
		time.Sleep(verdictTime + 5*time.Minute)
		if slices.ContainsFunc(m.sent()[sent:], func(p push) bool { return p.ref.ID.IsSlice() }) || m.homes(s.slices[0]) != 2 {
			m.Fatalf("slices were copied, and the first is in %d homes", m.homes(s.slices[0]))
		}
		for _, h := range m.hosts { // without its manifest, the stripe gets no new rows
			if h.stop != nil && h.store.Has(s.Manifest(), 0) {
				fixture.Must(m, h.store.Delete(s.Manifest()))
			}
			if h.stop != nil && h.shelf.Spares.Has(s.Manifest(), 0) {
				fixture.Must(m, h.shelf.Spares.Delete(s.Manifest()))
			}
		}
		for _, r := range m.rowsOf(s) {
			fixture.Must(m, r.bearer.shelf.Spares.Delete(r.ref))
		}
		m.await(testWait, "three homes", func() bool { return m.allIn(3, s.slices) })
	})
}

func TestNoStandInWaitsLongOnTheStrengthOfOneThatHasFilledUp(t *testing.T) {
	withHoliday(t, func(h *holiday) {
		first := h.r[3]
		fillUp := func(call rpc.Call) {
			if call.Method.ID == transfer.PullMethod.ID {
				time.Sleep(10 * time.Second) // in which the next stand-in sees that it has room
				first.store.SetCapacity(0)
			}
		}
		first.before.Store(&fillUp)
		h.r[0].kill()
		h.r[1].kill()
		h.await(verdictTime+5*time.Minute, "a second copy", func() bool {
			return !slices.ContainsFunc(h.covered, func(b block.Block) bool { return h.homes(b) < 2 })
		})
	})
}
