package api

import (
	"context"
	"errors"
	"fmt"

	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/internal/rpc"
)

// GiveMandate votes to let volunteers admit homes. That takes the keepers of most homes.
var GiveMandate = action("/v1/home/mandate", control.Everything, admitted((*desk).planMandate), vote[MandatePlan])

// MandateRequest names volunteers, or nobody to end the present mandate.
type MandateRequest struct {
	Volunteers []string `json:"volunteers,omitempty"`
	Homes      int      `json:"homes,omitempty"`
	Weeks      int      `json:"weeks,omitempty"`
}

// MandatePlan is a vote on a mandate.
type MandatePlan struct{ Ballots }

// Mandate is what is left of the present one.
type Mandate struct {
	Volunteers []Person `json:"volunteers"`
	Needed     int      `json:"needed"` // of those, for each home
	Homes      int      `json:"homes"`
	Weeks      int      `json:"weeks"`
}

// mandate is nil if there is none.
func (d *desk) mandate() *Mandate {
	left := d.state.Mandate()
	if left.Homes == 0 {
		return nil
	}
	m := &Mandate{Needed: d.state.VolunteersNeeded(), Homes: left.Homes, Weeks: left.Weeks}
	for _, key := range left.Volunteers {
		m.Volunteers = append(m.Volunteers, d.person(key))
	}
	return m
}

func (d *desk) planMandate(_ context.Context, q MandateRequest) (plan MandatePlan, err error) {
	if d.state.Level() < level.Fourth {
		return plan, fmt.Errorf("no mandate can be given: %w", rpc.ErrNotYet)
	}
	terms := statement.Mandate{Homes: q.Homes, Weeks: q.Weeks}
	for _, name := range q.Volunteers {
		volunteer, err := d.findMember(name)
		if err != nil {
			return plan, err
		}
		if !d.state.SettledMember(volunteer.Key).Senior {
			return plan, fmt.Errorf("%s is no senior member, and so has no vote on homes", d.memberName(volunteer.Key))
		}
		terms.Volunteers = append(terms.Volunteers, volunteer.Key)
	}
	motion := d.state.ProposeMandate(terms)
	if err := d.checkMandate(*motion.Mandate); err != nil {
		return plan, err
	}
	plan.Ballots, err = d.ballots(statement.For, motion)
	return plan, err
}

func (d *desk) checkMandate(m statement.Mandate) error {
	endsIt := len(m.Volunteers) == 0 && m.Homes == 0 && m.Weeks == 0
	switch needed := d.state.VolunteersNeeded(); {
	case endsIt && d.mandate() == nil:
		return errors.New("there is no mandate to end")
	case endsIt:
	case len(m.Volunteers) < needed || len(m.Volunteers) > statement.MaxVolunteers:
		return fmt.Errorf("name from %d to %d volunteers, as each home takes the votes of %[1]d", needed, statement.MaxVolunteers)
	case m.Homes < 1 || m.Homes > statement.MaxMandateHomes:
		return fmt.Errorf("a mandate is for 1 to %d homes", statement.MaxMandateHomes)
	case m.Weeks < 1 || m.Weeks > statement.MaxMandateWeeks:
		return fmt.Errorf("a mandate is for 1 to %d weeks", statement.MaxMandateWeeks)
	}
	return nil
}

// caution is what a voter must know of a motion besides its text. It is empty for most.
func (d *desk) caution(m *statement.Motion) string {
	if m.Mandate == nil || m.Mandate.Homes == 0 {
		return ""
	}
	homes := map[roster.HomeID]bool{}
	for _, laptop := range d.state.Hosts() {
		homes[laptop.Home] = true
	}
	const begins = "It begins once it is settled."
	if m.Mandate.Homes+2*d.state.VolunteersNeeded() < len(homes) {
		return begins
	}
	return begins + " With so many homes, the volunteers could invent a majority, and then control the cooperative. " +
		"Vote for it only if you trust them that far."
}
