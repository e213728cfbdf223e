package witness

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"keyroute.example/keyroute/lab/witness/record"
)

// The kinds of violation that the record alone cannot show.
const (
	seatsDisagree = "seats_disagree"
	noService     = "no_service"
	unreadable    = "unreadable"
	fewCopies     = "few_copies"
	noSpare       = "no_spare"
	notParked     = "not_parked"
	notReported   = "sick_disk_not_reported"
	plaintext     = "plaintext"
	spoofed       = "spoof_accepted"
	notSpread     = "not_spread"
	wrongRoom     = "wrong_room"
	crashed       = "crash"
)

// Limits on a recovery, from the end of the faults.
const (
	seatsWithin   = time.Minute
	serviceWithin = 2 * time.Minute
	// copiesWithin counts from the read-back.
	copiesWithin = 2 * time.Minute
)

// Recovery says when each check passed, in seconds from the end of a scene's faults. They are made in this order.
type Recovery struct {
	Scene    string  `json:"scene"`
	Seats    float64 `json:"seats_agree_s"`
	Service  float64 `json:"service_s"`
	ReadBack float64 `json:"read_back_s"`
	Copies   float64 `json:"two_homes_s"`
	// Homes counts the live blocks in no home, one, two, and three or more.
	Homes [4]int `json:"blocks_by_homes"`
	// Parked counts the partitions with records that were seen parked during the scene.
	Parked int `json:"parked,omitempty"`
	// Loaded has each machine's strain during the faults, and Mending from their end until service was back.
	Loaded  []Strain `json:"strain_during_faults"`
	Mending []Strain `json:"strain_until_service"`
}

// recover checks that the cooperative mends itself, with every fault undone and nobody's help.
func (r *run) recover(ctx context.Context) {
	healed := r.together(ctx)
	since := func() float64 { return (r.together(ctx) - healed).Round(100 * time.Millisecond).Seconds() }
	done := Recovery{Scene: r.scene, Parked: r.parked}
	r.parked = 0
	loaded := r.strain()
	// No request starts meanwhile, since reads would do the seats' work. One that drags on does not put off their deadline.
	draining, drained := context.WithCancel(ctx)
	go func() {
		r.pending.Wait()
		drained()
	}()
	r.until(draining, healed+seatsWithin*3/4)
	r.awaitSeats(ctx, healed+seatsWithin)
	if done.Seats = since(); done.Seats > seatsWithin.Seconds() && r.machine() == 0 { // a late look shows nothing about the deadline
		r.find(seatsDisagree, fmt.Sprintf("the seats were not seen to agree in time: the last look ended after %.1f s", done.Seats))
	}
	<-draining.Done()
	r.awaitService(ctx, healed+serviceWithin)
	done.Service = since()
	done.Loaded, done.Mending = gather(ctx, r, loaded), gather(ctx, r, r.strain())
	r.readBack(ctx, false)
	done.ReadBack = since()
	done.Homes = r.awaitCopies(ctx)
	done.Copies = since()
	r.recoveries = append(r.recoveries, done)
	r.logf("%+v; %d findings so far", done, len(r.violations))
}

// seat is one host's view of a partition.
type seat struct {
	Host      int `json:"-"`
	Partition int
	Epoch     uint64
	Seats     []string
	Serving   bool
	Parked    bool
	Records   int
	Digest    string
}

// seats returns every host's views, by partition.
func (r *run) seats(ctx context.Context) map[int][]seat { return r.seatsOf(ctx, r.hosts) }

func (r *run) seatsOf(ctx context.Context, hosts []int) map[int][]seat {
	views := make([][]seat, len(hosts))
	each(hosts, 16, func(i, d int) {
		if r.Devices[d].Dir != "" && !r.dark[d] {
			_, _ = r.Devices[d].Control(ctx, http.MethodGet, "/v1/seats", &views[i]) // a silent seat does not agree
			for j := range views[i] {
				views[i][j].Host = d
			}
		}
	})
	all := map[int][]seat{}
	for _, view := range slices.Concat(gather(ctx, r, slices.Concat(views...))...) {
		all[view.Partition] = append(all[view.Partition], view)
	}
	return all
}

// disagreement says how the seats of a partition's latest epoch differ, or returns "".
func (r *run) disagreement(views []seat) string {
	if !slices.ContainsFunc(views, func(v seat) bool { return v.Records > 0 }) {
		return ""
	}
	latest := slices.MaxFunc(views, func(a, b seat) int { return int(a.Epoch) - int(b.Epoch) })
	var seated []int
	var digest string
	for _, d := range r.hosts {
		device := r.Devices[d]
		if !slices.Contains(latest.Seats, device.Key) {
			continue
		}
		if seated = append(seated, d); r.dark[d] {
			continue
		}
		i := slices.IndexFunc(views, func(v seat) bool { return v.Host == d })
		switch {
		case i < 0:
			return fmt.Sprintf("%s has a seat in epoch %d, and does not report it", device.Name, latest.Epoch)
		case views[i].Epoch != latest.Epoch || !views[i].Serving:
			return fmt.Sprintf("%s has a seat in epoch %d, but is in epoch %d with serving=%v", device.Name, latest.Epoch, views[i].Epoch, views[i].Serving)
		case digest != "" && views[i].Digest != digest:
			return fmt.Sprintf("%s has %d records with digest %s in epoch %d, and another seat has %s", device.Name, views[i].Records, views[i].Digest, latest.Epoch, digest)
		}
		digest = views[i].Digest
	}
	if homes := r.homesOf(seated); homes != len(latest.Seats) {
		return fmt.Sprintf("epoch %d has %d seats in %d homes", latest.Epoch, len(latest.Seats), homes)
	}
	return ""
}

// awaitSeats waits until each partition has been seen to agree.
func (r *run) awaitSeats(ctx context.Context, deadline time.Duration) {
	agreed := map[int]bool{}
	for pause(ctx, 0) {
		late := r.together(ctx) > deadline
		var open []string
		for p, views := range r.seats(ctx) {
			if why := r.disagreement(views); why != "" && !agreed[p] {
				open = append(open, fmt.Sprintf("partition %d: %s", p, why))
			} else if slices.ContainsFunc(views, func(v seat) bool { return v.Records > 0 }) {
				agreed[p] = true
			}
		}
		if len(open) == 0 && len(agreed) == 0 && len(r.hosts) > 0 {
			open = []string{"no host reports a record"}
		}
		if len(open) == 0 || late {
			for _, why := range open {
				if r.machine() == 0 {
					r.find(seatsDisagree, why)
				}
			}
			return
		}
		pause(ctx, 2*time.Second)
	}
}

// awaitService has every gateway write, and every bucket be written to.
func (r *run) awaitService(ctx context.Context, deadline time.Duration) {
	each(r.gateways, len(r.gateways), func(place, g int) {
		if r.clients[g] == nil {
			return
		}
		for _, bucket := range r.load.buckets(place) {
			r.insist(ctx, deadline, noService, func() record.Op { return r.send(ctx, g, r.load.put(bucket+"/probe", 1000)) })
		}
	})
}

// readBack reads the keys that this machine has written since the last time, or all of them, with no cache to help.
func (r *run) readBack(ctx context.Context, all bool) {
	if r.Faults != nil {
		r.Faults.Shape(false)
	}
	r.dropCaches(ctx)
	deadline := r.together(ctx) + serviceWithin
	for n := range r.load.hotKeys() {
		r.written[r.load.hot(n)] = true
	}
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(r.written)), func(key string) bool { return !all && !r.written[key] })
	shift := r.random("read back").IntN(1 << 20)
	each(keys, min(64, 8*len(r.local)), func(i int, key string) {
		g := r.local[(i+shift)%len(r.local)]
		op := r.insist(ctx, deadline, unreadable, func() record.Op { return r.send(ctx, g, record.Op{Kind: record.Get, Key: key}) })
		var files []string
		if op.Accepted() && len(r.hosts) > 0 {
			files, _ = r.locate(ctx, g, key)
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		r.written[key], r.blocks[key] = false, files
	})
	each(r.raced, 8, func(i int, name string) {
		for _, op := range survey(name) {
			r.insist(ctx, deadline, unreadable, func() record.Op { return r.send(ctx, r.local[(i+shift)%len(r.local)], op) })
		}
	})
}

// awaitCopies waits until every block of a current version is on disks in two homes, so that the next scene may lose one.
// A destroyed home is not replaced for two days, and may leave a new block in one.
func (r *run) awaitCopies(ctx context.Context) (byHomes [4]int) {
	need, deadline := 2, r.together(ctx)+copiesWithin
	if len(r.dark) > 0 {
		need = 1
	}
	for pause(ctx, 0) {
		late := r.together(ctx) > deadline
		held := gather(ctx, r, r.inventory())
		var counts [4]int
		for key, files := range r.blocks {
			for _, file := range files {
				var hosts []int
				for _, part := range held {
					hosts = append(hosts, part[file]...)
				}
				homes := r.homesOf(hosts)
				if counts[min(3, homes)]++; homes >= need {
					continue
				}
				if late {
					r.find(fewCopies, fmt.Sprintf("%s of %s is only on the hosts %v", file, key, r.names(hosts)))
				} else if homes == 0 { // a write that failed may have replaced it since
					if current, err := r.locate(ctx, r.local[0], key); err == nil {
						r.blocks[key] = current
					}
				}
			}
		}
		byHomes = [4]int{}
		for _, part := range gather(ctx, r, counts) {
			for homes, n := range part {
				byHomes[homes] += n
			}
		}
		if late || slices.Max(byHomes[:need]) == 0 {
			break
		}
		pause(ctx, 3*time.Second)
	}
	return byHomes
}

// inventory returns, for each block on this machine, the hosts that have it.
func (r *run) inventory() map[string][]int {
	own := map[string][]int{}
	for _, d := range r.hosts {
		if r.Devices[d].Dir != "" && !r.dark[d] {
			for _, file := range r.Devices[d].files() {
				own[file] = append(own[file], d)
			}
		}
	}
	return own
}

func (r *run) names(devices []int) (names []string) {
	for _, d := range devices {
		names = append(names, r.Devices[d].Name)
	}
	return names
}
