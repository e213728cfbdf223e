package statement

import (
	"time"

	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// MaxAnnouncements is how often a laptop may change what it announces, as every node must fold each change.
	MaxAnnouncements = 1024
	// LongestGeneration keeps multiples of a generation far from overflow.
	LongestGeneration = 365 * 24 * time.Hour
)

// Program is what a laptop says of the program that it runs.
type Program struct {
	Supports   level.Level   `cbor:"1,keyasint"`
	Generation time.Duration `cbor:"2,keyasint"` // by its settings
}

// Announcement is a laptop's latest word on its program. The highest sequence number counts.
type Announcement struct {
	Sequence uint16  `cbor:"1,keyasint"`
	Program  Program `cbor:"2,keyasint"`
}

// NewAnnouncement signs what a laptop runs.
func NewAnnouncement(cooperative roster.Hash, laptop identity.Secret, a Announcement) Statement {
	return newSigned(cooperative, laptop, Act{Announcement: &a})
}

func (a *Announcement) valid() bool {
	numbered := a.Sequence >= 1 && a.Sequence <= MaxAnnouncements
	timed := a.Program.Generation > 0 && a.Program.Generation <= LongestGeneration
	return numbered && timed && a.Program.Supports >= level.First
}
