package seat

import (
	"encoding/hex"
	"math/bits"
	"slices"
	"testing"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/record"
)

func TestWhichDisksAreDoubted(t *testing.T) {
	named := Seat{Key: secrets[0].Key(), Boot: 1}
	restarted, held, other := Seat{Key: named.Key, Boot: 2}, record.Sum{Hi: 7}, record.Sum{Hi: 8}
	head, earlier := config(5, 0, 1, 2), config(5, 0, 1, 2)
	head.Start, earlier.Given = &held, []uint32{7}
	seated, standby := State{Config: config(4, 0, 1, 2)}, State{Config: config(4, 1, 2, 3)}
	once, twice := []Seat{named}, []Seat{named, restarted}
	for name, c := range map[string]struct {
		head            Config
		state           State
		runs            []Seat
		sum             record.Sum
		blank, diverged bool
	}{
		"the named run":                   {head, standby, once, held, false, false},
		"with other records":              {head, seated, once, other, false, true},
		"that share 64 bits":              {head, seated, once, record.Sum{Hi: 7, Lo: 1}, false, true},
		"in an epoch that names no start": {earlier, seated, once, held, false, true},
		"a seat that restarted":           {head, seated, twice, held, false, false},
		"a seat from before its copy":     {head, seated, twice, other, false, true},
		"a newcomer that restarted":       {head, standby, twice, held, false, false},
		"a newcomer from before its copy": {head, standby, twice, other, false, true},
		"an upgraded newcomer":            {earlier, standby, twice, held, false, false},
		"that is from before its copy":    {earlier, standby, twice, other, false, true},
		"an old disk told of both epochs": {head, State{Config: seated.Config, Late: true}, twice, other, false, true},
		"an old disk":                     {head, State{Config: config(3, 0, 1, 2)}, twice, held, true, false},
		"a disk that never knew that run": {head, seated, twice[1:], held, true, false},
	} {
		next, _ := c.state.Learn(c.runs, c.sum, trust.Founding, Chain{signed(c.head)})
		if next.Blank != c.blank || next.Diverged != c.diverged || next.Readable(named) && c.diverged {
			t.Errorf("%s: blank %v, diverged %v", name, next.Blank, next.Diverged)
		}
	}
}

// Every way for the disks of a quorum to be, with one at most gone back in time, and for a write to lie on them.
func TestSoundDisksHoldEveryWrite(t *testing.T) {
	const punctual, late, uneven, lateAndDiverged, absent, kinds = 0, 1, 2, 3, 4, 5
	cases := 0
	for n, shapes := 2, kinds*kinds; n <= emptySeats; n, shapes = n+1, shapes*kinds {
		c := config(1, []int{0, 1, 2, 3, 4, 5, 6}[:n]...)
		c.Start = &record.Sum{}
		for shape := range shapes {
			var kind []int
			var quorum []Seat
			reports := Reports{}
			for rest := shape; len(kind) < n; rest /= kinds {
				s, k := c.Seats[len(kind)], rest%kinds
				if kind = append(kind, k); k != absent {
					quorum = append(quorum, s)
					reports[s.Key] = Report{Boot: 2, Epoch: 1, Late: k == late || k == lateAndDiverged, Diverged: k >= uneven}
				}
			}
			if !slices.IsSorted(kind) || c.Quorum(reports.Voters(c)) == nil { // the order of seats means nothing
				continue
			}
			sound := c.Sound(quorum, reports)
			for old := -1; old < n; old++ {
				for write := range 1 << n { // the seats that took it; none stands for a write of an earlier epoch
					served, kept, surfaces := bits.OnesCount(uint(write)) >= c.Majority() || write == 0, false, false
					for i, s := range c.Seats {
						took := write>>i&1 == 1
						wentBackToBefore := i == old && (kind[i] == late || kind[i] == lateAndDiverged)
						served = served && (!took || kind[i] == punctual || kind[i] == absent || wentBackToBefore)
						has := took && i != old || write == 0 && (i != old || kind[i] != lateAndDiverged)
						kept = kept || has && slices.Contains(sound, s)
						surfaces = surfaces || write != 0 && reports[s.Key].Diverged && slices.Contains(sound, s)
					}
					if cases++; served && (!kept || surfaces) {
						t.Fatalf("seats %v, old disk %d, write %b: kept %v; a diverged seat is used: %v", kind, old, write, kept, surfaces)
					}
				}
			}
		}
	}
	if cases == 0 {
		t.Fatal("no case was tried")
	}
}

func TestASleeperOfAnEarlierReleaseStandsForNoEarlierWrite(t *testing.T) {
	c := keeping(config(4, 0, 1, 2))
	reports := Reports{c.Seats[0].Key: {Late: true, Diverged: true}, c.Seats[1].Key: {Late: true}, c.Seats[2].Key: {}}
	if sound := c.Sound(c.Seats, reports); len(sound) != Fewest {
		t.Errorf("only %v are merged", sound)
	}
}

func TestAStartIsPartOfWhatIsDecided(t *testing.T) {
	old := config(4, 0, 1, 2)
	one, other := NewProposal(config(5, 0, 1, 2), record.Sum{Lo: 1}, nil), NewProposal(config(5, 0, 1, 2), record.Sum{Lo: 2}, nil)
	if one.Link.Config.Same(other.Link.Config) || one.Link.Config.Same(config(5, 0, 1, 2)) {
		t.Error("epochs with different starts pass for one")
	}
	other.Sum = one.Sum
	_, good := State{Config: old}.Accept(one.at(Ballot{Round: 1}))
	if _, bad := (State{Config: old}).Accept(other.at(Ballot{Round: 1})); bad || !good {
		t.Error("receipts for one digest must stand for that start alone")
	}
}

func TestEpochsKeepTheirSignedBytes(t *testing.T) {
	for encoded, start := range map[string]*record.Sum{
		"860102f603048105":           nil, // as release 0.4 wrote it
		"870102f6030481058406070809": {Count: 6, Weight: 7, Hi: 8, Lo: 9},
	} {
		want := Config{Partition: 1, Epoch: 2, Generation: 3, Age: 4, Given: []uint32{5}, Start: start}
		data, _ := hex.DecodeString(encoded)
		var got Config
		if err := codec.Unmarshal(data, &got); err != nil || !got.Same(want) || !slices.Equal(codec.Marshal(got), data) {
			t.Errorf("%s reads as %+v, %v", encoded, got, err)
		}
	}
}
