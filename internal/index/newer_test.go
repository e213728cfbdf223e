package index_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// withField signs a record again with one more field, as a later release might write it.
func (s scene) withField(item record.Item, key int) record.Item {
	var fields map[int]cbor.RawMessage
	if err := codec.Unmarshal(item.Body[1:len(item.Body)-len(identity.Signature{})], &fields); err != nil {
		s.t.Fatal(err)
	}
	fields[key] = codec.Marshal([]byte{1})
	body := slices.Concat(item.Body[:1], codec.Marshal(fields))
	signature := s.gw.Member.Sign("keyroute index record v1", slices.Concat(item.Key.Bucket[:], body))
	item.Body = append(body, signature[:]...)
	return item
}

func TestARecordWithAnUnknownFieldIsNotRead(t *testing.T) {
	const retired, unknown = 31, 999
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		for key, field := range map[string]int{"older": retired, "newer": unknown} {
			r, generation := s.next(s.gw, key, "1")
			item, _ := record.Sign(s.gw.Member, s.Bucket, r, generation, nil)
			for _, h := range s.Hosts {
				s.plant(h, s.withField(item, field))
			}
		}
		s.expect(s.gw, "older", "1")
		if _, err := s.gw.Get(s.t.Context(), s.Bucket, name("newer")); !errors.Is(err, record.ErrNewer) {
			s.t.Fatal("it was read:", err)
		}
	})
}

func TestASeatTakesNoRecordWithAnUnknownField(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		r, generation := s.next(s.gw, "a", "1")
		item, _ := record.Sign(s.gw.Member, s.Bucket, r, generation, nil)
		writeBack := func(item record.Item) wire.Status {
			s.plant(s.Hosts[0], item)
			put := wire.PutRequest{Bucket: s.Bucket, Body: item.Body, Holder: &s.Hosts[0].Key}
			request := wire.Request[wire.PutRequest]{Partition: s.Bucket.Partition(), Body: put}
			reply, err := wire.Put.Call(s.t.Context(), s.gw.Endpoint, rpc.Call{To: s.Hosts[1].Key}, request)
			if err != nil {
				s.t.Fatal(err)
			}
			return reply.Header.Status
		}
		if status := writeBack(s.withField(item, 999)); status != wire.Rejected {
			s.t.Fatal("with the field:", status)
		}
		if status := writeBack(item); status == wire.Rejected {
			s.t.Fatal("it is rejected without the field too")
		}
	})
}
