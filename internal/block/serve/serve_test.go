package serve

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/rpc/rpctest"
	"keyroute.example/keyroute/mesh/identity"
)

type oneBlock []byte

func (b oneBlock) Has(_ block.Ref, end int) bool { return end <= len(b) }
func (oneBlock) Delay() time.Duration            { return 0 }

func (b oneBlock) ReadAt(_ block.Ref, p []byte, offset int) error {
	copy(p, b[offset:])
	return nil
}

func FuzzQuery(f *testing.F) {
	data := bytes.Repeat([]byte("0123456"), 10_000)
	for _, q := range []Query{{}, {Length: 500, Within: 10}, {Offset: 69_999, Length: 2, Within: 10}, {Offset: 1<<32 - 1, Length: 2}, {Length: 500, Within: 10, Ask: true}} {
		f.Add(codec.Marshal(q))
	}
	s := New(rpctest.New().Add(identity.Key{1}, nil), oneBlock(data))
	f.Fuzz(func(t *testing.T, body []byte) {
		reply, err := s.answer(t.Context(), identity.Key{2}, body)
		if err != nil {
			return
		}
		var q Query
		var o Offer
		sent, err := codec.UnmarshalFirst(reply, &o)
		if err != nil || codec.Unmarshal(body, &q) != nil {
			t.Fatal(err)
		}
		var want []byte
		if o.Status == block.StatusOK && !q.Ask {
			want = data[q.Offset:][:q.Length]
		}
		if !bytes.Equal(sent, want) {
			t.Fatalf("%+v got %d bytes with %+v", q, len(sent), o)
		}
	})
}

func TestWhomAHostNames(t *testing.T) {
	now, id, tracker := time.Unix(1e9, 0), block.ID{Seq: 1}, newTracker()
	lender, other, reader := identity.Key{1}, identity.Key{2}, identity.Key{3}
	named := func(to identity.Key, wanted Chunks) bool {
		offer, _ := tracker.asked(now, id, to, wanted)
		return slices.ContainsFunc(offer.Lenders, func(k Lender) bool { return k.Key == lender })
	}
	claim := Notice{id, Lender{lender, 0b0110}}
	if tracker.noticed(now, other, claim); named(reader, AllChunks) {
		t.Error("one gateway volunteered another")
	}
	if tracker.noticed(now, lender, claim); !named(reader, 0b0100) || named(reader, 0b1001) || named(lender, AllChunks) {
		t.Error("a lender should be named to others who want chunks that it has")
	}
	if tracker.noticed(now, other, Notice{id, Lender{Key: lender}}); named(reader, AllChunks) {
		t.Error("a lender that let a reader down is still named")
	}
	tracker.noticed(now, lender, claim)
	if now = now.Add(KeepLease); named(reader, AllChunks) {
		t.Error("a lease did not end")
	}
}
