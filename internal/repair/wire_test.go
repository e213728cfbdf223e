package repair

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/stripe"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/repair/transfer"
	"keyroute.example/keyroute/internal/rpc"
)

// Whatever a host is sent, it neither panics nor gives up a block.
func FuzzRequests(f *testing.F) {
	methods := []uint8{112, 113, 114, 115, 116, 117, 118, 119, 120, 121, 122, 123, 124, 125, 126, 127, 128, 129, 130, 131, 132, 133, 134, 100, 101, 102, 238}
	f.Add(uint8(0), codec.Marshal([]any{secretOf("host", 1).Key(), uint64(1 << 63), [64]byte{}}))
	f.Add(uint8(3), codec.Marshal([]any{[]any{[]any{secretOf("host", 1).Key(), 0, [64]byte{}}, []any{}}}))
	f.Add(uint8(8), codec.Marshal(compareRequest{Digests: []digest{{Volume: 1 << 15, Sum: 1}}}))
	f.Add(uint8(9), codec.Marshal(listRequest{Volume: 1<<16 - 1}))
	f.Add(uint8(12), codec.Marshal(transfer.Request{IDs: make([]block.ID, 65)}))
	f.Add(uint8(11), codec.Marshal(proveRequest{Ref: block.Ref{Volume: 1 << 14}}))
	row := block.Header{Ref: block.Ref{ID: block.StripeID(1, [16]byte{1}, 0).Row(0)}, Size: 1}
	f.Add(uint8(21), codec.Marshal(vouchRequest{Headers: []block.Header{row}}))
	f.Add(uint8(22), codec.Marshal(relieveRequest{Digests: []digest{{Volume: 1 << 15}}, IndexMoved: true}))
	f.Add(uint8(23), codec.Marshal(stripe.RowQuery{Manifest: row.Ref, Offset: 1, Length: 1}))
	f.Add(uint8(24), codec.Marshal(map[int]any{1: 1, 2: 1, 3: row.ID}))
	f.Add(uint8(25), append(codec.Marshal(map[int]any{1: row, 2: 1}), 0))
	f.Fuzz(func(t *testing.T, method uint8, body []byte) {
		synctest.Test(t, func(t *testing.T) {
			c := newCooperative(t)
			defer c.close()
			h, peer := c.enrol(0, testCapacity), c.enrol(1, testCapacity)
			c.publish()
			h.start()
			b := c.store(0, 1, h)[0]
			call := rpc.Call{To: h.Key, Method: rpc.Method{ID: methods[int(method)%len(methods)], MaxRequest: rpc.MaxMessage}, Body: body}
			c.net.Add(peer.Key, nil).Call(context.Background(), call)
			if time.Sleep(time.Minute); !h.has(b) || len(h.Progress().Gone) > 0 {
				t.Errorf("the block is there: %v; %+v", h.has(b), h.Progress())
			}
		})
	})
}
