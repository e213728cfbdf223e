package drill

import (
	"maps"
	"slices"
	"time"

	"keyroute.example/keyroute/lab/netem"
	"keyroute.example/keyroute/lab/run"
)

const repairUplink = `keyroute_uplink_bytes_total{class="repair"}`

// darken kills a home's laptops, and returns the bytes that they held.
func (d *drill) darken(home int) float64 {
	for _, n := range d.home(home) {
		n.Kill()
	}
	return d.before.bytes(d.home(home))
}

func (d *drill) awaitVerdict(hosts int) {
	took := d.await("a verdict", func() bool {
		for _, p := range d.progress() {
			if len(p.Gone) >= hosts {
				return true
			}
		}
		return false
	})
	d.say("verdict after %v; the wait is %v", took, time.Duration(d.timers.RepairWait))
}

// loss kills the fullest home.
func (d *drill) loss() {
	lost := d.darken(d.fullest(0))
	d.say("lost %.0f MB, %.1f%% of all copies", lost/1e6, 100*lost/d.before.bytes(d.laptops))
	earlier, before := d.metric(sentMetric)
	_, wireBefore := d.metric(repairUplink)
	d.awaitVerdict(len(d.home(d.fullest(0))))

	// A home's line is in use from the first poll that sees it send to the last.
	type use struct {
		from, to time.Time
		bytes    float64
		upBytes  [2]int64
	}
	uses := map[int]*use{}
	took := d.await("three homes", func() bool {
		sent, _ := d.metric(sentMetric)
		stats, now := d.Net.Stats(), time.Now()
		for home, bytes := range sent {
			bytes -= earlier[home]
			if uses[home] == nil || bytes == 0 {
				uses[home] = &use{from: now, to: now, upBytes: [2]int64{up(stats, home), up(stats, home)}}
			}
			if u := uses[home]; bytes > u.bytes {
				u.to, u.bytes, u.upBytes[1] = now, bytes, up(stats, home)
			}
		}
		return d.inThreeHomes()
	})
	d.sleep(5 * time.Second)
	sent, total := d.metric(sentMetric)
	_, wire := d.metric(repairUplink)
	for home := range sent {
		sent[home] -= earlier[home]
	}
	total -= before
	var used, offered float64
	for home, u := range uses {
		used, offered = used+float64(u.upBytes[1]-u.upBytes[0]), offered+u.to.Sub(u.from).Seconds()*d.Plan.Homes[home].UpMbit*1e6/8
	}
	busiest := slices.Max(slices.AppendSeq([]float64{0}, maps.Values(sent))) / (total / float64(len(sent)))
	d.say("three homes again %v after the verdict: %.1f Mbit/s for each surviving home", took, total*8/1e6/took.Seconds()/float64(len(sent)))
	d.expect(total <= 1.1*lost, "sent %.3f times the bytes lost; %.3f on the uplinks, with headers and relays", total/lost, (wire-wireBefore)/lost)
	d.expect(busiest <= 2, "the busiest home sent %.2f times the mean", busiest)
	d.expect(used >= 0.7*offered, "homes used %.0f%% of their uplinks while they had blocks to send", 100*used/offered)
}

func up(stats netem.Stats, home int) int64 { return stats.Home(home).UpBytes }

// partly kills the fullest home, and returns once a part of it has been copied.
func (d *drill) partly() (lost float64) {
	lost = d.darken(d.fullest(0))
	before := d.sent()
	d.awaitVerdict(len(d.home(d.fullest(0))))
	d.await("some repair", func() bool { return d.sent()-before > lost/8 })
	return lost
}

// comeBack starts the fullest home again in the middle of its repair.
func (d *drill) comeBack() {
	before := d.sent()
	lost := d.partly()
	d.start(d.home(d.fullest(0)))
	d.say("back to exactly three copies %v after the return", d.awaitExactlyThree())
	moved := 0
	for name, copies := range d.census() {
		if slices.ContainsFunc(slices.Collect(maps.Keys(copies)), func(n *run.Node) bool { return d.before[name][n].Size == 0 }) {
			moved++
		}
	}
	d.expect(moved == 0, "%.0f%% of the home had been copied; %d blocks have ended up elsewhere", 100*(d.sent()-before)/lost, moved)
}

// second kills another home in the middle of the first one's repair.
func (d *drill) second() {
	d.partly()
	d.darken(d.fullest(1))
	fewest, _ := d.copies()
	d.expect(fewest > 0, "fewest homes after the second loss: %d", fewest)
	d.say("three homes again after %v", d.await("three homes", d.inThreeHomes))
}

// naps has 30% of the laptops sleep for an hour, and for a night and a day, three times. Then for a
// week one laptop sleeps and a third of the homes are cut off.
func (d *drill) naps() {
	before, random := d.sent()+d.total(spareReceived), d.Plan.Rand("naps")
	for _, hours := range []time.Duration{1, 36, 1, 36, 1, 36} {
		sleepers := append([]int{0}, random.Perm(len(d.laptops))[:len(d.laptops)*3/10]...)
		for _, i := range sleepers {
			d.laptops[i].Sleep()
		}
		d.sleep(d.compressed(hours * time.Hour))
		for _, i := range sleepers {
			d.laptops[i].Wake()
		}
		d.sleep(d.compressed(8 * time.Hour))
	}
	_, most := d.copies()
	sent := d.sent() + d.total(spareReceived) - before
	d.expect(sent == 0 && most == 3, "after six naps: %.0f bytes sent, at most %d copies of a block", sent, most)

	sleeper, minority := d.laptops[len(d.laptops)-1], (d.lastHome()+1)/3
	cut := netem.Cut{Inside: map[int]bool{}}
	for home := range minority {
		cut.Inside[home] = true
	}
	sleeper.Sleep()
	heal := d.Net.Partition(cut)
	d.sleep(d.compressed(7 * 24 * time.Hour))
	var inside, outside, away int
	for n, p := range d.progress() {
		if n.Home < minority {
			inside, away = max(inside, len(p.Gone)), away+1
		} else {
			outside = max(outside, len(p.Gone))
		}
	}
	d.expect(inside == 0, "after a week, %d cut-off homes have judged %d hosts gone; the rest have judged %d of the %d away", minority, inside, outside, away+1)
	heal()
	sleeper.Wake()
	most = 0
	took := d.await("every verdict is overturned", func() bool {
		gone := 0
		for _, p := range d.progress() {
			gone = max(gone, len(p.Gone))
		}
		most = max(most, gone)
		return gone == 0
	})
	d.expect(most <= away+1, "no host judged more than %d gone after the return, and none any after %v", most, took)
	d.say("back to exactly three copies after %v more", d.awaitExactlyThree())
}
