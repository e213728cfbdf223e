package repairsim

import (
	"io"
	"math"
	"text/tabwriter"

	"keyroute.example/keyroute/internal/layout"
)

const (
	// On a night of habits, all laptops sleep but the steady ones, and strays of either sort do the opposite.
	strays = 0.03
	// A restore also reads its backup's small files, which lie on so many volumes and have previews' spare copies.
	smallFileVolumes = 2
)

// The things that a member waits for.
const (
	Preview = iota
	Film    // or any other large object
	Album
	Restore
)

// Jobs names them.
var Jobs = [...]string{"a preview", "a photo, or a film of 2 GB", "an album of 500 originals", "a restore of 25 GB"}

// Weathers are the ways in which laptops are away while a job runs.
var Weathers = [...]string{"30% asleep", "50% asleep", "a night, by habit", "30% asleep, and a power cut"}

// Protection is how a mix does.
type Protection struct {
	Finished [len(Jobs)][len(Weathers)]float64 // the share of each job that has all its bytes in reach
	Raw      float64                           // bytes on the disks for each byte stored
	SentGB   float64                           // by each home in a month, for spare copies and rows
	FirstGB  float64                           // by each home, to make them for a full store
}

// Protect fills the town, lets the months pass, and tries the jobs under so many draws of sleepers.
//
// Nobody wakes during a job, and the index is taken to answer. Lines are not modelled.
func Protect(seed uint64, mix Mix, draws int) (p Protection) {
	t := newTown(seed, mix)
	p.FirstGB, t.sent = t.sent/gb/float64(t.homes), 0
	for range mix.Months {
		t.month()
	}
	p.SentGB = t.sent / gb / float64(t.homes*max(mix.Months, 1))
	p.Raw = layout.Copies + t.spareBytes()/(t.gatheredBytes()+t.previewBytes()*layout.Volumes)
	tireless := t.tireless()
	for range draws {
		for weather, away := range [len(Weathers)][]bool{t.draw(0.3), t.draw(0.5), t.habitNight(tireless), t.powerCut(t.draw(0.3))} {
			for job, share := range t.finished(away) {
				p.Finished[job][weather] += share / float64(draws)
			}
		}
	}
	return p
}

// finished is the share of each job that can be read. An album or a restore needs every sitting of its bucket.
func (t *town) finished(asleep []bool) (shares [len(Jobs)]float64) {
	for v, plan := range t.plans {
		if !all(plan[:layout.Copies], asleep) || !all(t.spares[v], asleep) {
			shares[Preview] += 1.0 / layout.Volumes
		}
	}
	for i, b := range t.buckets {
		dark := count(b.holders[:], func(holders []int) bool { return all(holders, asleep) })
		whole := sittings
		if dark > 0 {
			whole = count(b.rows[:], func(rows []int) bool { return count(rows, func(host int) bool { return !asleep[host] }) >= dark })
		}
		shares[Film] += float64(whole) / sittings / float64(len(t.buckets))
		if whole == sittings {
			shares[[]int{Restore, Album}[i%2]] += 2 / float64(len(t.buckets))
		}
	}
	shares[Restore] *= math.Pow(shares[Preview], smallFileVolumes)
	return shares
}

// powerCut also takes a quarter of the homes.
func (t *town) powerCut(asleep []bool) []bool {
	cut := drawFrom(t.random, t.homes, 0.25)
	for host, home := range t.home {
		asleep[host] = asleep[host] || cut[home]
	}
	return asleep
}

// habitNight puts all to sleep but the tireless, and a few of either sort do the opposite.
func (t *town) habitNight(tireless []bool) []bool {
	asleep := t.draw(strays)
	for i := range asleep {
		asleep[i] = asleep[i] == tireless[i]
	}
	return asleep
}

// tireless are the steady laptops, or a third of all if no habit is known.
func (t *town) tireless() []bool {
	tireless := t.draw(1.0 / 3)
	if t.Steady > 0 {
		for i, host := range t.hosts {
			tireless[i] = host.Steady
		}
	}
	return tireless
}

// ReportJobs prints the shares that finish, after six months of losses and deletes.
func ReportJobs(out io.Writer, seed uint64, scale, steady float64, draws int) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	row := rowsTo(table)
	for _, fill := range []float64{0.5, usualFill, 0.85} {
		mix := usualMix(scale, steady)
		mix.Fill = fill
		p := Protect(seed, mix, draws)
		row("percent that finish, with disks %.0f%% full\t%s\t%s\t%s\t%s", 100*fill, Weathers[0], Weathers[1], Weathers[2], Weathers[3])
		for job, shares := range p.Finished {
			row("%s\t%.3f\t%.2f\t%.2f\t%.2f", Jobs[job], 100*shares[0], 100*shares[1], 100*shares[2], 100*shares[3])
		}
		row("%.2f raw bytes for each byte. A home sends %.0f GB to make spare copies and rows, and then %.0f a month.\n",
			p.Raw, p.FirstGB, p.SentGB)
	}
	return table.Flush()
}
