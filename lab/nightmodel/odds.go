package main

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/roster"
)

// odds are percentages of partitions, by day and at night.
type odds struct {
	stopped  [2]float64 // when a quarter of the homes go
	rebooted [2]float64 // that serve when all reboot, and 70% come back
	held     [2]float64 // in which honest proposers give colluders a majority
	seized   [2]float64 // in which a lying one could
}

func printOdds(o options, towns int) {
	honest := drawOdds(o, towns, 0)
	fmt.Printf("%% of partitions, by day and at night\n")
	fmt.Printf("stop when a quarter of the homes go: %.2f\nserve when 70%% have rebooted: %.1f\n", honest.stopped, honest.rebooted)
	for _, colluders := range []int{3, 4, 5, 7, 10} {
		d := drawOdds(o, towns, colluders)
		fmt.Printf("%2d colluding homes hold %.4f, and with a lying proposer %.4f\n", colluders, d.held, d.seized)
	}
}

// drawOdds plays every partition of so many towns, in which every laptop of the colluding homes says that it never sleeps.
func drawOdds(o options, towns, colluders int) (d odds) {
	random := rand.New(rand.NewPCG(o.seed, 0))
	o.records = 1 // so that everybody has them
	share := 100 / float64(towns*record.Partitions)
	count := func(sum *float64, happened bool) {
		if happened {
			*sum += share
		}
	}
	for range towns {
		t := newTown(o)
		lot, cut := random.Perm(o.homes), random.Perm(o.homes)
		colludes := func(l *laptop) bool { return lot[l.home] < colluders }
		for i, place := range random.Perm(len(t.laptops)) {
			if float64(place) < o.tireless*float64(len(t.laptops)) || colludes(t.laptops[i]) {
				t.announce(roster.UpEveryNight, t.laptops[i:i+1])
			}
		}
		var all []*partition
		for number := range uint16(record.Partitions) {
			all = append(all, newPartition(t, number))
		}
		for when := range 2 {
			for _, p := range all {
				planner, reports := p.assess()
				planned := planner.Plan(reports)
				floor := planner.Keep(planned)
				majority := max(len(planned), floor)/2 + 1
				liars := p.count(planned, colludes)
				count(&d.stopped[when], p.count(planned, func(l *laptop) bool { return cut[l.home] >= o.homes/4 }) < majority)
				count(&d.rebooted[when], p.count(planned, func(*laptop) bool { return random.IntN(10) < 7 }) > (len(planned)+1)/2)
				count(&d.held[when], liars >= majority)
				count(&d.seized[when], liars >= majority || p.seized(planner, reports, floor, colludes))
			}
			t.asleep = 0
			for _, l := range t.laptops {
				l.asleep = l.habit == roster.Sleeps
				if l.asleep {
					t.asleep++
				}
			}
		}
	}
	return d
}

func (p *partition) count(seats []seat.Seat, counts func(*laptop) bool) int {
	return len(slices.DeleteFunc(slices.Clone(seats), func(s seat.Seat) bool { return !counts(p.byKey[s.Key]) }))
}

// seized reports whether voters would accept seats of which most collude. A liar seats every colluder that it can reach
// in the line, and leaves out as many honest homes as it may.
func (p *partition) seized(planner seat.Planner, awake seat.Reports, floor int, colludes func(*laptop) bool) bool {
	liars, honest := map[int]bool{}, map[int]bool{}
	for _, c := range planner.Candidates {
		kept := min(len(honest)-seat.PassOver, planner.Size()-1-len(liars))
		if !c.Benched && len(liars) > max(kept, floor/2) {
			return true
		}
		_, up := awake[c.Key]
		if up && colludes(p.byKey[c.Key]) {
			liars[c.Home] = true
		} else if up {
			honest[c.Home] = true
		}
	}
	return len(liars) > max(len(honest)-seat.PassOver, floor/2)
}
