package write

import (
	"cmp"
	"context"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// smallWriteQueue is the longest wait that a new object of one block joins at an overloaded holder.
	// It waits twice, and other small ones go ahead of it. A larger object joins none.
	smallWriteQueue = time.Second
	// A holder whose queue is under noQueue, or under briefQueue for an object of one block, is not asked about overload.
	noQueue, briefQueue = 60 * time.Millisecond, 300 * time.Millisecond
	// loadPatience is how long a writer waits to hear whether a holder is overloaded. Silence admits it.
	loadPatience = time.Second
)

// statedQueue is a holder's answer to a writer's probe.
type statedQueue struct {
	host identity.Key
	wait time.Duration
}

// limiting is the holder that a write must wait for: the slower of the two with the shortest queues.
func limiting(stated []statedQueue) statedQueue {
	slices.SortFunc(stated, func(a, b statedQueue) int { return cmp.Compare(a.wait, b.wait) })
	return stated[block.Quorum-1]
}

// Admit implements Upload. It costs a call only when the best volume that could be found has a queue.
func (u *upload) Admit(ctx context.Context) error {
	c := u.writer
	ch, err := u.volume(ctx, u.lanes[0])
	if err != nil || ch.limit.wait <= noQueue || u.small() && ch.limit.wait <= briefQueue {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, loadPatience)
	defer cancel()
	reply, err := block.AdmitMethod.Call(ctx, c.cfg.Endpoint, rpc.Call{To: ch.limit.host, Class: pace.Index}, block.AdmitRequest{Total: u.size})
	if err == nil && reply.Overloaded && (!u.small() || reply.Wait.Duration() > smallWriteQueue) {
		c.count("write_busy")
		return block.ErrBusy
	}
	return nil
}
