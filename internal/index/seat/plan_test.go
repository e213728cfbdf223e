package seat

import (
	"slices"
	"testing"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// Every kind of quorum, at every size, overlaps the others as the spin models assume.
func TestQuorumsOverlap(t *testing.T) {
	for n := Fewest; n <= RestartVoters; n++ {
		var c Config
		for i := range n {
			c.Seats = append(c.Seats, Seat{Key: identity.Key{byte(i)}, Boot: 1})
		}
		// fewest is the smallest quorum of voters in that run, of which so many are blank.
		fewest := func(boot Boot, blank int) int {
			var voters []Voter
			for i, s := range c.Seats {
				if voters = append(voters, Voter{Seat: Seat{Key: s.Key, Boot: boot}, Blank: i < blank}); c.Quorum(voters) != nil {
					return len(voters)
				}
			}
			return n + 1
		}
		live, disks := fewest(1, 0), fewest(2, 0)
		if 2*live <= n || disks+c.Majority()-n < 2 || n%2 == 1 && 2*disks-n < 3 {
			t.Errorf("%d seats end with %d live ones or %d disks", n, live, disks)
		}
		for blank := 1; blank <= n; blank++ {
			if got := fewest(1, blank); got <= n && got-blank < c.Majority() {
				t.Errorf("%d seats end with %d, though %d have rotted", n, got, blank)
			}
		}
	}
}

func TestAParkedEpochServesNothingAndKeepsItsDigest(t *testing.T) {
	self, sum := Seat{Key: identity.Key{1}, Boot: 7}, record.Sum{Count: 3, Weight: 1 << 40, Hi: 1<<63 + 5, Lo: 9}
	old := Config{Epoch: 4, Generation: 2, Seats: []Seat{self, {Key: identity.Key{2}, Boot: 1}}}
	parked := old.Park(old.Keys(), sum, 0)
	state, _ := State{Config: old}.Learn([]Seat{self}, record.Sum{}, Config{}, Chain{{Config: parked, Ballot: Ballot{Round: 1}}})
	if old.Parked() || !parked.Carries(sum) || state.Readable(self) || state.Source(self, record.Sum{}) || !state.Source(self, sum) {
		t.Errorf("%+v", state)
	}
	if parked.Same(old.Park(old.Keys(), record.Sum{}, 0)) {
		t.Error("two digests make one epoch")
	}
	parked.Generation++
	if _, ok := (State{Config: old}).Accept(Proposal{Link: Link{Config: parked, Ballot: Ballot{Round: 1}}}); ok {
		t.Error("parking may begin a generation")
	}
}

// Were it to wait for a loss that nobody can replace, the last few seats might all go at once.
func TestALateLossParksEvenIfAnotherHostCouldTakeTheSeat(t *testing.T) {
	seats := func(keys ...byte) (all []Seat) {
		for _, key := range keys {
			all = append(all, Seat{Key: identity.Key{key}, Boot: 1})
		}
		return all
	}
	p := Planner{Scene: Scene{Homes: 15, Awake: 0.2}, Old: Config{Epoch: 9, Seats: seats(1, 2, 3, 4, 5, 6)}}
	if !p.Parks(seats(1, 2, 3, 4, 5, 7), false) {
		t.Error("it goes on with six homes")
	}
	if p.Old.Seats = seats(1, 2, 3, 4, 5); p.Parks(seats(1, 2, 3, 4, 5, 6), false) {
		t.Error("it parks though a host has woken")
	}
}

// lineOf has a large cooperative's first 40 homes awake, of which so many sit.
func lineOf(sitting int) (Planner, Reports) {
	p, reports := Planner{Scene: Scene{Homes: 220, Awake: 1}, Old: Config{Epoch: 9}, Records: 1}, Reports{}
	for i := range 40 {
		key := identity.Key{byte(i)}
		if i < sitting {
			p.Old.Seats = append(p.Old.Seats, Seat{Key: key, Boot: 1})
		}
		p.Candidates = append(p.Candidates, Candidate{Key: key, Home: i, Benched: i < p.ReplicaSet()})
		reports[key] = Report{Boot: 1}
	}
	return p, reports
}

func TestAtNightSeatsThatNeverSleepLeadAndAreLeftAMajority(t *testing.T) {
	for owls, want := range map[int]int{3: reserveSeats, 4: 7, 5: 7, 13: 13} {
		p, reports := lineOf(19)
		for i := range p.ReplicaSet() {
			if i >= 19-owls && i < 19 {
				p.Candidates[i].Habit = roster.UpEveryNight
			} else {
				delete(reports, p.Candidates[i].Key)
			}
		}
		planned := p.Plan(reports)
		if len(planned) != want || !slices.Equal(planned[:owls], p.Old.Seats[19-owls:]) {
			t.Errorf("with %d that never sleep: %v", owls, planned)
		}
		if p.Old.Seats = planned; p.Improves(p.Plan(reports)) {
			t.Errorf("with %d that never sleep, the seats move again", owls)
		}
	}
}

func TestHostsThatLackTheRecordsStandByAndAreNotSeated(t *testing.T) {
	p, reports := lineOf(7)
	for i := 7; i < 40; i++ {
		p.Candidates[i].Lacks = i != 19 && i != 20
	}
	planned := p.Plan(reports)
	if len(planned) != 9 || planned[8].Key != p.Candidates[20].Key {
		t.Errorf("planned %v", planned)
	}
	if standbys := p.Standbys(planned, reports); len(standbys) != 14 {
		t.Errorf("%d stand by", len(standbys))
	}
}

func TestHavingTheRecordsDoesNotLetAFarHostJumpTheLine(t *testing.T) {
	p, reports := lineOf(7)
	for i := 7; i < 39; i++ {
		p.Candidates[i].Lacks = true
	}
	if planned := p.Plan(reports); !slices.Equal(planned, p.Old.Seats) {
		t.Errorf("planned %v", planned)
	}
}

func TestAWideEpochHasAnOddNumberOfSeats(t *testing.T) {
	for awake, want := range map[int]int{19: 19, 18: 17, 17: 17, 12: 11} {
		p, reports := lineOf(19)
		for _, c := range p.Candidates[awake:] {
			delete(reports, c.Key)
		}
		planned := p.Plan(reports)
		if !slices.Equal(planned, p.Old.Seats[:want]) {
			t.Errorf("with %d awake: %v", awake, planned)
		}
		p.Old.Seats = planned
		if p.Improves(p.Plan(reports)) {
			t.Errorf("with %d awake, the seats move again", awake)
		}
		night := p
		night.Awake = 0.5
		if len(night.Plan(reports)) != awake {
			t.Errorf("with %d awake at night, one is left out", awake)
		}
		p.Pressed = true
		if len(p.Plan(reports)) != awake {
			t.Errorf("with %d awake, a change that has failed before still leaves one out", awake)
		}
	}
}

func TestAStrictEpochHasAnEvenNumberOfSeats(t *testing.T) {
	for _, c := range []struct{ awake, owls, want int }{{26, 0, 24}, {23, 0, 22}, {13, 0, 12}, {24, 12, 24}, {14, 7, 12}, {15, 7, 12}, {16, 7, 16}} {
		p, reports := lineOf(24)
		p.Strict, p.Old.Strict = true, true
		for i, candidate := range p.Candidates {
			if i >= c.awake {
				delete(reports, candidate.Key)
			} else if i < c.owls {
				p.Candidates[i].Habit = roster.UpEveryNight
			}
		}
		planned := p.Plan(reports)
		if !slices.Equal(planned, p.Old.Seats[:c.want]) {
			t.Errorf("%+v: %d seats", c, len(planned))
		}
		if p.Old.Seats = planned; p.Improves(p.Plan(reports)) {
			t.Errorf("%+v: the seats move again", c)
		}
	}
}

// Only three and five seats cannot have both.
func TestMajoritiesShareTwoSeatsAndOutlastTheLossOfAQuarter(t *testing.T) {
	for n := Fewest; n <= MostSeats; n++ {
		c := Config{Strict: true, Seats: make([]Seat, n)}
		quarter := (n + 3) / 4
		if shared := 2*c.Majority() - n; shared < 2 != c.Narrow() || n-c.Majority() < quarter {
			t.Errorf("%d seats have a majority of %d", n, c.Majority())
		}
		if possible := 2*(n-quarter)-n >= 2; possible == c.Narrow() {
			t.Errorf("%d seats could have both: %v", n, possible)
		}
	}
}
