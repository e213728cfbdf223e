package ranking

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/mesh/identity"
)

// replicaSets counts the partitions in which each of two wakeful laptops stands for its home of seven.
func replicaSets(at level.Level) []int {
	var hosts []roster.Device
	for i := range 36 {
		key := rostertest.Key(fmt.Sprint("laptop ", i))
		hosts = append(hosts, roster.Device{Key: key, Member: key, Home: rostertest.Home(max(i-6, 0)), Capacity: 1e9})
	}
	source := rostertest.New(hosts...)
	source.SetLevel(at)
	kept := map[identity.Key]int{}
	for _, host := range hosts[:2] {
		source.SetHabit(host.Key, roster.UpEveryNight)
		kept[host.Key] = 0
	}
	ranking := New(source)
	for p := range uint16(record.Partitions) {
		list := ranking.Of(p)
		for _, key := range list.Front(list.Depth) {
			if _, wakeful := kept[key]; wakeful {
				kept[key]++
			}
		}
	}
	return slices.Sorted(maps.Values(kept))
}

func TestAHomesWakefulLaptopsShareItsPartitions(t *testing.T) {
	before, now := replicaSets(level.Fourth-1), replicaSets(level.Fourth)
	t.Log(before, now)
	if now[1] > now[0]*5/4 || now[0]+now[1] != before[0]+before[1] {
		t.Errorf("they keep %v partitions, and kept %v", now, before)
	}
	if before[1] < 4*before[0] {
		t.Errorf("below level 4 they keep %v, so the line is not that of 0.6", before)
	}
}
