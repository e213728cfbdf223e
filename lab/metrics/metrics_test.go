package metrics

import (
	"fmt"
	"testing"
)

func TestCountersGrowAndSumByLabel(t *testing.T) {
	before := Parse("keyroute_a_total{class=\"live\",subclass=\"x\"} 5\nkeyroute_cache_bytes 1\n")
	after := Parse("# HELP keyroute_a_total 7\nkeyroute_a_total{class=\"live\",subclass=\"x\"} 1.2e+01\n" +
		"keyroute_a_total{class=\"live\",subclass=\"y\"} 1\nkeyroute_cache_bytes 9\n")
	grown := after.Since(before)
	if got := fmt.Sprint(grown.By("keyroute_a_total", "class")); got != "map[live:8]" || len(grown) != 2 {
		t.Errorf("by class %s, of %v", got, grown)
	}
}
