package rpc

import (
	"context"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/budget"
	"keyroute.example/keyroute/mesh/identity"
)

// A new device is a stranger until its introduction has been read. It must get in beside others, who have keys to spare.
func TestStrangersCannotKeepANewDeviceOut(t *testing.T) {
	for name, c := range map[string]struct {
		sources, total int
		gap            time.Duration
	}{
		"unfinished requests from one address":  {1, 2, ms},
		"unfinished requests from 24 addresses": {24, 2, 30 * ms},
		"quick calls from one address":          {1, 1, ms},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(s *sim) {
				host, newcomer := s.node(s.home(), func(identity.Key) Access { return Anyone }), s.node(s.home(), nil)
				host.admission.strangerCalls = budget.New(strangerRate, strangerRate, 1) // a salt under which no two share a cell
				defer background(1, func(ctx context.Context, _ int) {
					for i := 0; ctx.Err() == nil; i++ {
						p := packet{kind: kindRequest, flags: levelFlags(level.Supported), id: uint64(i), method: echoMethod.ID, total: c.total, data: []byte{0}}
						host.Deliver(mesh.Datagram{From: identity.Key{0xff, byte(i)}, Source: uint64(1 + i%c.sources), Payload: p.append(nil), Via: mesh.Direct})
						time.Sleep(c.gap + apart)
					}
				})()
				for range 5 {
					time.Sleep(time.Second)
					if _, err := newcomer.Call(context.Background(), Call{To: host.Key, Method: echoMethod, Body: []byte("knock")}); err != nil {
						s.t.Fatal(err)
					}
				}
			})
		})
	}
}
