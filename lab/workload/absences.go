package workload

import (
	"math"
	"slices"
	"time"
)

// forever ends an absence that nothing has ended.
const forever = time.Duration(math.MaxInt64)

// nap is a time during which a device is asleep or gone.
type nap struct{ from, to time.Duration }

// Absences has the naps of each device.
type Absences map[int][]nap

// note takes a device's comings and goings in their order.
func (a Absences) note(device int, at time.Duration, goes bool) {
	naps := a[device]
	away := len(naps) > 0 && naps[len(naps)-1].to == forever
	switch {
	case goes && !away:
		a[device] = append(naps, nap{at, forever})
	case !goes && away:
		naps[len(naps)-1].to = at
	}
}

// Ever reports whether a device is away at some time in a span.
func (a Absences) Ever(device int, from, to time.Duration) bool {
	return slices.ContainsFunc(a[device], func(n nap) bool { return n.from <= to && from <= n.to })
}

// Throughout reports whether a device is away for the whole of a span.
func (a Absences) Throughout(device int, from, to time.Duration) bool {
	return slices.ContainsFunc(a[device], func(n nap) bool { return n.from <= from && to <= n.to })
}
