package audit

import (
	"encoding/hex"
	"slices"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/lab/workload"
)

// Holders knows where objects were found, and when those devices were away. The zero value knows of no object.
type Holders struct {
	objects map[int]Object
	sources sources
	away    workload.Absences
}

// NewHolders counts spare and lent copies, and parity.
func NewHolders(p *workload.Plan, e Evidence, away workload.Absences) Holders {
	return Holders{e.Objects, findSources(p, e), away}
}

// Away reports whether some of an object's bytes had no copy awake at any time in a span.
func (h Holders) Away(key int, offset, length int64, from, to time.Duration) bool {
	object := h.objects[key]
	var stored, passed int64
	for _, b := range object.Blocks {
		stored += b.Size
	}
	// Encryption makes each block a little longer than the bytes in it. A block is needed if it has a byte of the
	// range for certain.
	const doubt = 1024
	plain := func(bytes int64) int64 { return int64(float64(bytes) / float64(stored) * float64(object.Size)) }
	unreadable := func(b Copy) bool {
		return !h.sources.readable(b.ID, func(device int) bool { return !h.away.Throughout(device, from, to) })
	}
	for rest := object.Blocks; len(rest) > 0; {
		first, n := plain(passed), 0
		for ; n < len(rest) && unitOf(rest[n].ID) == unitOf(rest[0].ID); n++ {
			passed += rest[n].Size
		}
		needed := length == object.Size || first+doubt < offset+length && offset+doubt < plain(passed)
		if needed && slices.ContainsFunc(rest[:n], unreadable) {
			return true
		}
		rest = rest[n:]
	}
	return false
}

// unitOf is the same for the slices of one stripe, of which a range of 256 KiB needs all. Any other block is by itself.
func unitOf(id string) string {
	var raw [block.RefSize]byte
	digits, err := hex.DecodeString(strings.ReplaceAll(id, "-", ""))
	if copy(raw[:], digits); err != nil || !block.DecodeRef(raw).ID.IsSlice() {
		return id
	}
	return block.Ref{ID: block.DecodeRef(raw).ID.Stripe()}.String()
}
