package indexsim

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/mesh/identity"
)

var years = flag.Int("years", 1, "how many years of three homes to simulate")

// The habits of each of three laptops are guesses.
const (
	tripsAYear, tripDays       = 3, 7.0
	rebootsAYear, cutsOfThose  = 52, 4
	verdictDays, daysInOneYear = 2.25, 365
	// shortDay is a day on the virtual clock. No event follows another within a tenth of it.
	shortDay = 10 * time.Minute
)

// TestStopsOfThreeHomes counts how often buckets wait for a traveller. They must answer whenever two laptops of three seats
// are up, unless one has rebooted since they last answered, and nothing may be lost.
func TestStopsOfThreeHomes(t *testing.T) {
	var lone atomic.Int64
	t.Cleanup(func() {
		fmt.Printf("%d years: %d stops that had to wait for a traveller\n", *years, lone.Load())
	})
	for seed := range uint64(*years) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				y := newYear(t, seed)
				y.live()
				lone.Add(y.lone)
			})
		})
	}
}

type event struct {
	day float64
	do  func()
}

type year struct {
	*indextest.Cooperative
	t        *testing.T
	gateway  *indextest.Gateway
	events   []event
	away     map[*indextest.Host]bool
	gone     atomic.Pointer[map[identity.Key]bool]
	written  index.Stamp
	stuck    bool
	rebooted bool // some laptop has, since the buckets last answered
	lone     int64
}

func newYear(t *testing.T, seed uint64) *year {
	options := indextest.Options{Seed: seed, Homes: 3, Hints: true, Delay: 20 * time.Millisecond, Generation: shortDay}
	y := &year{Cooperative: indextest.New(t, options), t: t, away: map[*indextest.Host]bool{}}
	y.gateway = y.Gateway("owner")
	y.gone.Store(&map[identity.Key]bool{})
	random := rand.New(rand.NewPCG(seed, 0))
	gap := func(timesAYear float64) float64 { return random.ExpFloat64() * daysInOneYear / timesAYear }
	for _, h := range y.Hosts {
		y.followVerdicts(h)
		for day := gap(tripsAYear); day < daysInOneYear; day += tripDays + gap(tripsAYear) {
			y.events = append(y.events,
				event{day, func() { y.away[h] = true; h.Sleep() }},
				event{day + verdictDays, func() { y.judge(h, true) }},
				event{day + tripDays, func() { delete(y.away, h); h.Wake(); y.judge(h, false) }})
		}
		for day := gap(rebootsAYear); day < daysInOneYear; day += gap(rebootsAYear) {
			announced := random.IntN(rebootsAYear) >= cutsOfThose
			y.events = append(y.events, event{day, func() { y.reboot(h, announced) }})
		}
	}
	slices.SortFunc(y.events, func(a, b event) int { return cmp.Compare(a.day, b.day) })
	return y
}

func (y *year) followVerdicts(h *indextest.Host) {
	h.Server.FollowVerdicts(func() map[identity.Key]bool { return *y.gone.Load() })
}

func (y *year) judge(h *indextest.Host, gone bool) {
	verdicts := maps.Clone(*y.gone.Load())
	verdicts[h.Key] = gone
	y.gone.Store(&verdicts)
}

func (y *year) reboot(h *indextest.Host, announced bool) {
	if y.away[h] {
		return
	}
	if announced {
		h.ShutDown()
	}
	h.Start()
	y.rebooted = true
	y.followVerdicts(h)
}

// live skips the time in which all three laptops are at home.
func (y *year) live() {
	today := 0.0
	for _, e := range y.events {
		if len(y.away) > 0 {
			time.Sleep(time.Duration((e.day-today)*float64(shortDay)) - shortDay/10)
		}
		today = e.day
		e.do()
		time.Sleep(shortDay / 10)
		y.check()
	}
}

func (y *year) check() {
	switch {
	case y.serves():
		y.stuck, y.rebooted = false, false
	case len(y.away) == 0 || len(y.away) == 1 && len(y.Latest().Seats) == seat.Fewest && !y.rebooted:
		y.t.Fatalf("buckets stay stopped in %+v", y.Latest())
	case !y.stuck:
		y.lone++
		y.stuck = true
	}
}

// serves reads the last write, and makes another.
func (y *year) serves() bool {
	ctx, name := y.t.Context(), index.Name{1}
	y.gateway.Forget()
	found, err := y.gateway.Get(ctx, y.Bucket, name)
	if err != nil {
		return false
	}
	if found.Record.Entry.Stamp.Compare(y.written) < 0 {
		y.t.Fatalf("the write %v reads as %v", y.written, found.Record.Entry.Stamp)
	}
	next, err := y.gateway.Reserve(ctx, y.Bucket, name)
	if err == nil {
		_, err = y.gateway.Put(ctx, y.Bucket, index.Record{Entry: index.Entry{Name: name, Stamp: next.Stamp}}, next.Generation)
	}
	if err == nil {
		y.written = next.Stamp
	}
	return err == nil
}
