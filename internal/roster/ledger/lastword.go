package ledger

// A member can change their mind, on any of their own devices, and nodes keep only the last word. A node that was off
// may still hand an earlier one round. So a word goes on outranking the earlier ones after its device is revoked,
// although it then counts as no vote. Otherwise a revocation would bring a withdrawn vote back.
//
// A statement has no date, so a thief can sign a higher word after the revocation too. Each word therefore says how
// many of its member's devices its signer knew to be shut out. No revoked device outranks one that knew of them all.

import (
	"slices"

	"keyroute.example/keyroute/internal/level"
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

// hear takes in a word. Until the cooperative has level.Checks, nodes of 0.5 take part, which forget a revoked
// device's words. All nodes must count alike, so until then only Abstaining keeps a withdrawal in force.
func (l lastWords[W]) hear(a *assembly, w W, shutOut bool) lastWords[W] {
	var none W
	if shutOut && a.levelBefore >= level.Checks && w.replacesAny() && w.follows(l.revoked) {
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

// Abstaining returns statements that revoke a member's devices. Wherever one of those had changed the member's mind,
// the device that revokes it signs that the member has no vote. So nodes that forget the revoked device's word do not
// go back to an earlier one.
func (s *State) Abstaining(device identity.Secret, change ...statement.Statement) ([]statement.Statement, error) {
	fresh, err := s.unseen(change)
	if err != nil {
		return nil, err
	}
	next, all := s.with(fresh), slices.Clone(change)
	member, _ := s.Owner(device.Key())
	known := uint16(next.revocations(next.settled, member))
	for _, id := range s.open {
		b := s.polls[id].words[member].live
		if b != nil && b.replacesAny() && next.stolen(next.settled, b) {
			all = append(all, statement.NewBallot(s.cooperative, device, member, statement.Ballot{
				Motion: id, Stance: statement.Withdrawn, Sequence: sequenceAfterRevoked(b.sequence, maxSequence),
				Revocations: known,
			}))
		}
	}
	if e := s.endorsements[member].live; e != nil && e.replacesAny() && next.shutOut(next.settled.community, *e.by) {
		all = append(all, statement.NewEndorsement(s.cooperative, device, member, statement.Endorsement{
			Sequence: sequenceAfterRevoked(e.Sequence, statement.MaxEndorsements(s.Week())), Revocations: known,
		}))
	}
	return all, nil
}
