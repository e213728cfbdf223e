package sorted

import (
	"context"
	"errors"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/index/snapshot"
)

const (
	// A scan that goes on fetches at most growth times as many pages each time, up to maxBatch bytes.
	growth   = 4
	maxBatch = 512 << 10
	// entriesPerLeaf is on the low side, so that a first fetch is often enough.
	entriesPerLeaf = 36
)

// Plan tells a scan what it will be asked, so that it can fetch many pages in one call. It changes no result.
type Plan struct {
	Entries   int  // about how many
	FromStart bool // they are among the first
	// Skips, if set, reports whether the names from first up to limit will probably not be asked for. An empty
	// limit means no end.
	Skips func(first, limit string) bool
}

// Scan walks the entries of several runs in order. It holds a few pages of each.
type Scan struct {
	cursors           []*cursor // youngest first
	planned, returned int       // entries
}

// Scan starts a walk of runs, which are given oldest first.
func (ps *Pages) Scan(runs []Run, plan Plan) *Scan {
	total := 0
	for _, run := range runs {
		total += run.Count
	}
	s := &Scan{planned: plan.Entries}
	for _, run := range slices.Backward(runs) {
		c := ps.cursor(run)
		c.skips = plan.Skips
		c.eager = plan.FromStart && run.height == 1
		c.batch[0] += int(float64(plan.Entries) * float64(run.Count) / float64(total) / entriesPerLeaf)
		s.cursors = append(s.cursors, c)
	}
	return s
}

func (ps *Pages) cursor(run Run) *cursor {
	c := &cursor{pages: ps, height: run.height, batch: [...]int{1, 1, 1}, mostBytes: maxBatch}
	c.known[run.height] = []bounded{{ref: run.root}}
	return c
}

// Cover adds entries, in order, that hide those of the runs.
func (s *Scan) Cover(entries []Entry) {
	s.cursors = slices.Insert(s.cursors, 0, &cursor{leaves: []leaf{{entries: entries}}})
}

// Next returns the first entry, which may be a deletion, whose name is from or later. from never goes back.
func (s *Scan) Next(ctx context.Context, from string) (first Entry, found bool, err error) {
	var waiting []*cursor
	for _, c := range s.cursors {
		if !c.advance(from) {
			waiting = append(waiting, c)
		}
	}
	if len(waiting) > 0 {
		group, ctx := errgroup.WithContext(ctx)
		for _, c := range waiting {
			if left := s.planned - s.returned; s.returned > 0 && left >= 0 { // the rest will take leaves at the rate so far
				c.batch[0] = min(c.batch[0], 2+c.loaded*left/s.returned)
			}
			group.Go(func() error { return c.load(ctx) })
		}
		if err := group.Wait(); err != nil {
			return Entry{}, false, err
		}
	}
	for _, c := range s.cursors {
		if entries := c.leaves[0].entries; len(entries) > 0 && (!found || entries[0].Name < first.Name) {
			first, found = entries[0], true
		}
	}
	s.returned++
	return first, found, nil
}

// Peek returns the youngest entry of a name that is in the cached pages, if any. It fetches nothing.
func (ps *Pages) Peek(runs []Run, name string) Entry {
	offline := &Pages{
		Bucket: ps.Bucket, Cache: ps.Cache,
		Fetch: func(context.Context, []snapshot.Span, func([]byte) bool) error { return errNotCached },
	}
	for _, c := range offline.Scan(runs, Plan{}).cursors {
		c.from = name
		if c.load(context.Background()) == nil && len(c.leaves[0].entries) > 0 && c.leaves[0].entries[0].Name == name {
			return c.leaves[0].entries[0]
		}
	}
	return Entry{}
}

var errNotCached = errors.New("the page is not cached")

// bounded is a page that holds the names from its First up to limit. An empty limit means no end.
type bounded struct {
	ref
	limit string
}

func (b bounded) endsBy(name string) bool { return b.limit != "" && b.limit <= name }

type leaf struct {
	bounded
	entries []Entry
}

// cursor is a position in one run.
type cursor struct {
	pages     *Pages
	skips     func(first, limit string) bool
	eager     bool // its first leaves are yet to be fetched with its root
	height    int
	from      string
	loaded    int // leaves so far
	mostBytes int // in one fetch
	// These are in order, and have gaps where pages were skipped.
	leaves []leaf
	known  [maxHeight + 1][]bounded // by height
	batch  [maxHeight + 1]int       // how many pages of each height to fetch next
}

// advance moves to a name, and reports whether leaves[0] now starts with the run's next entry or is its end.
func (c *cursor) advance(from string) bool {
	c.from = max(c.from, from)
	for ; len(c.leaves) > 0 && c.leaves[0].First <= c.from; c.leaves = c.leaves[1:] {
		l := &c.leaves[0]
		if len(l.entries) > 0 && l.entries[0].Name < c.from {
			l.entries = l.entries[sort.Search(len(l.entries), func(i int) bool { return l.entries[i].Name >= c.from }):]
		}
		if len(l.entries) > 0 || l.limit == "" {
			return true
		}
		c.from = max(c.from, l.limit)
	}
	return false
}

func (c *cursor) load(ctx context.Context) error {
	if c.eager {
		c.eager = false
		if err := c.pages.readAhead(ctx, c.known[1][0].ref, c.batch[0]); err != nil {
			return err
		}
	}
	for !c.advance(c.from) {
		refs, pages, err := c.fetch(ctx, 0)
		if err != nil {
			return err
		}
		c.leaves, c.loaded = make([]leaf, len(pages)), c.loaded+len(pages)
		for i, p := range pages {
			entries, err := p.entries()
			if n := len(entries); err != nil || n > 0 && (entries[0].Name < refs[i].First ||
				refs[i].endsBy(entries[n-1].Name)) {
				return ErrDamaged
			}
			c.leaves[i] = leaf{refs[i], entries}
		}
	}
	return nil
}

// fetch reads the page of a height that covers c.from, and some of those that follow.
func (c *cursor) fetch(ctx context.Context, height int) ([]bounded, []page, error) {
	known := c.known[height]
	known = known[sort.Search(len(known), func(i int) bool { return !known[i].endsBy(c.from) }):]
	if len(known) == 0 || known[0].First > c.from {
		parents, pages, err := c.fetch(ctx, height+1) // the root covers every name, so this ends there
		if err != nil {
			return nil, nil, err
		}
		c.known[height] = nil
		for i, p := range pages {
			children, err := p.children(parents[i])
			if err != nil {
				return nil, nil, err
			}
			c.known[height] = append(c.known[height], children...)
		}
		return c.fetch(ctx, height)
	}
	chosen, refs, size := known[:1:1], []ref{known[0].ref}, int(known[0].Span.Length)
	for _, b := range known[1:] {
		if len(chosen) >= c.batch[height] || size+int(b.Span.Length) > c.mostBytes {
			break
		}
		if c.skips == nil || !c.skips(b.First, b.limit) {
			chosen, refs, size = append(chosen, b), append(refs, b.ref), size+int(b.Span.Length)
		}
	}
	c.batch[height] = min(c.batch[height]*growth, maxBatch)
	pages, err := c.pages.read(ctx, refs)
	return chosen, pages, err
}

// children divides a parent's names among its children, leaving none out.
func (p page) children(parent bounded) ([]bounded, error) {
	if len(p.Children) == 0 {
		return nil, ErrDamaged
	}
	children := make([]bounded, len(p.Children))
	for i, stored := range p.Children {
		children[i] = bounded{ref: stored.in(parent.Span.Pack), limit: parent.limit}
		if i == 0 {
			children[i].First = parent.First
		} else if children[i-1].limit = stored.First; stored.First <= children[i-1].First ||
			parent.endsBy(stored.First) {
			return nil, ErrDamaged
		}
	}
	return children, nil
}
