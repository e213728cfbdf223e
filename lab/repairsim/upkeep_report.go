package repairsim

import (
	"io"
	"math"
	"slices"
	"text/tabwriter"

	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/repair/risk"
)

const august = 7

// ReportUpkeep prints what a home uploads in a month for upkeep, and the chance of a loss that goes with it.
func ReportUpkeep(out io.Writer, seed uint64, churn Churn) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	row := rowsTo(table)
	fill := churn.Fill
	churn.Mix = usualMix(churn.Scale, churn.Steady)
	churn.Fill = fill
	upkeep := OneYear(seed, churn)
	byHome := func(name string, homes []float64) {
		row("%s\t%.0f\t%.0f", name, mean(homes), slices.Sorted(slices.Values(homes))[len(homes)*95/100])
	}
	row("GB that a home uploads in a month\tmean\t95th home in a hundred")
	var all []Cause
	for cause := range causes {
		byHome(cause.String(), upkeep.Monthly(cause))
		all = append(all, cause)
	}
	byHome("all required copies", upkeep.Monthly(all...))
	byHome("the same in August", upkeep.In(august, all...))
	spares := Protect(seed, churn.Mix, 0).SentGB
	row("spare copies and rows, for losses and deletes\t%.0f\t", spares)
	row("in all, but for traffic at rest\t%.0f\t", mean(upkeep.Monthly(all...))+spares)

	chance := ChanceOfLoss(seed, churn.Mix, years)
	row("\nchance in a year, %%\tcopying at the verdict\twaiting")
	row("that a volume loses three copies\t%.2g\t%.2g", 100*chance.ThreeCopies[0], 100*chance.ThreeCopies[1])
	row("that an object is lost\t%.2g\t%.2g", 100*chance.Object[0], 100*chance.Object[1])
	return table.Flush()
}

// Chance is that of a loss anywhere in the town in a year: if all is copied at the verdict, and if blocks wait as the
// product lets them.
type Chance struct{ ThreeCopies, Object [2]float64 }

// ChanceOfLoss takes an object to be lost if its volume loses three copies, and every other home with a spare copy or a
// row of it is lost within a wait too. A volume is at the greater risk of waiting for all of its blocks that may wait.
func ChanceOfLoss(seed uint64, mix Mix, years int) (c Chance) {
	t, atOnce := agedTown(seed, mix), RepairWait()
	hours := atOnce.Laptop + patienceHours()/verdictDelay
	c.ThreeCopies = [2]float64{Waits(seed, atOnce, years).LossChance, Waits(seed, Patience{hours, hours, atOnce.Second}, years).LossChance}
	dies := (laptopLosses + homeLosses) * hours / year
	var exposed [2][2]float64 // volumes, by policy and by the wait that their blocks have
	for v, plan := range t.plans {
		var fails [2]float64
		for _, p := range t.parcels(uint16(v)) {
			homes := map[int]bool{}
			for _, host := range slices.Concat(p.rows, p.spares) {
				homes[t.home[host]] = true
			}
			for _, holder := range plan[:placement.Copies] {
				delete(homes, t.home[holder])
			}
			has := risk.Protection{Homes: placement.Copies - 1, Spare: slices.Contains(p.spares, plan[placement.Copies]), Rows: len(p.rows)}
			if (risk.Wait{}).Allows(has) {
				fails[1] += math.Pow(dies, float64(len(homes)))
			} else {
				fails[0] += math.Pow(dies, float64(len(homes)))
			}
		}
		exposed[0][0] += min(fails[0]+fails[1], 1)
		exposed[1][0] += min(fails[0], 1-min(fails[1], 1))
		exposed[1][1] += min(fails[1], 1)
	}
	for policy, volumes := range exposed {
		rate := -math.Log1p(-c.ThreeCopies[0])*volumes[0] - math.Log1p(-c.ThreeCopies[1])*volumes[1]
		c.Object[policy] = -math.Expm1(-rate / layout.Volumes)
	}
	return c
}

func mean(values []float64) (m float64) {
	for _, v := range values {
		m += v / float64(len(values))
	}
	return m
}
