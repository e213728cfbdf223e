package admit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// LeastSleep is more than a machine's clocks drift apart during a request.
	LeastSleep = time.Second
	// backlogWait is how long after waking a request may be one that the kernel took in before the sleep.
	backlogWait = 2 * time.Second
	// receiptWait is how long a client's system has to acknowledge a byte. No system announces that it has, so the
	// gateway looks every receiptLook.
	receiptWait, receiptLook = 10 * time.Second, 2 * time.Millisecond
)

// The reasons for which a client may have given up.
var (
	ErrGone  = errors.New("the client went away")
	ErrSlept = errors.New("the gateway slept during the request, " +
		"and cannot tell whether its client has given up: send it again")
	ErrSilent = errors.New("the client's machine did not answer, " +
		"so the gateway cannot tell whether the client has given up: send the request again")
)

// Client is the program that waits for a request's answer. A nil Client waits for ever.
//
// A stamp outranks every write that came before it was reserved, and a client that has given up may have made one
// through another gateway. So a write asks MayWrite after each reservation, before it uses the stamp. The request's
// context would not do: net/http notices a closed connection only when its goroutine has had a turn, and a sleeping
// machine hears nothing.
type Client struct {
	Asked  clock.Instant
	Socket *net.TCPConn // nil if it is not TCP
	// Pulse notices this machine's sleeps and pauses. It is nil if the client is on this machine, and so sleeps with
	// it.
	Pulse *clock.Watch
	// Confirm, if not nil, has the last word in MayWrite. It may take a round trip to the client.
	Confirm func(context.Context) error
}

// MayWrite fails if a stamp that was reserved before the call must not be used for this client.
func (c *Client) MayWrite(ctx context.Context) error {
	if err := c.StillWaits(); err != nil || c == nil || c.Confirm == nil {
		return err
	}
	return c.Confirm(ctx)
}

// AwaitReceipt waits until the client's system has acknowledged all that has been sent to it.
func (c *Client) AwaitReceipt(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, receiptWait)
	defer cancel()
	raw, err := c.Socket.SyscallConn()
	for waiting := err == nil; waiting; waiting = wake.After(ctx, receiptLook) {
		var open, acknowledged bool
		closed := raw.Control(func(fd uintptr) { open, acknowledged, err = delivery(fd) })
		switch {
		case err != nil:
			return fmt.Errorf("%w: %w", ErrSilent, err)
		case closed != nil || !open:
			return ErrGone
		case acknowledged:
			return nil
		}
	}
	return cmp.Or(err, ErrSilent)
}

// StillWaits fails if the client may have given up, by what this machine knows already.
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
