package ledger

// A member can change their mind, on any of their own devices, and nodes keep only the last word. A node that was off
// may still hand an earlier one round. So a word goes on outranking the earlier ones after its device is revoked,
// although it then counts as no vote. Otherwise a revocation would bring a withdrawn vote back.
//
// A statement has no date, so a thief can sign a higher word after the revocation too. Each word therefore says how
// many of its member's devices its signer knew to be shut out. No revoked device outranks one that knew of them all.

import (
	"fmt"
	"slices"

	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

// spareSequences is how many sequence numbers a thief cannot use up: one to vote, and one to withdraw.
const spareSequences = 2

// word is a ballot or an endorsement.
type word[W any] interface {
	comparable
	// follows reports whether this replaces another word of its member on its question, which may be nil.
	follows(other W) bool
	// replacesAny is false for a first vote.
	replacesAny() bool
	knownRevocations() int
}

// lastWords is all that matters of one member's words on one question.
type lastWords[W word[W]] struct {
	live    W // the last from a device that is not shut out
	revoked W // the last of all, if its device is shut out
}

// hear takes in a word.
func (l lastWords[W]) hear(w W, shutOut bool) lastWords[W] {
	var none W
	if shutOut && w.replacesAny() && w.follows(l.revoked) {
		l.revoked = w
	}
	if !shutOut && w.follows(l.live) {
		l.live = w
	}
	if l.revoked != none && !l.revoked.follows(l.live) {
		l.revoked = none
	}
	return l
}

// silenced reports whether the member's last word is a revoked device's, so that they have no vote.
func (l lastWords[W]) silenced(p *papers, a *assembly, member identity.Key) bool {
	var none W
	return l.revoked != none && (l.live == none || l.live.knownRevocations() < p.revocations(a, member))
}

// revocations counts a member's own devices that are shut out.
func (p *papers) revocations(a *assembly, member identity.Key) int {
	return p.shutOutCounts()[a.recoveryOf(member)]
}

// countShutOut counts the own devices that are shut out, by their members' recovery keys.
func (p *papers) countShutOut() map[agent]int {
	counts := map[agent]int{}
	for _, c := range p.claims {
		revoked := slices.ContainsFunc(withKey(p.revokes, revokeDevice, c.device),
			func(r *revokeRecord) bool { return *r.by == *c.by })
		if c.host == nil && (revoked || p.claimedTwice(c.device)) && p.firstLike(c) == c {
			counts[*c.by]++
		}
	}
	return counts
}

// sequenceAfterRevoked is the sequence number with which a member goes on from a revoked device's.
func sequenceAfterRevoked(revoked uint16, limit int) uint16 {
	return uint16(min(int(revoked), limit-spareSequences)) + 1
}

// needsRetraction reports whether a ballot is a vote, which its member may take back, or has replaced an earlier word.
func (b *ballotRecord) needsRetraction() bool { return b.stance == statement.For || b.sequence > 0 }

// roomToRetract refuses a ballot if the roster could not also keep its withdrawal. The roster bounds what a member says
// on motions that are not in force, and to drop a withdrawal would bring the vote back.
func (s *State) roomToRetract(member identity.Key, m *statement.Motion, b statement.Ballot, last *ballotRecord) error {
	next := &ballotRecord{stance: b.Stance, sequence: b.Sequence}
	if !next.needsRetraction() || last != nil && last.needsRetraction() {
		return nil
	}
	class, used := s.classOf(m), 0
	var withdrawn []string
	for _, id := range s.open {
		word := s.polls[id].words[member].live
		if word == nil || !word.needsRetraction() || s.classOf(s.motion(id)) != class {
			continue
		}
		used += s.motion(id).Weight()
		if word.stance != statement.For {
			withdrawn = append(withdrawn, id.Short())
		}
	}
	if len(withdrawn) == 0 || used+m.Weight() <= idleLimit(class) {
		return nil
	}
	return fmt.Errorf("you have taken back as many votes of this kind as the roster can remember. "+
		"Have those motions closed first, as with `keyroute settle --drop %s`", withdrawn[0])
}
