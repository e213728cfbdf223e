package repairsim

import (
	"io"
	"math"
	"text/tabwriter"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/placement"
)

// A Job is a set of objects that a member needs together.
type Job struct {
	Name    string
	Objects int
	Bytes   float64 // of each
	// Volumes is how many the whole job lies on, if it is a backup. Otherwise each object has its own.
	Volumes int
}

// Jobs are those of the target, and one photo, which an audit of real processes can be held against.
// A backup fills its own volumes two at a time, with about 6 GB each.
var Jobs = [...]Job{
	{Name: "a photo of 4 MB", Objects: 1, Bytes: 4e6},
	{Name: "an album of 500", Objects: 500, Bytes: 4e6},
	{Name: "a film of 2 GB", Objects: 1, Bytes: 2e9},
	{Name: "a restore of 25 GB", Objects: 1490, Bytes: packSize, Volumes: 4},
}

// Weathers are the ways in which laptops are away while a job runs.
var Weathers = [...]string{"30% asleep", "50% asleep", "a night, by habit", "30% asleep, and a power cut"}

// Finished is the share of each job that has all its bytes in reach, in each weather.
type Finished [len(Jobs)][len(Weathers)]float64

// WholeJobs fills the town, lets the months pass, and tries the jobs under so many draws of sleepers.
//
// Nobody wakes during a job, and the index is taken to answer. Lines are not modelled.
func WholeJobs(seed uint64, mix Mix, draws int) (f Finished) {
	t := newTown(seed, mix)
	for range mix.Months {
		t.month()
	}
	stripes, tireless := make([][]keptStripe, layout.Volumes), t.tireless()
	for _, units := range []uint16{photoUnits, backupUnits} {
		for v, some := range t.stripesIn(units) {
			stripes[v] = append(stripes[v], some...)
		}
	}
	for range draws {
		for weather, away := range [len(Weathers)][]bool{t.draw(0.3), t.draw(0.5), t.habitNight(tireless), t.powerCut(t.draw(0.3))} {
			readable := t.readable(t.darkness(away), stripes)
			for i, job := range Jobs {
				f[i][weather] += t.chance(job, readable) / float64(draws)
			}
		}
	}
	return f
}

// powerCut also takes a quarter of the homes.
func (t *town) powerCut(asleep []bool) []bool {
	cut := drawFrom(t.random, t.homes, 0.25)
	for host, home := range t.home {
		asleep[host] = asleep[host] || cut[home]
	}
	return asleep
}

// readable is the share of each volume's large blocks that can be read or rebuilt. Volumes without any are left out.
func (t *town) readable(d *darkness, stripes [][]keptStripe) (shares []float64) {
	for v, parts := range t.parts {
		if len(parts) == 0 {
			continue
		}
		whole := len(parts)
		if d.large[v] {
			whole = count(stripes[v], func(s keptStripe) bool { return !d.broken(s) })
		}
		shares = append(shares, float64(whole)/float64(len(parts)))
	}
	return shares
}

func count[T any](items []T, counts func(T) bool) (n int) {
	for _, item := range items {
		if counts(item) {
			n++
		}
	}
	return n
}

// chance is that of a job on random volumes. One block of the model stands for 64 real ones, which lie in different
// stripes. So each real block is taken to be readable with its volume's share, whatever became of the others.
func (t *town) chance(job Job, readable []float64) float64 {
	blocks := math.Ceil(job.Bytes / block.MaxSize)
	volumes := job.Volumes
	if volumes == 0 {
		volumes = job.Objects * placement.Shape{Blocks: int64(blocks)}.Width(t.view)
	}
	onEach := blocks * float64(job.Objects) / float64(volumes)
	var oneVolume float64
	for _, share := range readable {
		if share < 1 {
			share = math.Pow(share, onEach)
		}
		oneVolume += share
	}
	return math.Pow(oneVolume/float64(len(readable)), float64(volumes))
}

// ReportJobs prints the shares that finish, after six months of losses and deletes.
func ReportJobs(out io.Writer, seed uint64, scale, steady float64, draws int) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	row := rowsTo(table)
	mix := usualMix(scale, steady)
	row("percent that finish\t%s\t%s\t%s\t%s", Weathers[0], Weathers[1], Weathers[2], Weathers[3])
	for i, shares := range WholeJobs(seed, mix, draws) {
		row("%s\t%.2f\t%.2f\t%.2f\t%.2f", Jobs[i].Name, 100*shares[0], 100*shares[1], 100*shares[2], 100*shares[3])
	}
	return table.Flush()
}
