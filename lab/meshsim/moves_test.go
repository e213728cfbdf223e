package meshsim

import (
	"encoding/binary"
	"testing"
	"time"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/router"
)

// call is a question from a gateway to a host, which is repeated as rpc would until it is answered.
type call struct {
	from, to *Node
	at, took time.Duration
}

// callAtRandom starts so many calls a second for a while, and returns them when the last has had its time.
func callAtRandom(w *World, rate int, d time.Duration) (calls []*call) {
	const repeat, giveUp = 250 * time.Millisecond, 5 * time.Second
	opts, byKey := router.SendOptions{Class: pace.Index, Early: true}, map[identity.Key]*Node{}
	for _, g := range w.Gateways {
		byKey[g.Key], g.OnDatagram = g, func(d router.Datagram) {
			c := calls[binary.BigEndian.Uint32(d.Payload)]
			c.took = min(c.took, w.Now()-c.at)
		}
	}
	for _, h := range w.Hosts {
		h.OnDatagram = func(d router.Datagram) { h.Send(byKey[d.From], opts, d.Payload) }
	}
	for end := w.Now() + d; w.Now() < end; w.Run(time.Second / time.Duration(rate)) {
		c := &call{w.Gateways[w.Random.IntN(len(w.Gateways))], w.Hosts[w.Random.IntN(len(w.Hosts))], w.Now(), giveUp}
		question := binary.BigEndian.AppendUint32(nil, uint32(len(calls)))
		calls = append(calls, c)
		var ask func()
		ask = func() {
			c.from.Send(c.to, opts, question)
			w.After(repeat, func() {
				if c.took == giveUp && w.Now() < c.at+giveUp {
					c.from.Router.Suspect(w.Now(), c.to.Key)
					ask()
				}
			})
		}
		ask()
	}
	w.Run(giveUp)
	return calls
}

func TestCallsRideOutNewAddressesAmongHardNATs(t *testing.T) {
	w := settled(t, Options{Seed: 29, Nodes: 100, Gateways: 60, NAT: true, Hard: true, Punch: true})
	callAtRandom(w, 1000, 15*time.Second)
	for _, i := range w.Random.Perm(len(w.homes))[:len(w.homes)/3] {
		w.After(w.Between(0, 20*time.Second), func() { w.Renumber(w.homes[i]) })
	}
	calls, late, slowest := callAtRandom(w, 1000, 30*time.Second), 0, time.Duration(0)
	for _, c := range calls {
		if slowest = max(slowest, c.took); c.took > 700*time.Millisecond {
			late++
		}
	}
	if t.Logf("%d of %d calls were late, and the slowest took %v", late, len(calls), slowest); late > len(calls)/200 || slowest > 3*time.Second {
		t.Fail()
	}
}
