package api

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"keyroute.example/keyroute/internal/claim"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/paste"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// LaptopsPlan is the laptops to add.
type LaptopsPlan struct {
	Laptops []Device `json:"laptops"`
	Already []Device `json:"already"` // in the home
	// HandOvers are pending, and do not name the laptops. Each is taken back in the same step, and proposed anew.
	HandOvers []Motion `json:"hand_overs,omitempty"`

	keeper    identity.Key
	home      roster.HomeID
	offers    map[identity.Key]statement.Offer // a laptop without one was added by an earlier keeper, and is adopted
	unclaimed []calledLaptop
	handOvers []*statement.Motion
}

func (p LaptopsPlan) needs() Needs {
	switch {
	case len(p.Laptops) > 0:
		return OwnPhrase
	case len(p.unclaimed) > 0: // their claim broke off before they heard of it
		return Consent
	}
	return Idle
}

// NewHandOver has taken the place of one that lacked a laptop. Any who had voted must vote again.
type NewHandOver struct {
	HandOverPlan
	Votes []Standing `json:"votes"`
}

func (d *desk) planLaptops(ctx context.Context, q Pasted) (plan LaptopsPlan, err error) {
	plan.offers = map[identity.Key]statement.Offer{}
	plan.keeper, err = d.me()
	if err != nil {
		return plan, err
	}
	offers, err := offersIn(q.Text)
	if errors.Is(err, paste.ErrNone) {
		offers, err = d.planUnpasted(ctx, &plan, strings.TrimSpace(q.Text))
	}
	if err != nil {
		return plan, err
	}
	for _, offer := range offers {
		if err := d.planOffered(&plan, offer); err != nil {
			return plan, err
		}
	}
	if len(plan.Laptops) > 0 {
		plan.handOvers = d.pendingHandOvers(plan.keeper)
	}
	for _, m := range plan.handOvers {
		plan.HandOvers = append(plan.HandOvers, d.motion(m))
	}
	return plan, nil
}

func offersIn(text string) ([]statement.Offer, error) {
	codes, err := findAll(text, paste.Offer)
	if err != nil {
		return nil, err
	}
	offers := make([]statement.Offer, len(codes))
	for i, code := range codes {
		if err := code.Decode(&offers[i]); err != nil {
			return nil, err
		}
	}
	return offers, nil
}

// planUnpasted takes text that holds no offer: the name of a laptop to adopt, or the codes of unclaimed ones. It returns
// their offers.
func (d *desk) planUnpasted(ctx context.Context, plan *LaptopsPlan, text string) (offers []statement.Offer, _ error) {
	adoptable := d.state.Adoptable(plan.keeper)
	waiting, noneWaits := pick(adoptable, text, "laptop that waits for you", "keyroute device list",
		func(e ledger.Enrolled) (string, string) { return e.Name, e.Key.String() })
	if noneWaits == nil {
		return nil, d.planAdoption(plan, waiting)
	}
	codes, err := claim.ParseCodes(text)
	switch {
	case errors.Is(err, claim.ErrNoCode) && len(adoptable) > 0:
		return nil, noneWaits
	case errors.Is(err, claim.ErrNoCode):
		return nil, fmt.Errorf("%w. Or, if it is not an offer: %w", paste.ErrNone, err)
	case err != nil:
		return nil, err
	}
	plan.unclaimed, err = d.callUnclaimed(ctx, codes)
	for _, laptop := range plan.unclaimed {
		offers = append(offers, laptop.offer)
	}
	return offers, err
}

func (d *desk) planOffered(plan *LaptopsPlan, offer statement.Offer) error {
	me := plan.keeper
	adoptable := d.state.Adoptable(me)
	if i := slices.IndexFunc(adoptable, func(e ledger.Enrolled) bool { return e.Key == offer.Device }); i >= 0 {
		return d.planAdoption(plan, adoptable[i])
	}
	laptop := Device{Key: offer.Device, Name: offer.Name, Laptop: true, Capacity: offer.Capacity}
	enrolled, known := d.state.Enrolled(offer.Device)
	homes := d.state.HomesOf(me)
	switch {
	case !offer.Valid(d.state.Cooperative()) || offer.Capacity == 0:
		return errors.New("that offer is for another cooperative: run `keyroute donate` again, in a new directory, " +
			"with your `keyroute invite`")
	case offer.Member != me:
		return fmt.Errorf("that laptop was offered to %s, who alone can add it", d.memberName(offer.Member))
	case known && !enrolled.Revoked:
		plan.Already = append(plan.Already, laptop)
		return nil
	case known:
		return fmt.Errorf("%s was revoked, which is for ever: run `keyroute donate` on it again, in a new directory",
			offer.Name)
	case len(homes) == 0:
		return fmt.Errorf("you keep no home yet: ask %d members to choose “Let them keep laptops” beside "+
			"your name under Members, or to run `keyroute home add %s`", d.state.Threshold(), me.Short())
	}
	if err := d.state.RoomForDevice(me); err != nil {
		return fmt.Errorf("%s cannot be added, as %w", offer.Name, err)
	}
	plan.home = homes[0]
	plan.Laptops = append(plan.Laptops, laptop)
	plan.offers[offer.Device] = offer
	return nil
}

func (d *desk) planAdoption(plan *LaptopsPlan, laptop ledger.Enrolled) error {
	if d.state.Level() < level.Fourth {
		return fmt.Errorf("%s cannot be taken over yet: %w", laptop.Name, rpc.ErrNotYet)
	}
	plan.Laptops = append(plan.Laptops, deviceOf(laptop))
	return nil
}

func (d *desk) claimOf(plan LaptopsPlan, laptop identity.Key) statement.Statement {
	if offer, offered := plan.offers[laptop]; offered {
		return statement.NewClaim(d.state.Cooperative(), d.phrase.Recovery(), offer, plan.home)
	}
	return statement.NewAdoption(d.state.Cooperative(), d.phrase.Recovery(), plan.keeper, laptop)
}

func (d *desk) addLaptops(ctx context.Context, plan LaptopsPlan) (anew []NewHandOver, err error) {
	var statements []statement.Statement
	if len(plan.handOvers) > 0 {
		statements, err = d.cast(statement.Withdrawn, plan.handOvers...)
		if err != nil {
			return nil, err
		}
	}
	for _, laptop := range plan.Laptops {
		statements = append(statements, d.claimOf(plan, laptop.Key))
	}
	if len(statements) > 0 {
		if err := d.publish(ctx, statements...); err != nil {
			return nil, err
		}
	}
	var untold error
	for _, laptop := range plan.unclaimed {
		untold = errors.Join(untold, laptop.tellAccepted(ctx))
	}
	anew, err = d.proposeAnew(ctx, plan.handOvers)
	return anew, errors.Join(untold, err)
}

func (d *desk) proposeAnew(ctx context.Context, handOvers []*statement.Motion) (anew []NewHandOver, _ error) {
	for _, old := range handOvers {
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
