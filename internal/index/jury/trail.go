package jury

// With three homes awake, no hearing can tell a partition's seats from three liars. Its history can, for a node
// that knows an earlier epoch. A chain drops that history to stay short, so hosts keep its end apart as a trail:
// the latest links, each signed by most seats of the one before.
//
// Suppose that four homes vouch for a link that is later than the known epoch. Then an honest seat signed it, and
// liars can extend it only if they have had a majority since. The trail is no defence against such liars, but
// nothing else is: they could lead the node to their epoch one true link at a time.

import (
	"context"
	"slices"

	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// maxTrail bounds a trail whose links the same three homes keep signing. Most have two or three links.
const maxTrail = 16

// Lengthen leads a trail on to the head of a chain that is believed, and drops what four homes' votes make needless.
func (p Panel) Lengthen(trail, chain seat.Chain) seat.Chain {
	last := trail.Head(seat.Config{})
	next := slices.IndexFunc(chain, func(link seat.Link) bool {
		return link.Config.Epoch > last.Epoch && mostSeats(last, voters(link))
	})
	if next >= 0 {
		trail = slices.Concat(trail, chain[next:])
	} else if !last.Same(chain.Head(seat.Config{})) {
		trail = chain
	}
	var keys []identity.Key
	first := len(trail)
	for ; first > max(len(trail)-maxTrail, 0) && p.Voices(keys) < Backers; first-- {
		keys = append(keys, voters(trail[first-1])...)
	}
	return slices.Clone(trail[first:])
}

func voters(link seat.Link) (keys []identity.Key) {
	for _, vote := range link.Votes {
		keys = append(keys, vote.Key)
	}
	return keys
}

// Judge returns the chain to believe after a hearing, or nil. If the testimony favours no living epoch, the latest
// is believed on a trail that shows it to succeed the known chain and every rival. Judge then returns that too.
// A node that knows no epoch has nothing to start from, so least homes must have answered. If the ranking is
// deserted, it is enough that four homes have signed the trail or hold its head. A host must have signed it itself, before
// its disk was emptied. It then believes no more than it would with an old disk of that time.
func (c Jury) Judge(ctx context.Context, h Hearing, known seat.Chain, least int) (finding, trail seat.Chain) {
	finding, tips := h.Finding(least), h.Tips()
	adrift := len(known) == 0 && !h.quorate(least)
	if len(tips) == 0 || h.Living(finding.Head(h.Founding)) || adrift && !h.Deserted {
		return finding, nil
	}
	head := tips[0].Head(h.Founding)
	// A parked epoch is known to its parked replicas, and not yet to its seats.
	if !h.Living(head) && !head.Parked() || head.Epoch <= known.Epoch() {
		return finding, nil
	}
	for _, key := range slices.DeleteFunc(h.Holders(head), func(key identity.Key) bool { return !head.Has(key) && !head.Parked() }) {
		limited, cancel := context.WithTimeout(ctx, answerPatience)
		theirs, _ := wire.Trail.Call(limited, c.Endpoint, rpc.Call{To: key, Class: pace.Index}, head.Partition) // the holders alone may do
		cancel()
		trail = h.leadingTo(head, theirs)
		unended := func(past seat.Chain) bool { return len(past) > 0 && !h.succeeds(head, trail, past.Head(h.Founding)) }
		if (!adrift || h.anchors(head, trail)) && !unended(known) && !slices.ContainsFunc(tips[1:], unended) {
			return tips[0], trail
		}
	}
	return finding, nil
}

// anchors reports whether a node that knows no epoch may start from the trail.
func (h Hearing) anchors(head seat.Config, trail seat.Chain) bool {
	if h.Host.IsZero() {
		return h.succeeds(head, trail, seat.Config{})
	}
	return slices.ContainsFunc(trail, func(link seat.Link) bool {
		return link.SignedBy(h.Cooperative, 1, func(key identity.Key) bool { return key == h.Host })
	})
}

// leadingTo returns the end of an unchecked trail, as far back as its links lead to the head.
func (h Hearing) leadingTo(head seat.Config, trail seat.Chain) seat.Chain {
	if !trail.Head(h.Founding).Same(head) || len(trail) > maxTrail {
		return nil
	}
	for i, link := range slices.Backward(trail) {
		led := i+1 == len(trail) || trail[i+1:i+2].Extends(h.Cooperative, link.Config)
		if !led || link.Recovery() || link.Config.Partition != head.Partition ||
			max(len(link.Votes), len(link.Config.Seats), len(link.Config.Given)) > seat.MostSeats {
			return trail[i+1:]
		}
	}
	return trail
}

// succeeds reports whether most of the past epoch's seats, or enough ranked homes, hold the head or signed a
// link on the way from there.
func (h Hearing) succeeds(head seat.Config, trail seat.Chain, past seat.Config) bool {
	if head.Epoch <= past.Epoch {
		return false
	}
	if mostSeats(past, h.Holders(head)) || trail.Extends(h.Cooperative, past) {
		return true
	}
	vouchers := h.Holders(head)
	for _, link := range trail {
		for _, vote := range link.Votes {
			if link.Config.Epoch > past.Epoch && link.Signed(h.Cooperative, vote) {
				vouchers = append(vouchers, vote.Key)
			}
		}
	}
	return h.Backed(vouchers)
}
