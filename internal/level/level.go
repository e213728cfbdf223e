// Package level numbers what a program can do, so that neighbouring releases work together.
//
// A cooperative has one level, in its roster, which only rises. A call or a stored format that a release adds belongs
// to a new level, and no node uses it until the cooperative has reached that. docs/keepers/upgrades.md has the rules.
package level

// Level is a set of calls and formats. Each includes all those below it.
type Level uint8

// The levels. A release that adds a call or a format adds a level here, and raises Supported.
const (
	// First is the level of a cooperative that was founded before there were levels.
	First Level = 1
	// Releases adds the call status.release.
	Releases Level = 2
	// Checks adds the checks that laptops can make only once nearly all of them do. docs/formats.md lists them.
	Checks Level = 3
	// Fourth adds the rules that bind every writer, and their formats. docs/formats.md lists them.
	Fourth Level = 4
)

// Supported is the highest level at which this program can take part.
const Supported = Fourth
