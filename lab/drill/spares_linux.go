package drill

import (
	"crypto/sha256"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/lab/run"
	"keyroute.example/keyroute/lab/workload"
)

const (
	spareHeld, spareEvicted = "keyroute_spare_held_bytes", "keyroute_spare_evicted_bytes_total"
	spareReceived           = "keyroute_spare_received_bytes_total"

	// The backup that restic stores, and the share of laptops asleep while it is restored.
	backupFiles, backupFileBytes = 50, 20_000_000
	asleepAtRestore              = 0.3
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

// restore has restic back up a gigabyte, and then restore it with some laptops asleep. Only the restore is shaped.
func (d *drill) restore() {
	gateway := d.Nodes[slices.IndexFunc(d.Nodes, func(n *run.Node) bool { return n.Role == workload.Gateway })]
	work, random := filepath.Join(gateway.Dir, "restic"), d.Plan.Rand("restore")
	restic := func(args ...string) (time.Duration, error) {
		cmd := exec.CommandContext(d.ctx, "restic", append(args, "--quiet", "--no-cache")...)
		cmd.Dir, cmd.Stdout, cmd.Stderr = work, d.out, d.out
		cmd.Env = []string{
			"RESTIC_REPOSITORY=s3:http://127.0.0.1:7476/backup", "RESTIC_PASSWORD=drill", "AWS_EC2_METADATA_DISABLED=true",
			"AWS_ACCESS_KEY_ID=" + d.AccessKey, "AWS_SECRET_ACCESS_KEY=" + d.SecretKey, "TMPDIR=" + work,
		}
		start := time.Now()
		err := gateway.Namespace.Do(cmd.Start)
		if err == nil {
			err = cmd.Wait()
		}
		return time.Since(start).Round(time.Second), err
	}
	d.check(os.MkdirAll(filepath.Join(work, "files"), 0o700))
	contents, data := rand.NewChaCha8([32]byte{}), make([]byte, backupFileBytes)
	var sums [backupFiles][sha256.Size]byte
	for i := range sums {
		_, _ = io.ReadFull(contents, data) // never fails
		sums[i] = sha256.Sum256(data)
		d.check(os.WriteFile(filepath.Join(work, "files", strconv.Itoa(i)), data, 0o600))
	}
	d.Net.Shape(false)
	for _, args := range [][]string{{"init"}, {"backup", "files"}} {
		_, err := restic(args...)
		d.check(err)
	}
	d.check(os.RemoveAll(filepath.Join(work, "files")))
	d.sleep(ripening)
	d.Net.Shape(true)
	for _, share := range []float64{0, asleepAtRestore} {
		for _, i := range random.Perm(len(d.laptops))[:int(share*float64(len(d.laptops)))] {
			d.laptops[i].Sleep()
			d.sleep(time.Second)
		}
		took, err := restic("restore", "latest", "--target", "back")
		whole := 0
		for i, sum := range sums {
			if data, err := os.ReadFile(filepath.Join(work, "back", "files", strconv.Itoa(i))); err == nil && sha256.Sum256(data) == sum {
				whole++
			}
		}
		d.expect(err == nil && whole == backupFiles, "with %.0f%% asleep, restic restored %d of %d files in %v: %.0f Mbit/s of the line's %.0f",
			100*share, whole, backupFiles, took, backupFiles*backupFileBytes*8/1e6/took.Seconds(), d.Plan.Homes[gateway.Home].DownMbit)
		d.check(os.RemoveAll(filepath.Join(work, "back")))
	}
}
