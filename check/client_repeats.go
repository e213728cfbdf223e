//go:build linux

package main

// Writes whose answers are lost, and which are sent again as Amazon's SDKs do.

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
)

// sdk gives a client of the same gateway that repeats a write up to three times, and marks each attempt.
// If between is set, the first answer is always lost, and between runs before the repeat.
func (c *Client) sdk(between func()) *Client {
	g := c.twin()
	g.repeats, g.between = 3, between
	return g
}

// twin gives another client with the same gateway, key, names and access.
func (c *Client) twin() *Client {
	return &Client{
		Node:     c.Node,
		record:   c.record,
		want:     c.want,
		by:       c.by,
		original: cmp.Or(c.original, c),
		keyID:    c.keyID,
		secret:   c.secret,
	}
}

// write sends a write, records each attempt at it, and returns the last. parse takes what it needs from each reply.
//
// A first answer is lost in one of two ways. Either the client hangs up early, or the checker acts as a relay that
// takes the whole answer and does not pass it on. Then the gateway believes that it has answered, and the judge knows
// what it said.
func (c *Client) write(asked *Op, q request, parse func(o *Op, reply response, body []byte)) *Op {
	asked.Attempts = 1
	if c.repeats > 0 {
		asked.Invocation = next()
	}
	if c.heldUp {
		return c.writeOvertaken(asked, q, parse)
	}
	for o := *asked; ; {
		first := o.Attempts == 1
		sender := c
		if !first {
			sender = cmp.Or(c.next, c)
		}
		if c.repeats > 0 {
			q.header = marked(q.header, &o)
			if first && rand.IntN(c.oddsOfHangingUp()) == 0 {
				sender = c.twin()
				sender.patience = func() float64 { return pick(0.003, 0.01, 0.03, 0.1) }
			}
		}
		reply, body := sender.send(&o, q)
		if o.ok() {
			parse(&o, reply, body)
		}
		withheld := first && (c.between != nil || o.ok() && rand.IntN(2) == 0)
		o.Repeated = o.Attempts <= c.repeats && (withheld || unanswered(&o))
		attempt := c.done(new(o))
		switch {
		case !o.Repeated:
			return attempt
		case first && c.between != nil:
			c.between()
		case withheld:
			sleep(pick(0.1, 0.5, 1.5))
		default:
			sleep(pick(0.01, 0.1, 1))
		}
		o = *asked
		o.Attempts = attempt.Attempts + 1
	}
}

// writeOvertaken has a relay hold the first attempt up. It arrives only after the second has had its answer, and after
// whatever comes between.
func (c *Client) writeOvertaken(asked *Op, q request, parse func(o *Op, reply response, body []byte)) *Op {
	attempt := func(number int) *Op {
		o := *asked
		o.Attempts, o.Repeated = number, number == 1
		q.header = marked(q.header, &o)
		if reply, body := c.send(&o, q); o.ok() {
			parse(&o, reply, body)
		}
		return c.done(&o)
	}
	run := c.outages.Load()
	answer := attempt(2)
	c.between()
	if run == c.outages.Load() { // its connection ends with the gateway's run
		attempt(1)
	}
	return answer
}

// oddsOfHangingUp are longer if something is to happen between the attempts, as the first should then mostly be made.
func (c *Client) oddsOfHangingUp() int {
	if c.between != nil {
		return 5
	}
	return 2
}

func marked(header map[string]string, o *Op) map[string]string {
	all := map[string]string{
		"Amz-Sdk-Invocation-Id": fmt.Sprintf("00000000-0000-4000-8000-%012d", o.Invocation),
		"Amz-Sdk-Request":       fmt.Sprintf("attempt=%d; max=9", o.Attempts),
	}
	for name, value := range maps.All(header) {
		all[name] = cmp.Or(all[name], value)
	}
	return all
}

func ignoreReply(*Op, response, []byte) {}

// withCondition adds the header for an Op's If.
func withCondition(q request, condition int64) request {
	q.header = maps.Clone(q.header)
	if q.header == nil {
		q.header = map[string]string{}
	}
	switch condition {
	case 0:
	case ifAbsent:
		q.header["If-None-Match"] = "*"
	default:
		q.header["If-Match"] = etagFor(condition)
	}
	return q
}

func etagFor(condition int64) string {
	if condition == ifPresent {
		return "*"
	}
	tag, _ := tags.Load(condition)
	return fmt.Sprintf("%q", tag)
}
