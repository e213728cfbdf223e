package portmap

import (
	"context"
	"encoding/binary"
	"errors"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/huin/goupnp/soap"
)

var public = netip.MustParseAddr("192.0.2.7")

// fakeRouter grants whatever port is wanted while it is up.
type fakeRouter struct {
	name           string
	life           time.Duration
	down           atomic.Bool
	asked, removed atomic.Int32
}

func (r *fakeRouter) String() string { return r.name }

func (r *fakeRouter) open(_ context.Context, want uint16) (netip.AddrPort, time.Duration, error) {
	if r.asked.Add(1); r.down.Load() {
		return netip.AddrPort{}, 0, errors.New("no answer")
	}
	return netip.AddrPortFrom(public, want), r.life, nil
}

func (r *fakeRouter) remove(ctx context.Context) error {
	r.removed.Add(1)
	return ctx.Err()
}

func TestKeepFollowsTheRouter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		absent, router := &fakeRouter{name: "absent"}, &fakeRouter{name: "present", life: 10 * time.Second}
		absent.down.Store(true)
		var believed atomic.Value
		ctx, stop := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() {
			ended <- keep(ctx, Config{Port: 7475, Outside: 7480, Report: func(m Mapping, _ error) { believed.Store(m) }}, absent, router)
		}()
		after := func(d time.Duration, want Mapping) {
			t.Helper()
			if time.Sleep(d); believed.Load() != want {
				t.Errorf("after %v the mapping is %v, want %v", d, believed.Load(), want)
			}
		}
		held := Mapping{"present", netip.AddrPortFrom(public, 7480)}
		after(51*time.Second, held)
		if absent.asked.Load() != 1 || router.asked.Load() < 9 || router.asked.Load() > 11 {
			t.Errorf("a lease of 10 s was asked for %d times, and the other protocol tried %d times", router.asked.Load(), absent.asked.Load())
		}
		router.down.Store(true)
		after(7*time.Second, held)
		after(10*time.Second, Mapping{})
		before := router.asked.Load()
		if after(time.Hour, Mapping{}); router.asked.Load()-before > 20 {
			t.Errorf("a silent router was asked %d times in an hour", router.asked.Load()-before)
		}
		router.down.Store(false)
		after(maxRetry, held)
		stop()
		if err := <-ended; err != nil || router.removed.Load() != 1 || absent.removed.Load() != 0 {
			t.Errorf("%v after %d and %d removals", err, router.removed.Load(), absent.removed.Load())
		}
	})
}

// oldLine is a UPnP router that has no leases, and on which port 7475 is taken.
type oldLine struct {
	connection
	fault int // for a lease
}

func (oldLine) GetExternalIPAddressCtx(context.Context) (string, error) { return public.String(), nil }

func (l oldLine) AddPortMappingCtx(_ context.Context, _ string, outside uint16, _ string, _ uint16, _ string, _ bool, _ string, lease uint32) error {
	fault := &soap.SOAPFaultError{}
	switch {
	case lease != 0:
		fault.Detail.UPnPError.Errorcode = l.fault
	case outside != 7475:
		return nil
	}
	return fault
}

func TestUPnPRouterWithoutLeases(t *testing.T) {
	for _, fault := range []int{725, 402} {
		u := upnp{port: 7475, line: oldLine{fault: fault}}
		if outside, err := u.add(t.Context(), u.line, "127.0.0.1", 7475); outside != netip.AddrPortFrom(public, 7476) {
			t.Error(fault, outside, err)
		}
	}
}

func FuzzPCPReply(f *testing.F) {
	client := pcp{port: 7475, nonce: [12]byte{1, 2, 3}}
	grant, _ := binary.Append(nil, binary.BigEndian, pcpMessage{Version: 2, Opcode: 0x81, Nonce: client.nonce, Protocol: 17, Inside: 7475})
	if _, err := client.parse(grant); err != nil || len(grant) != 60 {
		f.Fatal(len(grant), err)
	}
	for i := range grant {
		other := []byte(string(grant))
		other[i]++
		f.Add(other)
		f.Add(grant[:i])
	}
	f.Fuzz(func(t *testing.T, reply []byte) {
		if _, err := client.parse(reply); err == nil && (len(reply) < 60 || reply[1] != 0x81 || reply[3] != 0 || [12]byte(reply[24:]) != client.nonce) {
			t.Errorf("accepted %x", reply)
		}
	})
}

func TestAChangeOfNetworkEndsTheWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router, changed := &fakeRouter{name: "router", life: time.Hour}, make(chan struct{})
		router.down.Store(true)
		var believed atomic.Value
		go keep(t.Context(), Config{Port: 7475, Changed: changed, Report: func(m Mapping, _ error) { believed.Store(m) }}, router)
		time.Sleep(time.Hour + time.Second)
		changed <- struct{}{} // the network is back, but the router needs a moment more
		synctest.Wait()
		router.down.Store(false)
		if time.Sleep(2 * firstRetry); believed.Load() == (Mapping{}) {
			t.Error("the port is still shut")
		}
	})
}

// watchedLine is a UPnP router that forwards to whatever address it is told.
type watchedLine struct {
	oldLine
	to *string
}

func (l watchedLine) AddPortMappingCtx(_ context.Context, _ string, _ uint16, _ string, _ uint16, to string, _ bool, _ string, _ uint32) error {
	*l.to = to
	return nil
}

func TestUPnPRenewsToThePresentAddress(t *testing.T) {
	var to string
	u := upnp{port: 7475, line: watchedLine{to: &to}, router: "127.0.0.1"}
	if _, _, err := u.open(t.Context(), 7475); err != nil || to != "127.0.0.1" {
		t.Errorf("renewed to %q: %v", to, err)
	}
}

func TestRenewalsAreSpreadAndFourSecondsApart(t *testing.T) {
	for _, life := range []time.Duration{time.Second, 16 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := context.WithTimeout(t.Context(), 10*time.Minute)
			defer stop()
			changed := make(chan struct{}, 1)
			changed <- struct{}{}
			var last time.Time
			gaps := map[time.Duration]bool{}
			keep(ctx, Config{Port: 7475, Changed: changed, Report: func(Mapping, error) {
				if !last.IsZero() {
					gaps[time.Since(last)] = true
				}
				last = time.Now()
			}}, &fakeRouter{life: life})
			for gap := range gaps {
				if gap < 4*time.Second || gap > max(4*time.Second, life*5/8) {
					t.Errorf("a lease of %v was renewed after %v", life, gap)
				}
			}
			if life > 8*time.Second && len(gaps) < 10 {
				t.Errorf("the gaps are %v", gaps)
			}
		})
	}
}
