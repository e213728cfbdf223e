//go:build linux

package main

// One order of a key's writes must explain every read and listing.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"

	"github.com/anishathalye/porcupine"
)

// write is one possible change of a key, together with the reads that must have seen it.
type write struct {
	op          *Op
	start, end  float64
	id, content int64 // both zero for a deletion
	acked       bool
	deadline    float64 // of a failed write: when a write that began later had taken effect, or its 409 came
	replacedBy  *write

	// The write had taken effect by `by`, and was still current at `until`.
	by, until     float64
	byOp, untilOp *Op
	seen          bool
}

// read is one look at a key. A listing or a copy shows only the content, and a 404 shows neither.
type read struct {
	op          *Op
	id, content int64
}

func (w *write) explains(r read) bool {
	return (r.id == 0 || r.id == w.id) && (r.content == w.content || w.content == anyContent && r.content != 0)
}

func (w *write) attach(r read) {
	w.seen = true
	if r.op.End < w.by {
		w.by, w.byOp = r.op.End, r.op
	}
	if r.op.Start > w.until {
		w.until, w.untilOp = r.op.Start, r.op
	}
}

// addTry joins another try of a Complete to it. However often it is sent, it takes effect once, by its first success.
func (w *write) addTry(o *Op) {
	w.start = min(w.start, o.Start)
	switch {
	case o.ok() && (!w.acked || o.End < w.end):
		w.op, w.end, w.acked = o, o.End, true
	case !w.acked:
		w.end = max(w.end, o.End)
	}
}

type history struct {
	writes  []*write
	reads   []read
	refused map[int64]*Op
	unmet   []*Op // writes that were refused for their condition
}

// histories sorts a bucket's requests by key. A page of a listing is a read of every key that it covers.
func histories(v *Verdict, bucket string, ops []*Op) map[string]*history {
	keys := map[string]*history{}
	of := func(key string) *history {
		if keys[key] == nil {
			keys[key] = &history{writes: []*write{{start: -2, end: -1, acked: true}}, refused: map[int64]*Op{}}
		}
		return keys[key]
	}
	completes := map[[2]int64]*write{} // by number and content
	for _, o := range ops {
		if o.FromBucket == bucket && (o.ok() || o.Code == "NoSuchKey") {
			h := of(o.FromKey)
			h.reads = append(h.reads, read{o, 0, max(0, o.Content)})
		}
		if o.Bucket != bucket || o.Key == "" {
			continue
		}
		switch h := of(o.Key); {
		case isWrite(o) && !o.ok() && withoutEffect(o):
			h.refused[o.Write] = o
			if o.If != 0 && (o.Status == 412 || o.Code == "NoSuchKey") {
				h.unmet = append(h.unmet, o)
			}
		case isWrite(o):
			w := &write{op: o, start: o.Start, end: o.End, id: o.Write, content: o.Content, acked: o.ok()}
			if o.Kind == "COMPLETE" {
				same := [2]int64{o.Write, o.Content}
				if first := completes[same]; first != nil {
					first.addTry(o)
					continue
				}
				completes[same] = w
			}
			h.writes = append(h.writes, w)
			if o.ok() && o.If != 0 && o.If != ifPresent {
				h.reads = append(h.reads, read{o, 0, max(0, o.If)})
			}
		case isRead(o) && (o.ok() && o.Wrong == "" || o.Code == "NoSuchKey"):
			h.reads = append(h.reads, read{o, o.Write, o.Content})
		}
	}
	names := slices.Sorted(maps.Keys(keys))
	for _, o := range ops {
		if o.Page != nil && o.Wrong == "" {
			judgePage(v, o, names, keys)
		}
	}
	return keys
}

func judgePage(v *Verdict, o *Op, names []string, keys map[string]*history) {
	p := o.Page
	shown := 0
	possible := map[string]bool{}
	for _, key := range names[sort.SearchStrings(names, p.Prefix):] {
		if !strings.HasPrefix(key, p.Prefix) {
			break
		}
		entry, h := key, keys[key]
		i := strings.Index(key[len(p.Prefix):], p.Delimiter)
		if p.Delimiter != "" && i >= 0 {
			entry = key[:len(p.Prefix)+i+len(p.Delimiter)]
		}
		if p.Last != "" && entry > p.Last {
			break
		} else if entry <= p.After {
			continue
		}
		if entry != key && slices.Contains(p.Prefixes, entry) {
			possible[entry] = possible[entry] || h.mayExist(o)
		} else if h.reads = append(h.reads, read{o, 0, p.Objects[entry]}); p.Objects[entry] != 0 {
			shown++
		}
	}
	if shown != len(p.Objects) {
		v.fail("P20 a listing is right", "it shows a key that was never written, or is outside the page", o)
	}
	for _, prefix := range p.Prefixes {
		if !possible[prefix] {
			v.fail("P20 a listing is right", "it shows the prefix "+prefix+", under which all is deleted", o)
		}
	}
}

// mayExist says whether some write of the key began before o ended, and was not deleted before o began.
func (h *history) mayExist(o *Op) bool {
	deleted := -1.0
	for _, w := range h.writes {
		if w.acked && w.id == 0 && w.end < o.Start {
			deleted = max(deleted, w.start)
		}
	}
	return slices.ContainsFunc(
		h.writes,
		func(w *write) bool { return w.id != 0 && w.start < o.End && w.end >= deleted },
	)
}

// judgeKey looks for two writes of which each must come before the other. That is exact for reads that name their
// write.
// Any other read needs just one write that fits, and searchKey then tries them all together.
func judgeKey(v *Verdict, name string, h *history) bool {
	slices.SortStableFunc(h.writes, func(a, b *write) int { return cmp.Compare(a.start, b.start) })
	byID := map[int64][]*write{}
	byContent := map[int64][]*write{}
	for _, w := range h.writes {
		w.by, w.until, w.byOp, w.untilOp, w.deadline = never, w.start, w.op, w.op, never
		if w.acked {
			w.by = w.end
		} else if w.op.conflicted() {
			w.deadline = w.end
		}
		byID[w.id] = append(byID[w.id], w)
		byContent[w.content] = append(byContent[w.content], w)
	}
	var vague []read
	for _, r := range h.reads {
		ws := byID[r.id]
		switch {
		case r.id == 0 || len(ws) > 1:
			vague = append(vague, r)
		case len(ws) == 0 && h.refused[r.id] != nil:
			v.fail("P7 a refused write has no effect", name, h.refused[r.id], r.op)
			return false
		case len(ws) == 0 || !ws[0].explains(r) || ws[0].start > r.op.End:
			v.fail("P23 a read returns one version that was written", name, r.op)
			return false
		default:
			ws[0].attach(r)
		}
	}
	for _, w := range h.writes {
		for _, later := range h.writes {
			if w.acked {
				break
			} else if later.acked && later.start > w.end && later.by < w.deadline {
				w.deadline, w.replacedBy = later.by, later
			}
		}
		if w.until > w.deadline && w.op.conflicted() {
			v.fail("P67 a write is not current after its 409", name, w.op, w.untilOp)
			return false
		}
		if w.until > w.deadline {
			v.fail(
				"P6 a failed write never replaces a later, acknowledged one",
				name,
				w.op,
				w.replacedBy.op,
				w.untilOp,
			)
			return false
		}
	}
	rival := rivals(h.writes)
	for _, w := range h.writes {
		other := rival(w, w.by, w.until)
		if other != nil && (w.acked || w.seen) {
			v.fail(
				"P19 P22 reads see acknowledged writes, and never go back",
				name,
				distinct(w.op, w.byOp, w.untilOp, other.op, other.byOp, other.untilOp)...)
			return false
		}
	}
	for _, r := range vague {
		var latest, other *write
		fits := func(ws []*write) bool {
			begun := sort.Search(len(ws), func(i int) bool { return ws[i].start > r.op.End })
			for _, w := range slices.Backward(ws[:begun]) {
				if !w.explains(r) || r.op.Start > w.deadline {
					continue
				}
				found := rival(w, min(w.by, r.op.End), max(w.until, r.op.Start))
				if found == nil {
					return true
				} else if latest == nil {
					latest, other = w, found
				}
			}
			return false
		}
		if fits(byContent[r.content]) || fits(byContent[anyContent]) {
			continue
		}
		promise := "P19 P22 reads see acknowledged writes, and never go back"
		ops := []*Op{r.op}
		if r.op.Kind == "LIST" {
			promise = "P20 a listing is right"
		} else if r.content == 0 {
			promise = "P2 P24 a saved object is never a 404"
		}
		if latest != nil {
			ops = distinct(latest.op, other.op, other.byOp, other.untilOp, r.op)
		}
		v.fail(promise, fmt.Sprintf("%s is shown with content %d (0 is absent)", name, r.content), ops...)
		return false
	}
	return true
}

// rivals returns a function that finds another write which must come both before and after the given span.
func rivals(writes []*write) func(self *write, by, until float64) *write {
	sorted := slices.SortedFunc(slices.Values(writes), func(a, b *write) int { return cmp.Compare(a.by, b.by) })
	var longest [2]*write
	best := make([][2]*write, len(sorted)+1) // the two that were current latest, of the first so many
	for i, w := range sorted {
		if longest[0] == nil || w.until > longest[0].until {
			longest = [2]*write{w, longest[0]}
		} else if longest[1] == nil || w.until > longest[1].until {
			longest[1] = w
		}
		best[i+1] = longest
	}
	return func(self *write, by, until float64) *write {
		for _, w := range best[sort.Search(len(sorted), func(i int) bool { return sorted[i].by >= until })] {
			if w != nil && w != self && w.until > by {
				return w
			}
		}
		return nil
	}
}

// searchKey demands one order for all of a key's requests. So two 404s cannot each borrow the same deletion.
func searchKey(v *Verdict, name string, h *history) {
	if len(h.writes) < 3 {
		return
	}
	shown := map[int64]bool{}
	var ops []porcupine.Operation
	for _, r := range h.reads {
		shown[r.content] = shown[r.content] || r.id == 0
		shown[r.id] = true
		ops = append(ops, porcupine.Operation{Input: r, Call: nanos(r.op.Start), Return: nanos(r.op.End)})
	}
	for _, w := range h.writes[1:] {
		if w.acked {
			ops = append(ops, porcupine.Operation{Input: w, Call: nanos(w.start), Return: nanos(w.end)})
		} else if shown[w.id] || shown[w.content] || w.content == anyContent {
			// If it had no effect, it can stand just before the write that set its deadline, or last of all.
			ops = append(ops, porcupine.Operation{Input: w, Call: nanos(w.start), Return: nanos(w.deadline)})
		}
	}
	model := porcupine.Model{
		Init: func() any { return h.writes[0] },
		Step: func(state, input, _ any) (bool, any) {
			if w, ok := input.(*write); ok && w.id == 0 {
				return true, h.writes[0]
			} else if ok {
				return true, w
			}
			return state.(*write).explains(input.(read)), state
		},
	}
	switch porcupine.CheckOperationsTimeout(model, ops, searchTime) {
	case porcupine.Illegal:
		v.fail("P22 one order of the writes explains every reply", name)
	case porcupine.Unknown:
		v.count("keys on which the full search timed out", 1)
	default:
		v.count("keys searched in full", 1)
	}
}

// judgeFailedCopies demands that a copy which failed, and yet shows, has what some write gave its source.
func judgeFailedCopies(v *Verdict, ops []*Op) {
	type held struct {
		bucket, key string
		content     int64
	}
	given := map[held]bool{}
	copies := map[int64]*Op{}
	for _, o := range only(ops, isWrite) {
		given[held{o.Bucket, o.Key, o.Content}] = true
		if o.Kind == "COPY" && o.Content == anyContent {
			copies[o.Write] = o
		}
	}
	for _, read := range only(ops, func(o *Op) bool { return isRead(o) && o.ok() && copies[o.Write] != nil }) {
		o := copies[read.Write]
		if !given[held{o.FromBucket, o.FromKey, read.Content}] && !given[held{o.FromBucket, o.FromKey, anyContent}] {
			v.fail("P23 a copy has what its source had", "", o, read)
		}
	}
}

// judgeSelfCopies names a change of metadata that brought back contents which an acknowledged PUT had replaced.
func judgeSelfCopies(v *Verdict, ops []*Op) {
	puts := map[[2]string][]*Op{}
	seen := map[int64]*Op{}
	for _, o := range ops {
		name := [2]string{o.Bucket, o.Key}
		if o.Kind == "PUT" && o.ok() && strings.HasPrefix(o.Key, "meta/") {
			puts[name] = append(puts[name], o)
		} else if o.Kind == "GET" && o.ok() && strings.HasPrefix(o.Key, "meta/") {
			seen[o.Write] = o
		}
	}
	for _, o := range ops {
		if o.Kind != "COPY" || !o.ok() || o.Key != o.FromKey || !strings.HasPrefix(o.Key, "meta/") {
			continue
		}
		v.count("self-copies judged", 1)
		all := puts[[2]string{o.Bucket, o.Key}]
		read := seen[o.Write]
		i := slices.IndexFunc(all, func(p *Op) bool { return p.Content == o.Content })
		if i >= 0 && read != nil {
			j := slices.IndexFunc(all, func(p *Op) bool { return p.Start > all[i].End && p.End < read.Start })
			if j >= 0 {
				v.fail("P2 a change of metadata undoes no PUT", "", all[i], all[j], o, read)
			}
		}
	}
}
