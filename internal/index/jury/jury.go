// Package jury decides which of a partition's chains to believe.
//
// Signatures cannot: the majority of any past epoch can sign a chain, and so can members who claim an earlier
// release's rescue. A chain therefore counts only if the hosts of the partition's ranking, whom no signer chooses,
// hold it. An honest host holds only what it has believed by these same rules.
package jury

import (
	"bytes"
	"cmp"
	"slices"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/ranking"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// Backers is how many ranked homes make an epoch believed by holding it: one more than may collude.
	Backers = 4
	// Signers is how many make it believed by having voted for it: as many honest ones as may collude.
	Signers = 6
)

// Panel is a partition's ranking. A home has one voice, through any of its laptops.
type Panel struct {
	Hosts []identity.Key // one laptop of each near home, best first, and then their siblings
	Homes int            // that are near
	List  *ranking.List  // with the far homes too
}

// NewPanel makes a panel of a ranking.
func NewPanel(list *ranking.List) Panel {
	return Panel{Hosts: slices.Clone(list.Hosts[:list.Near]), Homes: min(list.Depth, seat.NearHomes), List: list}
}

// Has reports whether the host is ranked.
func (p Panel) Has(key identity.Key) bool { return p.List.Has(key) }

// Rank is that of the host's home, from zero. An unranked host comes after all.
func (p Panel) Rank(key identity.Key) int { return p.List.Rank(key) }

// WithReplicaSet lists the first n of Hosts, and the other laptops that keep the partition's records.
func (p Panel) WithReplicaSet(n int) []identity.Key {
	others := slices.DeleteFunc(p.List.ReplicaSet(), func(key identity.Key) bool { return slices.Contains(p.Hosts[:n], key) })
	return slices.Concat(p.Hosts[:n], others)
}

// Count is how many of the first n homes have a laptop among keys.
func (p Panel) Count(keys []identity.Key, n int) int {
	homes := map[int]bool{}
	for _, key := range keys {
		if rank := p.Rank(key); rank < min(n, p.List.Depth) {
			homes[rank] = true
		}
	}
	return len(homes)
}

// Voices is how many ranked homes, near or far, have a laptop among keys.
func (p Panel) Voices(keys []identity.Key) int { return p.Count(keys, p.List.Depth) }

// Vouched reports whether so many ranked homes voted for a verified chain's head that it needs no hearing. Honest
// seats vote only to end an epoch that they believe in. At night there may be nobody else awake to ask.
func (p Panel) Vouched(cooperative [32]byte, chain seat.Chain) bool {
	if len(chain) == 0 {
		return false
	}
	head := chain[len(chain)-1]
	return !head.Recovery() && len(head.Votes) <= seat.MostSeats && p.Voices(voters(head)) >= Signers && head.SignedBy(cooperative, Signers, p.Has)
}

// Most reports whether keys speak for most of the first n homes.
func (p Panel) Most(keys []identity.Key, n int) bool { return p.Count(keys, n) > min(n, p.Homes)/2 }

// Backed reports whether the word of these hosts is enough. Most of the first five homes need no fourth:
// the ranking gives them the partition anyway.
func (p Panel) Backed(keys []identity.Key) bool {
	return p.Voices(keys) >= Backers || p.Most(keys, seat.Founders)
}

// Testimony is the verified chain that each host holds. It is empty if the host knows of no epoch but the founding one.
type Testimony map[identity.Key]seat.Chain

// Hearing is what hosts have said of one partition.
type Hearing struct {
	Panel
	Founding    seat.Config
	Cooperative [32]byte
	Said        Testimony
	Claims      []seat.Chain // other verified chains, which nobody need hold
	// Deserted says that a fuller hearing cannot be had before the morning. Judge then lets a trail make up for that.
	Deserted bool
	// Host is set if the hearing is a host's, whose belief others will count.
	Host identity.Key
}

// Answered lists the hosts that have spoken.
func (h Hearing) Answered() []identity.Key {
	return h.who(func(seat.Config) bool { return true })
}

// Holders lists the hosts that hold the epoch.
func (h Hearing) Holders(head seat.Config) []identity.Key { return h.who(head.Same) }

func (h Hearing) who(holds func(seat.Config) bool) (keys []identity.Key) {
	for key, chain := range h.Said {
		if holds(chain.Head(h.Founding)) {
			keys = append(keys, key)
		}
	}
	return keys
}

// chains has one chain for each epoch that was heard of, the latest first.
func (h Hearing) chains() []seat.Chain {
	var all []seat.Chain
	add := func(chain seat.Chain) {
		epoch := chain.Epoch()
		if !slices.ContainsFunc(all, func(c seat.Chain) bool { return c.Epoch() == epoch && c.Head(h.Founding).Same(chain.Head(h.Founding)) }) {
			all = append(all, chain)
		}
	}
	for _, chain := range h.Claims {
		add(chain)
	}
	for _, chain := range h.Said {
		add(chain)
	}
	slices.SortFunc(all, func(a, b seat.Chain) int {
		if a.Epoch() != b.Epoch() {
			return cmp.Compare(b.Epoch(), a.Epoch())
		}
		return bytes.Compare(codec.Marshal(a.Head(h.Founding)), codec.Marshal(b.Head(h.Founding)))
	})
	return all
}

func mostSeats(c seat.Config, keys []identity.Key) bool {
	return len(slices.DeleteFunc(keys, func(key identity.Key) bool { return !c.Has(key) })) >= c.Majority()
}

// Living reports whether most of the epoch's seats hold it.
func (h Hearing) Living(head seat.Config) bool {
	return head.Epoch > 0 && mostSeats(head, h.Holders(head))
}

// ended reports whether most of the epoch's own seats have moved on, or signed for a later one. Nobody else
// can make that so.
func (h Hearing) ended(head seat.Config, chains []seat.Chain) bool {
	return mostSeats(head, h.who(func(theirs seat.Config) bool { return theirs.Epoch > head.Epoch })) ||
		slices.ContainsFunc(chains, func(c seat.Chain) bool { return c.Extends(h.Cooperative, head) })
}

// Tips lists the chains whose epochs are not known to have ended, the latest first. Several mean a past rescue,
// a lie, or a host that is far behind.
func (h Hearing) Tips() []seat.Chain {
	chains := h.chains()
	return slices.DeleteFunc(slices.Clone(chains), func(c seat.Chain) bool { return h.ended(c.Head(h.Founding), chains) })
}

// Plain returns the one chain that is not known to have ended, if it is backed. Nobody more need then be asked.
func (h Hearing) Plain() seat.Chain {
	if tips := h.Tips(); len(tips) == 1 && h.Backed(h.Holders(tips[0].Head(h.Founding))) {
		return tips[0]
	}
	return nil
}

// Unrivalled reports whether a hearing can end without waiting for the silent hosts. One living epoch must be held
// in more homes than may collude. Every rival must be unable to muster most of its seats, even if all those that are
// awake and have not yet answered should hold it.
func (h Hearing) Unrivalled(asleep func(identity.Key) bool) bool {
	viable := slices.DeleteFunc(h.Tips(), func(tip seat.Chain) bool {
		head := tip.Head(h.Founding)
		undecided := slices.DeleteFunc(head.Keys(), func(key identity.Key) bool {
			_, spoken := h.Said[key]
			return spoken || asleep(key)
		})
		return !mostSeats(head, append(undecided, h.Holders(head)...))
	})
	if len(viable) != 1 {
		return false
	}
	head := viable[0].Head(h.Founding)
	return h.Living(head) && h.Voices(h.Holders(head)) >= Backers
}

// Finding returns the chain to believe once everyone has had time to speak, or nil.
//
// Epoch numbers count for nothing, as a liar can pick any. The choices are, in order: an epoch that is backed and
// that most of its seats still hold; the backed chain with most homes on its side; a chain that nobody disputes. The
// last two need answers from least homes. Otherwise three liars could fool a host that is cut off with them, and it
// would become their fourth holder.
func (h Hearing) Finding(least int) seat.Chain {
	if plain := h.Plain(); plain != nil {
		return plain
	}
	quorate, tips := h.quorate(least), h.Tips()
	if quorate && len(tips) == 1 {
		return tips[0]
	}
	tips = h.unrescued(tips)
	var best seat.Chain
	most := 0
	for i, tip := range tips {
		head, side := tip.Head(h.Founding), h.side(tip, slices.Delete(slices.Clone(tips), i, i+1))
		n := h.Voices(side)
		if h.Living(head) && h.Backed(h.Holders(head)) {
			n += h.List.Depth
		} else if !quorate || !h.Backed(side) {
			continue
		}
		if n >= most { // a tie goes to the earlier, as a liar can pick any number
			best, most = tip, n
		}
	}
	return best
}

// quorate reports whether so many homes have answered. A sibling is seldom told anything, so its ignorance says nothing.
func (h Hearing) quorate(least int) bool {
	heard := slices.DeleteFunc(h.Answered(), func(key identity.Key) bool {
		return len(h.Said[key]) == 0 && !slices.Contains(h.Hosts[:h.Homes], key)
	})
	return h.Count(heard, h.Homes) >= least
}

// side lists the hosts that hold the tip, or an epoch that it extends and none of its rivals do.
func (h Hearing) side(tip seat.Chain, rivals []seat.Chain) (keys []identity.Key) {
	for _, chain := range h.chains() {
		head := chain.Head(h.Founding)
		extends := func(c seat.Chain) bool { return c.Extends(h.Cooperative, head) }
		if head.Epoch > 0 && (head.Same(tip.Head(h.Founding)) || extends(tip) && !slices.ContainsFunc(rivals, extends)) {
			keys = append(keys, h.Holders(head)...)
		}
	}
	return keys
}
