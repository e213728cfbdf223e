package node

import (
	"context"
	"errors"
	"time"

	"keyroute.example/keyroute/internal/index/host"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/wake"
)

// seatPatience is how long one request waits for a drained host's index seats to move.
const seatPatience = 10 * time.Second

// A laptop that retires by an order checks how far it is every orderPoll, and once it is safe every orderRecheck.
const orderPoll, orderRecheck = 5 * time.Second, time.Minute

// Retirement is how far a host is from being safe to unplug.
type Retirement struct {
	Retiring    bool  `json:"retiring"`
	TooFewHomes bool  `json:"too_few_homes"` // would take blocks without this host
	Blocks      int64 `json:"blocks"`        // that three other hosts do not have yet
	Bytes       int64 `json:"bytes"`
	Damaged     int   `json:"damaged"` // blocks that this host cannot pass on
	// Contested is those of Blocks that too few homes can take, as a revoked device gave them another version.
	Contested int    `json:"contested,omitempty"`
	Seats     string `json:"seats,omitempty"` // why index seats are still here, once no block is
	Disk      string `json:"disk,omitempty"`  // why the blocks cannot be counted, or the index read
	Safe      bool   `json:"safe"`
}

// CheckRetirement also moves the index's seats off a retiring laptop, once its blocks have gone.
// The node must be a host.
func (n *Node) CheckRetirement(ctx context.Context) Retirement {
	h, view := n.Host(), n.Roster.Current()
	self, _ := view.Device(n.Secret.Key())
	r := Retirement{Retiring: self.Retiring, TooFewHomes: !roster.EnoughHomesWithout(view.Hosts(), self.Key)}
	var err error
	if r.Blocks, r.Bytes, err = h.Repair.Remaining(); err != nil {
		r.Disk = err.Error()
		return r
	}
	progress := h.Repair.Progress()
	r.Contested = progress.Contested
	r.Damaged = progress.Damaged + progress.Forked + len(h.Store.Unlisted())
	if !r.Retiring || r.Blocks > 0 {
		return r
	}
	ctx, cancel := context.WithTimeout(ctx, seatPatience)
	defer cancel()
	if err := h.Index.Retire(ctx); err != nil {
		r.Seats = whySeatsStay(err)
		if errors.Is(err, host.ErrUnreadable) && h.Index.Fault() != nil { // or the disk may only be busy
			r.Disk = err.Error()
		}
	}
	r.Safe = r.Seats == ""
	return r
}

// FollowOrders is a service that takes a laptop through a retirement which was ordered from afar. Nobody is at the laptop,
// so its status says when it is safe to unplug. That must hold at two checks, which lets a write that had begun land.
func FollowOrders(ctx context.Context, n *Node) error {
	changed := make(chan struct{}, 1)
	n.Roster.Watch(func(roster.View) {
		if !n.isOrderedToRetire() {
			n.hasHandedOff.Store(false)
		}
		wake.Signal(changed)
	})
	for wasSafe := false; ctx.Err() == nil && n.member == nil; {
		isSafe := n.isOrderedToRetire() && n.Host() != nil && n.CheckRetirement(ctx).Safe
		n.hasHandedOff.Store(wasSafe && isSafe && n.isOrderedToRetire())
		wasSafe = isSafe
		if n.isOrderedToRetire() {
			wake.After(ctx, orderPoll)
		}
		if !n.isOrderedToRetire() || n.hasHandedOff.Load() {
			wake.AfterOr(ctx, orderRecheck, changed)
		}
	}
	return nil
}

func (n *Node) isOrderedToRetire() bool {
	self, _ := n.Roster.State().Enrolled(n.Secret.Key())
	return !self.RetiredBy.IsZero()
}

// whySeatsStay does not call it a failure that one request's wait has run out. The next request goes on.
func whySeatsStay(err error) string {
	if errors.Is(err, context.DeadlineExceeded) {
		return "this laptop is still passing on its part of the index"
	}
	return err.Error()
}
