package index_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/parcel"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

func TestOnlyABusyGatewaySendsParcels(t *testing.T) {
	play(t, indextest.Options{Homes: 5}, func(s scene) {
		calls := s.gw.Endpoint.Calls
		s.put("k", "direct")
		if calls(parcel.Hand.Method) > 0 {
			s.t.Error("an idle gateway used a courier")
		}
		s.gw.Endpoint.SetBacklog(100 * time.Millisecond)
		before := calls(wire.Put.Method)
		s.within(aWrite+delay, "a write", func() { s.put("k", "passed on") })
		s.want(errors.Join(s.putBatched(wire.MaxBatch, asItIs)...), nil)
		if direct := calls(wire.Put.Method) - before + calls(wire.PutBatch.Method); direct > 0 {
			s.t.Errorf("a busy gateway sent %d requests itself", direct)
		}
		s.expect(s.Gateway("owner"), "k", "passed on")
		s.Await(roundTrip, "the writes on every seat", s.Converged)
	})
}

func TestABadCourierOnlyCostsTime(t *testing.T) {
	for it, courier := range map[string]func(s scene, h *indextest.Host, body []byte) bool{
		"declines":     func(scene, *indextest.Host, []byte) bool { return false },
		"drops it":     func(scene, *indextest.Host, []byte) bool { return true },
		"says nothing": func(scene, *indextest.Host, []byte) bool { time.Sleep(30 * time.Second); return true },
		"alters it": func(s scene, h *indextest.Host, body []byte) bool {
			body[len(body)/2]++
			for _, to := range s.Hosts {
				go parcel.Pass.Call(context.Background(), h.Endpoint, rpc.Call{To: to.Key}, body)
			}
			return true
		},
	} {
		t.Run(it, func(t *testing.T) {
			play(t, indextest.Options{Homes: 5}, func(s scene) {
				for _, h := range s.Hosts {
					parcel.Hand.Handle(h.Endpoint, func(_ context.Context, _ identity.Key, p parcel.Parcel) (bool, error) {
						return courier(s, h, p.Body), nil
					})
				}
				s.gw.Endpoint.SetBacklog(100 * time.Millisecond)
				for i := range 3 {
					s.within(1200*time.Millisecond, "a write", func() { s.put("k", fmt.Sprint(i)) })
				}
				s.expect(s.Gateway("owner"), "k", "2")
				if s.gw.Endpoint.Calls(parcel.Hand.Method) == 0 {
					s.t.Error("no courier was tried")
				}
			})
		})
	}
}

// The courier reaches every seat, and the gateway only one.
func TestACourierAnswersForNoOtherSeat(t *testing.T) {
	play(t, indextest.Options{Homes: 5}, func(s scene) {
		r, generation := s.next(s.gw, "k", "unconfirmed")
		s.gw.Endpoint.SetBacklog(100 * time.Millisecond)
		reached := s.Seats()[0].Key
		s.drop(func(from identity.Key, call rpc.Call) bool {
			return from == s.gw.Key && call.To != reached && call.Method != parcel.Hand.Method
		})
		_, err := s.gw.Put(s.t.Context(), s.Bucket, r, generation)
		s.want(err, index.ErrNoQuorum)
	})
}
