package jury

import (
	"slices"

	"keyroute.example/keyroute/internal/index/seat"
)

// Taken reports whether so many hosts hold a rescued epoch that one of them must have seen the partition stuck.
func (h Hearing) Taken(rescued seat.Config) bool {
	holders := h.Holders(rescued)
	return h.Most(holders, h.Homes) || h.Living(rescued) && (h.Voices(holders) >= Backers || h.List.Ideal() <= seat.Founders && h.Backed(holders))
}

// unrescued leaves out the tips that a taken rescue has given up. Their holders may well be more, as seats that return
// teach their epoch to every host that knows none.
func (h Hearing) unrescued(tips []seat.Chain) []seat.Chain {
	for _, tip := range tips {
		if head := tip.Head(h.Founding); head.Rescued() && h.Taken(head) {
			return slices.DeleteFunc(tips, func(other seat.Chain) bool { return other.Head(h.Founding).Rescues() < head.Rescues() })
		}
	}
	return tips
}
