package indexsim

import (
	"context"
	"flag"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

var burstGateways = flag.Int("burst-gateways", 16, "gateways in TestAnOverloadedBucketShedsLoadAndRecovers")

// crowd sends a third of its requests as PUTs, and the rest as HEADs.
type crowd struct {
	*festival
	objects  int
	requests sync.WaitGroup

	mu    sync.Mutex
	ended []ending
}

type ending struct {
	asked, at time.Time
	write, ok bool
}

func (c *crowd) request() {
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	defer cancel()
	e, m := ending{asked: time.Now(), write: rand.N(3) == 0}, c.members[rand.N(len(c.members))]
	if e.write {
		e.ok = m.put(ctx, photo(c.objects+rand.N(1<<30))) == nil
	} else {
		e.ok = m.head(ctx, photo(rand.N(c.objects))) == nil
	}
	e.at = time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ended = append(c.ended, e)
}

// send does not wait for answers.
func (c *crowd) send(rate float64, length time.Duration) {
	for began := time.Now(); time.Since(began) < length; {
		time.Sleep(time.Duration(rand.ExpFloat64() / rate * float64(time.Second)))
		c.requests.Go(c.request)
	}
}

// capacity is how many requests a second are answered for clients that each wait for their last, and keep the seats busy.
func (c *crowd) capacity() float64 {
	const clients, length = 48, 4 * time.Second
	began := time.Now()
	for range clients {
		c.requests.Go(func() {
			for time.Since(began) < length {
				c.request()
			}
		})
	}
	c.requests.Wait()
	return c.count(func(e ending) bool { return e.ok && e.at.Sub(began) < length }) / length.Seconds()
}

// count returns how many requests pass a test.
func (c *crowd) count(is func(ending) bool) (n float64) {
	for _, e := range c.ended {
		if is(e) {
			n++
		}
	}
	return n
}

// The laptops' processors are so slow that a few gateways stand for hundreds. One seat's lid closes in the burst.
func TestAnOverloadedBucketShedsLoadAndRecovers(t *testing.T) {
	const (
		objects, slowness     = 50, 14
		burst, recovery, calm = 25 * time.Second, 5 * time.Second, 10 * time.Second
	)
	synctest.Test(t, func(t *testing.T) {
		c := &crowd{festival: newFestival(t, 8, *burstGateways), objects: objects}
		c.each(objects, 64, func(key string) error { return c.members[0].put(t.Context(), key) })
		for _, m := range c.members {
			c.check(m.head(t.Context(), photo(0)))
			c.add(m.key, 20)
		}
		for _, h := range c.Hosts {
			c.add(h.Key, 20)
			c.locked(func() { c.all[h.Key].slowness = slowness })
		}
		capacity := c.capacity()
		time.Sleep(calm)
		c.ended = nil
		end, epoch := time.Now().Add(burst), c.Latest().Epoch
		time.AfterFunc(3*time.Second, c.Seats()[1].Sleep)
		c.send(3*capacity, burst)
		changed := c.Latest().Epoch > epoch
		c.send(capacity/3, calm)
		c.requests.Wait()

		answered := c.count(func(e ending) bool { return e.ok && e.at.Before(end) }) / burst.Seconds()
		writes := c.count(func(e ending) bool { return e.ok && e.write && e.at.Before(end) }) / burst.Seconds()
		after := c.count(func(e ending) bool { return e.asked.Sub(end) > recovery })
		missed := c.count(func(e ending) bool {
			return e.asked.Sub(end) > recovery && (!e.ok || e.at.Sub(e.asked) > 2*time.Second)
		})
		t.Logf("of %.0f requests a second, it answered %.0f, with %.0f writes; its seats changed: %v; afterwards it missed %.0f of %.0f",
			capacity, answered, writes, changed, missed, after)
		if answered < 0.8*capacity || writes < capacity/20 || !changed || missed > 0 {
			t.Fail()
		}
	})
}
