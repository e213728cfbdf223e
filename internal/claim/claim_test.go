package claim

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestCodesAreReadAsPeopleTypeThem(t *testing.T) {
	one, other := Code("7K2MX9QD4T01"), NewCode()
	for text, want := range map[string][]Code{
		"7K2M-X9QD-4T01":                    {one},
		" 7k2m x9qd\u20134tol\r\n":          {one},
		"7K2MX9QD4TOI, 7K2M-X9QD-4T01":      {one},
		"7K2M-X9QD-4T01\n" + other.String(): {one, other},
		"":                                  nil,
		"7K2M-X9QD-4T0":                     nil,
		"7K2M-X9QD-4T0U":                    nil,
		"7K2M-X9QD-4T01é":                   nil,
	} {
		if got, err := ParseCodes(text); !slices.Equal(got, want) || (err == nil) != (want != nil) {
			t.Errorf("%q gives %v, %v", text, got, err)
		}
	}
	var many strings.Builder
	for range MostCodes + 1 {
		many.WriteString(NewCode().String())
	}
	if _, err := ParseCodes(many.String()); err == nil {
		t.Error("too many codes were taken")
	}
}

func listen(t *testing.T) (net.PacketConn, netip.AddrPort) {
	conn, err := net.ListenPacket("udp4", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn, netip.MustParseAddrPort(conn.LocalAddr().String())
}

// The impostor answers first: with the call itself, with a true answer to an earlier call, and under another code.
func TestOnlyTheCodeCallsOrAnswers(t *testing.T) {
	key, wrong := NewCode().Key(), NewCode().Key()
	laptop, atLaptop := listen(t)
	impostor, atImpostor := listen(t)
	var heardWrong atomic.Bool
	forged := make(chan struct{}, 1)
	go key.Serve(t.Context(), laptop, func(body []byte) []byte {
		if string(body) == "wrong" {
			heardWrong.Store(true)
		}
		<-forged
		return append(body, " answered"...)
	})
	go func() {
		for packet := make([]byte, maxPacket); ; {
			size, from, err := impostor.ReadFrom(packet)
			if err != nil {
				return
			}
			call := packet[:size]
			earlier := key.seal([]byte("earlier"), key.seal([]byte("call"), nil))
			for _, answer := range [][]byte{nil, call, earlier, wrong.seal([]byte("forged"), call)} {
				impostor.WriteTo(answer, from)
			}
			select {
			case forged <- struct{}{}:
			default:
			}
		}
	}()

	brief, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if answer, err := wrong.Call(brief, []netip.AddrPort{atLaptop}, []byte("wrong")); !errors.Is(err, ErrNoAnswer) {
		t.Errorf("another code got %q, %v", answer, err)
	}
	answer, err := key.Call(t.Context(), []netip.AddrPort{atImpostor, atLaptop}, []byte("call"))
	if string(answer) != "call answered" || heardWrong.Load() {
		t.Errorf("got %q, %v; the wrong call was heard: %t", answer, err, heardWrong.Load())
	}
}

func TestLastAddress(t *testing.T) {
	for network, want := range map[string]string{"192.168.1.10/24": "192.168.1.255", "10.0.4.1/22": "10.0.7.255"} {
		if got := lastAddress(netip.MustParsePrefix(network)); got.String() != want {
			t.Errorf("%s ends at %s", network, got)
		}
	}
}
