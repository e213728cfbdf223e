package api

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/era"
	"keyroute.example/keyroute/internal/release"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

var (
	// Revoke shuts out for ever a device of this member's, or a laptop that they tend as a deputy.
	// For an own device it also changes the member's keys.
	Revoke = action("/v1/device/revoke", control.Everything, admitted((*desk).planRevocation), (*desk).revoke)
	// Rekey begins a new era of this member's keys, for all their devices that are not revoked.
	Rekey = action("/v1/device/rekey", control.Everything, admitted((*desk).planRekeying), (*desk).rekey)
)

// RevokePlan is the device to shut out.
type RevokePlan struct {
	Device Device  `json:"device"`
	Keeper *Person `json:"keeper,omitempty"` // if it is that of a keeper whose deputy this member is
	// Already says that it has been revoked, so that only the laptops remain to be told.
	Already bool `json:"already,omitempty"`

	me identity.Key
}

func (p RevokePlan) needs() Needs {
	if p.Already {
		return Consent
	}
	return OwnPhrase
}

// NewKeys is what a change of keys did to this member's unsettled votes. The guests of their buckets have not been
// given the new keys: see FindGuests.
type NewKeys struct {
	Ended         []EndedVote  `json:"ended,omitempty"`
	EndedReleases []release.ID `json:"ended_releases,omitempty"`
	// Unchecked are decisions for which a vote from before votes named their device still counts. A revoked device may
	// have cast it.
	Unchecked []Motion `json:"unchecked,omitempty"`
	// Exposed, after a revocation, is a sentence that says where the device may still be served. It is empty if nowhere.
	Exposed string `json:"exposed,omitempty"`
	// Groups are those that the member manages. Their keys have changed too, so each has guests to confirm.
	Groups []Person `json:"groups,omitempty"`
}

// EndedVote no longer counts.
type EndedVote struct {
	Motion
	Lapsed    bool `json:"lapsed"` // the motion was in force, and now is not
	Objection bool `json:"objection"`
}

func (d *desk) planRevocation(_ context.Context, which Named) (plan RevokePlan, err error) {
	me, err := d.me()
	if err != nil {
		return plan, err
	}
	devices := func() []ledger.Enrolled { return slices.Concat(d.state.DevicesOf(me), d.state.Tended(me)) }
	pickAmong := func(omitted func(ledger.Enrolled) bool) (ledger.Enrolled, error) {
		return pick(slices.DeleteFunc(devices(), omitted), which.Name, "unrevoked device of yours",
			"keyroute device list", func(e ledger.Enrolled) (string, string) { return e.Name, e.Key.String() })
	}
	// A keeper's own revocation makes their deputy's last.
	byDeputy := d.state.RevokedByDeputy(me)
	device, err := pickAmong(func(e ledger.Enrolled) bool { return e.Revoked && !slices.Contains(byDeputy, e) })
	if err != nil {
		// The whole list decides, so that a name which two live devices share stays ambiguous.
		if earlier, none := pickAmong(func(ledger.Enrolled) bool { return false }); none == nil && !earlier.IsHost() {
			return RevokePlan{Device: deviceOf(earlier), Already: true}, nil
		}
		return plan, err
	}
	if device.Key == d.self.Key() {
		// Its neighbours could not hear of it reliably from a device that they then refuse.
		return plan, errors.New("that is this device: revoke it from another of yours, " +
			"which `keyroute recover` can set up")
	}
	plan = RevokePlan{Device: deviceOf(device), me: me}
	if device.Member != me {
		plan.Keeper = new(d.person(device.Member))
		return plan, d.state.MayDeputyRevoke(me, device)
	}
	return plan, nil
}

func (d *desk) revocation(me, device identity.Key) statement.Statement {
	return statement.NewRevoke(d.state.Cooperative(), d.phrase.Recovery(), me, device)
}

func (d *desk) revoke(ctx context.Context, plan RevokePlan) (keys NewKeys, err error) {
	device := plan.Device
	if plan.Already {
		return NewKeys{Exposed: d.spreadRevocation(ctx, device)}, nil
	}
	statements := []statement.Statement{d.revocation(plan.me, device.Key)}
	var voted []ledger.Standing
	endorsed := d.state.EndorsedFrom(plan.me, device.Key)
	if !device.Laptop {
		next, err := era.Begin(d.state, d.phrase, device.Key)
		if err != nil {
			return keys, err
		}
		statements = append(statements, next)
		voted = d.state.CastFrom(plan.me, device.Key)
	}
	if err := d.publishUpholding(ctx, statements...); err != nil {
		return keys, err
	}
	d.awaitSpread(ctx)
	if err := d.refresh(); err != nil {
		return keys, err
	}
	if now, _ := d.state.Enrolled(device.Key); !now.Revoked {
		return keys, fmt.Errorf("the revocation has no effect after all, as %s belongs to %s now: "+
			"ask them to revoke it",
			device.Name, d.memberName(now.Member))
	}
	if device.Laptop {
		return keys, nil
	}
	if err := d.outrunLeaks(ctx); err != nil {
		return keys, err
	}
	keys = NewKeys{Ended: d.endedVotes(plan.me, voted), EndedReleases: endorsed}
	keys.Groups, err = d.renewGroups(ctx)
	keys.Exposed = d.spreadRevocation(ctx, device)
	return keys, err
}

// spreadRevocation tells the laptops, and returns NewKeys.Exposed.
func (d *desk) spreadRevocation(ctx context.Context, device Device) string {
	exposure, err := control.SpreadRevocations.At(ctx, d.site, control.Revoked{Device: device.Key})
	where := strings.Join(exposure.Buckets, ", ")
	switch {
	case err != nil, exposure.Unlisted && where == "":
		where = "any of your buckets"
	case exposure.Unlisted:
		where += ", and in your list of buckets"
	case exposure.Elsewhere:
		where = "a bucket that somebody has shared with you, and that you have not accepted"
	}
	places := slices.DeleteFunc(append([]string{where}, d.groupsExposedTo(ctx, device.Key)...), func(s string) bool { return s == "" })
	if where = strings.Join(places, ", and in "); where == "" {
		return ""
	}
	return fmt.Sprintf("Too few laptops have confirmed the revocation, so %s may still read and write in %s. "+
		"Keep this node online, and run `keyroute device revoke %s` again when more laptops are awake",
		device.Name, where, device.Key.Short())
}

// RekeyPlan is whose keys change.
type RekeyPlan struct {
	Member Person `json:"member"`
}

func (RekeyPlan) needs() Needs { return OwnPhrase }

func (d *desk) planRekeying(context.Context, None) (plan RekeyPlan, err error) {
	me, err := d.me()
	if err != nil {
		return plan, err
	}
	if self, _ := d.state.Enrolled(d.self.Key()); !self.Admitted {
		return plan, errors.New("this device is not admitted: do this on another of yours, " +
			"which `keyroute recover` can set up")
	}
	return RekeyPlan{Member: d.person(me)}, nil
}

func (d *desk) rekey(ctx context.Context, plan RekeyPlan) (keys NewKeys, err error) {
	me := plan.Member.Key
	next, err := era.Begin(d.state, d.phrase, identity.Key{})
	if err != nil {
		return keys, err
	}
	voted := d.state.CastFrom(me, identity.Key{})
	if err := d.publishUpholding(ctx, append(d.state.Recast(d.self), next)...); err != nil {
		return keys, err
	}
	d.awaitSpread(ctx)
	if err := d.outrunLeaks(ctx); err != nil {
		return keys, err
	}
	keys.Ended = d.endedVotes(me, voted)
	for _, o := range voted {
		if o.Carried && d.state.RevokedOwn(me) > 0 {
			keys.Unchecked = append(keys.Unchecked, d.motion(o.Motion))
		}
	}
	keys.Groups, err = d.renewGroups(ctx)
	return keys, err
}

// endedVotes lists the motions among voted on which this member's vote no longer counts.
func (d *desk) endedVotes(me identity.Key, voted []ledger.Standing) (ended []EndedVote) {
	open := d.openByID()
	for _, o := range voted {
		if !slices.Contains(open[o.ID].Voters, me) && !slices.Contains(open[o.ID].Objectors, me) {
			ended = append(ended, EndedVote{
				Motion: d.motion(o.Motion), Lapsed: o.Carried && !d.state.InForce(o.ID),
				Objection: slices.Contains(o.Objectors, me),
			})
		}
	}
	return ended
}

// outrunLeaks begins eras until no revoked device holds the present one. The roster from which the last was begun may
// have lacked a revocation that another command made.
func (d *desk) outrunLeaks(ctx context.Context) error {
	p := d.phrase
	for {
		if err := d.refresh(); err != nil || !d.state.EraLeaked(p.Member().Key()) {
			return err
		}
		was, _ := d.state.Era(p.Member().Key())
		next, err := era.Begin(d.state, p, identity.Key{})
		if err == nil {
			err = d.publish(ctx, next)
		}
		if now, _ := d.state.Era(p.Member().Key()); err != nil || now == was {
			return errors.Join(err, errors.New("a revoked device still has your present keys: "+
				"run `keyroute device rekey`"))
		}
		d.awaitSpread(ctx)
	}
}
