//go:build linux

package main

// Buckets that come and go.

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

// raceDeletion has writes, deletions and a creation of one bucket start within a round trip or two of each other, and
// looks at what they have left. It does so three times. With strikes, their gateways are frozen and killed meanwhile.
func (l *Load) raceDeletion(strikes bool) {
	bucket := fmt.Sprint(racePrefix, marker, next())
	for range 3 {
		if l.ended.Load() || unanswered(l.owner().makeBucket(bucket)) {
			return
		}
		atOnce(2, func(i int) { l.owner().delete(bucket, raceKey(i)) })
		moves := []func(*Client){
			func(g *Client) { g.deleteBucket(bucket) },
			func(g *Client) { g.put(bucket, raceKey(0), 2000) },
			func(g *Client) { g.put(bucket, raceKey(1), 2000) },
			func(g *Client) { g.makeBucket(bucket) },
			func(g *Client) { g.deleteBucket(bucket) },
			func(g *Client) { g.delete(bucket, raceKey(0)) },
			func(g *Client) { g.get(bucket, raceKey(0)) },
			func(g *Client) { g.headBucket(bucket) },
			func(g *Client) { g.list(bucket, "", "", "", 1000, 1) },
		}
		spread := 0.4 * rand.Float64()
		atOnce(len(moves), func(i int) {
			if i >= 2 && rand.IntN(2) == 0 {
				return
			}
			g, wait := l.owner(), between(0, spread)
			atOnce(2, func(j int) {
				if j == 0 {
					sleep(wait)
					moves[i](g)
				} else if strikes && i < 3 && rand.IntN(5) == 0 {
					l.strike(g.Node, wait+between(0, 0.5), between(0, 4))
				}
			})
		})
		parallel(survey(bucket), 5, func(ask func(*Client) *Op) { ask(l.owner()) })
	}
}

// survey asks in every way whether a racing bucket exists, and what it holds.
func survey(bucket string) []func(*Client) *Op {
	return []func(*Client) *Op{
		func(g *Client) *Op { return g.headBucket(bucket) },
		func(g *Client) *Op { return g.list(bucket, "", "", "", 1000, 1) },
		func(g *Client) *Op { return g.get(bucket, raceKey(0)) },
		func(g *Client) *Op { return g.get(bucket, raceKey(1)) },
		func(g *Client) *Op { // it reads every bucket's policy, so only now and then
			if rand.IntN(4) > 0 {
				return g.headBucket(bucket)
			}
			return g.findBucket(bucket)
		},
	}
}

// cycleBucket makes, uses and deletes a bucket with no rival, so that nothing excuses a failure.
func (l *Load) cycleBucket() {
	bucket := fmt.Sprint(racePrefix, marker, next())
	l.owner().makeBucket(bucket)
	l.owner().headBucket(bucket)
	l.owner().put(bucket, raceKey(0), 2000)
	l.owner().delete(bucket, raceKey(0))
	l.owner().deleteBucket(bucket)
	if rand.IntN(4) == 0 {
		l.owner().findBucket(bucket)
	}
}

// surveyRaces looks once more at each bucket that has raced.
func (c *Coop) surveyRaces() {
	seen := map[string]bool{}
	deadline := c.now() + 120
	firsts := only(c.all(), func(o *Op) bool {
		first := strings.HasPrefix(o.Bucket, racePrefix) && !seen[o.Bucket]
		seen[o.Bucket] = true
		return first
	})
	parallel(firsts, 8, func(first *Op) {
		for _, ask := range survey(first.Bucket)[:4] {
			c.demandAnswer("P2 P12 every saved object can be read at the end", deadline, func() *Op { return ask(c.owner()) })
		}
	})
}

// demandAnswer repeats a request until it is answered, which must be by the deadline.
func (c *Coop) demandAnswer(promise string, deadline float64, request func() *Op) (o *Op) {
	if !within(deadline-c.now(), func() bool {
		o = request()
		return o.ok() && !o.Cut || o.Status == 404
	}) {
		c.fail(promise, "", o)
	}
	return o
}
