package wire

import (
	"bytes"
	"net/netip"
	"reflect"
	"testing"
)

// largest holds each message at its greatest size.
func largest() []Message {
	v6 := netip.MustParseAddrPort("[2001:db8::1]:7400")
	var label Label
	for range MaxLabel {
		label = label.With(1)
	}
	locator := Locator{Seq: 1, Public: v6, Local: []netip.AddrPort{v6, v6, v6}, PublicRelays: []PublicRelay{{Endpoint: v6}, {Endpoint: v6}, {Endpoint: v6}}, Label: label}
	return []Message{
		&Hello{Nonce: 1}, &Cookie{1, 2}, &Reset{3}, &Knock{4, v6}, &HopAck{5}, &Ping{6, PingLazy, 7},
		&Punch{From: v6, Aimed: netip.MustParseAddrPort("198.18.0.1:1")}, new(Trees(9)), new(Size(1232)), new(SamplePublicRelays),
		&Keepalive{Stamp: 1, Observed: v6, Beats: make([]Beat, MaxTrees)}, &Announce{Hops: make([]Hop, MaxDepth)},
		&Spray{SprayOpened, v6, 7, 8, make([]Voucher, ProofHomes)}, &Vouch{For: 9, Nonce: 10}, new(make(PunchedRelays, MaxPunchedRelays)), &Moved{v6},
		&locator, &Publish{Locator: locator}, &Lookup{Target: 1, Tree: 7},
		&Trace{Return: label, Steps: make([]TraceStep, MaxTraceSteps)},
	}
}

func blank(m Message) Message { return reflect.New(reflect.TypeOf(m).Elem()).Interface().(Message) }

func TestLargestMessagesFitAndRoundTrip(t *testing.T) {
	const sealed = 25 + 3
	for _, m := range largest() {
		b, got := Append(nil, m), blank(m)
		if err := Parse(b, got); err != nil || !reflect.DeepEqual(got, m) || len(b)+sealed > MaxPacket {
			t.Errorf("%T of %d bytes: %v", m, len(b), err)
		}
		for cut := range b {
			if Parse(b[:cut], blank(m)) == nil {
				t.Errorf("%T is accepted when cut to %d bytes", m, cut)
			}
		}
		if Parse(append(b, 0), blank(m)) == nil {
			t.Errorf("%T is accepted with a byte too many", m)
		}
	}
}

// Signatures are checked over the re-encoded message, so each must have exactly one encoding.
func FuzzMessages(f *testing.F) {
	kinds := largest()
	for i, m := range kinds {
		f.Add(uint8(i), Append(nil, m))
	}
	f.Fuzz(func(t *testing.T, kind uint8, b []byte) {
		m := blank(kinds[int(kind)%len(kinds)])
		if Parse(b, m) == nil && (!bytes.Equal(Append(nil, m), b) || len(b) > MaxPacket) {
			t.Fatalf("%T accepts %x", m, b)
		}
	})
}

func FuzzFrames(f *testing.F) {
	f.Add((&Routed{Label: Label{}.With(1, 2).With(3), Packet: []byte{1}}).AppendFrame(AppendFrame(nil, FrameHopAck, &HopAck{1})))
	f.Add(Relay{Peer: 1, Packet: []byte{1}}.AppendFrame(nil, FrameRelay))
	f.Fuzz(func(t *testing.T, b []byte) {
		for len(b) > 0 {
			_, body, rest, err := NextFrame(b)
			if err != nil {
				return
			}
			if len(body)+len(rest) >= len(b) {
				t.Fatal("a frame takes no room")
			}
			if m, err := ParseRouted(body); err == nil && !bytes.Equal(m.AppendFrame(nil)[1:], body) {
				t.Fatalf("routed %x", body)
			}
			if m, err := ParseRelay(body); err == nil && !bytes.Equal(m.AppendFrame(nil, FrameRelay)[1:], body) {
				t.Fatalf("relay %x", body)
			}
			b = rest
		}
	})
}
