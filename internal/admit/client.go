package admit

import (
	"errors"
	"net"
	"time"

	"keyroute.example/keyroute/internal/clock"
)

const (
	// LeastSleep is more than a machine's clocks drift apart during a request.
	LeastSleep = time.Second
	// backlogWait is how long after waking a request may be one that the kernel took in before the sleep.
	backlogWait = 2 * time.Second
)

// The reasons for which a client may have given up.
var (
	ErrGone  = errors.New("the client went away")
	ErrSlept = errors.New("the gateway slept during the request, " +
		"and cannot tell whether its client has given up: send it again")
)

// Client is the program that waits for a request's answer. A nil Client waits for ever.
//
// A stamp outranks every write that came before it was reserved, and a client that has given up may have made one
// through another gateway. So a write asks StillWaits after each reservation, before it uses the stamp. The request's
// context would not do: net/http notices a closed connection only when its goroutine has had a turn, and a sleeping
// machine hears nothing.
type Client struct {
	Asked  clock.Instant
	Socket *net.TCPConn // nil if it is not TCP
	// Pulse notices this machine's sleeps and pauses. It is nil if the client is on this machine, and so sleeps with
	// it.
	Pulse *clock.Watch
}

// StillWaits fails if the client may have given up.
func (c *Client) StillWaits() error {
	switch {
	case c == nil:
		return nil
	case c.Socket != nil && hungUp(c.Socket):
		return ErrGone
	case c.Asked.Asleep() > LeastSleep, c.wasInBacklog():
		return ErrSlept
	}
	return nil
}

// wasInBacklog reports whether the request may have waited in the listener's backlog during a sleep or a pause.
func (c *Client) wasInBacklog() bool {
	if c.Pulse == nil {
		return false
	}
	resumed := c.Pulse.Resumed()
	return !resumed.IsZero() && resumed.Awake() < c.Asked.Awake()+backlogWait
}

// HasSent reports whether the client has sent bytes that have not been read, where the system can tell.
func (c *Client) HasSent() bool { return c.Socket != nil && hasSent(c.Socket) }
