package audit

import "testing"

func TestOnlyABlockWithTwoCopiesAndMoreMayWait(t *testing.T) {
	in := func(home int, spare bool) placed { return placed{Copy: Copy{Spare: spare}, home: home} }
	two := []placed{in(1, false), in(2, false)}
	s := sources{
		copies: placement{
			"bare": two, "one row": two, "two rows": two, "a spare": append(two[:2:2], in(3, true)),
			"a spare at home": append(two[:2:2], in(2, true)), "one copy": {in(1, false), in(3, true), in(4, true)},
		},
		stripes: map[string][]*stripe{"one row": {{bearers: []int{5}}}, "two rows": {{bearers: []int{5, 6}}}},
	}
	for id := range s.copies {
		if want := id == "two rows" || id == "a spare"; s.mayWait(id) != want {
			t.Errorf("a block with %s may wait: %t", id, !want)
		}
	}
}
