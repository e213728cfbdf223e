package repair

import (
	"context"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// unanswering makes calls, and takes every call without ever replying.
type unanswering struct{ rpc.Endpoint }

func (e unanswering) Handle(method rpc.Method, _ rpc.Handler) {
	e.Endpoint.Handle(method, func(ctx context.Context, _ identity.Key, _ []byte) ([]byte, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
}

func TestAHostThatBeatsButNeverAnswersIsReplaced(t *testing.T) {
	withCooperative(t, 6, func(c *cooperative) {
		blocks, r := c.store(0, 5), c.ranking(0, 4)
		mute := r[0]
		mute.kill()
		mute.startOn(unanswering{c.net.Add(mute.Key, roster.Gate(mute.roster))}, c.collector)
		time.Sleep(verdictTime + 26*time.Hour)
		mute.kill() // so that its copies are not counted
		if short := count(blocks, func(b block.Block) bool { return c.homes(b) < 3 }); short > 0 {
			c.Errorf("after a day, %d blocks are in only two homes that answer, and %d hosts are judged gone", short, len(r[1].Progress().Gone))
		}
	})
}

// unreachable makes calls, and seems asleep to whoever calls it.
type unreachable struct {
	rpc.Endpoint
	host identity.Key
}

func (e unreachable) Call(ctx context.Context, call rpc.Call) ([]byte, error) {
	if call.To == e.host {
		return nil, rpc.ErrUnreachable
	}
	return e.Endpoint.Call(ctx, call)
}

// The others restart now and then. They must wait much longer than for a verdict, and undo it all once it answers.
func TestAHostThatBeatsButIsNeverReachedIsReplaced(t *testing.T) {
	withCooperative(t, 4, func(c *cooperative) {
		blocks, r := c.store(0, 5), c.ranking(0, 4)
		pass := func(waits int) {
			for range waits {
				for _, h := range r[1:] {
					h.kill()
					h.startOn(unreachable{c.net.Add(h.Key, roster.Gate(h.roster)), r[0].Key}, c.collector)
				}
				time.Sleep(testWait)
			}
		}
		pass(unreachedWaits - 1)
		c.wantSent(0)
		if pass(2); count(blocks, r[3].has) != len(blocks) || len(r[1].Progress().Gone) > 0 {
			c.Errorf("the next host has %d of %d blocks, and %d hosts are judged gone", count(blocks, r[3].has), len(blocks), len(r[1].Progress().Gone))
		}
		for _, h := range r[1:] {
			h.start()
		}
		c.await(time.Hour, "handed back", func() bool { return c.placed(blocks) })
	})
}

// Each of four homes has a large and a small laptop. A volume on three large ones has a small one next in its ranking.
func TestAHomesOtherLaptopTakesTheRepairThatOneHasNoRoomFor(t *testing.T) {
	withCooperative(t, 0, func(c *cooperative) {
		const large, small = 50_000_000, 10_000_000
		for home := range 4 {
			c.enrol(home, large)
			c.enrol(home, small)
		}
		c.publish()
		v, isLarge := block.Volume(0), func(h *host) bool { return h.Capacity == large }
		for count(c.ranking(v, 3), isLarge) < 3 || isLarge(c.ranking(v, 4)[3]) {
			v++
		}
		for _, h := range c.hosts {
			h.start()
		}
		blocks, r := c.upload(v, 70, 200_000), c.ranking(v, 4)
		time.Sleep(time.Minute)
		var lost []*host
		for _, h := range c.hosts {
			if h.Home == r[0].Home {
				h.kill()
				lost = append(lost, h)
			}
		}
		c.roster.Set(c.devices(lost...)...)
		time.Sleep(13 * time.Hour) // one routine comparison of each volume
		taken := count(blocks, r[3].has)
		if taken == 0 {
			c.Fatal("the repair never began")
		}
		if short := count(blocks, func(b block.Block) bool { return c.homes(b) < 3 }); short > 0 {
			c.Errorf("%d of %d blocks are in two homes, though the last home has room for 60 MB; its small laptop took %d", short, len(blocks), taken)
		}
	})
}

func TestAHostThatIsCutOffTakesNobodyForAShirker(t *testing.T) {
	withCooperative(t, 4, func(c *cooperative) {
		blocks, r := c.store(0, 5), c.ranking(0, 4)
		time.Sleep(time.Minute)
		c.net.Partition(keysOf(r[:1]), keysOf(r[1:]))
		time.Sleep(2 * unreachedWaits * testWait)
		if hosts := r[0].uncounted(); len(hosts) > 0 {
			c.Errorf("it blames %d hosts", len(hosts))
		}
		c.net.Heal()
		c.await(time.Hour, "three holders", func() bool { return c.placed(blocks) })
	}, func(c *cooperative) { c.timers.Reconcile = config.Duration(testWait / 4) })
}

// A day is 24 minutes here. Routine comparisons come at the same times every day, and so can always miss the laptop.
func TestALaptopThatIsOpenEveryDayIsNeverCopied(t *testing.T) {
	const day, open = testWait / 2, 90 * time.Second
	withCooperative(t, 4, func(c *cooperative) {
		c.store(0, 5)
		time.Sleep(5 * time.Minute)
		lark := c.ranking(0, 3)[2]
		for range 2*unreachedWaits + 3 {
			lark.sleep()
			time.Sleep(day - open)
			lark.wake()
			time.Sleep(open)
		}
		c.wantSent(0)
	}, func(c *cooperative) { c.timers.Reconcile = config.Duration(day / 2) })
}
