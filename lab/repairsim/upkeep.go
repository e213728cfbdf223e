package repairsim

import (
	"cmp"
	"encoding/binary"
	"io"
	"runtime"
	"slices"
	"sync"
	"text/tabwriter"
	"time"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/mesh/identity"
)

// A Cause is why copies were made.
type Cause int

// The causes.
const (
	Absence     Cause = iota // a laptop was judged gone, and came back
	Loss                     // a laptop was judged gone, rightly
	Revocation               // of a laptop that had been repaired
	Replacement              // a new laptop joined in its place, and took up its habit
	Habit                    // a laptop began or ceased to stay awake
	Growth                   // a laptop joined in a new home
	causes
)

func (c Cause) String() string {
	return [...]string{"laptops that came back", "lost laptops", "their revocation", "their replacements", "changes of habit", "growth"}[c]
}

// After a laptop's verdict, so many hours pass until each further step. They are guesses.
const untilRevoked, untilReplaced, untilSteady = 7 * 24, 14 * 24, 21 * 24

// Churn is what a town goes through in a year, besides its absences and losses.
type Churn struct {
	Scale   float64 // of the town
	Steady  float64 // the share of laptops that stay awake
	Habits  float64 // changes of habit, for each laptop
	Joiners int     // laptops in new homes
	// Sample is how many volumes are followed. Fewer than all make the homes seem more uneven than they are.
	Sample int
}

// Upkeep is the GB that each home uploads in a mean month, by cause. It leaves out the homes that joined.
type Upkeep [causes][]float64

// OneYear plays a year's events through the product's placement, and counts the required copies that each one makes.
// A copy is sent in equal parts by the laptops that have it, and is done before the next event.
func OneYear(seed uint64, churn Churn) Upkeep {
	c := newTownCooperative(seed, churn.Scale)
	for i, steady := range c.draw(churn.Steady) {
		c.hosts[i].Steady = steady
	}
	y := &churning{
		cooperative: c, founders: c.homes, gone: placement.Gone{}, vacant: map[int]bool{}, lost: map[int]bool{}, away: map[int]int{},
		kept: make([][]identity.Key, churn.Sample), homeOf: map[identity.Key]int{},
		copyGB: volumeGB * churn.Scale * layout.Volumes / float64(churn.Sample),
	}
	for cause := range y.sent {
		y.sent[cause] = make([]float64, c.homes)
	}
	y.planSilences()
	y.planChanges(churn)
	slices.SortStableFunc(y.events, func(a, b event) int { return cmp.Compare(a.at, b.at) })
	y.admit()
	y.follow(Growth) // nobody has a copy yet, so nothing is sent
	for _, e := range y.events {
		if e.at < year && e.happen() {
			y.follow(e.cause)
		}
	}
	return y.sent
}

// An event reports whether it has changed anything.
type event struct {
	at     float64
	cause  Cause
	happen func() bool
}

// churning is a town during its year. A laptop's replacement takes its place in hosts.
type churning struct {
	*cooperative
	founders int
	events   []event

	view         roster.View
	gone         placement.Gone
	vacant, lost map[int]bool // by host: revoked; lost and not yet replaced
	away         map[int]int  // by host: in how many silences it is judged gone
	homeOf       map[identity.Key]int
	kept         [][]identity.Key // by volume of the sample
	copyGB       float64
	sent         Upkeep
}

// RepairWait is the product's wait before a verdict.
func RepairWait() Patience {
	hours := time.Duration(config.Default().Timers.RepairWait).Hours()
	return Patience{hours, hours, hours}
}

func (y *churning) planSilences() {
	for host, silences := range y.silences(RepairWait()) {
		for _, s := range silences {
			switch verdict := s.from + s.wait; {
			case s.lost():
				y.planLoss(host, verdict)
			case verdict < s.to:
				y.events = append(y.events,
					event{verdict, Absence, func() bool { return y.countAway(host, 1) }},
					event{s.to, Absence, func() bool { return y.countAway(host, -1) }})
			}
		}
	}
}

func (y *churning) countAway(host, by int) bool {
	y.away[host] += by
	return y.judge(host)
}

func (y *churning) judge(host int) (changed bool) {
	key, gone := y.hosts[host].Key, y.away[host] > 0 || y.lost[host]
	changed = gone != y.gone[key]
	if delete(y.gone, key); gone {
		y.gone[key] = true
	}
	return changed
}

func (y *churning) planLoss(host int, verdict float64) {
	var struck, wasSteady bool // a laptop that is still waiting for its replacement cannot be lost again
	y.events = append(y.events,
		event{verdict, Loss, func() bool {
			struck, y.lost[host] = !y.lost[host], true
			return y.judge(host)
		}},
		event{verdict + untilRevoked, Revocation, func() bool {
			y.vacant[host] = y.vacant[host] || struck
			return struck && y.admit()
		}},
		event{verdict + untilReplaced, Replacement, func() bool {
			if !struck {
				return false
			}
			laptop := &y.hosts[host]
			binary.BigEndian.PutUint64(laptop.Key[:], y.random.Uint64())
			wasSteady, laptop.Steady = laptop.Steady, false
			y.vacant[host], y.lost[host] = false, false
			y.judge(host)
			return y.admit()
		}},
		event{verdict + untilSteady, Replacement, func() bool {
			y.hosts[host].Steady = y.hosts[host].Steady || wasSteady
			return wasSteady && y.admit()
		}})
}

func (y *churning) planChanges(churn Churn) {
	founding := len(y.hosts)
	for i := range int(churn.Habits * float64(founding)) {
		becomesSteady := i%2 == 0 // so the share stays
		y.events = append(y.events, event{y.random.Float64() * year, Habit, func() bool {
			for _, host := range y.random.Perm(founding) {
				if y.hosts[host].Steady != becomesSteady && !y.lost[host] {
					y.hosts[host].Steady = becomesSteady
					return y.admit()
				}
			}
			return false
		}})
	}
	for left := churn.Joiners; left > 0; {
		laptops := min(left, 1+y.random.IntN(4))
		left -= laptops
		y.events = append(y.events, event{y.random.Float64() * year, Growth, func() bool {
			y.addHome(laptops)
			for i := len(y.hosts) - laptops; i < len(y.hosts); i++ {
				y.hosts[i].Capacity, y.hosts[i].Steady = townDisk, y.random.Float64() < churn.Steady
			}
			return y.admit()
		}})
	}
}

// admit makes the roster follow hosts. It returns true, for an event to return.
func (y *churning) admit() bool {
	var admitted []roster.Device
	for i, host := range y.hosts {
		if y.homeOf[host.Key] = y.home[i]; !y.vacant[i] {
			admitted = append(admitted, host)
		}
	}
	y.view = rostertest.New(admitted...).Current()
	return true
}

// follow gives each volume's holders their copies. Others then drop theirs, unless they are away.
func (y *churning) follow(cause Cause) {
	stride := layout.Volumes / len(y.kept)
	inParts(len(y.kept), func(i int) []charge {
		senders := slices.DeleteFunc(slices.Clone(y.kept[i]), func(key identity.Key) bool { return y.gone[key] })
		before := y.kept[i]
		y.kept[i] = slices.DeleteFunc(slices.Clone(before), func(key identity.Key) bool { return !y.gone[key] })
		var charges []charge
		for _, holder := range placement.Holders(y.view, uint16(i*stride), y.gone) {
			y.kept[i] = append(y.kept[i], holder.Key)
			if slices.Contains(before, holder.Key) {
				continue
			}
			for _, sender := range senders {
				charges = append(charges, charge{y.homeOf[sender], y.copyGB / 12 / float64(len(senders))})
			}
		}
		return charges
	}, func(c charge) {
		if c.home < y.founders {
			y.sent[cause][c.home] += c.gb
		}
	})
}

type charge struct {
	home int
	gb   float64
}

// inParts works out the charges of n volumes on all cores, and then books them in order.
func inParts(n int, of func(i int) []charge, book func(charge)) {
	parts := make([][]charge, runtime.GOMAXPROCS(0))
	var all sync.WaitGroup
	for part := range parts {
		all.Go(func() {
			for i := n * part / len(parts); i < n*(part+1)/len(parts); i++ {
				parts[part] = append(parts[part], of(i)...)
			}
		})
	}
	all.Wait()
	for _, c := range slices.Concat(parts...) {
		book(c)
	}
}

// ReportUpkeep prints what a home uploads in a month for upkeep, and the chance of a loss that goes with it.
func ReportUpkeep(out io.Writer, seed uint64, churn Churn) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	row := rowsTo(table)
	upkeep := OneYear(seed, churn)
	totals := make([]float64, len(upkeep[0]))
	byHome := func(name string, homes []float64) {
		row("%s\t%.0f\t%.0f", name, mean(homes), slices.Sorted(slices.Values(homes))[len(homes)*95/100])
	}
	row("GB that a home uploads in a month\tmean\t95th home in a hundred")
	for cause, homes := range upkeep {
		byHome(Cause(cause).String(), homes)
		for home, sent := range homes {
			totals[home] += sent
		}
	}
	byHome("all required copies", totals)
	mix := usualMix(churn.Scale, churn.Steady)
	spares := Protect(seed, mix, 0).SentGB
	row("spare copies and rows, for losses and deletes\t%.0f\t", spares)
	row("in all, but for traffic at rest\t%.0f\t", mean(totals)+spares)
	row("\nchance in a year that a volume of the whole town loses three copies\t%.1f%%\t", 100*Waits(seed, RepairWait(), years).LossChance)
	return table.Flush()
}

func mean(values []float64) (m float64) {
	for _, v := range values {
		m += v / float64(len(values))
	}
	return m
}
