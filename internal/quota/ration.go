package quota

import "time"

// A backup program must write before it can restore or delete: a lock first, and then an index and a few
// packs. So a member whose quota is full may still write a little. Each class of size has a ration of its own,
// or the backup that filled the quota would go on to use up the room for its own locks.
var classes = [Classes]struct {
	largest int64
	refill  time.Duration
}{{20 << 20, time.Hour}, {1 << 20, time.Hour}, {64 << 10, time.Hour}, {lockSize, time.Minute}}

const (
	// Classes is how many classes of size there are.
	Classes = 4
	// lockSize is more than a backup program's lock takes.
	lockSize = 2 << 10
	// A class's ration is one rationShare of the member's part of the quota, within these bounds.
	rationShare, leastRation, mostRation = 25, 64 << 10, 64 << 20
	// rationSteps bounds a member who keeps writing: each smaller class stops that many rations further on.
	rationSteps = 2
)

// Ration is what a member may still write in one class of size.
type Ration struct {
	Class  int
	Bytes  float64
	Refill time.Duration
}

// ration is for uploads of total bytes, or nil. taken is what the member has here, less its overdraft.
func ration(total int64, part, taken float64) *Ration {
	bytes := min(max(part/rationShare, leastRation), mostRation)
	class := Classes - 1
	for class >= 0 && total > classes[class].largest {
		class--
	}
	ceiling := part + float64(rationSteps*(class+1))*bytes
	if class == Classes-1 {
		ceiling += part // third copies can take a host past the others' ceilings, and a lock must still fit
	}
	if class < 0 || taken > ceiling {
		return nil
	}
	return &Ration{Class: class, Bytes: bytes, Refill: classes[class].refill}
}
