package api

import (
	"slices"
	"strings"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

// Person is a member, or a former one.
type Person struct {
	Key  identity.Key `json:"key"`
	Name string       `json:"name"`
	// Label is the name and the start of the key. Show it wherever it matters who is meant: anyone may choose any name.
	Label string `json:"label"`
}

func (p Person) String() string { return p.Label }

func byLabel(a, b Person) int { return strings.Compare(a.Label, b.Label) }

func (d *desk) person(key identity.Key) Person {
	member, _ := d.state.Member(key)
	return Person{Key: key, Name: member.Name, Label: d.memberName(key)}
}

// Device is a member's own device, or a donated laptop.
type Device struct {
	Key      identity.Key `json:"key"`
	Name     string       `json:"name"`
	Laptop   bool         `json:"laptop"`             // it was donated
	Capacity int64        `json:"capacity,omitempty"` // the bytes that a laptop gives
}

func deviceOf(e ledger.Enrolled) Device {
	return Device{Key: e.Key, Name: e.Name, Laptop: e.IsHost(), Capacity: e.Capacity}
}

// Motion is something that members vote for.
type Motion struct {
	ID      string         `json:"id"`
	Kind    statement.Kind `json:"kind"`
	Subject identity.Key   `json:"subject,omitzero"`  // the member whom it is about
	Text    string         `json:"text"`              // what it does, as it would follow "to"
	Caution string         `json:"caution,omitempty"` // what a voter must know besides
}

// ShortID is as much of the ID as people type.
func (m Motion) ShortID() string { return m.ID[:len(roster.Hash{}.Short())] }

func (d *desk) motion(m *statement.Motion) Motion {
	return Motion{ID: m.ID().String(), Kind: m.Kind, Subject: m.Subject, Text: d.state.Describe(m), Caution: d.caution(m)}
}

// Standing is how a motion stands. ledger.Standing explains the counts.
type Standing struct {
	Motion
	Open      bool `json:"open"` // it has votes, and is not settled; otherwise the counts are zero
	InForce   bool `json:"in_force"`
	Carried   bool `json:"carried"`
	Overruled bool `json:"overruled"`
	ByMandate bool `json:"by_mandate,omitempty"` // so only its volunteers' votes count

	Votes          int `json:"votes"`
	Threshold      int `json:"threshold"`
	Wanting        int `json:"wanting"`
	Keepers        int `json:"keepers"`
	Homes          int `json:"homes"`
	HomesNeeded    int `json:"homes_needed"`
	SeniorsInstead int `json:"seniors_instead"`

	// Voters and Objectors name the first few.
	Voters    []string `json:"voters,omitempty"`
	Objectors []string `json:"objectors,omitempty"`
	// Yours is "for" or "against", if this device's member has voted.
	Yours string `json:"yours,omitempty"`
}

// standing describes m. o is its entry among the open motions, or zero if it has none.
func (d *desk) standing(m *statement.Motion, o ledger.Standing) Standing {
	threshold := d.state.Threshold()
	if m.ByMandate {
		threshold = d.state.VolunteersNeeded()
	}
	return Standing{
		Motion: d.motion(m), Open: o.Motion != nil, InForce: d.state.InForce(m.ID()),
		Carried: o.Carried, Overruled: o.Overruled, ByMandate: m.ByMandate,
		Votes: o.Votes, Threshold: threshold, Wanting: o.Wanting, Keepers: o.Keepers,
		Homes: o.Homes, HomesNeeded: o.HomesNeeded, SeniorsInstead: o.SeniorsInstead,
		Voters: d.names(o.Voters), Objectors: d.names(o.Objectors), Yours: d.ownStance(o),
	}
}

func (d *desk) ownStance(o ledger.Standing) string {
	me, _ := d.state.Owner(d.self.Key())
	switch {
	case slices.Contains(o.Voters, me):
		return "for"
	case slices.Contains(o.Objectors, me):
		return "against"
	}
	return ""
}

func (d *desk) names(members []identity.Key) (names []string) {
	for _, key := range members[:min(len(members), 2*d.state.Threshold())] {
		m, _ := d.state.Member(key)
		names = append(names, m.Name)
	}
	return names
}
