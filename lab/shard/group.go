// Package shard joins the machines that share one lab run. They exchange only
// data: emulated packets, notices, and values gathered at barriers. Links are
// neither authenticated nor encrypted, so the machines' network must be private.
package shard

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// Config describes one machine's place in a run.
type Config struct {
	Index int
	// Addrs has every machine's "host:port", by index. With fewer than two, the group is this machine alone.
	Addrs []string
	// Fingerprint identifies the run. Machines that disagree on it refuse each other.
	Fingerprint [32]byte
	// Speed is this machine's, in any unit that all share.
	Speed float64
}

// Handlers receive what other machines send without being asked. They are
// called on a link's reader, and must not keep their argument.
type Handlers struct {
	// Packets gets frames from SendPackets. Adding shift to a time since the
	// sender's epoch gives the time since this machine's.
	Packets func(frames []byte, shift time.Duration) error
	// Notice gets a message from Notify.
	Notice func(message []byte) error
}

// Group is this machine's links to all the others.
type Group struct {
	index  int
	peers  []*peer // nil at index
	speeds []float64
	epoch  time.Time
	fail   context.CancelCauseFunc
	loops  sync.WaitGroup
}

// peer has two links, so that a large gathered value never delays a packet.
type peer struct {
	packets, control *link
	clock            clock
	gathered         chan []byte
}

// joinTimeout allows for machines that are started by hand, one after another.
const joinTimeout = 2 * time.Minute

// Join connects to every other machine. The context that it returns ends, with the cause, when any of them fails.
func Join(ctx context.Context, cfg Config) (*Group, context.Context, error) {
	size := max(1, len(cfg.Addrs))
	if cfg.Index < 0 || cfg.Index >= size {
		return nil, nil, fmt.Errorf("shard %d is not among the %d listed", cfg.Index, size)
	}
	ctx, fail := context.WithCancelCause(ctx)
	g := &Group{index: cfg.Index, peers: make([]*peer, size), speeds: make([]float64, size), fail: fail}
	g.speeds[cfg.Index] = cfg.Speed
	for i := range g.peers {
		if i != cfg.Index {
			// No machine can be more than one barrier ahead of another.
			g.peers[i] = &peer{gathered: make(chan []byte, 2)}
		}
	}
	if size > 1 {
		if err := g.connect(ctx, cfg); err != nil {
			g.Close(err)
			return nil, nil, err
		}
	}
	return g, ctx, nil
}

// connect dials the machines before this one, and accepts those after it.
func (g *Group) connect(ctx context.Context, cfg Config) error {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	tasks, ctx := errgroup.WithContext(ctx)
	listener, err := (&net.ListenConfig{}).Listen(ctx, "tcp", cfg.Addrs[cfg.Index])
	if err != nil {
		return err
	}
	defer func() { _ = listener.Close() }()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	tasks.Go(func() error {
		for range 2 * (len(g.peers) - 1 - cfg.Index) {
			conn, err := listener.Accept()
			if err != nil {
				return fmt.Errorf("waiting for later shards: %w", errors.Join(ctx.Err(), err))
			}
			if err := g.greet(conn, hello{Index: cfg.Index, Fingerprint: cfg.Fingerprint, Speed: cfg.Speed}); err != nil {
				return err
			}
		}
		return nil
	})
	for i := range cfg.Index {
		for _, packets := range []bool{false, true} {
			tasks.Go(func() error {
				conn, err := dial(ctx, cfg.Addrs[i])
				if err != nil {
					return fmt.Errorf("shard %d: %w", i, err)
				}
				return g.greet(conn, hello{Index: cfg.Index, Fingerprint: cfg.Fingerprint, Speed: cfg.Speed, Packets: packets})
			})
		}
	}
	return tasks.Wait()
}

func dial(ctx context.Context, addr string) (net.Conn, error) {
	for {
		conn, err := (&net.Dialer{}).DialContext(ctx, "tcp", addr)
		if err == nil {
			return conn, nil
		}
		select {
		case <-ctx.Done():
			return nil, err
		case <-time.After(100 * time.Millisecond):
		}
	}
}

func (g *Group) greet(conn net.Conn, own hello) error {
	theirs, err := exchange(conn, own)
	if err == nil && (theirs.Index >= len(g.peers) || g.peers[theirs.Index] == nil) {
		err = fmt.Errorf("it claims to be shard %d", theirs.Index)
	}
	if err != nil {
		_ = conn.Close()
		return fmt.Errorf("%s: %w", conn.RemoteAddr(), err)
	}
	if p := g.peers[theirs.Index]; own.Packets || theirs.Packets {
		p.packets = newLink(conn)
	} else {
		p.control, g.speeds[theirs.Index] = newLink(conn), theirs.Speed
	}
	return nil
}

// Index is this machine's number.
func (g *Group) Index() int { return g.index }

// Speeds has every machine's Config.Speed, by index.
func (g *Group) Speeds() []float64 { return g.speeds }

// Size is the number of machines.
func (g *Group) Size() int { return len(g.peers) }

// Start begins the exchange; what was sent earlier waits for it. Times in
// packets count from epoch.
func (g *Group) Start(epoch time.Time, h Handlers) {
	g.epoch = epoch
	for i, p := range g.peers {
		if p == nil {
			continue
		}
		for _, l := range []*link{p.packets, p.control} {
			g.loops.Go(func() { l.writeLoop(g.header(p)) })
			g.loops.Go(func() {
				if err := l.readLoop(func(m message) error { return g.receive(p, m, h) }); err != nil {
					g.fail(fmt.Errorf("shard %d: %w", i, err))
					_ = l.conn.Close() // or its writer would wait for a machine that is gone
				}
			})
		}
	}
}

func (g *Group) header(p *peer) func() (now, least time.Duration) {
	return func() (time.Duration, time.Duration) { return time.Since(g.epoch), p.clock.leastInbound() }
}

func (g *Group) receive(p *peer, m message, h Handlers) error {
	switch m.kind {
	case kindClock:
		p.clock.observe(time.Since(g.epoch), m.body)
	case kindPackets:
		shift, _ := p.clock.shift()
		return h.Packets(m.body, shift)
	case kindNotice:
		return h.Notice(m.body)
	case kindGather:
		select {
		case p.gathered <- bytes.Clone(m.body):
		default:
			return errors.New("it is several barriers ahead")
		}
	}
	return nil
}

// SendPackets queues frames for a machine, where they are needed once due has passed. It never blocks.
func (g *Group) SendPackets(to int, frames []byte, due time.Duration) {
	if !g.peers[to].packets.send(kindPackets, frames, due-Transit) {
		g.fail(fmt.Errorf("the link to shard %d cannot keep up with the packets", to))
	}
}

// Notify queues a message for every other machine. It never blocks.
func (g *Group) Notify(message []byte) { g.broadcast(kindNotice, message) }

func (g *Group) broadcast(kind byte, body []byte) {
	for i, p := range g.peers {
		if p != nil && !p.control.send(kind, body, 0) {
			g.fail(fmt.Errorf("too much is waiting for shard %d", i))
		}
	}
}

// Gather gives every machine's value to all of them, by index, and so is also
// a barrier. All must make the same calls in the same order, one at a time.
func Gather[T any](ctx context.Context, g *Group, own T) ([]T, error) {
	type box struct{ Value T } // gob takes no bare nil
	all := make([]T, len(g.peers))
	all[g.index] = own
	if len(all) == 1 {
		return all, context.Cause(ctx)
	}
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(box{own}); err != nil {
		return nil, err
	}
	g.broadcast(kindGather, encoded.Bytes())
	for i, p := range g.peers {
		if p == nil {
			continue
		}
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case body := <-p.gathered:
			var theirs box
			if err := gob.NewDecoder(bytes.NewReader(body)).Decode(&theirs); err != nil {
				return nil, fmt.Errorf("shard %d: %w", i, err)
			}
			all[i] = theirs.Value
		}
	}
	return all, nil
}

// Barrier returns once every machine has called it.
func (g *Group) Barrier(ctx context.Context) error {
	_, err := Gather(ctx, g, true)
	return err
}

// Agree returns one instant on every machine: lead after machine 0's call,
// which follows a barrier. Uncertainty then bounds how far they differ.
func (g *Group) Agree(ctx context.Context, lead time.Duration) (time.Time, error) {
	if err := g.Barrier(ctx); err != nil {
		return time.Time{}, err
	}
	all, err := Gather(ctx, g, time.Since(g.epoch)+lead)
	if err != nil {
		return time.Time{}, err
	}
	at := all[0]
	if first := g.peers[0]; first != nil {
		at += first.clock.fix()
	}
	return g.epoch.Add(at), nil
}

// Uncertainty is the most by which a time measured from the agreed instant has
// so far differed from machine 0's measure of it, drift included. Two machines
// differ by at most the sum of theirs.
func (g *Group) Uncertainty() time.Duration {
	if first := g.peers[0]; first != nil {
		return first.clock.worstError()
	}
	return 0
}

// Nearest is the time that a message takes to the nearest other machine. It needs a second's exchange first.
func (g *Group) Nearest() time.Duration {
	nearest := unknown
	for _, p := range g.peers {
		if p != nil {
			_, oneWay := p.clock.shift()
			nearest = min(nearest, oneWay)
		}
	}
	return nearest
}

// Close leaves the group. A failure ends the other machines' run too, and tells them why.
func (g *Group) Close(failure error) {
	var links []*link
	for _, p := range g.peers {
		if p == nil {
			continue
		}
		for _, l := range []*link{p.packets, p.control} {
			if l != nil {
				l.leave(failure)
				links = append(links, l)
			}
		}
	}
	g.fail(nil)
	g.loops.Wait()
	for _, l := range links {
		_ = l.conn.Close()
	}
}
