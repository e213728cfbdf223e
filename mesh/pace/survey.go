package pace

import (
	"slices"
	"time"
)

const (
	// surveyed is how many peers in a row must show a slower line than the estimate. One may have a slow line of its own.
	surveyed = 4
	// slowerBy is the part of the estimate that they must all stay under. Jitter explains less.
	slowerBy = 0.85
)

// survey finds a slow uplink from short transfers, which end before any queue is heard of. The packets of a train
// leave together, and arrive spread out by the narrowest line on their way. What many peers have in common is the uplink.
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
	fastest := 0.0
	for _, to := range *s {
		fastest = max(fastest, to.rate())
	}
	if len(*s) < surveyed || fastest > slowerBy*line {
		return line
	}
	*s = nil
	return max(fastest, leastRate)
}
