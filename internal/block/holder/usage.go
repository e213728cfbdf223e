package holder

import (
	"context"
	"errors"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/quota"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// usageLife is how long another host's word on its disk is used before it is asked again.
	usageLife = 10 * time.Second
	// usageTimeout covers a count of deleted bytes. A write waits only usagePatience for the answers.
	usageTimeout, usagePatience = countPatience + 2*time.Second, 2 * time.Second
)

// disks is what other hosts last said of their disks.
type disks struct {
	mu    sync.Mutex
	known map[identity.Key]disk
}

type disk struct {
	fill  float32   // as in block.Usage
	asked time.Time // by this host
}

func (d *disks) note(host identity.Key, fill float32) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.known[host] = disk{fill, d.known[host].asked}
}

func (d *disks) fill(host identity.Key) float64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return float64(d.known[host].fill)
}

// due reports whether to ask a host now. The caller then does.
func (d *disks) due(host identity.Key) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	last := d.known[host]
	if time.Since(last.asked) < usageLife {
		return false
	}
	d.known[host] = disk{last.fill, time.Now()}
	return true
}

// fill is this host's disk as in block.Usage. It is at least one if the host takes no block, however few it has.
func (s *Server) fill(l quota.Limits) (fill float32) {
	if l.Writes > 0 {
		fill = float32(float64(s.cfg.Store.Room(identity.Key{}).Used) / l.Writes)
	}
	if s.room(l, block.MaxSize, true) != nil {
		return max(fill, 1)
	}
	return fill
}

// Full reports whether this host refuses new blocks for lack of room.
func (s *Server) Full() bool {
	err := s.room(s.limits(s.cfg.Roster.Current()), block.MaxSize, true)
	return errors.Is(err, block.ErrFull)
}

func (s *Server) serveUsage(ctx context.Context, from identity.Key, request block.UsageRequest) (block.Usage, error) {
	s.disks.note(from, request.Fill)
	view := s.cfg.Roster.Current()
	usage := s.usage(ctx, view, request.Member, request.Live)
	usage.Fill = s.fill(s.limits(view))
	usage.LapsedQuota = s.lapsedQuota(view)
	return usage, nil
}

// serveTaken tells a device what its own member takes here.
func (s *Server) serveTaken(ctx context.Context, from identity.Key, live bool) (block.Holding, error) {
	view := s.cfg.Roster.Current()
	device, _ := view.Device(from)
	usage := s.usage(ctx, view, device.Member, live)
	return block.Holding{Live: usage.Taken, Kept: usage.Kept}, nil
}

// usage is a member's bytes here. With live it sorts them by kind, as a quota does.
func (s *Server) usage(ctx context.Context, view roster.View, member identity.Key, live bool) block.Usage {
	u := s.stored(member)
	if !live || u.Taken == 0 {
		return block.Usage{Taken: int64(u.Taken)}
	}
	return s.answer(view, member, u, s.counted(ctx, member, u.Taken, countPatience))
}

func (s *Server) answer(view roster.View, member identity.Key, u quota.Usage, count counted) block.Usage {
	u.Count = &count.Count
	answer := s.limits(view).Answer(member, u)
	answer.Examples = count.live.examples
	return answer
}

// askUsage tells a host how full this one is, and learns the same of it.
func (s *Server) askUsage(
	ctx context.Context, view roster.View, host identity.Key, request block.UsageRequest,
) (block.Usage, error) {
	ctx, cancel := context.WithTimeout(ctx, usageTimeout)
	defer cancel()
	request.Fill = s.fill(s.limits(view))
	usage, err := block.UsageMethod.Call(ctx, s.cfg.Endpoint, rpc.Call{To: host, Class: pace.Index}, request)
	if err == nil {
		s.disks.note(host, usage.Fill)
	}
	return usage, err
}

// compareFill is askUsage for the disks alone, unless that was done lately. A silent host keeps its last figure.
func (s *Server) compareFill(ctx context.Context, view roster.View, host identity.Key) {
	if host != s.cfg.Secret.Key() && !s.contacts.Asleep(host) && s.disks.due(host) {
		ctx, cancel := context.WithTimeout(ctx, usagePatience)
		defer cancel()
		_, _ = s.askUsage(ctx, view, host, block.UsageRequest{})
	}
}
