package spare

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/mesh/identity"
)

// Each of twelve sponsors has a long upload, and most have some small objects. Five copies of those fit the budget.
func TestTheRationDoesNotDependOnTheOrderOfReports(t *testing.T) {
	var hosts []roster.Device
	stocks := make([]placement.Stock, 12)
	for i := range stocks {
		hosts = append(hosts, roster.Device{Key: identity.Key{byte(i + 1)}, Home: rostertest.Home(i), Capacity: 1 << 30})
		stocks[i].Bytes = map[placement.Cell]int64{}
	}
	add := func(sponsor int, cell placement.Cell, bytes int64) {
		stocks[sponsor].Bytes[cell] += bytes
		stocks[sponsor].Budget += bytes * 3 / 4
	}
	for v := range uint16(20) {
		add(int(v%7), placement.CellOf(placement.KindOf(2000), v, 0), 6000)
	}
	for v := range uint16(12) {
		add(int(v), placement.CellOf(placement.KindOf(15<<20), 100+v, 0), 90_000)
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 60 {
		tl := &tally{Config: Config{Roster: rostertest.New(hosts...), Log: slog.New(slog.DiscardHandler)}}
		tl.reckon()
		order := random.Perm(len(stocks))
		for _, i := range order {
			tl.total.Add(stocks[i], 1)
			tl.curb()
		}
		tl.reckon()
		for v := range uint16(20) {
			if n := tl.Ration.Spares(placement.CellOf(placement.KindOf(2000), v, 0)); n != placement.Spares {
				t.Fatalf("after reports in the order %v, small objects have %d spare copies", order, n)
			}
		}
	}
}
