package seat

// When two of three seats are awake and nobody can take the third, an epoch may keep its sleeper without giving it the
// records. The other two have them, so the sleeper is like any seat that has missed some writes. Such an epoch begins no
// generation, so nothing that the sleeper holds has been collected.
//
// One old disk must be safe, so the two cannot have both of these without a further home:
//
//   - if one of them is lost, the other goes on with the sleeper;
//   - if the sleeper is lost, they go on after a reboot.
//
// For the first might have happened unseen by one of them, and the other's disk been put back since. Among three homes the
// sleeper keeps its run, which gives the first. Further homes give both, as witnesses. The sleeper then has no run, so every
// write takes both of the others, and each of the two ways on takes most of the witnesses. They hold no records, and sign nothing.

import (
	"encoding/binary"
	"slices"

	"keyroute.example/keyroute/mesh/identity"
)

const (
	// MostWitnesses is odd, as their number always is.
	MostWitnesses = 3
	// After the Marks, Config.Given has for how many epochs the last seat has been kept, and then the witnesses' keys.
	keyWords, firstWitness = len(identity.Key{}) / 4, Floor + 1
	// MostGiven bounds the length of Config.Given.
	MostGiven = max(Wardens, firstWitness+MostWitnesses*keyWords)
)

func (c Config) keeps() bool {
	return len(c.Seats) == Floor && c.Seats[0].Boot != 0 && len(c.Given) > Floor
}

// Sleeper reports whether the host's seat was kept without the records.
func (c Config) Sleeper(key identity.Key) bool { return c.keeps() && c.Seats[Floor-1].Key == key }

// missed is how many epochs ago the host's seat was last given the records.
func (c Config) missed(key identity.Key) uint32 {
	if !c.Sleeper(key) {
		return 0
	}
	return c.Given[Floor]
}

// Witnesses lists the hosts that help to end the epoch, though they have no seat. Most epochs have none.
func (c Config) Witnesses() (keys []identity.Key) {
	if !c.keeps() {
		return nil
	}
	for words := range slices.Chunk(c.Given[firstWitness:], keyWords) {
		var key identity.Key
		for i, word := range words {
			binary.BigEndian.PutUint32(key[4*i:], word)
		}
		keys = append(keys, key)
	}
	return keys
}

// Electors lists the seats' hosts, and then the witnesses.
func (c Config) Electors() []identity.Key { return append(c.Keys(), c.Witnesses()...) }

// Elects reports whether the host has a say in ending the epoch.
func (c Config) Elects(key identity.Key) bool {
	return c.Has(key) || slices.Contains(c.Witnesses(), key)
}

// Third returns the seat that is left, if the epoch has served with three and the given ones are two of those.
func (c Config) Third(two []Seat) (Seat, bool) {
	if len(c.Seats) != Floor || len(two) != Floor-1 || c.Seats[0].Boot == 0 {
		return Seat{}, false
	}
	left := slices.DeleteFunc(slices.Clone(c.Seats), func(s Seat) bool { return Config{Seats: two}.Has(s.Key) })
	return left[0], len(left) == 1
}

// Keeping adds to an epoch of two seats the third of the epoch before.
func (c Config) Keeping(old Config, witnesses []identity.Key) Config {
	third, _ := old.Third(c.Seats)
	c.Given = make([]uint32, firstWitness)
	c.Given[Floor] = old.missed(third.Key) + 1
	for _, key := range witnesses {
		third.Boot = 0
		for word := range slices.Chunk(key[:], 4) {
			c.Given = append(c.Given, binary.BigEndian.Uint32(word))
		}
	}
	c.Seats = append(slices.Clone(c.Seats), third)
	return c
}

// mayKeep reports whether the next epoch's sleeper, if it has one, is this epoch's third seat.
func (c Config) mayKeep(next Config) bool {
	if !next.keeps() {
		return true
	}
	two := Config{Epoch: next.Epoch, Generation: c.Generation, Seats: next.Seats[:Floor-1]}
	_, left := c.Third(two.Seats)
	return left && len(next.Witnesses())%2 == min(len(next.Witnesses()), 1) && two.Keeping(c, next.Witnesses()).Same(next)
}

// witnessed reports whether two of the seats may end the epoch beside these voters. If the sleeper is one of them, the
// other is alone in holding the writes, and must be live.
func (c Config) witnessed(seats, live, voters []Voter) bool {
	witnesses, present := c.Witnesses(), 0
	for _, v := range voters {
		if slices.Contains(witnesses, v.Seat.Key) && !v.Blank {
			present++
		}
	}
	return present > len(witnesses)/2 && len(seats) == Floor-1 &&
		(len(live) > 0 || !slices.ContainsFunc(seats, func(v Voter) bool { return c.Sleeper(v.Seat.Key) }))
}
