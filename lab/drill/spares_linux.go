package drill

import (
	"maps"
	"time"

	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/lab/run"
	"keyroute.example/keyroute/lab/workload"
)

const (
	spareHeld, spareEvicted = "keyroute_spare_held_bytes", "keyroute_spare_evicted_bytes_total"
	spareReceived           = "keyroute_spare_received_bytes_total"
)

func (d *drill) total(series string) float64 {
	_, total := d.metric(series)
	return total
}

// tight fills disks that spare copies have filled already: first with the workload's writes, then with a lost home's repair.
func (d *drill) tight() {
	var disks float64
	for _, n := range d.laptops {
		disks += n.DiskGB * 1e9
	}
	describe := func(when string) {
		d.say("%s: required copies take %.0f%% of the disks and spare ones %.0f%%; %.0f MB have given way",
			when, 100*d.census().bytes(d.laptops)/disks, 100*d.total(spareHeld)/disks, d.total(spareEvicted)/1e6)
	}
	describe("at the start")
	traffic := d.newTraffic()
	stop := traffic.begin()
	d.sleep(d.Plan.Workload.Time.Duration.Duration())
	stop()
	d.expect(traffic.failed[workload.Put] == 0 && len(traffic.took[workload.Put]) > 0, "%d of %d writes failed", traffic.failed[workload.Put], len(traffic.took[workload.Put]))
	traffic.report()
	d.sleep(ripening)
	describe("after the writes")

	preloaded := d.before // later blocks include those of attempts that were given up, which collection takes
	d.before = d.census()
	maps.DeleteFunc(d.before, func(name string, _ map[*run.Node]control.Block) bool { return preloaded[name] == nil })
	sent, lost := d.sent(), d.darken(d.lastHome())
	d.awaitVerdict(len(d.home(d.lastHome())))
	took := d.await("three homes", d.inThreeHomes)
	d.say("%.0f MB of preloaded copies lost; three homes again %v after the verdict, with %.0f MB sent", lost/1e6, took, (d.sent()-sent)/1e6)
	d.sleep(time.Second)
	held, _ := d.metric(spareHeld)
	now, fullest := d.census(), 0.0
	for home, spares := range held {
		laptops := d.home(home)
		fullest = max(fullest, (spares+now.bytes(laptops))/(laptops[0].DiskGB*1e9*float64(len(laptops))))
	}
	d.expect(fullest <= 1, "the fullest home uses %.0f%% of what it offers; %.0f MB of spare copies have given way", 100*fullest, d.total(spareEvicted)/1e6)
}
