package block

import (
	"cmp"
	"context"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// smallWriteQueue is the longest wait that a new object of one block joins at an overloaded holder.
	// It waits twice, and other small ones go ahead of it. A larger object joins none.
	smallWriteQueue = time.Second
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
	return stated[quorum-1]
}

// writeQueue is the uplink's queue. It counts towards overload, as a reader's does.
func (s *Server) writeQueue(writer identity.Key) (queue time.Duration, overloaded bool) {
	queue = s.cfg.Endpoint.Backlog(pace.Live, 0)
	return queue, s.source.overload.observe(writer, queue, shedQueue)
}

func (s *Server) load(_ context.Context, from identity.Key, request admitRequest) (loadReply, error) {
	_, overloaded := s.writeQueue(from)
	return loadReply{Wait: toMillis(s.cfg.Endpoint.Backlog(pace.Live, int(min(request.Size, MaxSize)))), Overloaded: overloaded}, nil
}

// Admit implements Upload.
func (u *upload) Admit(ctx context.Context, name string) error {
	return u.client.refusals.admit(ctx, name, func(retried bool) error {
		if retried {
			return nil
		}
		return u.checkLoad(ctx)
	})
}

// checkLoad costs a call only when the best volume that could be found has a queue.
func (u *upload) checkLoad(ctx context.Context) error {
	c := u.client
	ch, err := u.volume(ctx)
	if err != nil || ch.limit.wait <= idleQueue || u.small() && ch.limit.wait <= shortQueue {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, loadPatience)
	defer cancel()
	request := admitRequest{Size: uint32(min(u.size, MaxSize))}
	reply, err := loadMethod.Call(ctx, c.cfg.Endpoint, rpc.Call{To: ch.limit.host, Class: pace.Index}, request)
	if err == nil && reply.Overloaded && (!u.small() || reply.Wait.duration() > smallWriteQueue) {
		c.count("write_busy")
		return ErrBusy
	}
	return nil
}
