package seat

import (
	"errors"
	"slices"

	"keyroute.example/keyroute/internal/codec"
)

const (
	// recentRuns stay in a lineage in any case, as an epoch of which the host has not heard may name one.
	recentRuns = 4
	// maxRuns bounds what a liar's lineage can cost.
	maxRuns = 256
)

var errLongLineage = errors.New("the lineage has too many runs")

// Lineage lists earlier runs of a host, the latest first, of which its disk has lost nothing. A note in memory shows
// that. It is never changed in place.
type Lineage []Boot

// After is the lineage of the run that follows boot, whose own is l.
func (l Lineage) After(boot Boot) Lineage { return slices.Concat(Lineage{boot}, l) }

// Trim leaves out the older runs that are not needed.
func (l Lineage) Trim(needed func(Boot) bool) (kept Lineage) {
	for i, boot := range l {
		if len(kept) < maxRuns && (i < recentRuns || needed(boot)) {
			kept = append(kept, boot)
		}
	}
	return kept
}

// Has reports whether the run is listed.
func (l Lineage) Has(boot Boot) bool { return boot != 0 && slices.Contains(l, boot) }

// UnmarshalCBOR refuses a lineage that Trim would not have made.
func (l *Lineage) UnmarshalCBOR(data []byte) error {
	var runs []Boot
	if err := codec.UnmarshalShort(data, &runs); err != nil {
		return err
	} else if len(runs) > maxRuns {
		return errLongLineage
	}
	*l = runs
	return nil
}
