package seat

import (
	"fmt"
	"slices"
	"testing"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/mesh/identity"
)

// forkSearch tries every way in which one seat can propose two values under a few ballots. It shows the promises that suit
// it, makes up its own, and votes for everything.
type forkSearch struct {
	old     Config
	values  [2]Config
	hashes  [2][32]byte
	allow   func(Promises, Config, Config) bool
	decides int // votes
	seen    map[string]bool
}

const searchedBallots = 4

// forks reports whether both values can be decided from here on. honest has what each of the other seats has accepted.
func (f *forkSearch) forks(round uint64, honest Promises, decided [2]bool) bool {
	var seats []byte // sorted, as the honest seats are alike
	for _, p := range honest {
		seats = append(seats, byte(2*p.AcceptedAt.Round)+byte(slices.Index(f.hashes[:], p.Accepted)+1))
	}
	slices.Sort(seats)
	state := fmt.Sprint(round, string(seats), decided)
	if decided[0] && decided[1] || round > searchedBallots || f.seen[state] {
		return decided[0] && decided[1]
	}
	f.seen[state] = true
	var allowed []int
	for v := range f.values {
		if f.canShow(round, honest, f.values[v]) {
			allowed = append(allowed, v)
		}
	}
	var vote func(seat int, next Promises, votes [2]int) bool
	vote = func(seat int, next Promises, votes [2]int) bool {
		if seat == len(honest) {
			return f.forks(round+1, next, [2]bool{decided[0] || votes[0]+1 >= f.decides, decided[1] || votes[1]+1 >= f.decides})
		}
		for _, v := range allowed {
			more := votes
			more[v]++
			if vote(seat+1, append(next[:seat:seat], Promise{AcceptedAt: Ballot{Round: round}, Accepted: f.hashes[v]}), more) {
				return true
			}
		}
		return vote(seat+1, append(next[:seat:seat], honest[seat]), votes)
	}
	return vote(0, nil, [2]int{})
}

// canShow needs no search for a subset, as no promise counts against a value.
func (f *forkSearch) canShow(round uint64, honest Promises, value Config) bool {
	own := Promise{AcceptedAt: Ballot{Round: round}, Accepted: value.hash()}
	return f.allow(append(Promises{own}, honest...), f.old, value)
}

func TestALyingProposerHasOneValueDecidedAtMost(t *testing.T) {
	anything := func(Promises, Config, Config) bool { return true }
	for name, c := range map[string]struct {
		seats, decides int
		allow          func(Promises, Config, Config) bool
		forks          bool
	}{
		"with no proof":                      {5, 5, anything, true},
		"with one seat's word":               {5, 5, Promises.AllowByOneWord, true},
		"with two seats' word":               {5, 4, Promises.Allow, false},
		"among four":                         {4, 3, Promises.Allow, false},
		"among six":                          {6, 4, Promises.Allow, false},
		"if a bare majority of five decides": {5, 3, Promises.Allow, true},
	} {
		f := forkSearch{old: Config{Seats: make([]Seat, c.seats)}, allow: c.allow, decides: c.decides, seen: map[string]bool{}}
		f.values = [2]Config{{Epoch: 1, Age: 1}, {Epoch: 1, Age: 2}}
		f.hashes = [2][32]byte{f.values[0].hash(), f.values[1].hash()}
		if forks := f.forks(1, make(Promises, c.seats-1), [2]bool{}); forks != c.forks {
			t.Errorf("%s: a fork is found: %v", name, forks)
		}
		t.Log(name, len(f.seen), "states")
	}
}

func TestOnlyTruePromisesOfTheEpochCount(t *testing.T) {
	var cooperative [32]byte
	secret, stranger := identity.FromSeed([32]byte{1}), identity.FromSeed([32]byte{2})
	frozen := State{Config: Config{Epoch: 3, Seats: []Seat{{Key: secret.Key(), Boot: 1}}}, Promised: Ballot{Round: 1}}
	good := frozen.Promise(cooperative, secret, record.Sum{})
	altered, twin := good, frozen
	altered.Sum.Count++
	twin.Config.Age++
	for name, bad := range map[string]Promise{
		"repeated": good, "altered": altered, "a stranger's": frozen.Promise(cooperative, stranger, record.Sum{}),
		"of another branch": twin.Promise(cooperative, secret, record.Sum{}),
		"not frozen":        State{Config: frozen.Config}.Promise(cooperative, secret, record.Sum{}),
	} {
		if signed := (Promises{bad, good}).Signed(cooperative, frozen.Config); len(signed) != 1 || signed[0] != good {
			t.Errorf("one that is %s counts", name)
		}
	}
}

func TestAProposalWithoutHoldersKeepsItsOldEncoding(t *testing.T) {
	for _, holders := range []Promises{nil, {{Ballot: Ballot{Round: 1}}}} {
		var decoded Proposal
		data := codec.Marshal(Proposal{Holders: holders})
		if err := codec.Unmarshal(data, &decoded); err != nil || len(decoded.Holders) != len(holders) || data[0] == threeElements != (holders == nil) {
			t.Errorf("%x is read as %+v, %v", data, decoded, err)
		}
	}
}
