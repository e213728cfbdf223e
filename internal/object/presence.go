package object

import "context"

// Presence says whether the blocks of an object exist. An object has that of its worst block.
type Presence int

// From the best to the worst.
const (
	Whole   Presence = iota
	Asleep           // most laptops that should have some block did not answer
	Astray           // most of them lack it, and some laptop did not answer
	Missing          // every laptop that is not gone has said that it lacks some block
)

// Seeker looks for the blocks of objects, and returns the presence of each.
type Seeker func(ctx context.Context, objects []Object) ([]Presence, error)
