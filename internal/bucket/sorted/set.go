package sorted

import (
	"context"
	"slices"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/snapshot"
)

const (
	// Runs are merged while the older has at most ratio times the entries of the younger ones. A higher ratio gives
	// readers fewer runs, and has writers rewrite each entry more often.
	ratio = 3
	// quickMerge is the most entries that are merged at once. Larger merges go a pack at a time.
	quickMerge = 512
	// maxRuns is far more than honest writers leave.
	maxRuns = 200
)

// Run is a sorted tree of pages.
type Run struct {
	Count  int // of entries
	root   ref
	height int
	packs  []snapshot.Hash
}

func (r Run) unlessEmpty() []Run {
	if r.Count == 0 {
		return nil
	}
	return []Run{r}
}

// merge is the making of one run out of runs[first:end].
type merge struct {
	first, end int
	draft
}

// Set is a bucket's names. It is a value: changes return a new one. The zero value is empty.
type Set struct {
	runs   []Run   // oldest first
	merges []merge // under way, in the same order; no run is in two
}

// Runs returns the runs, oldest first.
func (s Set) Runs() []Run { return s.runs }

// Merging reports whether Advance has work to do.
func (s Set) Merging() bool { return len(s.merges) > 0 }

// Add puts entries, which are in order, in a set. It does little more work than that, and leaves larger merges to
// Advance.
func (ps *Pages) Add(ctx context.Context, s Set, entries []Entry) (Set, error) {
	if len(entries) == 0 {
		return s, nil
	}
	s.runs, s.merges = slices.Clone(s.runs), slices.Clone(s.merges)
	first := s.mergeable(len(s.runs), len(entries), quickMerge)
	scan := ps.Scan(s.runs[first:], Plan{Entries: quickMerge})
	scan.Cover(entries)
	run, err := ps.writeRun(ctx, scan.Next, first == 0)
	if err != nil {
		return s, err
	}
	s.runs = append(s.runs[:first], run.unlessEmpty()...)
	s.planMerge()
	return s, nil
}

// Progress is one pack of a merge.
type Progress struct {
	runs []Run  // that are being merged
	from string // the last name before it
	draft
	done bool
}

// Advance takes the youngest merge of a set one pack further. The set must be Merging, and its packs be on the seats.
func (ps *Pages) Advance(ctx context.Context, s Set) (p Progress, err error) {
	m := s.merges[len(s.merges)-1]
	p = Progress{runs: s.runs[m.first:m.end], from: m.last, draft: m.draft}
	scan := ps.Scan(p.runs, Plan{Entries: packSize / leafSize * entriesPerLeaf})
	p.done, err = ps.extend(ctx, &p.draft, scan.Next, m.first == 0)
	return p, err
}

// With applies progress to the set that it was made on, or to one that has been added to since. Any gateway can carry
// the result on. It leaves any other set as it is.
func (s Set) With(p Progress) Set {
	sameRun := func(a, b Run) bool { return a.root == b.root }
	i := slices.IndexFunc(s.merges, func(m merge) bool {
		return m.last == p.from && slices.EqualFunc(s.runs[m.first:m.end], p.runs, sameRun)
	})
	if i < 0 {
		return s
	}
	s.runs, s.merges = slices.Clone(s.runs), slices.Clone(s.merges)
	s.merges[i].draft = p.draft
	if !p.done {
		return s
	}
	before := len(s.runs)
	s.runs = slices.Replace(s.runs, s.merges[i].first, s.merges[i].end, p.run.unlessEmpty()...)
	s.merges = slices.Delete(s.merges, i, i+1)
	for younger := i; younger < len(s.merges); younger++ {
		s.merges[younger].first -= before - len(s.runs)
		s.merges[younger].end -= before - len(s.runs)
	}
	s.planMerge()
	return s
}

// mergeable returns the first of the runs before end that should be merged with count younger entries.
func (s Set) mergeable(end, count, most int) (first int) {
	busy := 0
	if s.Merging() {
		busy = s.merges[len(s.merges)-1].end
	}
	for first = end; first > busy && s.runs[first-1].Count <= ratio*count &&
		count+s.runs[first-1].Count <= most; first-- {
		count += s.runs[first-1].Count
	}
	return first
}

// planMerge starts a merge if some run is too small beside the younger ones, as can happen anywhere
// once a long merge has ended.
func (s *Set) planMerge() {
	const unlimited = 1 << 30
	for end := len(s.runs); end > 1; end-- {
		if first := s.mergeable(end-1, s.runs[end-1].Count, unlimited); first < end-1 {
			s.merges = append(s.merges, merge{first: first, end: end})
			return
		}
	}
}

type storedSet struct {
	Runs   []storedRun   `cbor:"1,keyasint,omitempty"`
	Merges []storedMerge `cbor:"2,keyasint,omitempty"`
}

// storedRun leaves its packs to the snapshot's head, which lists them for the seats. The root is in the last.
type storedRun struct {
	_      struct{} `cbor:",toarray"`
	Count  uint32
	Height uint8
	Packs  uint16
	Root   storedRef
}

type storedMerge struct {
	_          struct{} `cbor:",toarray"`
	First, End uint16
	Run        storedRun
	Last       string
}

// Encode returns what must be sealed, and the packs that must be kept.
func (s Set) Encode() (plain []byte, packs []snapshot.Hash) {
	store := func(r Run) storedRun {
		packs, r.root.Span.Pack = append(packs, r.packs...), snapshot.Hash{}
		return storedRun{
			Count: uint32(r.Count), Height: uint8(r.height), Packs: uint16(len(r.packs)), Root: r.root.stored(),
		}
	}
	var stored storedSet
	for _, m := range s.merges {
		stored.Merges = append(stored.Merges, storedMerge{
			First: uint16(m.first), End: uint16(m.end), Run: store(m.run), Last: m.last,
		})
	}
	for _, r := range s.runs {
		stored.Runs = append(stored.Runs, store(r))
	}
	return codec.Marshal(stored), packs
}

// Decode reverses Encode.
func Decode(plain []byte, packs []snapshot.Hash) (s Set, err error) {
	var stored storedSet
	if codec.UnmarshalShort(plain, &stored) != nil || len(stored.Runs) > maxRuns {
		return Set{}, ErrDamaged
	}
	load := func(r storedRun) Run {
		n := int(r.Packs)
		if n > len(packs) || r.Height > maxHeight || (n == 0) != (r.Count == 0) || r.Count > 1<<28 {
			err = ErrDamaged
		}
		if n == 0 || err != nil {
			return Run{}
		}
		r.Root.First = ""
		run := Run{Count: int(r.Count), height: int(r.Height), root: r.Root.in(packs[n-1]), packs: packs[:n:n]}
		packs = packs[n:]
		return run
	}
	busy := 0
	for _, m := range stored.Merges {
		if int(m.First) < busy || m.End <= m.First || int(m.End) > len(stored.Runs) {
			return Set{}, ErrDamaged
		}
		busy = int(m.End)
		s.merges = append(s.merges, merge{first: int(m.First), end: busy, draft: draft{run: load(m.Run), last: m.Last}})
	}
	for _, r := range stored.Runs {
		s.runs = append(s.runs, load(r))
		if r.Count == 0 {
			err = ErrDamaged
		}
	}
	return s, err
}
