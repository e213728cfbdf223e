package repairsim

import (
	"math"
	"slices"

	"keyroute.example/keyroute/internal/layout"
)

// The model of the town's year, in hours. The rates are guesses: no real cooperative has been observed.
const (
	year = 365 * 24.0

	longNapsAYear, longNap    = 6, 32.0  // a night and a day, each laptop
	weekendsAYear, weekend    = 3, 60.0  // each home
	holidaysAYear, holiday    = 1, 240.0 // each home
	laptopLosses, homeLosses  = 0.22, 0.02
	laptopRepair, homeRepair  = 1.5, 11.0 // from the verdict to the last copy
	verdictDelay, lengthSigma = 26.0 / 24, 0.15

	volumeGB = 100e12 / gb / layout.Volumes
)

// Patience is how many hours of silence go by before a laptop's volumes are copied. None is less than a night.
type Patience struct {
	Laptop float64
	Home   float64 // if all of a home's several laptops fell silent together
	Second float64 // for a volume that has another holder silent for as long
}

// Year is what one patience costs and risks, as a mean over years.
type Year struct {
	NeededGB   float64 // that a home sends in a month, for hosts that were lost
	NeedlessGB float64 // and for hosts that came back
	LossChance float64 // that all three copies of some volume are destroyed
}

// silence is a time for which a laptop is away. If it is lost, that has no end.
type silence struct {
	from, to     float64
	wait, repair float64
}

func (s silence) lost() bool { return math.IsInf(s.to, 1) }

// Waits plays years of absence and loss. A lost laptop's volumes count as whole again once they have been copied,
// and a new laptop takes its place.
func Waits(seed uint64, p Patience, years int) (y Year) {
	c := newTownCooperative(seed, 1)
	rankings := c.rankings(layout.Copies)
	for range years {
		silences := c.silences(p, 0)
		for _, h := range rankings {
			for i := range layout.Copies {
				y.add(p, silences[h[i]], silences[h[(i+1)%layout.Copies]], silences[h[(i+2)%layout.Copies]])
			}
		}
	}
	months := float64(12 * years * c.homes)
	return Year{y.NeededGB / months, y.NeedlessGB / months, -math.Expm1(-y.LossChance / float64(years))}
}

// silences draws a year for each host. A share of the holidays is moved into August.
func (c *cooperative) silences(p Patience, inAugust float64) [][]silence {
	draw := func(perYear, usual, wait, repair float64) (drawn []silence) {
		for at := c.random.ExpFloat64() / perYear; at < 1; at += c.random.ExpFloat64() / perYear {
			length := usual * math.Exp(lengthSigma*c.random.NormFloat64())
			drawn = append(drawn, silence{at * year, at*year + length, wait * verdictDelay, repair})
		}
		return drawn
	}
	all := make([][]silence, len(c.hosts))
	var ofHome []silence
	for host, home := range c.home {
		if host == 0 || home != c.home[host-1] {
			wait := p.Laptop
			if host+1 < len(c.home) && c.home[host+1] == home {
				wait = p.Home
			}
			weekends, holidays := draw(weekendsAYear, weekend, wait, laptopRepair), draw(holidaysAYear, holiday, wait, laptopRepair)
			for i, h := range holidays {
				if inAugust > 0 && c.random.Float64() < inAugust {
					holidays[i].from = (august*year + h.from) / months
					holidays[i].to = holidays[i].from + h.to - h.from
				}
			}
			ofHome = slices.Concat(weekends, holidays, draw(homeLosses, math.Inf(1), wait, homeRepair))
		}
		all[host] = slices.Concat(
			ofHome,
			draw(longNapsAYear, longNap, p.Laptop, laptopRepair),
			draw(laptopLosses, math.Inf(1), p.Laptop, laptopRepair),
		)
	}
	return all
}

// add counts what one holder's silences do to a volume.
func (y *Year) add(p Patience, own []silence, others ...[]silence) {
	for _, s := range own {
		start := s.from + s.wait
		for _, theirs := range others {
			for _, other := range theirs {
				both := max(s.from, other.from) + p.Second*verdictDelay
				if both < min(other.to, other.from+other.wait) {
					start = min(start, both)
				}
			}
		}
		if !s.lost() {
			y.NeedlessGB += volumeGB * min(max(s.to-start, 0)/s.repair, 1)
			continue
		}
		y.NeededGB += volumeGB
		for _, other := range slices.Concat(others...) {
			if other.lost() && other.from > s.from {
				onOneCopy := max(start+s.repair-other.from, 0)
				y.LossChance += onOneCopy * (laptopLosses + homeLosses) / year
			}
		}
	}
}
