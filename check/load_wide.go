//go:build linux

package main

// The wide load: racing uploads, refilled buckets, CORS rules, self-copies and bursts.

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	lifePrefix = "life-" // buckets that are filled, emptied, deleted and made again
	corsKey    = "cors"
)

func mortal(bucket string) bool {
	return strings.HasPrefix(bucket, racePrefix) || strings.HasPrefix(bucket, lifePrefix)
}

func (c *Coop) wide(think float64) *Load {
	l := c.load(think)
	if !*wide {
		l.more(think)
	}
	return l
}

// more adds the wide load.
func (l *Load) more(think float64) {
	l.repeat(2, think*6, l.uploadRace)
	for i := range 2 {
		l.repeat(1, think*10, func() { l.life(fmt.Sprint(lifePrefix, marker, i)) })
	}
	l.repeat(3, think, func() {
		g := l.owner()
		b := buckets[skewed(len(buckets))]
		if b == album {
			g = pick(g, g, l.guests[0])
		}
		if g.lost.Load() {
			return
		}
		x := rand.IntN(12)
		switch {
		case x < 2:
			g.cors(b, pick("PUT", "PUT", "DELETE"))
		case x < 4:
			g.cors(b, "GET")
		case x < 8:
			g.look(b, hotKey(skewed(4)))
		case x < 10:
			g.listOld(b, pick("hot/", "parts/", "year0/"), pick("", "/"), "", pick(2, 1000))
		default:
			g.delete(b, fmt.Sprint("parts/", marker, skewed(3)))
		}
	})
	l.repeat(1, think*10, func() { // as s3fs changes a file's mode, while another device saves the file
		b := pick(buckets...)
		key := fmt.Sprint("meta/", marker, next())
		if l.owner().put(b, key, 100).ok() {
			parallel(upTo(2), 2, func(i int) {
				sleep(0.01 * rand.Float64())
				if i == 0 {
					l.owner().copy(b, key, b, key)
				} else {
					l.owner().put(b, key, 100)
				}
			})
			l.owner().get(b, key)
		}
	})
	l.repeat(1, think*20, func() { // bursts that leave the album's snapshot far behind, listed meanwhile by everyone
		first := rand.IntN(12) * 50
		n := pick(20, 60, 300)
		var keys []string
		for i := range n {
			keys = append(keys, bigKey(first+i))
		}
		if rand.IntN(2) == 0 {
			l.owner().deleteMany(album, keys)
		} else {
			parallel(keys, 8, func(key string) {
				g := pick(l.owner(), l.owner(), l.guests[0])
				if !l.ended.Load() && !g.lost.Load() {
					g.put(album, key, 0+24*rand.IntN(2))
				}
			})
		}
	})
	l.repeat(2, think*6, func() {
		g := pick(l.owner(), l.guests[0], l.guests[1], l.guests[1])
		if !g.lost.Load() {
			g.list(
				album,
				pick("big/", "big/0", fmt.Sprintf("big/%02d/", rand.IntN(16))),
				pick("", "", "/"),
				"",
				pick(100, 1000),
				2,
			)
		}
	})
	l.settle(2, think*2)
	l.repeat(2, think, func() { // a client that hangs up, and writes again elsewhere
		b := pick(buckets...)
		key := hotKey(30 + rand.IntN(50))
		g := l.owner()
		hasty := &Client{Node: g.Node, record: l.Record, patience: func() float64 { return pick(0.003, 0.02, 0.3, 1) }}
		if !*abandon || hasty.put(b, key, pick(0, 500)).ok() {
			time.Sleep(200 * time.Millisecond)
		} else if l.owner().put(b, key, 100).ok() {
			l.count("writes that followed one that its client gave up", 1)
			within(10, func() bool { return g.freezes.Load()%2 == 0 })
			sleep(0.4)
			l.owner().get(b, key)
		}
	})
}

// uploadRace carries one upload through all gateways at once. Completes race each other, parts, lists and aborts.
func (l *Load) uploadRace() {
	bucket := buckets[skewed(len(buckets))]
	through := l.rivals()
	if bucket == album {
		through = append(slices.Clone(through), l.guests[0])
	}
	through = slices.DeleteFunc(slices.Clone(through), func(g *Client) bool { return g.lost.Load() })
	u := pick(through...).begin(bucket, pick(fmt.Sprint("parts/", marker, skewed(3)), freshKey()))
	if u == nil {
		return
	}
	if u.part(pick(through...), 1).ok() {
		parallel(through, len(through), func(g *Client) {
			for range 3 {
				x := rand.IntN(6)
				if x < 3 {
					u.part(g, 1+x)
				} else if x < 5 {
					u.parts(g)
				} else {
					u.find(g)
				}
			}
		})
		u.parts(pick(through...))
		chosen := u.latest()
		hostile := rand.IntN(4) == 0
		parallel(through, len(through), func(g *Client) {
			sleep(0.02 * rand.Float64())
			switch rand.IntN(6) {
			case 0:
				u.parts(g)
			case 1:
				if hostile {
					u.abort(g)
				} else {
					u.part(g, 4)
				}
			default:
				if u.complete(g, chosen).ok() {
					pick(through...).get(bucket, u.key)
				}
			}
		})
		u.complete(pick(through...), chosen)
		u.find(pick(through...))
		u.parts(pick(through...))
	}
	u.abort(pick(through...))
}

func bigKey(i int) string {
	return fmt.Sprintf(
		"big/%02d/%s%04d",
		i/50,
		marker,
		i,
	) + strings.Repeat(
		"x",
		i%2*990,
	) // long names make deep trees and large packs
}

// life fills a bucket until it has a snapshot, empties it, and deletes it while others write and list. Then it makes
// it again.
func (l *Load) life(bucket string) {
	if o := l.owner().makeBucket(bucket); !o.ok() && o.Status != 409 {
		return
	}
	l.owner().cors(bucket, "GET")
	l.owner().list(bucket, "", "", "", 1000, 2)
	l.owner().cors(bucket, "PUT")
	first := rand.IntN(100)
	n := pick(5, 40, 170)
	parallel(upTo(n), 6, func(i int) {
		if !l.ended.Load() {
			l.owner().put(bucket, bigKey(first+i), pick(0, 24))
		}
	})
	for range 3 {
		o := l.owner().list(bucket, "", "", "", 1000, 1)
		if o.ok() && len(o.Page.Objects) > 0 {
			var keys []string
			for key := range o.Page.Objects {
				keys = append(keys, key)
			}
			l.owner().deleteMany(bucket, keys)
		}
	}
	var u *upload
	if rand.IntN(2) == 0 {
		u = l.owner().begin(bucket, bigKey(0))
		if u != nil {
			u.part(l.owner(), 1)
		}
	}
	parallel(upTo(5), 5, func(i int) {
		g := l.owner()
		key := bigKey(first + rand.IntN(3))
		switch i {
		case 0:
			g.deleteBucket(bucket)
		case 1, 2:
			sleep(0.05 * rand.Float64())
			if rand.IntN(2) == 0 {
				g.put(bucket, key, 24)
				l.owner().get(bucket, key)
			}
		case 3:
			sleep(0.05 * rand.Float64())
			g.list(bucket, "", "", "", 1000, 1)
		case 4:
			sleep(0.05 * rand.Float64())
			g.cors(bucket, "PUT")
		}
	})
	if u != nil {
		u.parts(l.owner())
		u.abort(l.owner())
	}
}

var quiet struct {
	sync.Mutex
	names [][2]string
}

// settle writes names, changes each once more after a while, and then only reads them. So nothing hides what comes
// back.
func (l *Load) settle(workers int, think float64) {
	l.repeat(workers, think, func() {
		name := [2]string{pick(buckets...), fmt.Sprint("quiet/", marker, next())}
		l.owner().put(name[0], name[1], 50)
		quiet.Lock()
		quiet.names = append(quiet.names, name)
		names := quiet.names
		quiet.Unlock()
		name = names[max(0, len(names)-1-rand.IntN(150))]
		if rand.IntN(3) > 0 {
			l.owner().delete(name[0], name[1])
		} else {
			l.owner().copy(name[0], pick(oldKey(0), oldKey(3)), name[0], name[1])
		}
		name = pick(names...)
		if rand.IntN(8) == 0 {
			l.owner().list(name[0], "quiet/", "", "", 1000, 1)
		} else {
			l.owner().get(name[0], name[1])
		}
	})
}
