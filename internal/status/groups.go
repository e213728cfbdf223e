package status

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"keyroute.example/keyroute/internal/era"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/mesh/identity"
)

// addGroupNeeds adds what waits for this device's member as a manager, or as somebody who is asked to become one.
func (s *Service) addGroupNeeds(ctx context.Context, needs *Needs, state *ledger.State) {
	me, _ := state.Owner(s.cfg.Endpoint.Self())
	for _, d := range state.Drafts() {
		if d.WaitsFor(me) {
			text := fmt.Sprintf("%s proposes to %s. If you agree, sign that on your page under Members, or run `keyroute group sign %s`.",
				state.Name(d.Motion.Term.Author), state.Describe(d.Motion), d.ID.Short())
			needs.add(GroupWaits, "A group waits for your signature", Answer{Notice, text}, d.ID.String())
		}
	}
	for _, g := range state.ManagedBy(me) {
		if g.Expelled {
			continue
		}
		for _, manager := range g.Managers {
			if !state.IsMember(manager) {
				text := fmt.Sprintf("%s is no longer a member, but has the keys of the group %s. Replace them on your page under Members, "+
					"or with `keyroute group managers`.", state.Name(manager), state.Name(g.Key))
				needs.add(GroupWaits, "A group's manager has gone", Answer{Notice, text}, g.Key.String(), manager.String())
			}
		}
		group, err := s.cfg.Group(g.Key)
		if why := whyGroupStops(ctx, group, err, state, g.Key); why != "" {
			text := fmt.Sprintf("In the group %s, %s. Any one manager ends that: choose Renew keys on your page under Members, "+
				"or run `keyroute group renew %s`.", state.Name(g.Key), why, g.Key.Short())
			needs.add(GroupWaits, "A group takes no new files", Answer{Trouble, text}, g.Key.String())
		}
		if group == nil {
			continue
		}
		var found Needs
		group.addDataNeeds(&found)
		for _, need := range slices.DeleteFunc(found.List, func(need Need) bool { return need.Kind == FullStore }) {
			need.Text = fmt.Sprintf("This is about the group %s, so give its commands `--group %s`. ", state.Name(g.Key), g.Key.Short()) + need.Text
			needs.add(need.Kind, g.Name+": "+need.Title, need.Answer, append(slices.Clip(need.Subjects), g.Key.String())...)
		}
	}
}

// whyGroupStops is empty unless a group's writes wait for a manager. It takes what Config.Group has returned.
func whyGroupStops(ctx context.Context, group *Service, opening error, state *ledger.State, key identity.Key) string {
	present, _ := state.Era(key)
	switch {
	case state.EraLeaked(key):
		return "a revoked device may hold the present keys, so nothing is written"
	case errors.Is(opening, era.ErrLackingOfGroup):
		return "this device lacks the present keys"
	case opening != nil, group.confirmedEra.Load() == int64(present):
		return ""
	}
	ctx, cancel := context.WithTimeout(ctx, sampleWait)
	defer cancel()
	waiting, err := group.cfg.Unconfirmed(ctx)
	if len(waiting) > 0 {
		return "the keys have changed, and nothing is written to " + plural(len(waiting), "shared bucket") + " until the guests are confirmed"
	}
	if err == nil {
		group.confirmedEra.Store(int64(present))
	}
	return ""
}

// glanceAtGroups looks at the buckets of each group that the member manages, as recently as at their own.
func (s *Service) glanceAtGroups(ctx context.Context, state *ledger.State, data Freshness) {
	if s.cfg.Group == nil {
		return
	}
	me, _ := state.Owner(s.cfg.Endpoint.Self())
	var glances sync.WaitGroup
	for _, g := range state.ManagedBy(me) {
		glances.Go(func() {
			if group, err := s.cfg.Group(g.Key); err == nil && !g.Expelled {
				group.glanceIfDue(ctx, state, data)
			}
		})
	}
	glances.Wait()
}
