package pages

import "slices"

// space is the pages that hold nothing of the last commit.
type space struct {
	free    []uint64  // in order
	retired []retired // oldest first
}

// retired is what a commit freed, and readers of earlier commits may still need.
type retired struct {
	commit uint64
	pages  []uint64
}

// appendRun adds the numbers of so many pages, from the named one on.
func appendRun(numbers []uint64, name, pages uint64) []uint64 {
	for i := range pages {
		numbers = append(numbers, number(name)+i)
	}
	return numbers
}

// release frees what no reader of the oldest commit, or of a later one, can reach.
func (s *space) release(oldest uint64) {
	for ; len(s.retired) > 0 && s.retired[0].commit <= oldest; s.retired = s.retired[1:] {
		s.free = append(s.free, s.retired[0].pages...)
	}
	slices.Sort(s.free)
}

func (s *space) clone() space { return space{slices.Clone(s.free), slices.Clone(s.retired)} }

// take removes the first run of so many free pages.
func (s *space) take(pages int) (first uint64, found bool) {
	for i := 0; i+pages <= len(s.free); i++ {
		if first = s.free[i]; s.free[i+pages-1] == first+uint64(pages-1) {
			copy(s.free[pages:], s.free[:i])
			s.free = s.free[pages:]
			return first, true
		}
	}
	return 0, false
}

// all is what will be free at the next start.
func (s *space) all() []uint64 {
	all := slices.Clone(s.free)
	for _, r := range s.retired {
		all = append(all, r.pages...)
	}
	return all
}
