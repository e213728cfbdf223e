package status

import (
	"fmt"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
)

// quotaNotice is the percentage of the quota from which a member is warned.
const quotaNotice = 80

// charge is about what hosts count for an object: each of its blocks in whole disk pages.
func charge(size int64) int64 {
	const plainBlock = 1 << 20
	total := size / plainBlock * store.Footprint(block.MaxSize)
	if rest := int(size % plainBlock); rest > 0 {
		total += store.Footprint(rest)
	}
	return total
}

// room compares the member's use with the quota.
func (d *Data) room() Answer {
	percent := int64(100 * float64(d.Used) / float64(max(d.Quota, 1)))
	text := fmt.Sprintf("You use %s of %s (%d%%).", size(d.Used), size(d.Quota), percent)
	const remedy = " Deleting objects makes room within a minute."
	switch {
	case percent >= 100:
		return Answer{Trouble, text + " Your quota is full, so uploads are refused." + remedy}
	case percent >= quotaNotice:
		return Answer{Notice, text + " Your quota is nearly full." + remedy}
	}
	return Answer{Good, text}
}
