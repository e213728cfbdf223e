package seat

import (
	"errors"
	"slices"
	"testing"

	"keyroute.example/keyroute/mesh/identity"
)

// script says how many of five seats take each step, and what the first of them has accepted.
type script struct {
	probed, promised, seated, voted int
	accepted                        *Proposal
}

func (s script) play() (phases []Phase, value Proposal, err error) {
	old := Config{Epoch: 1}
	for i := range 5 {
		old.Seats = append(old.Seats, Seat{Key: identity.Key{byte(i + 1)}, Boot: Boot(i + 1)})
	}
	reports := Reports{}
	for _, held := range old.Seats[:s.probed] {
		reports[held.Key] = Report{Boot: held.Boot, Epoch: 1}
	}
	course := NewCourse(old, old.Seats[0])
	for err == nil && course.Phase != Ended {
		phases = append(phases, course.Phase)
		switch course.Phase {
		case Freezing:
			for i, held := range old.Seats[:s.promised] {
				report := Report{Boot: held.Boot, Epoch: 1, Promised: course.Change.Ballot()}
				if i == 0 {
					report.Accepted = s.accepted
				}
				course.Change.Promise(held.Key, report)
			}
		case Inheriting:
			course.Value = course.Change.Inheritable()[0]
		case Installing:
			course.Value.Link.Config = Config{Epoch: 2, Seats: old.Seats[:s.seated]}
		case Voting:
			for _, held := range old.Seats[:s.voted] {
				course.Change.Vote(Vote{Key: held.Key}, reports[held.Key])
			}
		default:
		}
		err = course.Step(reports)
	}
	return phases, course.Value, err
}

func TestACourseSkipsNothing(t *testing.T) {
	whole := []Phase{Probing, Hearing, Copying, Freezing, Merging, Installing, Proving, Voting, Announcing}
	earlier := &Proposal{Link: Link{Ballot: Ballot{Round: 1}, Config: Config{Epoch: 2, Generation: 7}}}
	for name, c := range map[string]struct {
		script
		phases []Phase
		err    error
	}{
		"a majority takes each step": {script{3, 3, 3, 3, nil}, whole, nil},
		"two answer the probe":       {script{2, 0, 0, 0, nil}, whole[:1], ErrNoQuorum},
		"two promise":                {script{5, 2, 0, 0, nil}, whole[:4], ErrNoQuorum},
		"one takes the records":      {script{5, 5, 1, 0, nil}, whole[:6], ErrNoSeats},
		"two vote":                   {script{5, 5, 5, 2, nil}, whole[:8], ErrNoQuorum},
		"a quorum is free":           {script{5, 4, 5, 3, earlier}, whole, nil},
		"no quorum is free":          {script{5, 3, 5, 3, earlier}, slices.Concat(whole[:4], []Phase{Inheriting}, whole[7:]), nil},
	} {
		phases, value, err := c.play()
		if !slices.Equal(phases, c.phases) || !errors.Is(err, c.err) {
			t.Errorf("%s: %v, %v", name, phases, err)
		}
		if inherits := slices.Contains(phases, Inheriting); inherits != (value.Link.Config.Generation == 7) {
			t.Errorf("%s: the value is %+v", name, value.Link.Config)
		}
	}
}
