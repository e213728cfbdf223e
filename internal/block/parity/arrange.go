package parity

import (
	"bytes"
	"cmp"
	"slices"

	"keyroute.example/keyroute/internal/block"
)

const (
	// A stripe has a row for every two parts. Short parts are filled up with zeros, so it has fewer if its rows would
	// take more than mostPadded of its parts' bytes.
	mostPadded = 0.7
	// Stripes with fewer rows than the rest get more, if all rows together then take at most mostSpent.
	mostSpent = 0.6
)

// Borrow picks the stripes to take apart and arrange anew with some loose blocks, in at most so many rows.
// Those are the partners that the loose blocks need, and the stripes that were made when partners were few. The
// latter go only if that gains them half a row on average, so that no block is moved again and again.
func Borrow(loose []Part, stripes []Stripe, rows int) []int {
	borrowed := partners(loose, stripes)
	pool := slices.Clone(loose)
	taken := map[int]bool{}
	for _, i := range borrowed {
		pool = append(pool, stripes[i].Parts...)
		taken[i] = true
	}
	var weak []int
	var weakParts []Part
	var before int64
	for i, s := range stripes {
		if s.Rows < rows && !taken[i] {
			weak = append(weak, i)
			weakParts = append(weakParts, s.Parts...)
			before += cover(s)
		}
	}
	if len(weak) == 0 {
		return borrowed
	}
	before += cover(Arrange(pool, rows)...)
	after := cover(Arrange(slices.Concat(pool, weakParts), rows)...)
	if 2*(after-before) < sizeOf(weakParts) {
		return borrowed
	}
	return append(borrowed, weak...)
}

// cover counts each byte of some stripes' blocks once for each row that it has.
func cover(stripes ...Stripe) (sum int64) {
	for _, s := range stripes {
		sum += int64(s.Rows) * s.Bytes()
	}
	return sum
}

// partners picks the stripes to take apart so that loose blocks have enough partners from other volumes. A backup
// arrives in one volume, and would otherwise find every other block in a stripe already.
func partners(loose []Part, stripes []Stripe) []int {
	var ofWhole, ofTails []int
	for i, s := range stripes {
		if s.Longest() >= block.FullSize {
			ofWhole = append(ofWhole, i)
		} else {
			ofTails = append(ofTails, i)
		}
	}
	whole, tails := sortOut(loose)
	return append(borrow(whole, stripes, ofWhole), borrow(tails, stripes, ofTails)...)
}

// sortOut parts the whole blocks from the shorter ones with which uploads end. The two share no stripe.
func sortOut(parts []Part) (whole, tails []Part) {
	for _, part := range parts {
		if part.Size >= block.FullSize {
			whole = append(whole, part)
		} else {
			tails = append(tails, part)
		}
	}
	return whole, tails
}

// borrow picks among some of the stripes, the narrowest first.
func borrow(loose []Part, stripes []Stripe, order []int) (borrowed []int) {
	counts, total := countVolumes(loose), len(loose)
	largest := largestOf(counts)
	slices.SortStableFunc(order, func(a, b int) int { return len(stripes[a].Parts) - len(stripes[b].Parts) })
	for _, i := range order {
		if total >= Width*counts[largest] {
			break
		}
		crowds := func(part Part) bool { return counts[part.Ref.Volume] >= counts[largest] }
		if slices.ContainsFunc(stripes[i].Parts, crowds) {
			continue
		}
		for _, part := range stripes[i].Parts {
			counts[part.Ref.Volume]++
		}
		total += len(stripes[i].Parts)
		borrowed = append(borrowed, i)
	}
	if total < 2*counts[largest] { // it could not be covered even so
		return nil
	}
	return borrowed
}

func countVolumes(parts []Part) map[block.Volume]int {
	counts := map[block.Volume]int{}
	for _, part := range parts {
		counts[part.Ref.Volume]++
	}
	return counts
}

func largestOf(counts map[block.Volume]int) (largest block.Volume) {
	for v, n := range counts {
		if n > counts[largest] || n == counts[largest] && v < largest {
			largest = v
		}
	}
	return largest
}

// Arrange puts blocks into stripes of at most so many rows. It leaves out those for which it can afford no row.
func Arrange(parts []Part, rows int) []Stripe {
	whole, tails := sortOut(parts)
	// Tails of like sizes waste least, unless those of one size are mostly in one volume.
	ways := [][]Stripe{match(tails), deal(tails)}
	best := slices.MinFunc(ways, func(a, b []Stripe) int { return cmp.Compare(rowSizes(a), rowSizes(b)) })
	stripes := append(deal(whole), best...)
	giveRows(stripes, rows)
	return slices.DeleteFunc(stripes, func(s Stripe) bool { return s.Rows == 0 })
}

func rowSizes(stripes []Stripe) (bytes int64) {
	for _, s := range stripes {
		bytes += int64(s.RowSize())
	}
	return bytes
}

// deal lays the volumes end to end, and deals their blocks out to the stripes in turn. A volume then has the same
// partners for long runs. That matters, as a restore needs every one of its stripes.
func deal(parts []Part) []Stripe {
	counts := countVolumes(parts)
	slices.SortFunc(parts, func(a, b Part) int {
		return cmp.Or(counts[b.Ref.Volume]-counts[a.Ref.Volume], compareNames(a, b))
	})
	most := counts[largestOf(counts)]
	n := max(most, (len(parts)+Width-1)/Width) // no volume may come round to a stripe twice
	if 2*most > len(parts) && most < len(parts) {
		// This volume cannot have a partner for every block, and would only spread the others thin.
		return slices.Concat(deal(parts[:most]), deal(parts[most:]))
	}
	stripes := make([]Stripe, n)
	for i, part := range parts {
		stripes[i%n].Parts = append(stripes[i%n].Parts, part)
	}
	return stripes
}

// match puts blocks of like sizes together.
func match(parts []Part) (stripes []Stripe) {
	slices.SortFunc(parts, func(a, b Part) int { return cmp.Or(cmp.Compare(b.Size, a.Size), compareNames(a, b)) })
	next := map[block.Volume]int{} // the first stripe that each volume may still join
	for _, part := range parts {
		at := next[part.Ref.Volume]
		for at < len(stripes) && len(stripes[at].Parts) == Width {
			at++
		}
		if at == len(stripes) {
			stripes = append(stripes, Stripe{})
		}
		stripes[at].Parts = append(stripes[at].Parts, part)
		next[part.Ref.Volume] = at + 1
	}
	return stripes
}

func compareNames(a, b Part) int {
	x, y := a.Ref.ID, b.Ref.ID
	byVolume := cmp.Compare(a.Ref.Volume, b.Ref.Volume)
	return cmp.Or(byVolume, bytes.Compare(x.Upload[:], y.Upload[:]), cmp.Compare(x.Seq, y.Seq))
}

// giveRows decides how many rows each stripe has. A restore is only as likely as its weakest stripe, so a few
// narrow ones are brought up to the rest, and many are not helped at all.
func giveRows(stripes []Stripe, most int) {
	var left float64
	for i, s := range stripes {
		size, bytes := float64(s.RowSize()), float64(s.Bytes())
		stripes[i].Rows = min(most, len(s.Parts)/2, int(mostPadded*bytes/size))
		left += mostSpent*bytes - float64(stripes[i].Rows)*size
	}
	for rows := 1; rows <= most; rows++ {
		for _, s := range stripes {
			if s.Rows < rows {
				left -= float64(s.RowSize())
			}
		}
		if left < 0 {
			return
		}
		for i := range stripes {
			stripes[i].Rows = max(stripes[i].Rows, rows)
		}
	}
}
