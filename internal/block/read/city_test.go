package read_test

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/block/read"
	"keyroute.example/keyroute/internal/block/serve"
	"keyroute.example/keyroute/internal/block/stripe"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/nat"
)

// The city measures the reader's capacity without a cluster. It is off because it is a slow measurement, and no check.
// Run it after a change to the reader's plans (journal/reader-doors-and-homes.md).
var citySeeds = flag.Uint64("city", 0, "measure capacity in the model of a city, on so many seeds")

// TestCity measures the reads of evening-peak and cold-peak at 0.4 of their size, with 22% of the laptops asleep,
// and those of town-evening and long-night.
func TestCity(t *testing.T) {
	if *citySeeds == 0 {
		t.Skip("a measurement, which needs -city")
	}
	for _, e := range []evening{
		{rate: 1, cache: 4 << 20, span: 150 * time.Second},
		{rate: 4.07, cache: 4 << 20, span: 25 * time.Second},
		{rate: 2.3, cold: true, span: 25 * time.Second},
		{rate: 0.97, uneven: true, cache: 2 << 20, span: 100 * time.Second},
		{rate: 0.73, uneven: true, night: true, cache: 2 << 20, span: 360 * time.Second},
	} {
		e.scale, e.asleep, e.warm = 0.4, 0.22, 12*time.Second
		if e.night {
			e.asleep = 0.67
		}
		for seed := uint64(1); seed <= *citySeeds; seed++ {
			t.Run(fmt.Sprintf("rate=%g,cold=%t,night=%t,seed=%d", e.rate, e.cold, e.night, seed), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) { newCityRun(t, e, seed).measure() })
			})
		}
	}
}

type cityRun struct {
	*testing.T
	evening
	city            *city
	random          *rand.Rand
	roster          *rostertest.Source
	nats            []nat.Kind // left to deal
	homes           []*uplink
	hostHomes       int
	hosts, gateways []*device
	readers         []*read.Reader
	uploads         uint32
}

func (r *cityRun) scaled(n float64) int { return int(math.Round(n * r.scale)) }

func (r *cityRun) addHome(share float64) *uplink {
	if len(r.nats) == 0 {
		for kind, n := range []int{nat.Open: 3, nat.AddressRestricted: 2, nat.PortRestricted: 11, nat.Symmetric: 4} {
			r.nats = append(r.nats, slices.Repeat([]nat.Kind{nat.Kind(kind)}, n)...)
		}
		r.random.Shuffle(len(r.nats), func(i, j int) { r.nats[i], r.nats[j] = r.nats[j], r.nats[i] })
	}
	u := &uplink{city: r.city, nat: r.nats[0], rate: 2.5e6 * share, trip: time.Duration(10e6 + 25e6*r.random.Float64())}
	if r.uneven {
		u.rate *= 0.4 + 1.2*r.random.Float64()
	}
	r.nats, r.homes = r.nats[1:], append(r.homes, u)
	return u
}

func (u *uplink) addDevice() *device {
	d := &device{uplink: u, key: fixture.SecretOf("d", len(u.byKey)).Key(), handlers: map[uint8]rpc.Handler{}}
	u.byKey[d.key], u.devices = d, append(u.devices, d)
	return d
}

func newCityRun(t *testing.T, e evening, seed uint64) *cityRun {
	r := &cityRun{T: t, evening: e, random: rand.New(rand.NewPCG(seed, 1)), roster: rostertest.New()}
	r.city = &city{random: rand.New(rand.NewPCG(seed, 2)), byKey: map[identity.Key]*device{}, talked: map[[2]*device]time.Time{}}
	var devices []roster.Device
	streets := e.streets()
	for laptops, homes := range streets.homes {
		for range r.scaled(homes) {
			u := r.addHome(0.87 - 0.02*e.rate)
			for range laptops + 1 {
				d := u.addDevice()
				d.blocks, r.hosts = map[block.Ref]int{}, append(r.hosts, d)
				serve.New(d, d)
				d.Handle(stripe.RowMethod, d.serveRow)
				devices = append(devices, roster.Device{Key: d.key, Member: d.key, Home: rostertest.Home(len(r.homes)), Capacity: 1 << 30, Weight: 1 << 30})
			}
		}
	}
	r.hostHomes = len(r.homes)
	for n, i := range r.random.Perm(len(r.hosts)) {
		r.hosts[i].asleep = n < int(r.asleep*float64(len(r.hosts)))
		devices[i].Steady = e.night && !r.hosts[i].asleep
	}
	members := map[nat.Kind][]*uplink{}
	for i := range r.scaled(streets.own + streets.hosted) {
		u := r.homes[r.random.IntN(r.hostHomes)]
		if i >= r.scaled(streets.hosted) {
			u = r.addHome(0.92)
			members[u.nat] = append(members[u.nat], u)
		}
		d := u.addDevice()
		r.gateways, devices = append(r.gateways, d), append(devices, roster.Device{Key: d.key, Member: d.key})
	}
	for _, d := range slices.Concat(r.hosts, r.gateways) {
		for _, kind := range []nat.Kind{nat.Open, nat.Open, nat.AddressRestricted} {
			d.publicRelays = append(d.publicRelays, members[kind][r.random.IntN(len(members[kind]))])
		}
	}
	r.roster.Set(devices...)
	for _, g := range r.gateways {
		r.readers = append(r.readers, read.New(read.Config{Endpoint: g, Roster: r.roster, CacheBytes: e.cache}))
	}
	return r
}

// shelf stores objects of log-normal sizes, and returns a function that picks the blocks of one by a Zipf law.
func (r *cityRun) shelf(objects, median, sigma, least, most, zipf, copies float64) func() []block.Read {
	all, weights, sum := make([][]block.Read, r.scaled(objects)), []float64{}, 0.0
	if r.cold || r.uneven && median > block.MaxSize {
		zipf = 0
	}
	for rank := range all {
		sum, r.uploads = sum+math.Pow(float64(rank+1), -zipf), r.uploads+1
		weights = append(weights, sum)
		var upload block.UploadID
		binary.BigEndian.PutUint32(upload[:], r.uploads)
		size := int(min(max(median*math.Exp(sigma*r.random.NormFloat64()), least), most))
		one := block.Read{
			Block: block.ID{Upload: upload}, Volume: block.Volume(r.random.IntN(layout.Volumes)), BlockSize: size, Length: size,
			Verify: func(int, []byte) error { return nil },
		}
		if size <= block.MaxSize {
			r.keep(block.Ref{ID: one.Block, Volume: one.Volume}, size, int(copies+r.random.Float64()))
			all[rank] = []block.Read{one}
			continue
		}
		band := 4 * block.MaxSize
		if median > 10e6 { // these are read in ranges
			band = block.MaxSize
		}
		for number := 0; number*block.MaxStripe < size; number++ {
			one.Block, one.BlockSize = block.StripeID(0, upload, uint32(number)), min(size-number*block.MaxStripe, block.MaxStripe)
			r.keepStripe(stripe.Of(one))
			for one.Offset = 0; one.Offset < one.BlockSize; one.Offset += band {
				one.Length = min(band, one.BlockSize-one.Offset)
				all[rank] = append(all[rank], one)
			}
		}
	}
	return func() []block.Read { return all[sort.SearchFloat64s(weights, r.random.Float64()*sum)] }
}

func (r *cityRun) keep(ref block.Ref, size, copies int) {
	for _, h := range placement.Ranking(r.roster.Current(), uint16(ref.Volume), nil, copies) {
		r.city.byKey[h.Key].blocks[ref] = size
	}
}

// keepStripe files each row under its manifest's name. All bytes in the city are zero, and so are those of rows.
func (r *cityRun) keepStripe(s stripe.Stripe) {
	for i := range s.Slices() {
		r.keep(s.Slice(i), s.SliceSize(i), placement.Copies)
	}
	for row, h := range placement.CircleOf(r.roster.Current(), s.Group, nil).Bearers[:placement.UsualRows] {
		r.city.byKey[h.Key].blocks[s.Manifest()] = row
	}
}

func (d *device) serveRow(_ context.Context, _ identity.Key, body []byte) ([]byte, error) {
	var q stripe.RowQuery
	err := codec.Unmarshal(body, &q)
	row, has := d.blocks[q.Manifest]
	if !has {
		return nil, err
	}
	return append([]byte{byte(row)}, make([]byte, q.Length)...), nil
}

// dark reports whether a read needs a volume whose holders all sleep.
func dark(reader *read.Reader, one block.Read) bool {
	for i := 0; one.Block.IsStripe() && i < block.Slices; i++ {
		if _, all := reader.Asleep(stripe.Of(one).Slice(i).Volume); all {
			return true
		}
	}
	return false
}

// get scores one request, unless all its holders sleep.
func (r *cityRun) get(reader *read.Reader, reads []block.Read, scores ...*score) {
	start, size, errs := time.Now(), 0, make(chan error, len(reads))
	for i, one := range reads {
		one.Patient, size = i > 0, size+one.Length
		go func() { _, err := reader.Read(r.Context(), one); errs <- err }()
		time.Sleep(time.Microsecond)
	}
	var err error
	for range reads {
		err = errors.Join(err, <-errs)
	}
	for _, s := range scores {
		if !errors.Is(err, block.ErrAsleep) {
			s.add(size, time.Since(start), err)
		}
	}
}

// totals is the bytes that all lines, relays and hosts' lines have sent, and the calls.
func (r *cityRun) totals() (sums [4]float64) {
	r.city.mu.Lock()
	defer r.city.mu.Unlock()
	for i, u := range r.homes {
		if sums[0], sums[1] = sums[0]+float64(u.sent), sums[1]+float64(u.relayed); i < r.hostHomes {
			sums[2] += float64(u.sent)
		}
	}
	sums[3] = float64(r.city.calls)
	return sums
}

func (r *cityRun) measure() {
	copies := 5.0 // of a small object, as the lab's audits found
	if r.cold {
		copies = 6.7
	}
	previews, files := r.shelf(15000, 140e3, 0.4, 100e3, 600e3, 0.8, copies), r.shelf(6000, 120e3, 0.5, 100e3, 1e6, 0, copies)
	originals, clips, packs := r.shelf(350, 2.5e6, 0.5, 5e5, 12e6, 0.6, 3), r.shelf(40, 20e6, 0.5, 5e6, 60e6, 0.7, 3), r.shelf(400, 16e6, 0, 16e6, 16e6, 0, 3)
	oneBlock := func(object []block.Read) []block.Read { return object[r.random.IntN(len(object)-1):][:1] }
	for _, h := range r.hosts {
		for _, g := range r.gateways {
			g.health.Hint(h.key, h.asleep)
		}
	}
	film := r.shelf(1/r.scale, 2e9, 0, 2e9, 2e9, 1, 3)
	kinds := [...]func() []block.Read{previews, files, originals, clips, packs, film}
	rates := [len(kinds)]float64{700, 40, 6, 16, 7, 0}
	if r.night {
		rates = [...]float64{210, 12, 1.8, 4.8, 1.5, 2 / r.scale / r.rate} // the film has six viewers at any scale
	}
	var wg sync.WaitGroup
	rebuilt := &score{strict: r.uneven}
	offer := func(span time.Duration) (all *score, each [len(kinds)]*score) {
		all = &score{strict: r.uneven}
		end := time.Now().Add(span)
		for i, pick := range kinds {
			each[i] = &score{strict: r.uneven}
			for range int(rates[i] * r.scale * r.rate * span.Seconds()) {
				reader, reads := r.readers[r.random.IntN(len(r.readers))], pick()
				if i > 2 {
					reads = oneBlock(reads)
				}
				wait := time.Duration(r.random.Int64N(int64(span)))
				wg.Go(func() {
					time.Sleep(wait)
					scores := []*score{all, each[i]}
					if i == 2 && dark(reader, reads[0]) {
						scores = append(scores, rebuilt)
					}
					r.get(reader, reads, scores...)
				})
			}
		}
		time.Sleep(time.Until(end))
		return all, each
	}
	offer(r.warm)
	before := r.totals()
	all, each := offer(r.span)
	after := r.totals()
	wg.Wait()
	perByte := func(i int) float64 { return (after[i] - before[i]) / float64(all.bytes) }
	r.Logf("%.2f%% on time, %.1f%% by bytes; previews %v; originals %v; %d rebuilt %v; clips %v; film %v; payload %.2f, relayed %.2f, from hosts %.2f; %.1f calls a read",
		100*all.share(), 100*float64(all.bytesOnTime)/float64(all.bytes), each[0], each[2], rebuilt.requests, rebuilt, each[3], each[5], perByte(0), perByte(1), perByte(2), (after[3]-before[3])/float64(all.requests))
	for _, reader := range r.readers {
		reader.DropCache()
	}
	time.Sleep(time.Minute)
}
