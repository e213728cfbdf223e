package status

import (
	"slices"

	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/upgrade"
	"keyroute.example/keyroute/mesh/identity"
)

// addUpgrades adds a release that waits for the owner's consent, and those that wait for their vote.
func (n *Needs) addUpgrades(standing upgrade.Standing, state *ledger.State, self identity.Key) {
	if standing.AwaitsOwner() {
		title := "An upgrade is waiting"
		if standing.Failure != "" {
			title = "An upgrade has failed"
		}
		n.add(WaitingUpgrade, title, Answer{Notice, standing.Advice()}, standing.Chosen.Hash.String()+standing.Failure)
	}
	if !state.MayEndorse(self) {
		return
	}
	var hashes []string
	for _, vote := range state.ReleaseVotes() {
		isNew := vote.Version.After(standing.Running) && vote.Version.After(standing.Chosen.Version)
		member, _ := state.Owner(self)
		if isNew && !slices.Contains(vote.Voters, member) {
			hashes = append(hashes, vote.Hash.String())
		}
	}
	if len(hashes) > 0 {
		text := "You have not voted on a new release of Keyroute. See `keyroute upgrade`, or Devices on your page."
		n.add(WaitingVote, "A vote on a release is waiting", Answer{Notice, text}, hashes...)
	}
}
