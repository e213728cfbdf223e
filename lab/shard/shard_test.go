package shard

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

func freeAddrs(t *testing.T, n int) (addrs []string) {
	for range n {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = l.Close() }()
		addrs = append(addrs, l.Addr().String())
	}
	return addrs
}

// each runs f on n machines whose epochs are hours apart, and returns their errors.
func each(t *testing.T, n int, h Handlers, f func(context.Context, *Group) error) []error {
	addrs, errs := freeAddrs(t, n), make([]error, n)
	var wg sync.WaitGroup
	for i := range n {
		wg.Go(func() {
			g, ctx, err := Join(t.Context(), Config{Index: i, Addrs: addrs})
			if err == nil {
				g.Start(time.Now().Add(-time.Duration(i)*time.Hour), h)
				err = f(ctx, g)
				g.Close(err)
			}
			errs[i] = err
		})
	}
	wg.Wait()
	return errs
}

func TestMachinesGatherAndAgreeOnATime(t *testing.T) {
	var instants [3]time.Time
	var margins [3]time.Duration
	packets, notices := make(chan string, 3), make(chan string, 6)
	h := Handlers{
		Packets: func(frames []byte, _ time.Duration) error { packets <- string(frames); return nil },
		Notice:  func(m []byte) error { notices <- string(m); return nil },
	}
	errs := each(t, 3, h, func(ctx context.Context, g *Group) (err error) {
		g.SendPackets((g.Index()+1)%3, []byte("frame"), 0)
		g.Notify([]byte("saved"))
		for round := range 20 {
			all, err := Gather(ctx, g, round*g.Index())
			if err != nil {
				return err
			}
			if !slices.Equal(all, []int{0, round, 2 * round}) {
				t.Errorf("round %d gathered %v", round, all)
			}
		}
		instants[g.Index()], err = g.Agree(ctx, time.Second)
		margins[g.Index()] = g.Uncertainty()
		return err
	})
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
	for i, at := range instants {
		if off := at.Sub(instants[0]).Abs(); off > margins[i] || margins[i] > time.Second {
			t.Errorf("machine %d is off by %v, and claims %v", i, off, margins[i])
		}
	}
	if len(packets) != 3 || len(notices) != 6 || <-packets != "frame" || <-notices != "saved" {
		t.Error("packets or notices went missing")
	}
}

func TestOneFailureEndsAllAndSaysWhy(t *testing.T) {
	for i, err := range each(t, 3, Handlers{}, func(ctx context.Context, g *Group) error {
		if g.Index() == 1 {
			return errors.New("disk full")
		}
		return g.Barrier(ctx)
	}) {
		if err == nil || !strings.Contains(err.Error(), "disk full") {
			t.Errorf("machine %d: %v", i, err)
		}
	}
}

func TestMachinesWithOtherWorkloadsRefuseEachOther(t *testing.T) {
	addrs := freeAddrs(t, 2)
	first := make(chan error)
	go func() {
		_, _, err := Join(t.Context(), Config{Addrs: addrs})
		first <- err
	}()
	_, _, err := Join(t.Context(), Config{Index: 1, Addrs: addrs, Fingerprint: [32]byte{1}})
	if other := <-first; err == nil || other == nil || !strings.Contains(other.Error(), "another workload") {
		t.Errorf("errors: %v; %v", other, err)
	}
}

// The claimed error must cover the true one under drift and lopsided, noisy transit.
func TestClockBoundsHoldUnderDrift(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	remote := func(local time.Duration) time.Duration { return local + 7*time.Hour + local/12500 } // 80 ppm
	stamp := func(now, least time.Duration) []byte {
		return be.AppendUint64(be.AppendUint64(nil, uint64(now)), uint64(least))
	}
	noise := func() time.Duration { return time.Duration(r.ExpFloat64() * float64(time.Millisecond)) }
	var here, there clock
	var fixed time.Duration
	for step := range 12000 {
		now := time.Duration(step) * beatEvery
		there.observe(remote(now+3*time.Millisecond+noise()), stamp(now, here.leastInbound()))
		here.observe(now+noise()/10, stamp(remote(now), there.leastInbound()))
		if step == 100 {
			fixed = here.fix()
		}
		if truth := (now - remote(now) - fixed).Abs(); step > 100 {
			if claim := here.worstError(); truth > claim || claim > truth+5*time.Millisecond {
				t.Fatalf("at %v the error is %v, claimed %v", now, truth, claim)
			}
		}
	}
}
