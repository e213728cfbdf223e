package drill

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/lab/run"
	"keyroute.example/keyroute/lab/workload"
)

const (
	// phase is how long each state of the line is measured, and settling how long it has before that.
	phase, settling = 6 * time.Second, 2 * time.Second
	pingGap         = 20 * time.Millisecond
)

// household measures a line that repair uses: its round trip, and then a TCP upload through it. The
// other end is a gateway with an open port.
func (d *drill) household() {
	at := slices.IndexFunc(d.Nodes, func(n *run.Node) bool {
		return n.Role == workload.Gateway && d.Plan.Homes[n.Home].NAT == workload.Forwarded
	})
	if at < 0 {
		d.abort(errors.New("this drill needs a gateway with an open port"))
		return
	}
	var (
		listener net.Listener
		arrived  atomic.Int64
	)
	address := d.PublicAddr(d.Nodes[at].Index)
	if !d.check(d.Nodes[at].Namespace.Do(func() (err error) {
		listener, err = new(net.ListenConfig).Listen(d.ctx, "tcp", fmt.Sprint(":", address.Port()))
		return err
	})) {
		return
	}
	defer listener.Close()
	go serve(listener, &arrived)
	from := d.home(d.fullest(1))[0]
	dial := func() (net.Conn, error) { return from.Namespace.DialContext(d.ctx, "tcp", address.String()) }
	repairing := func(measure func()) (mbit float64) {
		before, _ := d.metric(repairUplink)
		start := time.Now()
		measure()
		after, _ := d.metric(repairUplink)
		return (after[from.Home] - before[from.Home]) * 8 / 1e6 / time.Since(start).Seconds()
	}

	idle, alone := d.roundTrips(dial), d.upload(dial, &arrived)
	d.darken(d.fullest(0))
	earlier, _ := d.metric(sentMetric)
	d.await("the home sends", func() bool { sent, _ := d.metric(sentMetric); return sent[from.Home] > earlier[from.Home] })
	var (
		busy   [2]time.Duration
		shared float64
	)
	mbit := repairing(func() { busy = d.roundTrips(dial) })
	d.expect(busy[1]-idle[1] <= 30*time.Millisecond, "round trip, median and p95: %v idle, %v while repair sent %.1f Mbit/s", idle, busy, mbit)
	mbit = repairing(func() { shared = d.upload(dial, &arrived) })
	d.expect(shared >= 0.8*alone, "TCP upload: %.1f Mbit/s alone, %.1f while repair sent %.1f", alone, shared, mbit)
	d.say("after the upload, repair sent %.1f Mbit/s", repairing(func() { d.sleep(phase) }))
}

// serve echoes the zero bytes that it is sent, and counts the rest.
func serve(listener net.Listener, arrived *atomic.Int64) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer conn.Close()
			buffer := make([]byte, 64<<10)
			for n, err := conn.Read(buffer); err == nil; n, err = conn.Read(buffer) {
				if arrived.Add(int64(n)); buffer[0] == 0 {
					_, _ = conn.Write(buffer[:n]) // the next read fails too
				}
			}
		}()
	}
}

// roundTrips returns the median and the 95th percentile.
func (d *drill) roundTrips(dial func() (net.Conn, error)) (result [2]time.Duration) {
	conn, err := dial()
	if !d.check(err) {
		return result
	}
	defer conn.Close()
	defer context.AfterFunc(d.ctx, func() { _ = conn.Close() })()
	var trips []time.Duration
	for end := time.Now().Add(phase); time.Now().Before(end); d.sleep(pingGap) {
		start, ping := time.Now(), []byte{0}
		if _, err = conn.Write(ping); err == nil {
			_, err = io.ReadFull(conn, ping)
		}
		if !d.check(err) {
			return result
		}
		trips = append(trips, time.Since(start).Round(time.Millisecond))
	}
	slices.Sort(trips)
	return [2]time.Duration{trips[len(trips)/2], trips[len(trips)*95/100]}
}

// upload returns the rate of a TCP flow in Mbit/s.
func (d *drill) upload(dial func() (net.Conn, error), arrived *atomic.Int64) float64 {
	conn, err := dial()
	if !d.check(err) {
		return 0
	}
	defer conn.Close()
	d.check(conn.(*net.TCPConn).SetLinger(0)) // or its buffer would go on leaving
	go func() {
		data := slices.Repeat([]byte{1}, 64<<10)
		for err := error(nil); err == nil; {
			_, err = conn.Write(data)
		}
	}()
	d.sleep(settling)
	before, start := arrived.Load(), time.Now()
	d.sleep(phase)
	return float64(arrived.Load()-before) * 8 / 1e6 / time.Since(start).Seconds()
}
