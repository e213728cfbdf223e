package fence

import (
	"context"
	"math/rand/v2"
	"time"

	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// quietGap is how long a host may hear no other home before it pings one.
	quietGap = 4 * time.Second
	// morePings is how many it pings once that has not helped.
	morePings = 4
)

// keepInTouch moves touch on to when another home was last heard. It needs f.mu.
func (f *Fence) keepInTouch() {
	view, health := f.Roster.Current(), f.Endpoint.Health()
	self, _ := roster.Laptop(view, f.Self.Key)
	note := func(key identity.Key) {
		if heard := health.Of(key).Heard; heard.After(f.touch) {
			f.touch, f.contact = heard, key
		}
	}
	if note(f.contact); time.Since(f.touch) < quietGap {
		return
	}
	var awake []identity.Key
	for _, host := range view.Hosts() {
		if host.Home != self.Home {
			if note(host.Key); !f.Jury.Asleep(host.Key) && host.Key != f.contact {
				awake = append(awake, host.Key)
			}
		}
	}
	quiet := time.Since(f.touch)
	if quiet < quietGap || f.sure == (wire.PartitionSet{}) {
		return
	}
	f.ping(f.contact)
	if quiet >= 2*quietGap {
		for _, i := range rand.Perm(len(awake))[:min(len(awake), morePings)] {
			f.ping(awake[i])
		}
	}
}

func (f *Fence) ping(to identity.Key) {
	if to.IsZero() {
		return
	}
	f.Tasks.Go(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, answerLife)
		defer cancel()
		_, _ = wire.Muster.Call(ctx, f.Endpoint, rpc.Call{To: to, Class: pace.Index}, wire.MusterRequest{Ping: true}) // any answer counts as heard
	})
}
