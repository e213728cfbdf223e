package report

import (
	"fmt"
	"strings"

	"keyroute.example/keyroute/lab/workload"
)

// Daily is the mean of a series over each whole day of a run. It shows whether something levels off.
type Daily struct {
	Name  string    `json:"name"`
	Unit  string    `json:"unit"`
	Means []float64 `json:"means"`
}

// daily sums up every series of amounts, in a workload that has days.
func daily(w *workload.Workload, all []Series) (rows []Daily) {
	var day float64
	for _, f := range w.Faults {
		if f.Do == workload.Days {
			day = float64(f.Period)
		}
	}
	for _, s := range all {
		if day == 0 || s.Unit != "MB" && s.Unit != "count" {
			continue
		}
		row := Daily{Name: s.Name, Unit: s.Unit}
		var sum, count float64
		for _, p := range s.Points {
			if sum, count = sum+p.V, count+1; p.T >= day*float64(len(row.Means)+1) {
				row.Means, sum, count = append(row.Means, sum/count), 0, 0
			}
		}
		if len(row.Means) > 0 {
			rows = append(rows, row)
		}
	}
	return rows
}

func (d Daily) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%-44s", d.Name+", "+d.Unit)
	for _, mean := range d.Means {
		fmt.Fprintf(&text, "%8.0f", mean)
	}
	return text.String()
}
