package read

import (
	"bytes"
	"iter"
	"slices"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/serve"
	"keyroute.example/keyroute/internal/block/stripe"
)

// mostChoices bounds the sets of rows that one attempt to decode tries. It is enough for any four of eight.
const mostChoices = 70

// decode works out the cores that have not come, and reports whether it could.
//
// Slices have been authenticated, but a row can be judged only by what it gives. One false row makes the result false,
// and nothing shows which it is. So the band then takes another, and tries each choice.
func (b *band) decode() bool {
	lacking := b.count(func(s *slice) bool { return !s.done() })
	have := block.Slices - lacking + len(b.rows)
	if have < block.Slices || have == b.triedAt {
		return false
	}
	b.triedAt = have
	var columns [block.Slices][]byte
	for i := range b.slices {
		if s := &b.slices[i]; s.done() {
			columns[i] = s.columns()
		}
	}
	tries := 0
	for some := range choices(b.rows, lacking) {
		rows := map[int][]byte{} // two of one number are too few
		for _, r := range some {
			rows[r.number] = r.data
		}
		tries++
		if solved := stripe.Decode(columns, rows); solved != nil && b.take(solved) {
			if tries > 1 {
				b.blame(solved)
			}
			b.cfg.Events.Count("from_rows")
			return true
		}
		if tries == mostChoices {
			break
		}
	}
	b.cfg.Events.Count("bad_rows")
	b.doubts++
	return false
}

// columns joins the runs of a slice that is done. It is never nil.
func (s *slice) columns() []byte {
	if s.before.data == nil && s.after.data == nil && s.core.data != nil {
		return s.core.data
	}
	return append([]byte{}, slices.Concat(s.before.data, s.core.data, s.after.data)...)
}

// take fills in the cores that have not come, if they are authentic.
func (b *band) take(solved [][]byte) bool {
	cores := map[int][]byte{}
	for i := range b.slices {
		if core := &b.slices[i].core; !core.done() {
			cores[i] = solved[i][core.from-b.from : core.to-b.from]
			if b.verify(i, core.from, cores[i]) != nil {
				return false
			}
		}
	}
	for i, data := range cores {
		core := &b.slices[i].core
		core.data = data
		if b.cache.Fits(len(data)) {
			b.cache.Add(b.sliceRead(i, core), data, b.use, 0)
		}
	}
	return true
}

// blame passes over the bearers of false rows for a while. It has them check those, so that rot is mended.
func (b *band) blame(solved [][]byte) {
	last := slices.MaxFunc(b.rows, func(x, y row) int { return x.number - y.number })
	truth := stripe.Encode(solved, last.number+1)
	for _, r := range b.rows {
		if !bytes.Equal(r.data, truth[r.number]) {
			b.cfg.Log.Warn("a host sent a false row", "row", b.Row(r.number), "source", r.bearer.Short())
			b.bearers.shun(r.bearer)
			serve.DoubtMethod.Notify(b.cfg.Endpoint, r.bearer, b.Row(r.number))
		}
	}
}

// choices yields each way to pick so many of the items.
func choices(items []row, many int) iter.Seq[[]row] {
	return func(yield func([]row) bool) {
		if many == 0 {
			yield(nil)
			return
		}
		for last := many - 1; last < len(items); last++ {
			for rest := range choices(items[:last], many-1) {
				if !yield(append(rest, items[last])) {
					return
				}
			}
		}
	}
}
