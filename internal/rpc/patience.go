package rpc

import (
	"context"
	"time"

	"keyroute.example/keyroute/mesh/pace"
)

// slowestByte is the time that each byte which crosses gives back to a call, so that a trickle keeps none alive.
const slowestByte = 2 * time.Millisecond

// classPatience applies to a method that states none. The later a class is sent, the longer its replies queue.
var classPatience = [pace.Classes]time.Duration{
	pace.Control: time.Minute,
	pace.Index:   time.Minute,
	pace.Live:    5 * time.Minute,
	pace.Copy:    5 * time.Minute,
	pace.Repair:  15 * time.Minute,
}

// Patience is how long the call may make no progress before it ends with ErrStalled.
// It is zero, for no limit, if the caller has set a deadline and the method states no patience.
func (c Call) Patience(ctx context.Context) time.Duration {
	if _, bounded := ctx.Deadline(); bounded || c.Method.Patience > 0 {
		return c.Method.Patience
	}
	return classPatience[min(c.Class, pace.Repair)]
}

// Expiry fires when the patience of a call that shows no progress has run out.
func (c Call) Expiry(ctx context.Context) <-chan time.Time {
	if patience := c.Patience(ctx); patience > 0 {
		return time.After(patience)
	}
	return nil
}

// stall is a call's account of the time that its server has made it wait.
type stall struct {
	limit, waited time.Duration
	looked        time.Time
	moved         int // the most bytes that had crossed at any look
}

// stalled brings the account up to date, and reports whether the call's patience has run out.
// Neither the wait for this node's own line counts, nor a time in which the process was stopped.
func (c *call) stalled(now time.Time) bool {
	s, moved := &c.stall, c.Size()
	if c.out != nil {
		moved = c.out.received
	} else if c.in != nil {
		moved += c.in.have.size()
	}
	if c.out == nil || len(c.out.flights) > 0 {
		s.waited += min(now.Sub(s.looked), silenceLimit)
	}
	if moved > s.moved {
		s.waited, s.moved = max(0, s.waited-time.Duration(moved-s.moved)*slowestByte), moved
	}
	s.looked = now
	return s.limit > 0 && s.waited >= s.limit
}
