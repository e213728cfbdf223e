package status

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/statement"
)

// namedMotions is how many motions of each sort a report spells out.
const namedMotions = 3

func (s *Service) noteMembership(self *Self, state *ledger.State) {
	if s.cfg.Trouble != nil {
		var shutOut bool
		self.Trouble, shutOut = s.cfg.Trouble()
		self.Admitted = self.Admitted && !shutOut
	}
	if self.Admitted {
		self.Votes = waitingVotes(state)
	}
	if state.Known() || self.Trouble != "" || self.Mesh.Links == 0 {
		return
	}
	self.Waiting = awaitingKeeper
	if s.cfg.Admission != nil {
		self.Waiting = awaiting(s.cfg.Admission())
	}
}

const awaitingKeeper = "Waiting to be added. Its keeper does that on their page under Devices, " +
	"or with `keyroute device add` and this laptop's offer, which is in code.txt. Leave the node running."

// awaiting tells a newcomer how their admission stands. It is empty until a neighbour has said.
func awaiting(votes, needed int) string {
	const how = " Members vote on their page, or with `keyroute vouch` and your request, which is in code.txt. " +
		"An approved invitation needs no votes, but waits while most laptops sleep. Leave the node running."
	switch {
	case needed == 0:
		return ""
	case votes >= needed:
		return fmt.Sprintf("Waiting to be let in: you have %s, and need one from a senior member.", plural(votes, "vote")) + how
	}
	return fmt.Sprintf("Waiting to be let in: %d of %d votes.", votes, needed) + how
}

func firstMotions(motions []string) []string {
	more := len(motions) - namedMotions
	if more <= 0 {
		return motions
	}
	return append(motions[:namedMotions], fmt.Sprintf("and %d more", more))
}

func (s *Service) noteUnconfirmed(ctx context.Context, self *Self, state *ledger.State) {
	member, _ := state.Owner(s.cfg.Endpoint.Self())
	if era, _ := state.Era(member); era == 0 || s.cfg.Unconfirmed == nil || self.Trouble != "" {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, sampleWait)
	defer cancel()
	if waiting, _ := s.cfg.Unconfirmed(ctx); len(waiting) > 0 { // the check of the data reports a bucket that is out of reach
		self.Trouble = "Your keys have changed, and nothing can be written to " + plural(len(waiting), "shared bucket") +
			" until you have confirmed the guests. Run `keyroute device rekey`."
	}
}

// noteCodes offers a new code for each of the member's buckets that is shared with everyone.
func (s *Service) noteCodes(ctx context.Context, self *Self) {
	if s.cfg.SharedWithAll == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, sampleWait)
	defer cancel()
	var own []string
	for _, b := range s.cfg.SharedWithAll(ctx) {
		if !b.Shared {
			own = append(own, b.Name)
		}
	}
	if len(own) > 0 {
		self.Codes = "Shared with everyone who has the code: " + strings.Join(own, ", ") + ". If somebody who had it has left or lost a device, " +
			"make a new one: run `keyroute bucket unshare BUCKET --all`, and share it again."
	}
}

func waitingVotes(state *ledger.State) string {
	var voting, seconding, settling, sentences []string
	for _, o := range state.Open() {
		switch what := state.Describe(o.Motion); {
		case o.Motion.Kind == statement.Settle, o.Overruled:
		case o.Homes < o.HomesNeeded:
			voting = append(voting, fmt.Sprintf("%s, with %d of %d homes", what, o.Homes, o.HomesNeeded))
		case !o.Carried:
			voting = append(voting, fmt.Sprintf("%s, with %d of %d", what, o.Votes, state.Threshold()))
		case o.Wanting > 0:
			seconding = append(seconding, what)
		default:
			settling = append(settling, what)
		}
	}
	tell := func(lead string, motions []string) {
		if len(motions) > 0 {
			sentences = append(sentences, lead+strings.Join(firstMotions(motions), "; ")+".")
		}
	}
	tell("Waiting for votes: ", voting)
	tell("In force, but not final until more keepers or senior members agree: ", seconding)
	tell("To become final unless somebody objects: ", settling)
	if len(sentences) == 0 {
		return ""
	}
	return strings.Join(sentences, " ") + " See `keyroute members`."
}

// withMembership puts trouble before the other topics, and waiting votes after them.
func (s Self) withMembership(topics []Topic) []Topic {
	if s.Trouble != "" {
		topics = slices.Insert(topics, 0, Topic{"membership", "Membership", Answer{Trouble, s.Trouble}})
	}
	if s.Waiting != "" { // nothing else can be known yet
		return []Topic{{"membership", "Membership", Answer{Notice, s.Waiting}}}
	}
	if s.Codes != "" {
		topics = append(topics, Topic{"codes", "Sharing", Answer{Good, s.Codes}})
	}
	if s.Votes != "" {
		topics = append(topics, Topic{"votes", "Votes", Answer{Notice, s.Votes}})
	}
	return topics
}
