package rpc

import (
	"bytes"
	"context"
	"encoding/binary"
	"reflect"
	"testing"
	"time"

	"pgregory.net/rapid"

	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/pace"
)

var examples = []packet{
	{kind: kindRequest, id: 1, flags: levelMask, method: getMethod.ID, total: 4, data: []byte{0, 1, 0, 0}},
	{kind: kindRequest, id: 2, flags: flagAck | levelMask, method: putMethod.ID, total: 4000, offset: 7, data: []byte("x")},
	{kind: kindReplyAck, id: 1, flags: flagTimed, train: 1, spans: spans{{0, 10}, {20, 30}}},
	{kind: kindReply, id: 1, flags: flagAck | levelMask, total: 9, data: []byte("abc")},
	{kind: kindRequestAck, id: 2, flags: flagTimed, train: 1, spans: spans{{5, 1000}}},
	{kind: kindPoll, id: 1}, {kind: kindUnknown, id: 1}, {kind: kindCancel, id: 2},
	{kind: kindNotify, flags: levelMask, method: echoMethod.ID, data: []byte("x")}, {kind: kindPing}, {kind: kindSending, id: 3}, {kind: kindPong, id: 1},
}

func FuzzParse(f *testing.F) {
	for _, p := range examples {
		f.Add(p.append(nil))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		var p, again packet
		if !p.parse(b) {
			return
		}
		if encoded := p.append(nil); !bytes.HasPrefix(b, encoded) || !again.parse(encoded) || !reflect.DeepEqual(p, again) {
			t.Fatalf("%+v came back as %+v", p, again)
		}
	})
}

// FuzzPeer feeds a node any series of datagrams from a peer with which it has calls under way. The node
// must not panic, and must hold nothing afterwards.
func FuzzPeer(f *testing.F) {
	var all []byte
	for _, p := range examples {
		b := p.append(nil)
		all = append(append(all, byte(len(b))), b...)
	}
	f.Add(all)
	f.Fuzz(func(t *testing.T, script []byte) {
		simulate(t, func(s *sim) {
			a, b := s.pair()
			s.Locked(func() { b.Deaf = true })
			a.nextID = 0
			ctx, cancel := context.WithCancel(s.t.Context())
			for _, call := range []Call{getCall(b, pace.Live, 9), {To: b.Key, Method: putMethod, Class: pace.Live, Body: content[:50_000]}} {
				go func() { _, _ = a.Call(ctx, call) }()
				time.Sleep(ms)
			}
			for len(script) > 0 {
				size := min(int(script[0]&0x7f), len(script)-1)
				payload := bytes.Clone(script[1 : 1+size])
				if size >= commonHeader {
					binary.BigEndian.PutUint64(payload[2:], uint64(payload[9]%4))
				}
				a.Deliver(mesh.Datagram{From: b.Key, Payload: payload, Early: script[0] > 0x7f})
				script = script[1+size:]
				time.Sleep(20 * ms)
			}
			cancel()
			s.quiet(a)
		})
	})
}

func TestSpansAreASetOfBytes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var (
			set   spans
			model [80]bool
		)
		for range rapid.IntRange(0, 20).Draw(t, "adds") {
			start := rapid.IntRange(0, 69).Draw(t, "start")
			s := span{start, start + rapid.IntRange(1, 10).Draw(t, "size")}
			if set.add(s, 5) {
				for i := s.start; i < s.end; i++ {
					model[i] = true
				}
			}
		}
		missing := 0
		set.missing(span{0, len(model)}, func(s span) {
			for i := s.start; i < s.end; i, missing = i+1, missing+1 {
				if model[i] {
					t.Fatalf("%v lacks byte %d", set, i)
				}
			}
		})
		for _, have := range model {
			if !have {
				missing--
			}
		}
		if ack := (packet{kind: kindReplyAck, spans: set}); missing != 0 || len(set) > 5 || !new(packet).parse(ack.append(nil)) {
			t.Fatalf("%v is not %v", set, model)
		}
	})
}
