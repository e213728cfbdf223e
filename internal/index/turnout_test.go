package index_test

import (
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// The only host with the record is an awake seat. Its objection must be heard, or it must be reported as silent.
func TestALateOrLostObjectionIsNoConsent(t *testing.T) {
	for fault, begin := range map[string]func(scene, *indextest.Host){
		"the call is 3 s late": func(s scene, h *indextest.Host) {
			s.drop(func(_ identity.Key, call rpc.Call) bool {
				if call.Method == wire.Needed.Method && call.To == h.Key {
					time.Sleep(3 * time.Second)
				}
				return false
			})
		},
		"the call fails": func(s scene, h *indextest.Host) {
			s.drop(func(_ identity.Key, call rpc.Call) bool { return call.Method == wire.Needed.Method && call.To == h.Key })
		},
		"its disk fills up": func(s scene, h *indextest.Host) {
			h.SetFull(true)
			s.put("b", "1")
			s.replaced(time.Minute, h)
		},
	} {
		t.Run(fault, func(t *testing.T) {
			play(t, indextest.Options{Homes: 7, Generation: generation}, func(s scene) {
				s.put("a", "1")
				h := s.Seats()[0]
				s.setAside(h, "first", upload.ID)
				s.age(3)
				s.garbage(false)
				begin(s, h)
				poll, err := s.Collector().Poll(s.t.Context(), s.Bucket.Partition(), []index.Upload{upload})
				if answered, asked := poll.Turnout[h.Key]; err != nil || len(poll.Unopposed) > 0 && (answered || !asked) {
					s.t.Fatalf("it counts as having consented: %v", err)
				}
			})
		})
	}
}
