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
	old    Config
	values [2]Config
	hashes [2][32]byte
	allow  func(Promises, Config, Config) bool
	// counts has voters go by RuleOutRivals too, with whatever the liar lets them know of it and of earlier ballots.
	counts  bool
	decides int // votes
	seen    map[string]bool
}

const searchedBallots = 4

// forks reports whether both values can be decided from here on. honest has what each of the other seats has accepted.
func (f *forkSearch) forks(round uint64, honest Promises, decided [2]bool, cleared [2]uint64) bool {
	var seats []byte // sorted, as the honest seats are alike
	for _, p := range honest {
		seats = append(seats, byte(2*p.AcceptedAt.Round)+byte(slices.Index(f.hashes[:], p.Accepted)+1))
	}
	slices.Sort(seats)
	state := fmt.Sprint(round, string(seats), decided, cleared)
	if decided[0] && decided[1] || round > searchedBallots || f.seen[state] {
		return decided[0] && decided[1]
	}
	f.seen[state] = true
	var allowed []int
	for v := range f.values {
		if f.canShow(round, honest, f.values[v]) {
			if allowed = append(allowed, v); f.counts {
				cleared[v] = round
			}
		} else if f.counts && f.canRuleOut(round, honest, f.values[v], cleared[v]) {
			allowed = append(allowed, v)
		}
	}
	var vote func(seat int, next Promises, votes [2]int) bool
	vote = func(seat int, next Promises, votes [2]int) bool {
		if seat == len(honest) {
			return f.forks(round+1, next, [2]bool{decided[0] || votes[0]+1 >= f.decides, decided[1] || votes[1]+1 >= f.decides}, cleared)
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

// canRuleOut tries each subset of the honest promises, with each claim of the liar's and with the liar shown up.
func (f *forkSearch) canRuleOut(round uint64, honest Promises, value Config, cleared uint64) bool {
	liar := identity.Key{1}
	for subset := range 1 << len(honest) {
		shown := Promises{{Key: liar}}
		for i, p := range honest {
			if subset>>i&1 == 1 {
				shown = append(shown, p)
			}
		}
		for _, claim := range []Promise{{Key: liar}, {Key: liar, AcceptedAt: Ballot{Round: round}, Accepted: value.hash()}} {
			shown[0] = claim
			since := Ballot{Round: cleared}
			if shown.RuleOutRivals(f.old, value, identity.Key{}, since) || shown.RuleOutRivals(f.old, value, liar, since) {
				return true
			}
		}
	}
	return false
}

func TestRivalsAreRuledOutOnlyIfNoneIsDecided(t *testing.T) {
	for _, seats := range []int{4, 6, 7} {
		old := Config{Strict: true, Seats: make([]Seat, seats)}
		f := forkSearch{old: old, allow: Promises.Allow, counts: true, decides: old.Majority(), seen: map[string]bool{}}
		f.values = [2]Config{{Epoch: 1, Age: 1}, {Epoch: 1, Age: 2}}
		f.hashes = [2][32]byte{f.values[0].hash(), f.values[1].hash()}
		if f.forks(1, make(Promises, seats-1), [2]bool{}, [2]uint64{}) {
			t.Errorf("among %d seats, a fork is found", seats)
		}
		t.Log(seats, "seats:", len(f.seen), "states")
	}
}

// Each seat has accepted nothing, or one of two values under one of two ballots. Two values under one ballot show the liar up.
func TestSomeValueIsAllowedOnceEveryHonestSeatIsHeard(t *testing.T) {
	values := []Config{{Epoch: 1, Age: 1}, {Epoch: 1, Age: 2}}
	for _, seats := range []int{4, 6} {
		old := Config{Strict: true, Seats: make([]Seat, seats)}
		var search func(honest Promises)
		search = func(honest Promises) {
			if len(honest) < seats-1 {
				search(append(slices.Clip(honest), Promise{}))
				for choice := range 4 {
					claim := Promise{AcceptedAt: Ballot{Round: uint64(1 + choice/2)}, Accepted: values[choice%2].hash()}
					search(append(slices.Clip(honest), claim))
				}
				return
			}
			var liar identity.Key
			var latest Promise
			for _, p := range honest {
				if slices.ContainsFunc(honest, func(q Promise) bool { return q.AcceptedAt == p.AcceptedAt && q.Accepted != p.Accepted }) {
					liar = identity.Key{1}
				}
				if p.AcceptedAt.Compare(latest.AcceptedAt) > 0 {
					latest = p
				}
			}
			isAllowed := func(value Config) bool {
				var cleared Ballot
				if value.hash() == latest.Accepted && liar.IsZero() { // its holders show that
					cleared = latest.AcceptedAt
				}
				return honest.RuleOutRivals(old, value, liar, cleared)
			}
			if !slices.ContainsFunc(values, isAllowed) {
				t.Fatalf("among %d seats, nothing is allowed after %+v", seats, honest)
			}
		}
		search(nil)
	}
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
		if forks := f.forks(1, make(Promises, c.seats-1), [2]bool{}, [2]uint64{}); forks != c.forks {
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
