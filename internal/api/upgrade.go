package api

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/release"
	"keyroute.example/keyroute/internal/upgrade"
)

var (
	// ListUpgrades says how the votes on releases stand, and this device with them.
	ListUpgrades = question("/v1/upgrade", control.Everything, admitted((*desk).upgrades))
	// VoteOnRelease votes for a release, or takes a vote back. It installs nothing.
	VoteOnRelease = action("/v1/upgrade/vote", control.Everything, admitted((*desk).planRelease), (*desk).voteOnRelease)
	// Install is the owner's consent to the chosen release, for this device alone.
	Install = action("/v1/upgrade/install", control.Everything, admitted((*desk).planInstall), (*desk).install)
	// FollowVotes gives or ends a keeper's consent to every release that is chosen.
	FollowVotes = action("/v1/upgrade/follow", control.Everything, admitted((*desk).planFollowing), (*desk).follow)
)

// Upgrades is this device's standing, and the releases that have votes and are no older than its program.
type Upgrades struct {
	upgrade.Standing
	Advice   string         `json:"advice,omitempty"` // if an upgrade is due
	Releases []ReleaseVotes `json:"releases"`
	Stopped  bool           `json:"stopped,omitempty"` // the node is not running
}

// ReleaseVotes is how the vote on a release stands.
type ReleaseVotes struct {
	release.ID
	Voters  []string `json:"voters"`
	Mine    bool     `json:"mine"`     // this device's member is among them
	MayVote bool     `json:"may_vote"` // on this device
	Homes   int      `json:"homes"`    // that the voters keep
	Needed  int      `json:"needed"`
	Carried bool     `json:"carried"`
}

func (d *desk) upgradeStanding() upgrade.Standing {
	return upgrade.StandingOf(d.site.Dir, d.self.Key(), d.state)
}

func (d *desk) releaseVotes() (all []ReleaseVotes) {
	me, _ := d.me() // a donated laptop has no member
	for _, vote := range d.state.ReleaseVotes() {
		_, cannotVote := d.state.Endorse(d.self, vote.ID, false)
		shown := ReleaseVotes{
			ID: vote.ID, Mine: slices.Contains(vote.Voters, me), MayVote: cannotVote == nil,
			Homes: vote.Homes, Needed: vote.Needed, Carried: vote.Carried,
		}
		for _, voter := range vote.Voters {
			shown.Voters = append(shown.Voters, d.memberName(voter))
		}
		slices.Sort(shown.Voters)
		all = append(all, shown)
	}
	return all
}

func (d *desk) votesFor(id release.ID) ReleaseVotes {
	for _, votes := range d.releaseVotes() {
		if votes.ID == id {
			return votes
		}
	}
	return ReleaseVotes{ID: id}
}

func (d *desk) upgrades(ctx context.Context, _ None) (list Upgrades, err error) {
	list.Standing, err = control.UpgradeStanding.At(ctx, d.site, None{})
	if errors.Is(err, control.ErrNotRunning) {
		list.Standing, list.Stopped, err = d.upgradeStanding(), true, nil
	}
	if list.Due {
		list.Advice = list.Standing.Advice()
	}
	isOld := func(r ReleaseVotes) bool { return list.Running.After(r.Version) }
	list.Releases = slices.DeleteFunc(d.releaseVotes(), isOld)
	return list, err
}

// ReleaseRequest names a release by its hash, or by a file on this device, which the node then hands out.
type ReleaseRequest struct {
	File     string `json:"file,omitempty"`
	Hash     string `json:"hash,omitempty"`
	Withdraw bool   `json:"withdraw,omitempty"`
}

// ReleasePlan is a vote on a release.
type ReleasePlan struct {
	Release  release.ID `json:"release"`
	Systems  []string   `json:"systems,omitempty"` // that a file has programs for
	Withdraw bool       `json:"withdraw,omitempty"`
	Already  bool       `json:"already,omitempty"` // the member's vote stands as they ask

	file release.Bundle
}

func (p ReleasePlan) needs() Needs {
	if p.Already && p.file == "" {
		return Idle
	}
	return Consent
}

func (d *desk) planRelease(_ context.Context, q ReleaseRequest) (ReleasePlan, error) {
	plan := ReleasePlan{Withdraw: q.Withdraw, file: release.Bundle(q.File)}
	if _, err := d.me(); err != nil {
		return plan, err
	}
	var err error
	if q.File != "" {
		var m release.Manifest
		m, err = plan.file.Manifest()
		plan.Release, plan.Systems = m.ID(), m.Systems()
	} else {
		plan.Release, err = d.findRelease(q.Hash, q.Withdraw)
	}
	if err != nil {
		return plan, err
	}
	if chosen := d.state.ChosenRelease().Version; !q.Withdraw && chosen.After(plan.Release.Version) {
		return plan, fmt.Errorf("that is %s, and the members have chosen %s: no vote takes a device back",
			plan.Release.Version, chosen)
	}
	plan.Already = d.votesFor(plan.Release).Mine != q.Withdraw
	_, err = d.state.Endorse(d.self, plan.Release, q.Withdraw)
	return plan, err
}

// findRelease takes only a whole hash, as a proposer could grind a release that begins like the true one. They could
// also give the true hash a false version, so the version with the most voters counts.
func (d *desk) findRelease(typed string, mine bool) (release.ID, error) {
	var hash release.Hash
	if err := hash.UnmarshalText([]byte(strings.Join(strings.Fields(typed), ""))); err != nil {
		return release.ID{}, err
	}
	var best ReleaseVotes
	for _, votes := range d.releaseVotes() {
		switch {
		case votes.Hash != hash:
		case mine && votes.Mine:
			return votes.ID, nil
		case len(votes.Voters) > len(best.Voters):
			best = votes
		}
	}
	if best.Voters == nil {
		return best.ID, errors.New("no member has proposed a release with that hash: `keyroute upgrade` lists those " +
			"that have votes, and `keyroute upgrade propose FILE` adds one")
	}
	return best.ID, nil
}

func (d *desk) voteOnRelease(ctx context.Context, plan ReleasePlan) (ReleaseVotes, error) {
	if plan.file != "" {
		if err := release.ShelfOf(d.site.Dir).Import(plan.file, plan.Release); err != nil {
			return ReleaseVotes{}, err
		}
	}
	vote, err := d.state.Endorse(d.self, plan.Release, plan.Withdraw)
	if err != nil {
		return ReleaseVotes{}, err
	}
	if err := d.publish(ctx, vote); err != nil {
		return ReleaseVotes{}, err
	}
	d.awaitSpread(ctx)
	return d.votesFor(plan.Release), nil
}

// InstallRequest is for the chosen release.
type InstallRequest struct {
	Anyway bool `json:"anyway,omitempty"` // a laptop does not wait for its turn
}

// InstallPlan names the release, so consent that was given to one never passes to another.
type InstallPlan struct {
	From   release.Version `json:"from"`
	To     release.ID      `json:"to,omitzero"` // zero if no later one is chosen
	Laptop bool            `json:"laptop"`
	Anyway bool            `json:"anyway,omitempty"`
}

func (p InstallPlan) needs() Needs {
	if p.To == (release.ID{}) {
		return Idle
	}
	return Consent
}

func (d *desk) planInstall(_ context.Context, q InstallRequest) (InstallPlan, error) {
	st := d.upgradeStanding()
	plan := InstallPlan{From: st.Running, Laptop: st.Laptop, Anyway: q.Anyway}
	if st.Due {
		plan.To = st.Chosen
	}
	return plan, nil
}

func (d *desk) install(_ context.Context, plan InstallPlan) (None, error) {
	shelf := release.ShelfOf(d.site.Dir)
	consent := release.Consent{To: plan.To, Tries: shelf.Record().TriesOf(plan.To), Anyway: plan.Anyway}
	return None{}, shelf.SaveConsent(consent)
}

// Following says whether a laptop runs every release that is chosen.
type Following struct {
	Follow bool `json:"follow"`
}

func (d *desk) planFollowing(_ context.Context, q Following) (Following, error) {
	if !d.upgradeStanding().Laptop {
		return q, errors.New("only a donated laptop can follow the vote. This device holds your keys, " +
			"so you confirm each release with `keyroute upgrade install`")
	}
	return q, nil
}

func (d *desk) follow(_ context.Context, plan Following) (None, error) {
	shelf := release.ShelfOf(d.site.Dir)
	return None{}, config.Edit(d.site.Dir, func() error { return shelf.SaveFollowing(plan.Follow) })
}
