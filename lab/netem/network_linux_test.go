package netem

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func start(t testing.TB, cfg Config) *Network {
	t.Helper()
	if os.Geteuid() != 0 {
		t.Skip("network namespaces need root")
	}
	n, err := Start(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(n.Close)
	n.Shape(true)
	return n
}

func listen(t testing.TB, n *Network, id ID, option, value int) *net.UDPConn {
	t.Helper()
	conn, err := n.Namespace(id).ListenUDP(7000)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(20 * time.Second))
	raw, _ := conn.SyscallConn()
	_ = raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_UDP, option, value) })
	if err != nil {
		t.Fatal(err)
	}
	return conn
}

// A batch crosses a NAT and two machines, and reaches sockets with and without receive offload.
func TestUDPBatchesThroughTheKernel(t *testing.T) {
	for gro := range 2 {
		homes := []Home{testHome(Symmetric), testHome(Forwarded)}
		homes[0].Jitter, homes[1].Machine = 3*ms, 1
		var nets [2]*Network
		ready := make(chan struct{})
		for i := range nets {
			nets[i] = start(t, Config{Homes: homes, Machine: i, Export: func(to int, frames []byte, _ time.Duration) {
				<-ready
				if err := nets[to].Import(frames, nets[i].Epoch().Sub(nets[to].Epoch())); err != nil {
					t.Error(err)
				}
			}})
		}
		close(ready)
		client := listen(t, nets[0], ID{0, 0}, unix.UDP_SEGMENT, 1200)
		server := listen(t, nets[1], ID{1, 0}, unix.UDP_GRO, gro)
		want := make([]byte, 20*1200+7)
		rand.Read(want)
		sent := time.Now()
		if _, err := client.WriteToUDPAddrPort(want, nets[0].cfg.PublicAddr(ID{1, 0})); err != nil {
			t.Fatal(err)
		}
		var got []byte
		var from netip.AddrPort
		buf, reads := make([]byte, maxPacket), 0
		for ; len(got) < len(want); reads++ {
			size, addr, err := server.ReadFromUDPAddrPort(buf)
			if err != nil {
				t.Fatal(err, nets[0].Stats().Drops, nets[1].Stats().Drops)
			}
			got, from = append(got, buf[:size]...), addr
		}
		if !bytes.Equal(got, want) || (reads == 21) != (gro == 0) {
			t.Errorf("GRO %d: %d bytes in %d reads, equal: %v", gro, len(got), reads, bytes.Equal(got, want))
		}
		if _, err := server.WriteToUDPAddrPort([]byte("thanks"), from); err != nil {
			t.Fatal(err)
		}
		if _, err := client.Read(buf); err != nil {
			t.Fatal(err)
		}
		if took := time.Since(sent); took < 49*ms {
			t.Errorf("40 ms of delay and 10 ms of sending took %v", took)
		}
		if up := nets[0].Stats().Home(0); up.UpPackets != 21 || up.UpBytes != int64(len(want)+21*28) {
			t.Errorf("charged %+v", up)
		}
	}
}

func TestTCPOverALossyLine(t *testing.T) {
	homes := []Home{testHome(PortRestricted), testHome(None)}
	homes[0].Loss, homes[0].Jitter = 0.005, 3*ms
	n := start(t, Config{Homes: homes, Routers: 2})
	var listener net.Listener
	if err := n.Namespace(ID{1, 0}).Do(func() (err error) {
		listener, err = net.Listen("tcp4", ":7000")
		return err
	}); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	want := make([]byte, 1e6)
	rand.Read(want)
	began := time.Now()
	client, err := n.Namespace(ID{0, 0}).DialContext(t.Context(), "tcp", n.cfg.PublicAddr(ID{1, 0}).String())
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		_, _ = client.Write(want)
		_ = client.Close()
	}()
	server, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = server.Close() }()
	_ = server.SetDeadline(time.Now().Add(40 * time.Second))
	if got, err := io.ReadAll(server); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("read %d bytes: %v", len(got), err)
	}
	if took := time.Since(began); took < 400*ms {
		t.Errorf("8 Mbit crossed 20 Mbit/s in %v", took)
	}
}

func TestADeviceHasNoOtherWayOut(t *testing.T) {
	n := start(t, Config{Homes: []Home{testHome(Symmetric)}})
	var links []net.Interface
	if err := n.Namespace(ID{}).Do(func() (err error) {
		links, err = net.Interfaces()
		return err
	}); err != nil {
		t.Fatal(err)
	}
	for _, link := range links {
		if link.Flags&net.FlagUp != 0 && link.Name != "lo" && link.Name != tunName {
			t.Errorf("unexpected interface %s", link.Name)
		}
	}
}

func BenchmarkStartThousandDevices(b *testing.B) {
	homes := make([]Home, 500)
	for i := range homes {
		homes[i] = testHome(Symmetric)
	}
	for b.Loop() {
		began := time.Now()
		n := start(b, Config{Homes: homes})
		b.ReportMetric(time.Since(began).Seconds(), "s/start")
		n.Close()
	}
}

// BenchmarkRouters has 250 devices send 400 full packets a second each, a third of the reference workload's traffic.
func BenchmarkRouters(b *testing.B) {
	for _, c := range []struct {
		batch  int
		jitter time.Duration
	}{{1, 3 * ms}, {8, 0}, {8, 3 * ms}} {
		b.Run(fmt.Sprintf("batch=%d/jitter=%v", c.batch, c.jitter), func(b *testing.B) {
			homes := make([]Home, 250)
			for i := range homes {
				homes[i] = testHome(Forwarded)
				homes[i].Ports, homes[i].Jitter = []uint16{7000}, c.jitter
			}
			n := start(b, Config{Homes: homes})
			var senders []*net.UDPConn
			for i := range homes {
				conn := listen(b, n, ID{i, 0}, unix.UDP_SEGMENT, 1400)
				raw, _ := conn.SyscallConn()
				_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_GRO, 1) })
				go func() { _, _ = io.Copy(io.Discard, conn) }()
				senders = append(senders, conn)
			}
			_ = Urgent(true)
			defer func() { _ = Urgent(false) }()
			before, began := n.Stats(), time.Now()
			for b.Loop() {
				var sending sync.WaitGroup
				for i, conn := range senders {
					sending.Go(func() {
						payload, gap := make([]byte, 1400*c.batch), time.Duration(c.batch)*time.Second/400
						time.Sleep(gap * time.Duration(i) / 250)
						beat := time.NewTicker(gap)
						defer beat.Stop()
						for sent := range 400 / c.batch {
							_, _ = conn.WriteToUDPAddrPort(payload, n.cfg.PublicAddr(ID{(i + 1 + sent%249) % 250, 0}))
							<-beat.C
						}
					})
				}
				sending.Wait()
			}
			s := n.Stats()
			b.ReportMetric(float64(s.CPU-before.CPU)/float64(s.Total.DownPackets), "ns/packet")
			b.ReportMetric(float64(s.CPU-before.CPU)/float64(time.Since(began)), "cores")
			b.ReportMetric(float64(s.Reads+s.Writes)/float64(s.Total.DownPackets), "calls/packet")
			b.ReportMetric(s.Late.Quantile(0.99).Seconds()*1000, "ms-late-p99")
		})
	}
}
