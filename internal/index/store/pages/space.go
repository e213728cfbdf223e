package pages

import (
	"iter"
	"maps"
	"math/bits"
)

// run is some pages in a row.
type run struct{ first, count uint64 }

// run is where a page lies, with those that continue it.
func (h Header) run(p page) run {
	return run{first: number(order.Uint64(p)), count: uint64(len(p)) / h.pageSize}
}

const wordBits = 64

// bitmap is a set of page numbers.
type bitmap struct {
	words  []uint64
	count  uint64
	lowest int // no earlier word has a bit set
}

func (b *bitmap) has(n uint64) bool {
	return n/wordBits < uint64(len(b.words)) && b.words[n/wordBits]&(1<<(n%wordBits)) != 0
}

func (b *bitmap) add(r run) {
	for n := r.first; n < r.first+r.count; n++ {
		for n/wordBits >= uint64(len(b.words)) {
			b.words = append(b.words, 0)
		}
		if !b.has(n) {
			b.words[n/wordBits] |= 1 << (n % wordBits)
			b.count++
		}
	}
	b.lowest = min(b.lowest, int(r.first/wordBits))
}

func (b *bitmap) remove(r run) {
	for n := r.first; n < r.first+r.count; n++ {
		if b.has(n) {
			b.words[n/wordBits] &^= 1 << (n % wordBits)
			b.count--
		}
	}
}

// word returns the bits of the pages from i*wordBits on.
func (b *bitmap) word(i int) uint64 {
	if i >= len(b.words) {
		return 0
	}
	return b.words[i]
}

// inUse counts the pages that are not in the set, in so many words from one on.
func (b *bitmap) inUse(first, words int) (pages uint64) {
	for i := first; i < first+words; i++ {
		pages += uint64(bits.OnesCount64(^b.word(i)))
	}
	return pages
}

// inRuns counts the pages that fill whole groups of so many words.
func (b *bitmap) inRuns(words int) (pages uint64) {
	for i := 0; i < len(b.words); i += words {
		if b.inUse(i, words) == 0 {
			pages += uint64(words) * wordBits
		}
	}
	return pages
}

// find looks for the lowest run of so many pages, none of which is in except. So that it can go word by word, a run
// lies within one word, or begins with one.
func (b *bitmap) find(count uint64, except *bitmap) (r run, found bool) {
	for b.lowest < len(b.words) && b.words[b.lowest] == 0 {
		b.lowest++
	}
	whole := uint64(0) // words in a row
	for i := b.lowest; i < len(b.words); i++ {
		starts := b.words[i] &^ except.word(i)
		for n := uint64(1); n < min(count, wordBits) && starts != 0; n++ {
			starts &= starts >> 1
		}
		switch {
		case starts == 0:
			whole = 0
		case count <= wordBits:
			return run{uint64(i*wordBits + bits.TrailingZeros64(starts)), count}, true
		case (whole+1)*wordBits >= count:
			return run{(uint64(i) - whole) * wordBits, count}, true
		default:
			whole++
		}
	}
	return run{}, false
}

// runs lists the set in order.
func (b *bitmap) runs() iter.Seq[run] {
	return func(yield func(run) bool) {
		var r run
		for i, word := range b.words {
			for ; word != 0; word &= word - 1 {
				n := uint64(i*wordBits + bits.TrailingZeros64(word))
				if r.count > 0 && n == r.first+r.count {
					r.count++
					continue
				}
				if r.count > 0 && !yield(r) {
					return
				}
				r = run{n, 1}
			}
		}
		if r.count > 0 {
			yield(r)
		}
	}
}

// space is the pages that hold nothing of the last commit.
type space struct {
	free  bitmap // those that the next commit may write
	taken []run  // from free, by a commit that has not been shown

	roomy     bool   // the disk lets the file grow
	vacating  bitmap // the pages that a sweep is clearing, which commits leave alone if they can
	shrinking bool   // those are the end of the file

	// A page that a commit frees stays pinned while anybody reads a commit that had it. It is listed under the last of those.
	pinned map[uint64][]pin
	born   map[uint64]uint64 // the commit that wrote each page, if a reader is older than that
	oldest uint64            // the commit of the oldest reader, when born was last pruned
}

type pin struct {
	run
	born uint64
}

func newSpace() space { return space{pinned: map[uint64][]pin{}, born: map[uint64]uint64{}} }

// take removes a run from the free pages, until the next release, or for good if show comes first.
func (s *space) take(r run) {
	s.free.remove(r)
	s.taken = append(s.taken, r)
}

// show notes what a commit has written and freed.
func (s *space) show(commit uint64, written, freed []run) {
	s.taken = nil
	for _, r := range freed {
		s.pinned[commit-1] = append(s.pinned[commit-1], pin{r, s.born[r.first]})
		delete(s.born, r.first)
	}
	for _, r := range written {
		s.born[r.first] = commit
	}
}

// release frees what a failed commit took, and what no reader can reach. A reader holds only the pages of its own
// commit, so however long it takes, the file grows by no more than those.
func (s *space) release(shown uint64, readers map[uint64]int) {
	for _, r := range s.taken {
		s.free.add(r)
	}
	s.taken = nil
	for commit, pins := range s.pinned {
		if readers[commit] > 0 {
			continue
		}
		delete(s.pinned, commit)
		earlier, found := readerBefore(commit, readers)
		for _, p := range pins {
			if found && p.born <= earlier {
				s.pinned[earlier] = append(s.pinned[earlier], p)
			} else {
				s.free.add(p.run)
			}
		}
	}
	oldest := shown
	for commit := range readers {
		oldest = min(oldest, commit)
	}
	if oldest != s.oldest {
		s.oldest = oldest
		maps.DeleteFunc(s.born, func(_, born uint64) bool { return born <= oldest })
	}
}

// readerBefore finds the latest commit before this one that somebody reads.
func readerBefore(commit uint64, readers map[uint64]int) (latest uint64, found bool) {
	for read := range readers {
		if read < commit {
			latest, found = max(latest, read), true
		}
	}
	return latest, found
}
