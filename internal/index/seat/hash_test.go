package seat

import (
	"testing"

	"keyroute.example/keyroute/internal/index/record"
)

func TestAProposerCannotLeaveTheHashOutOnceAnEpochHasOne(t *testing.T) {
	sum := record.SumOf(record.Key{}, record.Stamp{Counter: 1})
	old := config(4, 0, 1, 2)
	proposals := func(sum record.Sum) []Proposal {
		parked := old.Park(old.Keys(), sum, 0)
		if parked.ParkedSum() != sum {
			t.Errorf("%+v is parked as %+v", sum, parked.ParkedSum())
		}
		return []Proposal{NewProposal(config(5, 0, 1, 2), sum, nil), {Link: Link{Config: parked}, Sum: sum}}
	}
	for _, before := range []record.Sum{sum, sum.Checksum()} {
		old.Start = &before
		for _, next := range []record.Sum{sum, sum.Checksum(), {}} {
			for _, p := range proposals(next) {
				if _, taken := (State{Config: old}).Accept(p.at(Ballot{Round: 1})); taken != (next.Hashed() || !before.Hashed()) {
					t.Errorf("after %+v, %+v is taken: %v", before, next, taken)
				}
			}
		}
	}
}
