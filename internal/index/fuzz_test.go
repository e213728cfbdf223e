package index_test

import (
	"context"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/parcel"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
)

// FuzzHandlers sends one body to every method, from a seat and from the bucket's owner. The store takes a
// panic for a damaged disk, and its host then gives up its seats, so this checks that the seat stays.
func FuzzHandlers(f *testing.F) {
	bucket := index.Bucket{Owner: new(indextest.Cooperative).Member("owner").Key()}
	p := bucket.Partition()
	source, news := wire.Source{Partition: p, Epoch: 1}, wire.News{Partition: p, Epoch: 1}
	for _, depth := range []uint8{1, 32, 255} {
		f.Add(codec.Marshal(wire.Request[wire.ScanRequest]{Partition: p, Lead: true, Body: wire.ScanRequest{Bucket: bucket, Depth: depth}}))
		f.Add(codec.Marshal(wire.SurveyRequest{Source: source, Ranges: []record.RangeSum{{Range: record.Range{Bucket: bucket.ID(), Depth: depth}}}}))
	}
	f.Add(codec.Marshal(wire.Request[wire.PutRequest]{Partition: p, Body: wire.PutRequest{Bucket: bucket, Body: codec.Marshal(record.Signed{})}}))
	f.Add(codec.Marshal(wire.Claims{Claims: []wire.Claim{{News: news}, {News: wire.News{Partition: 65535}}}}))
	f.Add(codec.Marshal(wire.Order{News: wire.News{Partition: 65535, Chain: seat.Chain{{}}}}))
	f.Add(codec.Marshal([]wire.News{news, {Partition: 65535, Chain: seat.Chain{{}}}, {Partition: p, Chain: seat.Chain{{}}}}))
	next := seat.Config{Partition: p, Epoch: 2, Generation: 1, Seats: []seat.Seat{{Boot: 1}, {Key: bucket.Owner}}}
	f.Add(codec.Marshal(wire.Order{News: news, Proposal: &seat.Proposal{Link: seat.Link{Config: next, Ballot: seat.Ballot{Round: 1}}}}))
	key := record.Key{Bucket: bucket.ID()}
	f.Add(codec.Marshal(wire.HoldsRequest{Source: source, Records: []wire.Shown{{Key: key, Stamp: record.Top}}}))
	f.Add(codec.Marshal(wire.Request[[]wire.Mark]{Partition: p, Body: []wire.Mark{{Key: key, Stamp: record.Stamp{Counter: 1}}}}))
	f.Add(codec.Marshal(wire.Request[wire.PutRequest]{Partition: p, Body: wire.PutRequest{Bucket: bucket, Body: codec.Marshal(record.Outline{})}}))
	f.Fuzz(func(t *testing.T, body []byte) {
		play(t, indextest.Options{Homes: 3}, func(s scene) {
			s.put("a", "1")
			seats := s.Seats()
			for id := wire.Get.ID; id <= wire.Fetch.ID; id++ {
				for _, from := range []rpc.Endpoint{seats[1].Endpoint, s.gw.Endpoint} {
					ctx, cancel := context.WithTimeout(s.t.Context(), time.Second)
					_, _ = from.Call(ctx, rpc.Call{To: seats[0].Key, Method: rpc.Method{ID: id}, Body: body})
					cancel()
				}
			}
			_, _ = seats[1].Endpoint.Call(s.t.Context(), rpc.Call{To: seats[0].Key, Method: wire.Tell.Method, Body: body})
			_, _ = s.gw.Endpoint.Call(s.t.Context(), rpc.Call{To: seats[0].Key, Method: wire.Scan.Method, Body: body})
			_, _ = seats[1].Endpoint.Call(s.t.Context(), rpc.Call{To: seats[0].Key, Method: wire.Latest.Method, Body: body})
			for _, method := range []rpc.Method{
				wire.Lift.Method, wire.ReserveBatch.Method, wire.PutBatch.Method, wire.GetMany.Method,
				wire.Since.Method, parcel.Hand.Method, parcel.Claim.Method, wire.Endorse.Method, wire.EndorseBatch.Method, wire.Hail.Method,
			} {
				_, _ = s.gw.Endpoint.Call(s.t.Context(), rpc.Call{To: seats[0].Key, Method: method, Body: body})
			}
			for _, method := range []rpc.Method{wire.Leave.Method, wire.Holds.Method} {
				_, _ = seats[1].Endpoint.Call(s.t.Context(), rpc.Call{To: seats[0].Key, Method: method, Body: body})
			}
			time.Sleep(time.Minute)
			s.Await(time.Minute, "three seats", func() bool { return s.Converged() && len(s.Seats()) == 3 })
			s.expect(s.gw, "a", "1")
		})
	})
}
