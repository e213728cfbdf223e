package write

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/contact"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// slownessWeight counts a holder's delay for more than its work, as later blocks wait behind it.
	slownessWeight = 2
	// queueWeight counts the work that a holder has yet to do for more than what it has done.
	queueWeight = 8
	// A block is sent to two holders while the member's queue is under shortQueue, which is less than passing it on
	// adds, and one copy takes under twiceWithin. A longer transfer would hold up whatever comes next.
	shortQueue, twiceWithin = 150 * time.Millisecond, 300 * time.Millisecond
	// passPatience is how long a holder that answers pings may take over a second copy. It goes round stalled
	// hosts itself, and its line may have a long queue, so this only catches a holder that is stuck for good.
	passPatience = 10 * time.Second
)

// hasty reports whether to spend the member's line on speed: the object is one small block, and little else
// wants the line. Under load each block leaves the member once, as the line would otherwise carry half as many.
func (u *upload) hasty() bool {
	e := u.writer.cfg.Endpoint
	if u.writer.recent.inBulk() {
		return false
	}
	return u.small() && e.Backlog(pace.Live, 0) < shortQueue && e.Backlog(pace.Live, int(u.size)) < twiceWithin
}

// ask puts a writer's question to a host. A hasty writer takes the consent of a host that it is connected to for
// granted, as the host can still refuse the block. To any other host the question is free: it rides in the handshake.
func (c *Writer) ask(ctx context.Context, host identity.Key, total int64, hasty bool) (queue time.Duration, err error) {
	if hasty && c.cfg.Endpoint.Path(host).Kind >= mesh.Relayed && !c.contacts.Doubted(host) {
		return 0, nil
	}
	reply, err := block.AdmitMethod.Call(ctx, c.cfg.Endpoint, rpc.Call{To: host, Class: pace.Index, Punch: true}, block.AdmitRequest{Total: total})
	if err == nil {
		err = reply.Status.Err()
		c.contacts.Refused(host, err)
	}
	// A slow line counts like a queue. It may be the block's only one at night, and then makes every read of it late.
	usual := time.Duration(min(max(total, 0), block.MaxSize)) * block.UsualByteTime
	return max(reply.Queue.Duration(), reply.Wait.Duration()-usual), err
}

// order sorts a volume's holders by how fit each is to take a block from the writer and pass it on, and
// charges the first for that work, so that the holders take turns.
func (c *Writer) order(ch *choice, size int) []identity.Key {
	const relayed, doubtful = 24 * time.Hour, 48 * time.Hour // each outweighs any amount of work
	ch.mu.Lock()
	defer ch.mu.Unlock()
	costs, order := map[identity.Key]time.Duration{}, make([]identity.Key, len(ch.holders))
	for i, host := range ch.holders {
		order[i], costs[host.Key] = host.Key, ch.sent[i]+queueWeight*c.passing.queue(host.Home)
		switch {
		case c.contacts.Doubted(host.Key):
			costs[host.Key] += doubtful
		case c.cfg.Endpoint.Path(host.Key).Kind == mesh.LAN:
			costs[host.Key] = -1 // the block then crosses this home's line only once
		case !c.contacts.Direct(host.Key):
			costs[host.Key] += relayed
		}
	}
	slices.SortStableFunc(order, func(a, b identity.Key) int { return cmp.Compare(costs[a], costs[b]) })
	*ch.work(order[0]) += time.Duration(size) * block.UsualByteTime
	return order
}

func (ch *choice) place(host identity.Key) int {
	return slices.IndexFunc(ch.holders, func(d roster.Device) bool { return d.Key == host })
}

func (ch *choice) work(host identity.Key) *time.Duration { return &ch.sent[ch.place(host)] }
func (ch *choice) home(host identity.Key) roster.HomeID  { return ch.holders[ch.place(host)].Home }

// passed charges a holder for being slow to pass a block on, so that it gets fewer turns.
func (ch *choice) passed(host identity.Key, size int, took time.Duration) {
	ch.mu.Lock()
	defer ch.mu.Unlock()
	*ch.work(host) += slownessWeight * max(0, took-time.Duration(size)*block.UsualByteTime-contact.ColdRoundTrip)
}

// store gets a block into two homes of one volume. It sends the block to one holder, which passes it on, or in
// haste to two. It turns to another if one stalls, refuses or cannot pass it on.
func (u *upload) store(ctx context.Context, ch *choice, b block.Block, s *sending) error {
	c := u.writer
	holders, nonce, width := c.order(ch, b.Size), block.NewNonce(), 1
	// A second copy through a relay costs one other line, as it would from the first holder, and arrives sooner.
	// A holder in this home can send it as well as this device can.
	twice := u.hasty() || c.relieves(ch, holders)
	if twice && c.cfg.Endpoint.Path(holders[0]).Kind != mesh.LAN {
		width = block.Quorum
		c.count("sent_twice")
	}
	// The second copy takes the time of some home's uplink, unless this line sends it directly.
	last := holders[width-1]
	if width == 1 || !c.contacts.Direct(last) {
		c.passing.add(ch.home(last), b.Size)
		defer c.passing.add(ch.home(last), -b.Size)
	}
	began := time.Now()
	var busy, unpassed atomic.Bool
	result := contact.Gathering{
		Hosts: holders, Width: width,
		Start: func(ctx context.Context, to identity.Key, soFar *contact.Gathered, news func(contact.Delivery)) {
			request := block.StoreRequest{Header: b.Header, Nonce: nonce, Pass: soFar.Neediest(holders, to), Total: u.size}
			patience := contact.DiskPatience
			switch {
			case unpassed.Load(): // the holders' lines may be slower than this one, so it carries the copies itself
				request.Duty = block.CheckThird
			case width == 1:
				request.Duty, patience = block.MakeSecond, passPatience
				request.Pass = slices.DeleteFunc(slices.Clone(holders), func(k identity.Key) bool { return k == to || soFar.Has(k) })
				request.Doubted = slices.DeleteFunc(slices.Clone(request.Pass), func(k identity.Key) bool { return !c.contacts.Doubted(k) })
			case len(soFar.Started) == 1:
				request.Duty, request.Pass = block.CheckThird, holders[block.Quorum:]
			}
			if len(soFar.Started) >= width {
				c.count("resend")
			}
			call := rpc.Call{To: to, Method: block.PutMethod, Class: pace.Live, Progress: s.attempt()}
			c.contacts.Deliver(ctx, call, request, b.Data, patience, func(d contact.Delivery) {
				if errors.Is(d.Err, rpc.ErrBusy) {
					busy.Store(true)
				} else if d.Alive && request.Duty == block.MakeSecond {
					unpassed.Store(true)
				}
				news(d)
			})
		},
	}.Run(ctx)
	if result.Err != nil && ctx.Err() == nil && busy.Load() {
		return errHoldersBusy
	}
	for _, host := range result.Failed {
		c.contacts.Lagged(host)
	}
	if result.Err == nil {
		ch.passed(result.Last.To, b.Size, result.Last.Passing)
	}
	if result.Err == nil && width == 1 && b.Size == block.MaxSize {
		c.passing.arrived(time.Since(began) - result.Last.Passing)
	}
	return result.Err
}
