package repair

import (
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

func slowLines(c *cooperative) { c.pushTime = 2 * time.Second }

func TestNapsMoveNothing(t *testing.T) {
	withCooperative(t, 8, func(c *cooperative) {
		blocks := c.fill(12, 1)
		for round := range 4 {
			for _, nap := range []time.Duration{time.Hour, 36 * time.Hour} {
				sleepers := []*host{c.hosts[0], c.hosts[1+round], c.hosts[7]}
				for _, h := range sleepers {
					h.sleep()
				}
				time.Sleep(nap)
				for _, h := range sleepers {
					h.wake()
				}
				time.Sleep(5 * time.Minute)
			}
		}
		if c.wantSent(0); !c.placed(blocks) {
			c.Error("blocks have moved")
		}
	}, func(c *cooperative) { c.timers = config.Default().Timers })
}

func TestMinorityAndLongSleeperJudgeNobody(t *testing.T) {
	withCooperative(t, 12, func(c *cooperative) {
		var keys []identity.Key
		for _, h := range c.hosts {
			keys = append(keys, h.Key)
		}
		c.net.Partition(keys[:4], keys[4:]) // enough homes to sign a verdict
		c.hosts[11].sleep()
		time.Sleep(4 * testWait)
		for _, h := range c.hosts[:4] {
			if gone := h.Progress().Gone; len(gone) > 0 {
				c.Errorf("the minority judged %d hosts gone", len(gone))
			}
		}
		if !slices.Contains(c.hosts[5].Progress().Gone, keys[11]) {
			c.Error("the majority has no verdict on the sleeper")
		}
		c.net.Heal()
		c.hosts[11].wake()
		for range 60 {
			time.Sleep(10 * time.Second)
			for _, h := range c.hosts {
				if slices.ContainsFunc(h.Progress().Gone, func(k identity.Key) bool { return slices.Contains(keys[4:11], k) }) {
					c.Fatal("a host that never left is judged gone")
				}
			}
		}
		if slices.ContainsFunc(c.hosts, func(h *host) bool { return len(h.Progress().Gone) > 0 }) {
			c.Error("a verdict has outlived the return")
		}
	})
}

func TestSilenceIsCountedAcrossRestartsAndNotWhileOff(t *testing.T) {
	withCooperative(t, 6, func(c *cooperative) {
		time.Sleep(testWait / 4)
		c.hosts[0].kill()
		rest := c.hosts[1:]
		time.Sleep(testWait * 3 / 4)
		for _, h := range rest {
			h.kill()
		}
		time.Sleep(10 * testWait)
		for _, h := range rest {
			h.start()
		}
		time.Sleep(testWait / 5)
		if len(rest[0].Progress().Gone) > 0 {
			c.Error("judged before the whole wait had been watched")
		}
		c.await(testWait/4, "a verdict", func() bool { return slices.Equal(rest[0].Progress().Gone, []identity.Key{c.hosts[0].Key}) })
	})
}

func TestLostHomeIsCopiedOnceAndSpread(t *testing.T) {
	withCooperative(t, 10, func(c *cooperative) {
		blocks := c.fill(60, 3)
		lost := count(blocks, c.hosts[0].has)
		c.hosts[0].kill()
		time.Sleep(testWait - time.Second)
		c.wantSent(0)
		c.await(verdictTime-testWait+5*time.Minute, "three homes", func() bool { return c.allIn(3, blocks) })
		time.Sleep(time.Hour)
		c.wantSent(lost)
		for _, h := range c.hosts[1:] {
			if n := count(c.sent(), func(p push) bool { return p.from == h.Key }); n > 2*lost/9 {
				c.Errorf("one home sent %d of %d blocks", n, lost)
			}
			if p := h.Progress(); p.FetchBlocks != 0 || p.HandoffBlocks != 0 || len(p.Gone) != 1 {
				c.Errorf("progress is %+v", p)
			}
		}
	}, slowLines)
}

// loseAHolderOfABackup has one of 13 homes die that holds a private backup. It returns how many blocks were lost, the most that one home
// sent, and how many homes had any to send.
func (c *cooperative) loseAHolderOfABackup() (lost, busiest, sources int) {
	var backup []block.Block
	for _, v := range placement.OwnVolumes(c.roster.Current(), c.writer.Key())[:2] {
		backup = append(backup, c.store(block.Volume(v), 60)...)
	}
	dead := c.ranking(backup[0].Volume, 1)[0]
	short := slices.DeleteFunc(slices.Clone(backup), func(b block.Block) bool { return !dead.has(b) })
	sources = count(c.hosts, func(h *host) bool { return h != dead && count(short, h.has) > 0 })
	dead.kill()
	c.await(verdictTime+10*time.Minute, "three homes", func() bool { return c.allIn(3, backup) })
	for _, h := range c.hosts {
		busiest = max(busiest, count(c.sent(), func(p push) bool { return p.from == h.Key }))
	}
	return len(short), busiest, sources
}

func TestALostBackupIsSentEvenlyByTheHomesThatHaveIt(t *testing.T) {
	withCooperative(t, 13, func(c *cooperative) {
		lost, busiest, sources := c.loseAHolderOfABackup()
		if c.wantSent(lost); 2*busiest*sources > 3*lost {
			c.Errorf("one of %d sources sent %d of %d blocks", sources, busiest, lost)
		}
	}, slowLines)
}

// This is the aim of the lab's drill "loss".
func TestALostBackupIsSentEvenlyByAllHomes(t *testing.T) {
	if knownbug.Open(t, "loosened-checks", `the busiest home sent \S+ times the mean`) {
		return
	}
	withCooperative(t, 13, func(c *cooperative) {
		if lost, busiest, _ := c.loseAHolderOfABackup(); busiest*12 > 2*lost {
			c.Errorf("the busiest home sent %.1f times the mean", float64(busiest*12)/float64(lost))
		}
	}, slowLines)
}

func TestFewestCopiesGoFirst(t *testing.T) {
	withCooperative(t, 8, func(c *cooperative) {
		r := c.ranking(0, 3)
		blocks := c.store(0, 60)
		single := c.store(0, 20, r[0], r[2]) // whose third copy was never made
		r[1].sleep()
		r[2].kill()
		c.roster.Set(c.devices(r[2])...)
		r[1].wake()
		c.await(20*time.Minute, "three homes", func() bool { return c.allIn(3, slices.Concat(blocks, single)) })
		early := slices.DeleteFunc(c.sent(), func(p push) bool { return p.from != r[0].Key })[:20]
		if n := count(early, func(p push) bool {
			return slices.ContainsFunc(single, func(b block.Block) bool { return b.Ref == p.ref })
		}); n != len(early) {
			c.Errorf("only %d of the first %d blocks sent had a single copy", n, len(early))
		}
	}, slowLines)
}

func TestHomeReturnsMidRepair(t *testing.T) {
	withCooperative(t, 8, func(c *cooperative) {
		blocks := c.store(0, 200)
		away := c.ranking(0, 1)[0]
		away.kill()
		time.Sleep(testWait)
		for len(c.sent()) < 20 {
			time.Sleep(time.Second)
		}
		away.start()
		c.await(20*time.Minute, "the surplus is dropped", func() bool {
			if slices.ContainsFunc(blocks, func(b block.Block) bool { return c.homes(b) < 3 }) {
				c.Fatal("a needed copy was dropped")
			}
			return c.placed(blocks)
		})
		if n := len(c.sent()); n > 170 {
			c.Errorf("repair went on to %d blocks", n)
		}
	}, slowLines)
}

func TestSecondHomeGoesMidRepair(t *testing.T) {
	withCooperative(t, 8, func(c *cooperative) {
		blocks := append(c.fill(10, 2), c.store(0, 80)...)
		r := c.ranking(0, 2)
		r[0].kill()
		time.Sleep(testWait)
		for len(c.sent()) < 20 {
			time.Sleep(time.Second)
		}
		r[1].kill()
		c.await(verdictTime+20*time.Minute, "three homes", func() bool { return c.allIn(3, blocks) })
	}, slowLines)
}

func TestLongDeadHostIsPassedOverAtOnce(t *testing.T) {
	withCooperative(t, 9, func(c *cooperative) {
		blocks, r := c.store(0, 5), c.ranking(0, 5)
		r[3].kill()
		time.Sleep(2 * testWait)
		r[0].kill()
		c.await(verdictTime+time.Minute, "three homes", func() bool { return c.allIn(3, blocks) && r[4].has(blocks[0]) })
	})
}

func TestVerdictWithoutTheAppointedMonitors(t *testing.T) {
	withCooperative(t, 20, func(c *cooperative) {
		blocks, lost := c.store(0, 2), c.ranking(0, 1)[0]
		var monitors []identity.Key
		watch := func(call rpc.Call) {
			if call.Method.Name == "repair.beat" {
				c.mu.Lock()
				defer c.mu.Unlock()
				monitors = append(monitors, call.To)
			}
		}
		lost.before.Store(&watch)
		time.Sleep(testWait / 4)
		lost.kill()
		for _, h := range c.hosts {
			if slices.Contains(monitors, h.Key) && !h.has(blocks[0]) {
				h.kill()
			}
		}
		c.await(3*testWait, "three homes", func() bool { return c.allIn(3, blocks) })
	}, func(c *cooperative) { c.timers.Reconcile = config.Duration(testWait / 4) })
}

func TestExpelledHostNeedsNoWait(t *testing.T) {
	withCooperative(t, 6, func(c *cooperative) {
		blocks := c.fill(20, 1)
		time.Sleep(time.Minute)
		c.hosts[0].kill()
		c.roster.Set(c.devices(c.hosts[0])...)
		c.await(time.Minute, "three homes", func() bool { return c.allIn(3, blocks) })
	})
}

func TestMissedThirdCopyIsCompleted(t *testing.T) {
	withCooperative(t, 6, func(c *cooperative) {
		r := c.ranking(0, 3)
		blocks := append(c.store(0, 100), c.store(0, 1, r[0], r[1])...)
		r[1].start() // and so forgets that it owed one
		c.await(2*time.Minute, "after a restart", func() bool { return c.placed(blocks) })
		blocks = c.store(0, 1, r[0], r[1])
		c.await(14*time.Hour, "in turn", func() bool { return c.placed(blocks) })
		c.wantSent(2)
	})
}

func TestWipedDiskIsRefilled(t *testing.T) {
	withCooperative(t, 3, func(c *cooperative) {
		blocks := c.fill(30, 2)
		time.Sleep(time.Minute)
		c.hosts[0].wipe()
		c.hosts[0].start()
		c.await(2*time.Minute, "three homes", func() bool { return c.placed(blocks) })
		c.wantSent(len(blocks))
	})
}

func TestRestIsQuiet(t *testing.T) {
	withCooperative(t, 12, func(c *cooperative) {
		c.fill(40, 1)
		time.Sleep(2 * time.Hour)
		h := c.hosts[0]
		before, volumes := h.calls.Load(), len(h.stock.volumes())
		time.Sleep(12 * time.Hour)
		// Each volume: two comparisons and two challenges. And three beats to seven monitors.
		if calls, limit := int(h.calls.Load()-before), 4*(volumes+1)+3*7; calls > limit || calls < limit/2 {
			c.Errorf("%d calls in 12 hours for %d volumes, want just under %d", calls, volumes, limit)
		}
	}, func(c *cooperative) { c.timers = config.Default().Timers })
}

func TestMonitorsThatRestartOftenStillCountSilence(t *testing.T) {
	withCooperative(t, 4, func(c *cooperative) {
		c.hosts[0].kill()
		for began := time.Now(); len(c.hosts[1].Progress().Gone) == 0; time.Sleep(testWait / 24 * 3 / 4) {
			if time.Since(began) > 2*verdictTime {
				c.Fatal("no verdict")
			}
			for _, h := range c.hosts[1:] {
				h.start()
			}
		}
	})
}

// The host goes just before its next beat, and the monitors' ticks come just after its last.
func TestNoVerdictComesBeforeTheWholeWait(t *testing.T) {
	const tick = testWait / 24
	withCooperative(t, 4, func(c *cooperative) {
		h := c.hosts[0]
		time.Sleep(4*tick - time.Minute - 15*time.Second)
		h.start() // it beats within ten seconds
		time.Sleep(2*tick - time.Second)
		h.kill()
		time.Sleep(testWait - time.Second)
		if len(c.hosts[1].Progress().Gone) > 0 {
			c.Error("it is judged gone already")
		}
		c.await(3*tick, "a verdict", func() bool { return len(c.hosts[1].Progress().Gone) > 0 })
	})
}

// A backup lies on few volumes, so after two losses one line is all that a large part of it has.
func TestNewHoldersShareWhatOneSourceSends(t *testing.T) {
	withCooperative(t, 5, func(c *cooperative) {
		c.pushTime = time.Second
		blocks, r := c.upload(0, 96, 1_000_000), c.ranking(0, 3)
		r[1].kill()
		r[2].kill()
		c.roster.Set(c.devices(r[1:]...)...)
		c.await(10*time.Minute, "three homes", func() bool {
			return count(c.hosts, func(h *host) bool { return h.stop != nil && h.store.Usage().Blocks == 96 }) == 3
		})
		sent := count(c.sent(), func(p push) bool { return p.from == r[0].Key })
		if sent > len(blocks)*3/2 {
			c.Errorf("the one source sent %d copies of its %d blocks", sent, len(blocks))
		}
	})
}

func TestAHomePastItsCapSendsOnlyWhatNoOtherCan(t *testing.T) {
	withCooperative(t, 5, func(c *cooperative) {
		r := c.ranking(0, 4)
		shared, last := c.store(0, 200), c.store(0, 3, r[:2]...)
		r[2].store.SetCapacity(0)
		r[1].capped.Store(true)
		r[0].kill()
		c.roster.Remove(r[0].Key)
		c.await(10*time.Minute, "copied", func() bool { return c.allIn(3, shared) && c.allIn(3, last) })
		for _, p := range c.sent() {
			if p.from == r[1].Key && !slices.ContainsFunc(last, func(b block.Block) bool { return b.Ref == p.ref }) {
				c.Fatal("it sent a block that another home had")
			}
		}
	})
}
