package presence

import (
	"math"
	"slices"
	"testing"
)

// A host that has restarted knows no turn, and must still be able to answer whatever a liar has spread.
func TestEverySleepThatIsBelievedCanBeRefuted(t *testing.T) {
	others := table{}
	for _, turn := range []uint64{1<<24 - 1, 1<<25 - 1, 1<<63 + 1, math.MaxUint64} {
		others.merge(notice{Turn: turn})
		if believed := others.notices()[0]; believed.asleep() {
			answer := notice{Turn: believed.Turn + 1}
			if restarted := (table{}); !restarted.merge(answer) || !others.merge(answer) {
				t.Fatalf("a sleep at turn %d is for ever", believed.Turn)
			}
		}
	}
}

func TestAComparisonSendsOnlyThePartsThatDiffer(t *testing.T) {
	mine := table{}
	for host := range tag(800) {
		mine[host] = 2
	}
	theirs := mine.digests()
	if d := mine.difference(theirs, theirs); d.Parts != 0 || len(d.Notices) != 0 {
		t.Errorf("equal tables differ by %v", d)
	}
	news := notice{Host: 77, Turn: 3}
	mine.merge(news)
	if d := mine.difference(mine.digests(), theirs); len(d.Notices) != 800/parts || !slices.Contains(d.Notices, news) {
		t.Errorf("one change brought %v", d.Notices)
	}
}
