package drill

import (
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/config"
	indexhost "keyroute.example/keyroute/internal/index/host"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/lab/disk"
	"keyroute.example/keyroute/lab/run"
	"keyroute.example/keyroute/mesh/identity"
)

// memoryLimit is what a host may take from its donor.
const memoryLimit = 60e6

// fullHosts is a cooperative whose every laptop has a laptop's share of the full size, on a slow disk.
type fullHosts struct {
	*drill
	disks   map[*run.Node]*disk.Disk
	stocked []uint16
	traffic *traffic
}

// full starts such laptops cold, as after a power cut, then closes one's lid, then takes another's index.
// Members read and write throughout.
func (d *drill) full() {
	f := &fullHosts{drill: d, disks: map[*run.Node]*disk.Disk{}, traffic: d.newTraffic()}
	defer f.close()
	if !d.check(f.fill()) {
		return
	}
	f.phase("Cold start", func() {
		start := time.Now()
		d.start(d.laptops)
		d.say("  all answer on their control ports after %v", time.Since(start).Round(100*time.Millisecond))
		f.awaitSeats("the partitions serve", 3)
		d.say("  every full partition has a majority after %v", time.Since(start).Round(100*time.Millisecond))
	})
	stop := f.traffic.begin()
	defer stop()
	f.phase("The next minute", func() { d.sleep(time.Minute) })
	f.phase("The minute after", func() { d.sleep(time.Minute) })
	f.phase("A lid closes", func() {
		d.laptops[0].Sleep()
		d.say("  its seats in full partitions have moved after %v", f.awaitSeats("the seats move", 5))
		d.sleep(10 * time.Second)
	})
	d.laptops[0].Wake()
	f.phase("A laptop loses its index", func() {
		n := d.laptops[1]
		n.Kill()
		d.check(os.RemoveAll(filepath.Join(n.Dir, "index")))
		d.check(f.cool(n))
		d.start([]*run.Node{n})
		for minute := 1; minute <= 3; minute++ {
			d.sleep(time.Minute)
			copied, _ := d.metric("keyroute_index_catchup_bytes_total")
			d.say("  it has copied %.0f MB after %d min; a partition is 22 MB", copied[n.Home]/1e6, minute)
		}
	})
}

// fill stops the laptops, and moves each to a full, slow, cold disk.
func (f *fullHosts) fill() error {
	start, gateway := time.Now(), f.traffic.gateways[0]
	member, err := config.MemberSecret(gateway.Dir)
	if err != nil {
		return err
	}
	dirs := map[identity.Key]string{}
	for _, n := range f.laptops {
		dirs[identity.FromSeed(f.DeviceSeed(n.Index)).Key()] = n.Dir
		if err := f.move(n); err != nil {
			return err
		}
	}
	members, err := ledger.Open(f.laptops[0].Dir)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.Go(func() error {
		return plantBlocks(members.Current(), dirs, identity.FromSeed(f.DeviceSeed(gateway.Index)), member.Key())
	})
	group.Go(func() (err error) {
		donor := f.laptops[0].Dir + ".index"
		if err = os.CopyFS(donor, os.DirFS(filepath.Join(f.laptops[0].Dir, "index"))); err == nil {
			f.stocked, err = plantRecords(donor, member)
		}
		for _, n := range f.laptops {
			if err == nil {
				err = transplant(filepath.Join(n.Dir, "index"), filepath.Join(n.Dir+".old", "index"), donor)
			}
		}
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	for n := range f.disks {
		group.Go(func() error { return f.cool(n) })
	}
	f.say("Each laptop has %d partitions of %d records, and up to %d blocks more than before; planted in %v",
		len(f.stocked), partitionRecords, fullVolumes*volumeBlocks, time.Since(start).Round(time.Second))
	return group.Wait()
}

// move stops a laptop, and puts its files on an emulated disk.
func (f *fullHosts) move(n *run.Node) error {
	n.Kill()
	if err := errors.Join(os.Rename(n.Dir, n.Dir+".old"), os.Mkdir(n.Dir, 0o700)); err != nil {
		return err
	}
	slow, err := disk.Mount(f.ctx, n.Dir, disk.Brisk)
	if err != nil {
		return err
	}
	f.disks[n] = slow
	return os.CopyFS(n.Dir, os.DirFS(n.Dir+".old"))
}

// cool leaves a stopped laptop's disk cold and slow.
func (f *fullHosts) cool(n *run.Node) error {
	f.disks[n].SetSlow(true)
	return f.disks[n].Cool()
}

func (f *fullHosts) close() {
	for n, slow := range f.disks {
		n.Kill()
		f.check(slow.Close())
	}
}

// awaitSeats waits until each full partition has so many serving seats on awake laptops, in one epoch.
func (f *fullHosts) awaitSeats(what string, want int) time.Duration {
	return f.await(what, func() bool {
		serving, ready := map[[2]uint64]int{}, map[uint16]bool{}
		f.get("/v1/seats", func(_ *run.Node, body io.Reader) error {
			var seats []indexhost.SeatStatus
			err := json.NewDecoder(body).Decode(&seats)
			for _, s := range seats {
				if epoch := [2]uint64{uint64(s.Partition), s.Epoch}; s.Serving {
					serving[epoch]++
					ready[s.Partition] = ready[s.Partition] || serving[epoch] >= want
				}
			}
			return err
		})
		return !slices.ContainsFunc(f.stocked, func(p uint16) bool { return !ready[p] })
	})
}

// phase runs a step, and says what the disks, the processes and the members saw meanwhile.
func (f *fullHosts) phase(name string, step func()) {
	f.say("%s:", name)
	start, before := time.Now(), map[*run.Node]time.Duration{}
	for n, slow := range f.disks {
		before[n] = slow.Work().Busy
	}
	step()
	var busiest time.Duration
	var peak uint64
	for n, slow := range f.disks {
		busiest = max(busiest, slow.Work().Busy-before[n])
		process, err := procfs.NewProc(n.PID())
		if !f.check(err) {
			return
		}
		status, err := process.NewStatus()
		f.check(err)
		peak = max(peak, status.VmHWM)
	}
	f.traffic.report()
	f.expect(peak <= memoryLimit, "  busiest disk %.0f%% busy; highest resident memory so far %.0f MB", 100*busiest.Seconds()/time.Since(start).Seconds(), float64(peak)/1e6)
}
