package repairsim

import (
	"slices"
	"time"

	"keyroute.example/keyroute/internal/placement"
)

const (
	// The town's uplinks are between these, in bytes a second. Repair gets repairShare of each.
	slowestUplink, fastestUplink, repairShare = 1e6, 4e6, 0.5
	// All but the steady laptops sleep for nightLength.
	nightLength = 8 * time.Hour
)

// LostHome repairs the town's largest home as a fluid, if the night begins so long after the verdict. Each home's
// line is shared equally by the volumes that it can help with. Relays are not counted.
func LostHome(seed uint64, bedtime time.Duration) (terabytes float64, took time.Duration) {
	t := newTown(seed, Mix{Scale: 1, Steady: 1.0 / 3})
	type task struct {
		from []int
		to   int
		left float64
	}
	var tasks []*task
	inLostHome := func(host int) bool { return t.home[host] == t.homes-1 }
	for v, plan := range t.plans {
		if slices.ContainsFunc(plan[:placement.Copies], inLostHome) {
			plan = slices.DeleteFunc(plan, inLostHome)
			bytes := t.previewBytes() + t.largeBytes(v)
			tasks = append(tasks, &task{plan[:2], plan[2], bytes})
			terabytes += bytes / 1e12
		}
	}
	steps := make([]float64, t.homes)
	for home := range steps {
		uplink := slowestUplink + t.random.Float64()*(fastestUplink-slowestUplink)
		steps[home] = uplink * repairShare * spreadStep.Seconds()
	}
	for ; len(tasks) > 0; took += spreadStep {
		night := took >= bedtime && took < bedtime+nightLength
		sending := make([][]*task, t.homes)
		for _, task := range tasks {
			for _, from := range task.from {
				if !night || t.hosts[from].Steady && t.hosts[task.to].Steady {
					sending[t.home[from]] = append(sending[t.home[from]], task)
				}
			}
		}
		for home, some := range sending {
			for _, task := range some {
				task.left -= steps[home] / float64(len(some))
			}
		}
		tasks = slices.DeleteFunc(tasks, func(task *task) bool { return task.left <= 0 })
	}
	return terabytes, took
}
