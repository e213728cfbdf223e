package repair

import (
	"context"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/mesh/identity"
)

type hostIndex struct{ *host }

func (h hostIndex) NeedsRemoved() bool { return h.c.stranded.Load() || h.stranded.Load() }

func (h hostIndex) AskRemoved(context.Context, identity.Key) bool { return !h.c.unasked.Load() }

func (h hostIndex) IsSpokenFor(hasSpoken func(identity.Key) bool) bool {
	witness := h.c.witness.Load()
	return witness == nil || hasSpoken(witness.Key)
}

func (h *host) isRelieved() bool { return *h.Relief() == Relief{} }

// wantNeeded watches a removed laptop for some time.
func (h *host) wantNeeded(watched time.Duration) {
	h.c.Helper()
	for began := time.Now(); time.Since(began) < watched; time.Sleep(5 * time.Second) {
		if h.isRelieved() {
			h.c.Fatalf("after %v it may be switched off", time.Since(began))
		}
	}
}

// Only the few hosts that a partition ranks know that it rests on a removed laptop.
func TestOneHostsNeedOfARemovedLaptopStandsUntilItIsWithdrawn(t *testing.T) {
	for name, sleeps := range map[string]bool{"while it sleeps": true, "once it calls seldom": false} {
		t.Run(name, func(t *testing.T) {
			withCooperative(t, 7, func(c *cooperative) {
				removed, steward := c.hosts[0], c.hosts[1]
				steward.stranded.Store(true)
				c.roster.Remove(removed.Key)
				if removed.wantNeeded(3 * time.Minute); sleeps {
					steward.sleep()
					removed.wantNeeded(testWait / 2)
					steward.wake()
				} else {
					removed.wantNeeded(maxOwing*holdingsLife + time.Hour)
				}
				steward.stranded.Store(false)
				c.await(time.Duration(c.timers.Reconcile), "relieved", removed.isRelieved)
			})
		})
	}
}

func TestMostHostsCannotSpeakForAPartitionThatTheyDoNotKnow(t *testing.T) {
	withCooperative(t, 7, func(c *cooperative) {
		removed, witness := c.hosts[0], c.hosts[1]
		c.witness.Store(witness)
		witness.sleep()
		c.roster.Remove(removed.Key)
		removed.wantNeeded(10 * time.Minute)
		witness.wake()
		c.await(10*time.Minute, "relieved", removed.isRelieved)
	})
}

func TestAHostWhoseIndexHasNotAskedARemovedLaptopDoesNotRelieveIt(t *testing.T) {
	withCooperative(t, 5, func(c *cooperative) {
		removed := c.hosts[0]
		c.unasked.Store(true)
		c.roster.Remove(removed.Key)
		removed.wantNeeded(10 * time.Minute)
		c.unasked.Store(false)
		c.await(10*time.Minute, "relieved", removed.isRelieved)
	})
}

func TestARemovedLaptopThatWasOffIsNotRelievedByItsFirstCalls(t *testing.T) {
	withCooperative(t, 5, func(c *cooperative) {
		removed := c.hosts[0]
		removed.kill()
		c.roster.Remove(removed.Key)
		time.Sleep(10 * time.Second)
		removed.start()
		removed.wantNeeded(holdingsLife - 5*time.Second) // in which the index calls it too
		c.await(10*time.Minute, "relieved", removed.isRelieved)
	})
}

func TestARemovedLaptopIsNotRelievedOfTheLastCopyThatASleeperMayNeed(t *testing.T) {
	withCooperative(t, 5, func(c *cooperative) {
		removed := c.ranking(0, 1)[0]
		for _, other := range c.hosts {
			c.net.Cut(other.Key, removed.Key)
		}
		b := c.store(0, 1, removed)[0]
		time.Sleep(5 * time.Minute) // until it is old enough to be garbage
		c.roster.Remove(removed.Key)
		c.net.Heal()
		c.await(grace, "relieved", removed.isRelieved)
		if !c.heldWithout([]*host{removed}, []block.Block{b}) {
			c.Fatal("it may be switched off with the only copy")
		}
	}, shortGrace(nil), func(c *cooperative) {
		c.collector = turnoutFunc(func() index.Turnout { return index.Turnout{{1}: false} })
	})
}

func TestAHostThatHasLostBlocksNoLongerSpeaksForThem(t *testing.T) {
	withCooperative(t, 4, func(c *cooperative) {
		r := c.ranking(0, 4)
		blocks := c.store(0, 5)
		c.store(0, 1, r[1:]...)
		time.Sleep(time.Minute)
		c.roster.Remove(r[0].Key)
		c.await(10*time.Minute, "relieved", r[0].isRelieved)
		r[1].store.SetCapacity(0)
		fixture.Must(c, r[1].store.Delete(blocks[0].Ref))
		c.await(time.Hour, "needed again", func() bool { return !r[0].isRelieved() })
	})
}

func TestACollectionPutsOffARemovedLaptopsReliefOnlyForMinutes(t *testing.T) {
	withCooperative(t, 4, func(c *cooperative) {
		r := c.ranking(0, 4)
		c.store(0, 5)
		later := c.store(0, 2, r[1:]...)
		time.Sleep(time.Minute)
		c.roster.Remove(r[0].Key)
		time.Sleep(time.Hour)
		for _, h := range r[1:] {
			fixture.Must(c, h.store.Delete(later[0].Ref))
		}
		for range 24 {
			time.Sleep(5 * time.Minute)
			c.await(5*time.Minute, "relieved", r[0].isRelieved)
		}
	})
}

func TestARemovedLaptopIsRelievedWhileItsVolumesGrow(t *testing.T) {
	withCooperative(t, 7, func(c *cooperative) {
		removed := c.ranking(0, 1)[0]
		c.store(0, 5)
		time.Sleep(time.Minute)
		c.roster.Remove(removed.Key)
		holders := c.ranking(0, 3)
		for minute := range 90 {
			c.store(0, 1, holders[minute%3], holders[(minute+1)%3])
			holders[minute%3].schedule.soon(0)
			if time.Sleep(time.Minute); minute >= 10 && !removed.isRelieved() {
				c.Fatalf("after %d minutes it waits for %+v", minute, *removed.Relief())
			}
		}
	})
}
