package jury

// Releases up to 0.4 could rescue a partition. The seats that a rescue gave up may return with their own branch, and a
// hearing must then prefer the rescued one.

import (
	"slices"

	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/mesh/identity"
)

// taken reports whether so many hosts hold a rescued epoch that one of them must have seen the partition stuck.
func (h Hearing) taken(rescued seat.Config) bool {
	takers := h.takers(rescued)
	return h.Most(takers, h.Homes) || h.Living(rescued) && (h.Voices(takers) >= Backers || !(seat.Scene{Homes: h.List.Homes}).Large() && h.Backed(takers))
}

// takers lists the hosts that hold a rescued epoch, or have voted on the way to it since the rescue. A vote outlasts its
// host's disk, and the seats that were given up may teach an emptied host their own branch.
func (h Hearing) takers(rescued seat.Config) []identity.Key {
	keys := h.Holders(rescued)
	for _, chain := range h.chains() {
		if len(chain) == 0 || chain[len(chain)-1].Recovery() || !chain.Head(h.Founding).Same(rescued) {
			continue
		}
		for _, link := range chain {
			if link.Recovery() || link.Config.Rescues() != rescued.Rescues() || len(link.Votes) > seat.RestartVoters {
				continue
			}
			for _, vote := range link.Votes {
				if !slices.Contains(keys, vote.Key) && link.Signed(h.Cooperative, vote) {
					keys = append(keys, vote.Key)
				}
			}
		}
	}
	return keys
}

// unrescued leaves out the tips that a taken rescue has given up. Their holders may well be more, as seats that return
// teach their epoch to every host that knows none.
func (h Hearing) unrescued(tips []seat.Chain) []seat.Chain {
	for _, tip := range tips {
		if head := tip.Head(h.Founding); head.Rescued() && h.taken(head) {
			return slices.DeleteFunc(tips, func(other seat.Chain) bool { return other.Head(h.Founding).Rescues() < head.Rescues() })
		}
	}
	return tips
}
