package risk

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/rostertest"
)

func isSteady(host roster.Device) bool { return host.Steady }

func TestEachDarkVolumeOfAGroupNeedsARowThatStaysAwake(t *testing.T) {
	var hosts []roster.Device
	for i := range 300 {
		hosts = append(hosts, roster.Device{Key: sha256.Sum256(fmt.Append(nil, i)), Home: rostertest.Home(i), Capacity: 1, Steady: i%3 == 0})
	}
	a := Absences{View: rostertest.New(hosts...).Current(), Gone: placement.Gone{}}
	dark := 0
	for v := range uint16(placement.GroupSize) {
		plan := placement.Ranking(a.View, v, nil, placement.Copies+1)
		steady := plan[slices.IndexFunc(plan, isSteady)]
		if _, waits := a.Wait(v, plan[placement.Copies]); waits != a.Gone[steady.Key] {
			t.Fatalf("volume %d waits: %t", v, waits)
		}
		if v < 3 {
			a.Gone[steady.Key] = true
		}
		if !a.Gone[steady.Key] {
			continue
		}
		dark++
		standIn := plan[placement.Copies]
		w, _ := a.Wait(v, standIn)
		enough, short := Protection{Homes: 2, Rows: 8, SteadyRows: dark + strays}, Protection{Homes: 2, Rows: 8, SteadyRows: dark}
		if !w.Allows(enough) || w.Allows(short) == standIn.Steady || !w.Allows(Protection{Homes: 2, Spare: true}) {
			t.Errorf("dark volume %d, with a steady stand-in (%t), has the terms %+v", dark, standIn.Steady, w)
		}
	}
}

func TestNothingWaitsOnOneCopyOrOneRow(t *testing.T) {
	for _, p := range []Protection{{Homes: 1, Spare: true, Rows: 8}, {Homes: 2, Rows: 1}, {Homes: 2}} {
		if (Wait{}).Allows(p) {
			t.Errorf("%+v may wait", p)
		}
	}
}

func TestAWaitLastsTwoWeeksOrAsAnnouncedButNeverSix(t *testing.T) {
	const day, verdict = 24 * time.Hour, 54 * time.Hour
	for untilBack, want := range map[time.Duration]time.Duration{-day: 14 * day, 20 * day: 25 * day, 400 * day: 35 * day} {
		if got := verdict + Announced(2*day, untilBack); got > want || got < want-day {
			t.Errorf("back %v after the verdict: copies wait for %v", untilBack, got)
		}
	}
}
