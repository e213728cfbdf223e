//go:build linux

package main

// The usual load.

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

// The album has enough keys for snapshots, and is shared with the guests. Each bucket is in a partition of its own.
var (
	album   = marker + "-album"
	buckets = []string{
		album,
		marker + "-a",
		marker + "-b",
		marker + "-c",
		marker + "-d",
		marker + "-e",
		marker + "-f",
		marker + "-g",
	}
)

const albumKeys = 240

func albumKey(i int) string { return fmt.Sprintf("year%d/day %02d/%s+é%d", i/60, i/3%20, marker, i) }

func hotKey(i int) string { return fmt.Sprint("hot/", marker, i) }

func oldKey(i int) string { return fmt.Sprint("old/", marker, i) }

func freshKey() string { return fmt.Sprint("once/", marker, next()) }

func size() int {
	if rand.IntN(25) == 0 {
		return pick(1<<20, 1<<20+1, 2_300_000)
	}
	return pick(0, 24, 500, 500, 16384, 16385, 40_000)
}

// stock makes the buckets, shares the album, and writes what is never written again.
func (c *Coop) stock() {
	parallel(buckets, 4, func(b string) {
		c.need("a bucket is made", 90, func() bool {
			o := c.owners[0].makeBucket(b)
			return o.ok() || o.Status == 409
		})
		for i, size := range []int{100, 70_000, 1_200_000, 3000} {
			c.need("a first write", 90, func() bool { return c.owner().put(b, oldKey(i), size).ok() })
		}
	})
	for _, guest := range c.guests {
		c.share(guest, c.owners[0].Node, album)
	}
	parallel(upTo(albumKeys), 6, func(i int) { c.owner().put(album, albumKey(i), 300) })
	if c.versions {
		c.stockVaults()
	}
	c.say("stocked")
}

// Load is clients at work.
type Load struct {
	*Coop
	ended   atomic.Bool
	workers sync.WaitGroup
}

func (l *Load) repeat(workers int, think float64, step func()) {
	for range workers {
		l.workers.Go(func() {
			for !l.ended.Load() {
				step()
				l.rest(rand.ExpFloat64() * think * *leisure)
			}
		})
	}
}

func (l *Load) rest(seconds float64) {
	for ; seconds > 0 && !l.ended.Load(); seconds -= 0.25 {
		sleep(min(seconds, 0.25))
	}
}

func (l *Load) end() {
	l.ended.Store(true)
	l.workers.Wait()
}

// load starts every kind of request. think is the mean pause of each client.
func (c *Coop) load(think float64) *Load {
	l := &Load{Coop: c}
	l.usual(think)
	return l
}

func (l *Load) usual(think float64) {
	c := l.Coop
	for _, g := range c.owners {
		l.repeat(5, think, func() { l.step(g, buckets[skewed(len(buckets))]) })
	}
	for _, g := range c.guests {
		l.repeat(2, think, func() { l.step(g, album) })
	}
	l.repeat(1, 8, func() {
		multipart(c.owner, pick(buckets...), pick(hotKey(0), hotKey(1), freshKey()), rand.IntN(3) == 0, func() {})
	})
	l.repeat(1, think*20, l.race)
	l.crowd()
	l.repeat(3, think*10, l.contest)
	l.repeat(1, think*10, l.repeatLate)
	l.repeat(1, 4, func() { // played from start to end, so that the gateway reads ahead, and replaced meanwhile
		g := c.owner()
		film := "film/" + marker
		for from := 0; from < 2_300_000; from += 200_000 {
			if from == 1_000_000 {
				c.owner().put(album, film, 2_300_000)
			}
			g.read("RANGE", album, film, from, 200_000, nil)
		}
	})
	for _, b := range buckets[:4] { // renamed for ever, so that its blocks outlive every record that named them
		name := fmt.Sprint("moved/", marker, next())
		made := false
		l.repeat(1, 3, func() {
			to := fmt.Sprint("moved/", marker, next())
			if !made {
				made = c.owner().put(b, name, 30_000).ok()
			} else if c.owner().copy(b, name, b, to).ok() {
				c.owner().delete(b, name)
				name = to
			}
		})
	}
	if c.versions {
		l.repeat(3, think*10, l.versionRace)
		l.repeat(1, 3, l.switchVersioning)
		l.repeat(2, 1, l.besiege)
	}
	if c.large {
		l.repeat(1, 3, l.copyLarge)
	}
	if *wide {
		l.more(think)
	}
}

func (l *Load) step(g *Client, bucket string) {
	if g.lost.Load() {
		l.rest(1)
		return
	}
	key := hotKey(skewed(4))
	other := l.owner()
	if bucket == album && rand.IntN(2) == 0 {
		key = albumKey(skewed(albumKeys))
	}
	var wrote *Op
	x := rand.IntN(100)
	switch {
	case x < 20:
		wrote = g.put(bucket, key, size())
	case x < 24:
		l.checkHomes(g, g.put(bucket, freshKey(), size()))
	case x < 30:
		wrote = g.delete(bucket, key)
	case x < 32:
		first := skewed(albumKeys/3) * 3 // all of one day
		g.deleteMany(album, []string{albumKey(first), albumKey(first + 1), albumKey(first + 2), hotKey(3)})
	case x < 36:
		wrote = g.copy(bucket, pick(hotKey(skewed(4)), oldKey(rand.IntN(4))), bucket, key)
	case x < 38 && g.owns():
		wrote = g.copy(pick(buckets...), hotKey(skewed(4)), bucket, key)
	case x < 39 && rand.IntN(3) == 0 && !l.earlier():
		wrote = g.swap("PUT", bucket, key, ifAbsent, 0)
	case x < 39:
		g.putAs(
			bucket,
			key,
			40_000,
			pick(request{short: true}, request{header: map[string]string{"Content-MD5": "AAAAAAAAAAAAAAAAAAAAAA=="}}),
		)
	case x < 62:
		g.get(bucket, key)
	case x < 66:
		g.get(bucket, oldKey(rand.IntN(4)))
	case x < 74:
		g.read("RANGE", bucket, pick(key, key, oldKey(2)), pick(-1, 0, 10, 16380, 1<<20-5), pick(1, 100, 20_000), nil)
	case x < 86:
		g.read("HEAD", bucket, key, 0, 0, nil)
	case x < 92:
		g.list(bucket, pick("hot/", "hot/", "moved/"), "", "", pick(2, 1000), 3)
	case x < 95:
		g.list(album, pick("", "year0/", "year1/", "year0/day 0"), "/", "", pick(3, 1000), 4)
	case x < 98:
		g.list(album, pick("", "year"), "", pick("", albumKey(skewed(albumKeys))), pick(7, 50, 1000), 3)
	case x < 99:
		g.headBucket(bucket)
	default:
		g.findBucket(bucket)
	}
	if wrote != nil && wrote.ok() && other.freezes.Load()%2 == 0 && (l.strict || rand.IntN(2) == 0) { // look at once, from elsewhere
		if rand.IntN(3) == 0 {
			other.list(bucket, key, "", "", 5, 1)
		} else {
			other.get(bucket, key)
		}
	}
}

// race makes, deletes and uses one new bucket from all gateways at once.
func (l *Load) race() {
	bucket := fmt.Sprint(racePrefix, marker, next())
	rivals := l.rivals()
	var guest sync.WaitGroup
	if rand.IntN(3) == 0 && len(l.guests) > 0 && !l.guests[0].unsure() && rivals[0].makeBucket(bucket).ok() {
		writer := l.guests[0]
		code, _ := l.try(rivals[0].Node, "bucket", "share", bucket, writer.Member, "--write")
		if accepted, err := l.try(writer.Node, "bucket", "accept", code); err == nil {
			g := &Client{Node: writer.Node, record: l.Record}
			g.names.Store(bucket, sharedName.FindString(accepted))
			g.setUnsure(true) // its grant ends with the bucket
			guest.Go(func() {
				for i := 0; i < 8 && g.put(bucket, raceKey(1), 100).ok() && g.delete(bucket, raceKey(1)).ok(); i++ {
					l.count("guests' writes into racing buckets", 2)
					sleep(0.3 * rand.Float64())
				}
			})
		}
	}
	parallel(rivals, len(rivals), func(g *Client) {
		for failures, i := 0, 0; i < 12 && failures < 2 && !g.lost.Load() && !g.unsure(); i++ {
			var o *Op
			key := raceKey(skewed(2))
			x := rand.IntN(20)
			switch {
			case x < 4 || i == 0:
				o = g.makeBucket(bucket)
			case x < 9:
				o = g.deleteBucket(bucket)
			case x < 12:
				o = g.put(bucket, key, 100)
			case x < 16:
				o = g.delete(bucket, key)
			case x < 18:
				o = g.get(bucket, key)
			case x < 19:
				o = g.headBucket(bucket)
			default:
				o = g.findBucket(bucket)
			}
			if !o.ok() && o.Status/100 != 4 {
				failures++
			}
		}
	})
	guest.Wait()
	for g, i := l.owner(), 0; i < 2 && !g.unsure(); i++ {
		g.get(bucket, raceKey(i))
		g.delete(bucket, raceKey(i))
	}
	if g := l.owner(); !g.unsure() {
		g.deleteBucket(bucket)
	}
}

// straddle adds requests that take longer than a generation, while their objects become garbage.
func (l *Load) straddle() {
	long := func() { l.rest(pick(5., 15, 25, 45, 70, 100)) }
	l.repeat(4, 2, func() {
		multipart(l.owner, pick(buckets...), pick(hotKey(1), freshKey(), freshKey()), rand.IntN(2) == 0, long)
	})
	l.repeat(6, 2, func() {
		key := pick(hotKey(2), freshKey(), freshKey())
		l.owner().putAs(pick(buckets...), key, pick(40_000, 2_300_000), request{stall: long})
	})
	l.repeat(1, 2, func() {
		b := pick(buckets...)
		key := freshKey()
		if l.owner().put(b, key, 24<<20).ok() {
			time.AfterFunc(time.Second, func() { l.owner().delete(b, key) })
			l.owner().read("GET", b, key, 0, 0, long)
		}
	})
}
