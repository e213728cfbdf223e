package pace

import (
	"slices"
	"time"
)

const (
	// surveyed is how many peers in a row must show a slower line than the estimate. One may have a slow line of its
	// own.
	surveyed = 4
	// slowerBy is the part of the estimate that they must all stay under, even if each was timed too long by jitter.
	slowerBy = 0.85
	jitter   = 3 * time.Millisecond
)

// survey finds a slow uplink from short transfers, which end before any queue is heard of. The packets of a train
// leave together, and arrive spread out by the narrowest line on their way. What many peers have in common is the
// uplink.
type survey []spreadTo

type spreadTo struct {
	flow  *Flow
	bytes int
	took  time.Duration
}

func (s spreadTo) rate() float64 { return WireShare * float64(s.bytes) / s.took.Seconds() }

// add takes a train's spread, and returns the line's rate, which is lower than before if the survey shows that.
func (s *survey) add(flow *Flow, bytes int, took time.Duration, line float64) float64 {
	if bytes < minTrain/2 {
		return line
	}
	i := slices.IndexFunc(*s, func(to spreadTo) bool { return to.flow == flow })
	if i < 0 {
		*s = append(slices.Delete(*s, 0, max(len(*s)+1-surveyed, 0)), spreadTo{flow: flow})
		i = len(*s) - 1
	}
	(*s)[i].bytes += bytes
	(*s)[i].took += took
	fastest, sure := 0.0, len(*s) == surveyed
	for _, to := range *s {
		fastest = max(fastest, to.rate())
		sure = sure && timeFor(to.bytes, slowerBy*line/WireShare) < to.took-jitter
	}
	if !sure {
		return line
	}
	*s = nil
	return max(fastest, leastRate)
}
