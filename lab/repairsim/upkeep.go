package repairsim

import (
	"cmp"
	"encoding/binary"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/repair/risk"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/mesh/identity"
)

// A Cause is why copies were made.
type Cause int

// The causes.
const (
	Absence     Cause = iota // a laptop was judged gone, and came back
	Loss                     // a laptop was judged gone, rightly, or was revoked before it had been copied
	Replacement              // a new laptop joined in its place, and took up its habit
	Habit                    // a laptop began or ceased to stay awake
	Growth                   // a laptop joined in a new home
	causes
)

func (c Cause) String() string {
	return [...]string{"laptops that came back", "lost laptops", "their replacements", "changes of habit", "growth"}[c]
}

// After a laptop's verdict, so many hours pass until each further step. They are guesses.
const untilRevoked, untilReplaced, untilSteady = 7 * 24, 14 * 24, 21 * 24

const months, week = 12, 7 * 24

// Churn is what a town goes through in a year, besides its absences and losses.
type Churn struct {
	Mix             // of which Months is the time before the year
	Habits  float64 // changes of habit, for each laptop
	Joiners int     // laptops in new homes
	August  float64 // the share of all holidays that begin in that month, beyond its twelfth
	NoWaits bool    // copy everything at the verdict
	// Sample is how many volumes are followed, in whole groups. Fewer than all make the homes seem more uneven than they are.
	Sample int
}

// Upkeep is the GB that each home uploads, by cause and month. It leaves out the homes that joined.
type Upkeep [causes][months][]float64

// Monthly is each home's mean month, for some causes.
func (u *Upkeep) Monthly(of ...Cause) []float64 {
	homes := make([]float64, len(u[0][0]))
	for month := range months {
		for home, sent := range u.In(month, of...) {
			homes[home] += sent / months
		}
	}
	return homes
}

// In is what each home uploads in one month, counted from zero.
func (u *Upkeep) In(month int, of ...Cause) []float64 {
	homes := make([]float64, len(u[0][0]))
	for _, cause := range of {
		for home, sent := range u[cause][month] {
			homes[home] += sent
		}
	}
	return homes
}

// OneYear plays a year's events through the product's placement and its policy of risk, and counts the required copies
// that each one makes. A copy is sent in equal parts by the laptops that have it, and is done before the next event.
// Rows and spare copies stay as they were at the start, but do not count while their laptops are gone.
func OneYear(seed uint64, churn Churn) *Upkeep {
	t := agedTown(seed, churn.Mix)
	y := &churning{
		town: t, Churn: churn, founders: t.homes, source: rostertest.New(t.hosts...), numbers: maps.Clone(t.index),
		gone: placement.Gone{}, overdue: placement.Gone{}, vacant: map[int]bool{}, lost: map[int]bool{}, away: map[int]int{},
		judged: map[int]float64{}, sent: new(Upkeep),
	}
	for cause := range y.sent {
		for month := range months {
			y.sent[cause][month] = make([]float64, t.homes)
		}
	}
	groups := churn.Sample / placement.GroupSize
	for i := range groups * placement.GroupSize {
		v := placement.Group(i / placement.GroupSize * placement.Groups / groups).Volume(i % placement.GroupSize)
		y.volumes = append(y.volumes, &followed{number: v, parcels: t.parcels(v)})
	}
	y.planSilences()
	y.planChanges()
	for at := 0.0; at < year; at += week {
		y.plan(at, Replacement, func() []*followed { y.source.Settle(); return nil })
	}
	slices.SortStableFunc(y.events, func(a, b event) int { return cmp.Compare(a.at, b.at) })
	y.follow(y.volumes, Growth) // nobody has a copy yet, so nothing is sent
	for _, e := range y.events {
		if y.now = e.at; e.at < year {
			y.play(e)
		}
	}
	return y.sent
}

// An event returns the volumes that it may have changed.
type event struct {
	at     float64
	cause  Cause
	happen func() []*followed
}

// churning is a town during its year. A laptop's replacement takes its number.
type churning struct {
	*town
	Churn
	founders int
	events   []event
	now      float64

	source        *rostertest.Source
	numbers       map[identity.Key]int // of all laptops that there have been
	gone, overdue placement.Gone
	vacant, lost  map[int]bool    // by host: revoked; lost and not yet replaced
	away          map[int]int     // by host: in how many silences it is judged gone
	judged        map[int]float64 // by host: when its verdict came
	volumes       []*followed
	sent          *Upkeep
}

// followed is a volume of the sample.
type followed struct {
	number  uint16
	parcels []parcel
	near    []int // its succession, with any who have had a place in it
	whole   []identity.Key
	part    map[identity.Key]float64 // the bytes that stand-ins have fetched
}

// RepairWait is the product's wait before a verdict.
func RepairWait() Patience {
	hours := time.Duration(config.Default().Timers.RepairWait).Hours()
	return Patience{hours, hours, hours}
}

// patienceHours is the product's further wait, for blocks with rows or spare copies.
func patienceHours() float64 {
	return risk.Patience(time.Duration(config.Default().Timers.RepairWait)).Hours()
}

func (y *churning) plan(at float64, cause Cause, happen func() []*followed) {
	y.events = append(y.events, event{at, cause, happen})
}

// play follows an event. If that changes the steady share, volumes anywhere may move.
func (y *churning) play(e event) {
	before := y.source.Current().Places()
	volumes := e.happen()
	if after := y.source.Current().Places(); after.Steady != before.Steady || volumes == nil && !slices.Equal(after.List, before.List) {
		volumes = y.volumes
	}
	y.follow(volumes, e.cause)
}

// near lists the volumes that a laptop may get or lose.
func (y *churning) near(host int) []*followed {
	return slices.DeleteFunc(slices.Clone(y.volumes), func(f *followed) bool { return !slices.Contains(f.near, host) })
}

// held lists the volumes that a laptop's silence bears on: its own, and any of their groups that wait.
func (y *churning) held(host int) (volumes []*followed) {
	key := y.hosts[host].Key
	for group := range slices.Chunk(y.volumes, placement.GroupSize) {
		has := func(f *followed) bool {
			_, standsIn := f.part[key]
			return standsIn || slices.Contains(f.whole, key) || slices.Contains(f.near[:placement.Copies+1], host)
		}
		for _, f := range group {
			if has(f) || len(f.part) > 0 && slices.ContainsFunc(group, has) {
				volumes = append(volumes, f)
			}
		}
	}
	return volumes
}

func (y *churning) planSilences() {
	for host, silences := range y.silences(RepairWait(), y.August) {
		for _, s := range silences {
			verdict, cause := s.from+s.wait, Absence
			switch {
			case s.lost():
				cause = Loss
				y.planLoss(host, verdict)
			case verdict < s.to:
				y.plan(verdict, cause, func() []*followed { y.away[host]++; return y.judge(host) })
				y.plan(s.to, cause, func() []*followed { y.away[host]--; return y.judge(host) })
			}
			if end := verdict + patienceHours() + 1; end < s.to {
				y.plan(end, cause, func() []*followed { return y.judge(host) })
			}
		}
	}
}

func (y *churning) judge(host int) []*followed {
	key, gone := y.hosts[host].Key, (y.away[host] > 0 || y.lost[host]) && !y.vacant[host]
	if !y.gone[key] {
		y.judged[host] = y.now
	}
	delete(y.gone, key)
	delete(y.overdue, key)
	if gone {
		y.gone[key] = true
	}
	if gone && (y.NoWaits || y.now-y.judged[host] > patienceHours()) {
		y.overdue[key] = true
	}
	return y.held(host)
}

func (y *churning) planLoss(host int, verdict float64) {
	var struck, wasSteady bool // a laptop that is still waiting for its replacement cannot be lost again
	y.plan(verdict, Loss, func() []*followed {
		struck, y.lost[host] = !y.lost[host], true
		return y.judge(host)
	})
	y.plan(verdict+untilRevoked, Loss, func() []*followed {
		if !struck {
			return nil
		}
		y.vacant[host] = true
		y.source.Remove(y.hosts[host].Key)
		y.judge(host)
		return y.near(host)
	})
	y.plan(verdict+untilReplaced, Replacement, func() []*followed {
		if !struck {
			return nil
		}
		laptop := &y.hosts[host]
		binary.BigEndian.PutUint64(laptop.Key[:], y.random.Uint64())
		wasSteady, laptop.Steady = laptop.Steady, false
		y.vacant[host], y.lost[host] = false, false
		y.admit()
		if wasSteady {
			y.source.SetHabit(laptop.Key, roster.UpEveryNight)
		}
		y.judge(host)
		place, _ := y.source.Current().Places().HeldBy(laptop.Key)
		if former, inherited := y.numbers[place.Former]; !inherited || former != host { // it has a neighbour's place
			return y.volumes
		}
		return y.near(host)
	})
	y.plan(verdict+untilSteady, Replacement, func() []*followed {
		if !wasSteady {
			return nil
		}
		y.hosts[host].Steady = true
		y.admit()
		return y.near(host)
	})
}

func (y *churning) planChanges() {
	founding := len(y.hosts)
	for i := range int(y.Habits * float64(founding)) {
		becomesSteady := i%2 == 0 // so the share stays
		y.plan(y.random.Float64()*year, Habit, func() []*followed {
			for _, host := range y.random.Perm(founding) {
				if y.hosts[host].Steady != becomesSteady && !y.lost[host] {
					y.hosts[host].Steady = becomesSteady
					y.admit()
					return y.near(host)
				}
			}
			return nil
		})
	}
	for left := y.Joiners; left > 0; {
		laptops := min(left, 1+y.random.IntN(4))
		left -= laptops
		y.plan(y.random.Float64()*year, Growth, func() []*followed {
			y.addHome(laptops)
			for i := len(y.hosts) - laptops; i < len(y.hosts); i++ {
				y.hosts[i].Capacity, y.hosts[i].Steady = townDisk, y.random.Float64() < y.town.Steady
			}
			y.admit()
			return y.volumes
		})
	}
}

// admit makes the roster follow hosts.
func (y *churning) admit() {
	var admitted []roster.Device
	for i, host := range y.hosts {
		if y.numbers[host.Key] = i; !y.vacant[i] {
			admitted = append(admitted, host)
		}
	}
	y.source.Set(admitted...)
}

// follow gives each volume's holders their copies, on all cores, and then books them in order.
func (y *churning) follow(volumes []*followed, cause Cause) {
	absences := risk.Absences{View: y.source.Current(), Gone: y.gone, Overdue: y.overdue}
	parts := make([][]charge, runtime.GOMAXPROCS(0))
	var all sync.WaitGroup
	for part := range parts {
		all.Go(func() {
			for _, f := range volumes[len(volumes)*part/len(parts) : len(volumes)*(part+1)/len(parts)] {
				parts[part] = y.repair(f, absences, parts[part])
			}
		})
	}
	all.Wait()
	for _, c := range slices.Concat(parts...) {
		if c.home < y.founders {
			y.sent[cause][int(y.now/year*months)][c.home] += c.bytes / gb * layout.Volumes / float64(len(y.volumes))
		}
	}
}

type charge struct {
	home  int
	bytes float64
}

// repair brings one volume up to date. Hosts that are no longer its holders drop their copies, unless they are away.
func (y *churning) repair(f *followed, a risk.Absences, charges []charge) []charge {
	var holders []roster.Device
	var near []int
	for _, host := range placement.Succession(a.View, f.number, nil) {
		near = append(near, y.numbers[host.Key])
		inOtherHome := !slices.ContainsFunc(holders, func(other roster.Device) bool { return other.Home == host.Home })
		if len(holders) < placement.Copies && !a.Gone[host.Key] && inOtherHome {
			holders = append(holders, host)
		}
	}
	f.near = append(near, slices.DeleteFunc(f.near, func(host int) bool { return !y.vacant[host] })...)

	before, fetched := f.whole, f.part
	senders := slices.DeleteFunc(slices.Clone(before), func(key identity.Key) bool {
		_, admitted := a.View.Device(key)
		return a.Gone[key] || !admitted
	})
	f.whole, f.part = slices.DeleteFunc(slices.Clone(before), func(key identity.Key) bool { return !a.Gone[key] }), nil
	for homesAbove, holder := range holders {
		if slices.Contains(before, holder.Key) || len(before) == 0 {
			f.whole = append(f.whole, holder.Key)
			continue
		}
		needed, waits := y.needed(f, a, holder, homesAbove)
		if waits {
			f.part = map[identity.Key]float64{holder.Key: max(needed, fetched[holder.Key])}
		} else {
			f.whole = append(f.whole, holder.Key)
		}
		for _, sender := range senders {
			charges = append(charges, charge{y.home[y.numbers[sender]], max(needed-fetched[holder.Key], 0) / float64(len(senders))})
		}
	}
	return charges
}

// needed is the bytes of a volume that a new holder must be sent, and whether it leaves others waiting. It is not sent
// those of which it has spare copies.
func (y *churning) needed(f *followed, a risk.Absences, holder roster.Device, homes int) (bytes float64, waits bool) {
	terms, patient := a.Wait(f.number, holder)
	for _, p := range f.parcels {
		has := risk.Protection{Homes: homes, Spare: slices.Contains(p.spares, y.numbers[holder.Key])}
		for _, bearer := range p.rows {
			if laptop := y.hosts[bearer]; !a.Gone[laptop.Key] && !y.vacant[bearer] {
				if has.Rows++; laptop.Steady {
					has.SteadyRows++
				}
			}
		}
		if patient && terms.Allows(has) {
			waits = true
		} else if !has.Spare {
			bytes += p.bytes
		}
	}
	return bytes, waits
}

// parcel is some blocks of a volume that have their rows, or their spare copies, on the same hosts.
type parcel struct {
	bytes        float64
	rows, spares []int
}

func (t *town) parcels(v uint16) []parcel {
	parcels := []parcel{{bytes: t.previewBytes(), spares: t.spares[v]}}
	for _, b := range t.buckets {
		if b.group == placement.GroupOf(v) {
			for _, rows := range b.rows {
				parcels = append(parcels, parcel{bytes: b.rowBytes(), rows: rows})
			}
		}
	}
	return parcels
}

// agedTown has been through its mix's months.
func agedTown(seed uint64, mix Mix) *town {
	t := newTown(seed, mix)
	t.sent = 0
	for range mix.Months {
		t.month()
	}
	return t
}
