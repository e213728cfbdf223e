package serve

import (
	"bytes"
	"math/rand/v2"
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
		offer, _ := tracker.asked(now, id, to, wanted, true)
		return slices.ContainsFunc(offer.Lenders, func(k Lender) bool { return k.Key == lender })
	}
	claim := Notice{Block: id, Lender: Lender{Key: lender, Has: 0b0110}}
	if tracker.noticed(now, other, claim); named(reader, AllChunks) {
		t.Error("one gateway volunteered another")
	}
	if tracker.noticed(now, lender, claim); !named(reader, 0b0100) || named(reader, 0b1001) || named(lender, AllChunks) {
		t.Error("a lender should be named to others who want chunks that it has")
	}
	if tracker.noticed(now, other, Notice{Block: id, Lender: Lender{Key: lender}}); named(reader, AllChunks) {
		t.Error("a lender that let a reader down is still named")
	}
	tracker.noticed(now, lender, claim)
	if now = now.Add(KeepLease); named(reader, AllChunks) {
		t.Error("a lease did not end")
	}
}

func TestHostsDrawOnTheSameCheapLendersAndOnNoMoreThanABlockKeepsBusy(t *testing.T) {
	const preview = 1<<10 - 1
	// named is every lender that a host names to readers so far apart, having heard of them in a seeded order.
	named := func(seed uint64, gap time.Duration, held bool) (keys []byte, short bool) {
		now, tracker := time.Unix(1e9, 0), newTracker()
		for _, n := range rand.New(rand.NewPCG(seed, 0)).Perm(8) {
			key := identity.Key{byte(n)}
			tracker.noticed(now, key, Notice{Lender: Lender{Key: key, Has: preview, Cost: Cost(n / 4)}})
		}
		for n := range 50 {
			offer, _ := tracker.asked(now.Add(time.Duration(n)*gap), block.ID{}, identity.Key{100, byte(n)}, preview, held)
			if short = offer.Short; n >= crowdReaders {
				for _, k := range offer.Lenders {
					keys = append(keys, k.Key[0])
				}
			}
		}
		slices.Sort(keys)
		return slices.Compact(keys), short
	}
	first, _ := named(0, 2*time.Second, true)
	for seed := range uint64(10) {
		if keys, short := named(seed, 2*time.Second, true); len(keys) != 1 || keys[0] >= 4 || keys[0] != first[0] || short {
			t.Errorf("a block that is seldom read: lenders %v, another host's %v, short %t", keys, first, short)
		}
	}
	if keys, short := named(0, 10*time.Millisecond, true); len(keys) != 8 || !short {
		t.Errorf("a block that is read all the time: lenders %v, short %t", keys, short)
	}
	if keys, _ := named(0, 2*time.Second, false); len(keys) != 8 {
		t.Errorf("a block that the host lacks: lenders %v", keys)
	}
}

func TestABlocksFirstReaderHearsHowOftenItsObjectIsRead(t *testing.T) {
	now, tracker := time.Unix(1e9, 0), newTracker()
	var offer Offer
	for n := range 60 { // a reader a second, of ten blocks in turn, and then one of another
		offer, _ = tracker.asked(now.Add(time.Duration(n)*time.Second), block.ID{Seq: uint32(n%10 + n/59)}, identity.Key{byte(n)}, AllChunks, true)
	}
	if gap := offer.Gap.Duration(); gap < 8*time.Second || gap > 14*time.Second {
		t.Errorf("a gap of %v, where the others have 10 s", gap)
	}
}
