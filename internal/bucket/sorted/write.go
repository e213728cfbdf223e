package sorted

import (
	"context"
	"slices"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/snapshot"
)

// Source returns the first entry whose name is from or later, as Scan.Next does.
type Source func(ctx context.Context, from string) (Entry, bool, error)

// Write makes a set of one run, which holds the live entries of a source.
func (ps *Pages) Write(ctx context.Context, source Source) (Set, error) {
	run, err := ps.writeRun(ctx, source, true)
	return Set{runs: run.unlessEmpty()}, err
}

func (ps *Pages) writeRun(ctx context.Context, source Source, oldest bool) (Run, error) {
	var d draft
	for done := false; !done; {
		var err error
		if done, err = ps.extend(ctx, &d, source, oldest); err != nil {
			return Run{}, err
		}
	}
	return d.run, nil
}

// draft is a run that has been written as far as a name. It can be stored, and another gateway can carry it on.
type draft struct {
	run  Run
	last string
}

// extend adds one pack to a draft, and reports whether the source has ended. The oldest run has nothing to
// hide, so it needs no deletions.
func (ps *Pages) extend(ctx context.Context, d *draft, source Source, oldest bool) (done bool, err error) {
	w := &packWriter{Pages: ps}
	var (
		leaves []storedRef
		leaf   page
		first  string
		size   int
		last   = d.last
		count  = d.run.Count
	)
	for from := last + "\x00"; !done && w.err == nil && len(w.pack) < packSize; {
		e, found, err := source(ctx, from)
		if err != nil {
			return false, err
		}
		from, done = e.Name+"\x00", !found
		if found && (len(e.Value) > 0 || !oldest) {
			shared := commonLength(last, e.Name)
			if size == 0 {
				first, shared = e.Name[:shared+1], 0
			}
			leaf.Entries = append(leaf.Entries, storedEntry{
				Shared: uint16(shared), Rest: e.Name[shared:], Value: e.Value,
			})
			size, last, count = size+len(e.Name)-shared+len(e.Value)+entryOverhead, e.Name, count+1
		}
		if size >= leafSize || done && size > 0 {
			leaves = append(leaves, w.add(first, leaf).stored())
			leaf, size = page{}, 0
		}
	}
	if len(leaves) == 0 {
		return done, w.err
	}
	run := Run{Count: count, root: leaves[0].in(snapshot.Hash{})}
	if len(leaves) > 1 || !done || d.run.Count > 0 {
		run.root, run.height = w.add(run.root.First, page{Children: leaves}), 1
	}
	if d.run.Count > 0 {
		earlier, err := ps.sections(ctx, d.run)
		if err != nil {
			return false, err
		}
		run.root, run.height = w.add("", page{Children: append(earlier, run.root.stored())}), maxHeight
	}
	if w.err != nil {
		return false, w.err
	}
	run.root.First, run.root.Span.Pack = "", snapshot.HashOf(w.pack)
	run.packs = append(slices.Clone(d.run.packs), run.root.Span.Pack)
	*d = draft{run: run, last: last}
	return done, ps.Store(ctx, w.pack)
}

// entryOverhead is what an entry's encoding adds to its bytes.
const entryOverhead = 6

// sections returns the pages of an unfinished run that name leaves.
func (ps *Pages) sections(ctx context.Context, run Run) (sections []storedRef, err error) {
	if run.height < maxHeight {
		return []storedRef{run.root.stored()}, nil
	}
	root, err := ps.read(ctx, []ref{run.root})
	if err != nil {
		return nil, err
	}
	for _, child := range root[0].Children {
		sections = append(sections, child.in(run.root.Span.Pack).stored())
	}
	return sections, nil
}

func commonLength(a, b string) (n int) {
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}

type packWriter struct {
	*Pages
	pack []byte
	err  error
}

// add seals a page into the pack. It also caches the page, which the next step is likely to read.
func (w *packWriter) add(first string, p page) ref {
	plain := codec.Marshal(p)
	hash := snapshot.HashOf(plain)
	sealed, err := w.Keys.Seal(w.KeyID, place(hash), plain)
	if err != nil {
		w.err = err
	}
	r := ref{First: first, Hash: hash, Span: snapshot.Span{Offset: uint32(len(w.pack)), Length: uint32(len(sealed))}}
	w.pack = append(w.pack, sealed...)
	w.Cache.add(cacheKey{w.Bucket, hash}, plain)
	return r
}
