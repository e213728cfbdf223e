package status

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/mesh/identity"
)

// Visit is a keeper whose laptops need somebody to come.
type Visit struct {
	Keeper  string   `json:"keeper"`
	Deputy  string   `json:"deputy,omitempty"`
	Level   Level    `json:"level"`
	Reasons []string `json:"reasons"` // the titles of what the keeper has been told
}

// listVisits judges all laptops as their keepers' devices do. The most urgent come first.
func (s *Service) listVisits(state *ledger.State, homes []Home, heard map[identity.Key]reply) []Visit {
	byKeeper := map[identity.Key][]ledger.Enrolled{}
	all := inService(state.Devices())
	for _, laptop := range all {
		byKeeper[laptop.Member] = append(byKeeper[laptop.Member], laptop)
	}
	visits := []Visit{}
	k := s.newKeeper(state, all, homes, heard)
	for member, laptops := range byKeeper {
		k.needs = new(Needs)
		k.judge(laptops)
		visit := Visit{Keeper: state.Name(member), Level: Notice}
		if deputy := state.DeputyOf(member); !deputy.IsZero() {
			visit.Deputy = state.Name(deputy)
		}
		for _, need := range k.needs.List {
			visit.Reasons = append(visit.Reasons, need.Title)
			if need.Level == Trouble {
				visit.Level = Trouble
			}
		}
		if len(visit.Reasons) > 0 {
			visits = append(visits, visit)
		}
	}
	slices.SortFunc(visits, func(a, b Visit) int {
		return cmp.Or(b.Level.Rank()-a.Level.Rank(), cmp.Compare(a.Keeper, b.Keeper))
	})
	return visits
}

// visitsRow is what `keyroute status` says of them.
func visitsRow(visits []Visit) []string {
	const named = 5
	var keepers []string
	for _, visit := range visits[:min(len(visits), named)] {
		keepers = append(keepers, visit.Keeper)
	}
	if len(visits) > named {
		keepers = append(keepers, fmt.Sprintf("and %d more", len(visits)-named))
	}
	return []string{"Needs a visit", Printable(strings.Join(keepers, ", ")) + ". Laptops, on the page, says why."}
}
