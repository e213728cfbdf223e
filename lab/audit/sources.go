package audit

import (
	"slices"
	"strings"

	"keyroute.example/keyroute/lab/workload"
)

// sources is every way in which each block can be read.
type sources struct {
	copies  placement
	stripes map[string][]*stripe // by each of their blocks
}

// stripe is some blocks, and the devices that have a row of their parity.
type stripe struct {
	blocks  []string
	bearers []int
}

func findSources(p *workload.Plan, e Evidence) sources {
	found := sources{copies: place(p, e), stripes: map[string][]*stripe{}}
	located := map[string]bool{}
	for _, object := range e.Objects {
		for _, b := range object.Blocks {
			located[b.ID] = true
		}
	}
	byName := map[string]*stripe{}
	for _, copies := range found.copies {
		row := copies[0] // a second copy of one row makes up for no further block
		name := strings.Join(row.Stripe, " ")
		if name == "" {
			continue
		}
		if byName[name] == nil {
			// An upload's last stripe may have fewer slices than a row names. Those are the last, and have no copy.
			last := len(row.Stripe)
			for last > 0 && len(found.copies[row.Stripe[last-1]]) == 0 && !located[row.Stripe[last-1]] {
				last--
			}
			byName[name] = &stripe{blocks: row.Stripe[:last]}
			for _, id := range row.Stripe {
				found.stripes[id] = append(found.stripes[id], byName[name])
			}
		}
		byName[name].bearers = append(byName[name].bearers, row.device)
	}
	return found
}

// readable reports whether a block has an awake copy, or a stripe with an awake row for each block that has none.
func (s sources) readable(id string, awake func(device int) bool) bool {
	copied := func(id string) bool {
		return slices.ContainsFunc(s.copies[id], func(c placed) bool { return awake(c.device) })
	}
	return copied(id) || slices.ContainsFunc(s.stripes[id], func(in *stripe) bool {
		return count(in.blocks, copied)+count(in.bearers, awake) >= len(in.blocks)
	})
}

func count[T any](items []T, counts func(T) bool) (n int) {
	for _, item := range items {
		if counts(item) {
			n++
		}
	}
	return n
}
