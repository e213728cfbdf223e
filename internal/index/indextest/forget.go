package indextest

import (
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// Forget drops the stamps that the gateway has written or read. It would otherwise ask again after a stale answer,
// and a test of the seats would not see that answer. TestAGatewayThatForgetsShowsAStaleAnswer checks that this works.
func (g *Gateway) Forget() { g.watched.last(deserted{g.watched.Current()}) }

// watched keeps a client's last watcher, which forgets the stamps in former members' buckets.
type watched struct {
	roster.Source
	last func(roster.View)
}

func (w *watched) Watch(watch func(roster.View)) {
	w.last = watch
	w.Source.Watch(watch)
}

type deserted struct{ roster.View }

func (deserted) IsMember(identity.Key) bool { return false }
