package habitmodel

import (
	"fmt"
	"testing"
)

// BenchmarkNight prints the figures of the manual. The tests of package placement check the rules behind them.
func BenchmarkNight(b *testing.B) {
	towns := []Town{{Awake: 0.33, ByHome: true, Evidence: Week}}
	for _, awake := range []float64{0.05, 0.1, 0.2, 0.3, 0.33, 0.5, 0.9} {
		for _, evidence := range []Evidence{None, FewNights, Week} {
			towns = append(towns, Town{Awake: awake, Evidence: evidence})
		}
	}
	for _, town := range towns {
		b.Run(fmt.Sprintf("awake=%g/byhome=%t/evidence=%d", town.Awake, town.ByHome, town.Evidence), func(b *testing.B) {
			var r Result
			for b.Loop() {
				r = town.Night()
			}
			for unit, value := range map[string]float64{
				"ns/op": 0, "weight": r.Weight, "%small": 100 * r.Small, "%large": 100 * r.Large, "%restores": 100 * r.Restores,
				"moved": r.Moved, "load": r.AwakeLoad, "deviation": r.AwakeDeviation, "fullest": r.Fullest,
			} {
				b.ReportMetric(value, unit)
			}
		})
	}
}
