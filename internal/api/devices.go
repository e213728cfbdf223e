package api

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/paste"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/status"
	"keyroute.example/keyroute/mesh/identity"
)

var (
	// ListDevices lists the devices of this device's member.
	ListDevices = question("/v1/devices", control.Everything, admitted((*desk).listDevices))
	// NameDevices names the first few of anybody's devices, and counts the rest.
	NameDevices = question("/v1/devices/names", control.Files, admitted((*desk).nameDevices))
	// AddLaptop takes the laptop whose offer is in the text into this member's home. The text may instead name one that
	// the hand-over of that home lacked.
	AddLaptop = action("/v1/device/add", control.Everything, admitted((*desk).planLaptop), (*desk).addLaptop)
)

// ListedDevice is one line of the list.
type ListedDevice struct {
	Device
	Standing string `json:"standing"` // such as "admitted", "retiring" or "revoked"
	This     bool   `json:"this"`
}

func (d *desk) listDevices(context.Context, None) (list []ListedDevice, _ error) {
	me, _ := d.state.Owner(d.self.Key())
	for _, e := range d.state.DevicesOf(me) {
		list = append(list, ListedDevice{Device: deviceOf(e), Standing: d.deviceStanding(e), This: e.Key == d.self.Key()})
	}
	for _, e := range d.state.Adoptable(me) {
		list = append(list, ListedDevice{Device: deviceOf(e), Standing: d.deviceStanding(e)})
	}
	return list, nil
}

func (d *desk) deviceStanding(e ledger.Enrolled) string {
	switch adopter, waits := d.state.Adopter(e.Key); {
	case waits:
		return fmt.Sprintf("added during a hand-over: it waits until %s runs `keyroute device add %s`",
			d.memberName(adopter), e.Key.Short())
	case e.Revoked:
		return "revoked"
	case e.Abandoned:
		return "abandoned, until it runs again"
	case !e.Admitted:
		return "expelled"
	case e.Retiring:
		return "retiring"
	}
	return "admitted"
}

func (d *desk) nameDevices(_ context.Context, keys []identity.Key) (string, error) {
	return status.DeviceNames(d.state, keys), nil
}

// LaptopPlan is a laptop to add.
type LaptopPlan struct {
	Laptop  Device `json:"laptop"`
	Already bool   `json:"already"` // it is in the home
	// HandOvers are pending, and do not name the laptop. Each is taken back in the same step, and proposed anew.
	HandOvers []Motion `json:"hand_overs,omitempty"`

	adopter   identity.Key // set if an earlier keeper has added it
	offer     statement.Offer
	home      roster.HomeID
	handOvers []*statement.Motion
}

func (p LaptopPlan) needs() Needs {
	if p.Already {
		return Idle
	}
	return OwnPhrase
}

// NewHandOver has taken the place of one that lacked a laptop. Any who had voted must vote again.
type NewHandOver struct {
	HandOverPlan
	Votes []Standing `json:"votes"`
}

func (d *desk) planLaptop(_ context.Context, q Pasted) (plan LaptopPlan, err error) {
	me, err := d.me()
	if err != nil {
		return plan, err
	}
	offer, err := decodeOne[statement.Offer](q.Text, paste.Offer)
	adoptable := d.state.Adoptable(me)
	if errors.Is(err, paste.ErrNone) && len(adoptable) > 0 {
		return d.planAdoption(me, adoptable, strings.TrimSpace(q.Text))
	}
	if err != nil {
		return plan, err
	}
	if adopter, waits := d.state.Adopter(offer.Device); waits && adopter == me {
		return d.planAdoption(me, adoptable, offer.Device.String())
	}
	plan.offer = offer
	plan.Laptop = Device{Key: offer.Device, Name: offer.Name, Laptop: true, Capacity: offer.Capacity}
	laptop, known := d.state.Enrolled(offer.Device)
	homes := d.state.HomesOf(me)
	switch {
	case !offer.Valid(d.state.Cooperative()) || offer.Capacity == 0:
		return plan, errors.New("that offer is for another cooperative: run `keyroute donate` again, " +
			"in a new directory, " +
			"with your `keyroute invite`")
	case offer.Member != me:
		return plan, fmt.Errorf("that laptop was offered to %s, who alone can add it", d.memberName(offer.Member))
	case known && !laptop.Revoked:
		plan.Already = true
		return plan, nil
	case known:
		return plan, fmt.Errorf("%s was revoked, which is for ever: run `keyroute donate` on it again, "+
			"in a new directory",
			offer.Name)
	case len(homes) == 0:
		return plan, fmt.Errorf("you keep no home yet: ask %d members to choose “Let them keep laptops” beside "+
			"your name under Members, or to run `keyroute home add %s`", d.state.Threshold(), me.Short())
	}
	if err := d.state.RoomForDevice(me); err != nil {
		return plan, fmt.Errorf("%s cannot be added, as %w", offer.Name, err)
	}
	plan.home = homes[0]
	return d.withHandOvers(me, plan), nil
}

func (d *desk) planAdoption(me identity.Key, adoptable []ledger.Enrolled, which string) (plan LaptopPlan, err error) {
	laptop, err := pick(adoptable, which, "laptop that waits for you", "keyroute device list",
		func(e ledger.Enrolled) (string, string) { return e.Name, e.Key.String() })
	if err != nil {
		return plan, err
	}
	if d.state.Level() < level.Fourth {
		return plan, fmt.Errorf("%s cannot be taken over yet: %w", laptop.Name, rpc.ErrNotYet)
	}
	return d.withHandOvers(me, LaptopPlan{Laptop: deviceOf(laptop), adopter: me}), nil
}

func (d *desk) withHandOvers(keeper identity.Key, plan LaptopPlan) LaptopPlan {
	plan.handOvers = d.pendingHandOvers(keeper)
	for _, m := range plan.handOvers {
		plan.HandOvers = append(plan.HandOvers, d.motion(m))
	}
	return plan
}

func (d *desk) claimOf(plan LaptopPlan) statement.Statement {
	if plan.adopter.IsZero() {
		return statement.NewClaim(d.state.Cooperative(), d.phrase.Recovery(), plan.offer, plan.home)
	}
	return statement.NewAdoption(d.state.Cooperative(), d.phrase.Recovery(), plan.adopter, plan.Laptop.Key)
}

func (d *desk) addLaptop(ctx context.Context, plan LaptopPlan) (anew []NewHandOver, err error) {
	var statements []statement.Statement
	if len(plan.handOvers) > 0 {
		statements, err = d.cast(statement.Withdrawn, plan.handOvers...)
		if err != nil {
			return nil, err
		}
	}
	if err := d.publish(ctx, append(statements, d.claimOf(plan))...); err != nil {
		return nil, err
	}
	for _, old := range plan.handOvers {
		again, err := d.handOverTo(old.Subject, old.Transfer.Heir, old.Transfer.Home)
		if err != nil {
			return anew, err
		}
		votes, err := vote(d, ctx, again)
		if err != nil {
			return anew, err
		}
		anew = append(anew, NewHandOver{HandOverPlan: again, Votes: votes})
	}
	return anew, nil
}
