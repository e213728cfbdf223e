package gossip

import (
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/statement"
)

// tally is how a newcomer's admission stands. They get no roster until it is carried, so a neighbour tells them this
// much. It is only shown, and needs no proof either way.
type tally struct {
	Votes  uint16 `cbor:"1,keyasint,omitempty"`
	Needed uint16 `cbor:"2,keyasint,omitempty"`
}

// tallyFor is nil unless a stranger's introduction names a member.
func (g *Service) tallyFor(s *ledger.State, introduction [][]byte) *tally {
	if len(introduction) == 0 || !s.Known() || !g.tallies.Allow() {
		return nil
	}
	var first statement.Statement
	if codec.UnmarshalShort(introduction[0], &first) != nil || first.Claim == nil {
		return nil
	}
	t := &tally{Needed: uint16(s.Threshold())}
	for _, o := range s.Open() {
		if o.Motion.Kind == statement.AdmitMember && o.Motion.About() == first.Claim.Offer.Member {
			t.Votes = max(t.Votes, uint16(o.Votes))
		}
	}
	return t
}

// Votes is what a neighbour has last said of this device's admission. Both are zero until one has.
func (g *Service) Votes() (votes, needed int) {
	t := g.self.tally.Load()
	if t == nil {
		return 0, 0
	}
	return int(t.Votes), int(t.Needed)
}
