package api

import (
	"context"

	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/mesh/identity"
)

// ListMembers lists the members and the open motions. Whoever shares a bucket picks from it.
var ListMembers = question("/v1/members", control.Files, admitted((*desk).listMembers))

// Cooperative is who is in it, and what they are deciding.
type Cooperative struct {
	Name      string `json:"name"` // the start of its charter's hash
	Threshold int    `json:"threshold"`
	Quota     int64  `json:"quota"`
	// QuotaOfAll is what the quota becomes once the keepers of most homes have accepted the newcomers.
	QuotaOfAll int64      `json:"quota_of_all"`
	Members    []Member   `json:"members"`
	Motions    []Standing `json:"motions"`
	Mandate    *Mandate   `json:"mandate,omitempty"`
	// Final says that laptops in two homes have seen the last settlement.
	Final bool `json:"final"`
}

// Member is one line of the list.
type Member struct {
	Person
	Standing  string  `json:"standing"` // such as "new", "senior member" or "left"
	You       bool    `json:"you"`
	KeepsHome bool    `json:"keeps_home"`
	Laptops   int     `json:"laptops"`
	Gives     int64   `json:"gives"` // bytes, on all those laptops
	Deputy    *Person `json:"deputy,omitempty"`
}

func (d *desk) listMembers(context.Context, None) (Cooperative, error) {
	s := d.state
	c := Cooperative{
		Name: s.Cooperative().Short(), Threshold: s.Threshold(),
		Quota: s.Quota(), QuotaOfAll: s.QuotaOfAll(), Final: s.Final(), Mandate: d.mandate(),
	}
	laptops := map[identity.Key]int{}
	given := map[identity.Key]int64{}
	for _, host := range s.Hosts() {
		laptops[host.Member]++
		given[host.Member] += host.Capacity
	}
	hadDevice := map[identity.Key]bool{}
	for _, e := range s.Devices() {
		hadDevice[e.Member] = true
	}
	me, _ := s.Owner(d.self.Key())
	for _, m := range s.Members() {
		if m.Expelled && !m.Established && !hadDevice[m.Key] {
			continue // their admission never came to anything
		}
		c.Members = append(c.Members, Member{
			Person: d.person(m.Key), Standing: standingOf(m), You: m.Key == me,
			KeepsHome: !m.Expelled && len(s.HomesOf(m.Key)) > 0, Laptops: laptops[m.Key], Gives: given[m.Key],
			Deputy: d.deputyOf(m.Key),
		})
	}
	for _, o := range s.Open() {
		if !o.Motion.RidesOnVote() {
			c.Motions = append(c.Motions, d.standing(o.Motion, o))
		}
	}
	return c, nil
}

func standingOf(m ledger.Member) string {
	switch {
	case m.Left:
		return "left"
	case m.Lapsed:
		return "not admitted"
	case m.Expelled:
		return "expelled"
	case !m.Established:
		return "new"
	case m.Senior:
		return "senior member"
	}
	return "member"
}
