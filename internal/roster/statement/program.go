package statement

import (
	"time"

	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/release"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// Every node must fold each change of what a laptop announces. So a laptop has only so many, and some more with
	// each weekly settlement. That is more than any habit needs.
	firstAnnouncements, weeklyAnnouncements = 1024, 16
	// A turn has every host compare its volumes, so there are far fewer of those.
	firstTurns, weeklyTurns = 8, 1
	// LongestGeneration keeps multiples of a generation far from overflow.
	LongestGeneration = 365 * 24 * time.Hour
)

// Program is what a laptop says of the program that it runs.
type Program struct {
	Supports   level.Level   `cbor:"1,keyasint"`
	Generation time.Duration `cbor:"2,keyasint"` // by its settings
}

// Announcement is a laptop's latest word on its program and its nights.
type Announcement struct {
	Sequence uint16       `cbor:"1,keyasint"`
	Program  Program      `cbor:"2,keyasint"`
	Habit    roster.Habit `cbor:"3,keyasint,omitempty"`
	Turns    uint16       `cbor:"4,keyasint,omitempty"` // how often it has become steady, or stopped being so
	Upgrade  Upgrade      `cbor:"5,keyasint,omitzero"`
	// OwnPlace says that the laptop has begun to fill a new place, and inherits none that falls vacant later.
	OwnPlace bool `cbor:"6,keyasint,omitempty"`
	// AwayUntil is the Unix time at which its home is to be back from an absence.
	AwayUntil uint32 `cbor:"7,keyasint,omitempty"`
}

// Upgrade is how far a laptop is with a release that the members have chosen.
type Upgrade struct {
	To     release.Version `cbor:"1,keyasint"`           // which it runs, or has restarted for
	Proved bool            `cbor:"2,keyasint,omitempty"` // that has worked there for a day
}

// Steady is the value of roster.Device.Steady.
func (a Announcement) Steady() bool { return a.Turns%2 == 1 }

// Replaces reports whether a counts rather than old. Turns come first, so that no laptop can use one twice.
func (a Announcement) Replaces(old Announcement) bool {
	if a.Turns != old.Turns {
		return a.Turns > old.Turns
	}
	return a.Sequence > old.Sequence
}

// Allowed reports whether a laptop may have come so far after so many weekly settlements.
func (a Announcement) Allowed(weeks int) bool {
	return int(a.Sequence) <= firstAnnouncements+weeks*weeklyAnnouncements &&
		int(a.Turns) <= firstTurns+weeks*weeklyTurns
}

// NewAnnouncement signs what a laptop runs.
func NewAnnouncement(cooperative roster.Hash, laptop identity.Secret, a Announcement) Statement {
	return newSigned(cooperative, laptop, Act{Announcement: &a})
}

func (a Announcement) valid() bool {
	timed := a.Program.Generation > 0 && a.Program.Generation <= LongestGeneration
	return a.Sequence >= 1 && timed && a.Program.Supports >= level.First && a.Habit <= roster.UpEveryNight
}
