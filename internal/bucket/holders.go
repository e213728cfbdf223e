package bucket

// An altered laptop gives any record to anybody. So whoever is shut out of the cooperative must also lose the keys: a
// member who has gone, and a device that its member has revoked. A policy says who was shut out when its keys were handed
// out. Once a writer knows of anybody else who could hold them, it seals nothing until the owner has drawn a new one.

import (
	"maps"
	"slices"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

// excluded is who was shut out when a policy's keys were handed out. It covers the named guests, or with a gate all members.
type excluded struct {
	// Eras are those to which the keys are wrapped, unless 0.
	Eras map[identity.Key]int `cbor:"11,keyasint,omitempty"`
	// Gone has the former members, who get no keys, each with the roster's round in which that was noted. Their grants
	// stay, for a readmission.
	Gone map[identity.Key]int `cbor:"50,keyasint,omitempty"`
}

func (e excluded) hasGone(member identity.Key) bool {
	_, noted := e.Gone[member]
	return noted
}

// isBack reports whether a former member has been readmitted. A device that has yet to hear that they went also takes
// them for a member, but it has no later round.
func (e excluded) isBack(member identity.Key, s *seal.Standing) bool {
	return s != nil && e.hasGone(member) && !s.Gone[member] && s.Round > e.Gone[member]
}

// note adds a member who is out now, or who was out under an earlier policy and is not known to be back.
func (e excluded) note(member identity.Key, earlier excluded, s *seal.Standing) {
	switch {
	case s != nil && s.Gone[member]:
		e.Gone[member] = max(s.Round, earlier.Gone[member])
	case earlier.hasGone(member) && !earlier.isBack(member, s):
		e.Gone[member] = earlier.Gone[member]
	}
}

// isExposed reports whether somebody who is shut out could hold the key that seals under p.
func (b *Bucket) isExposed(p *policy) bool { return p.spent || b.hasLostHolder(p) }

// hasLostHolder reports whether somebody who could open p's keys has been shut out since they were handed out.
func (b *Bucket) hasLostHolder(p *policy) bool {
	if len(p.grants) == 0 {
		return false
	}
	s := b.set.Eras.Standing()
	isLost := func(grant index.Grant) bool {
		era, _ := b.set.Eras.Of(grant.Member)
		return !p.out.hasGone(grant.Member) && (era > p.out.Eras[grant.Member] || s != nil && s.Gone[grant.Member])
	}
	if slices.ContainsFunc(p.grants, isLost) {
		return true
	}
	if p.link == nil || s == nil {
		return false
	}
	// Nothing shows who has the code, so every member may.
	if p.gate == nil {
		return len(s.Gone) > 0 || len(s.Eras) > 0
	}
	for member := range s.Gone {
		if !p.out.hasGone(member) {
			return true
		}
	}
	for member, era := range s.Eras {
		if era > p.out.Eras[member] && !p.out.hasGone(member) {
			return true
		}
	}
	return false
}

// lacksGate reports whether p was shared with everyone before level 4, and the code alone still opens it.
func (b *Bucket) lacksGate(p *policy) bool {
	return p.link != nil && p.gate == nil && b.set.Eras.Standing() != nil
}

// owesKeys reports whether p withholds its keys from somebody who has been readmitted.
func (b *Bucket) owesKeys(p *policy) bool {
	for member := range p.out.Gone {
		if p.out.isBack(member, b.set.Eras.Standing()) {
			return true
		}
	}
	return false
}

// chooseHolders says to whom next wraps its keys. Whoever was shut out earlier stays so, as this device may be behind.
func (b *Bucket) chooseHolders(next *policy, earlier excluded) error {
	s := b.set.Eras.Standing()
	next.out = excluded{Eras: map[identity.Key]int{}, Gone: map[identity.Key]int{}}
	next.wrapTo, next.gateTo = map[identity.Key]identity.Key{}, nil
	for _, grant := range next.grants {
		era, key := b.set.Eras.Of(grant.Member)
		if era < earlier.Eras[grant.Member] {
			return errBehind // the keys would be wrapped to one that a revoked device has
		}
		if era > 0 {
			next.out.Eras[grant.Member] = era
		}
		next.out.note(grant.Member, earlier, s)
		if grant.Member != index.Everyone && !next.out.hasGone(grant.Member) {
			next.wrapTo[grant.Member] = key
		}
	}
	switch {
	case next.link == nil:
		next.gate = nil
		return nil
	case s == nil && next.gate != nil:
		return errBehind // as to the level
	case s == nil:
		return nil
	}
	for _, eras := range []map[identity.Key]int{earlier.Eras, s.Eras} {
		for member, era := range eras {
			next.out.Eras[member] = max(next.out.Eras[member], era)
		}
	}
	for _, member := range slices.AppendSeq(slices.Collect(maps.Keys(earlier.Gone)), maps.Keys(s.Gone)) {
		next.out.note(member, earlier, s)
	}
	next.gateTo = b.chooseGateHolders(next.out, s.Sound)
	return nil
}
