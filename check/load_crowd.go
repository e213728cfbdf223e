//go:build linux

package main

// Many requests at once through one gateway, which then shares its rounds and has seats relay them.

import (
	"fmt"
	"math/rand/v2"
)

func (l *Load) crowd() {
	if *crowded > 0 && !l.earlier() {
		l.repeat(1, 0.5, l.flood)
		l.repeat(1, 0.5, l.stampede)
		l.repeat(1, 0.5, l.crush)
	}
}

// flood writes small objects that nothing replaces, and has another gateway list and read each once it is
// acknowledged.
func (l *Load) flood() {
	writer := l.owner()
	reader := l.owner()
	bucket := pick(buckets[:3]...)
	folder := fmt.Sprint("flood/", marker, next(), "/")
	atOnce(*crowded, func(i int) {
		key := fmt.Sprint(folder, i)
		reader.read("HEAD", bucket, key, 0, 0, nil)
		writer.put(bucket, key, pick(500, 9000, 16385, 20_000, 40_000))
		if i%8 == 0 {
			reader.list(bucket, folder, "", "", pick(10, 1000), 9)
		}
		reader.get(bucket, key)
	})
}

// stampede has all gateways contest many keys of one bucket at once, so that batches of conditions meet.
func (l *Load) stampede() {
	bucket := pick(buckets[:3]...)
	folder := fmt.Sprint(swapPrefix, marker, next(), "/")
	atOnce(*crowded*len(l.owners), func(i int) {
		g := l.owners[i%len(l.owners)]
		key := fmt.Sprint(folder, i/len(l.owners))
		seen := int64(ifAbsent)
		for range 2 {
			x := rand.IntN(10)
			switch {
			case x == 0:
				g.put(bucket, key, 500)
			case x == 1 && seen > 0:
				g.swap("DELETE", bucket, key, seen, pick(0, 3))
			default:
				g.swap("PUT", bucket, key, seen, pick(0, 0, 3))
			}
			o := g.get(bucket, key)
			if !o.ok() {
				return
			}
			seen = o.Content
		}
		if i%16 == 0 {
			g.list(bucket, folder, "", "", 1000, 1)
		}
	})
}

// crush keeps one gateway's reads of a few keys under way, while it and others write them.
// A read that took the answer of a round which began before it would then be stale.
func (l *Load) crush() {
	g := l.owner()
	bucket := pick(buckets[:3]...)
	folder := fmt.Sprint(swapPrefix, marker, next(), "/")
	atOnce(*crowded, func(i int) {
		key := fmt.Sprint(folder, i/6)
		for range []int{3, 3, 3, 12, 12, 12}[i%6] {
			o := g.read("HEAD", bucket, key, 0, 0, nil)
			switch {
			case !o.ok() && o.Status != 404:
				return
			case i%6 == 0:
				l.owner().put(bucket, key, 24)
			case i%6 < 3 && o.ok():
				g.swap("PUT", bucket, key, o.Content, 0)
			case i%6 < 3:
				g.swap("PUT", bucket, key, ifAbsent, 0)
			}
		}
	})
}
