package repairsim

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/mesh/identity"
)

// The town is the second target: 800 laptops of 500 GB in 300 homes, and 5,000 members. Each has a backup and an album,
// of 10 GB each when disks are usualFill full. A seventh of the album is previews.
const (
	townDisk, townMembers, townQuota = 500 * gb, 5000, 200 * gb
	usualFill                        = 0.75
	backupGB, originalsGB            = 10, 8.6
	previewsGB                       = 1.4
	// A bucket is written in so many sittings. Each finds a share of the laptops asleep, and gives its rows to others.
	sittings, asleepAtSitting = 4, 0.15
	// A stripe's rows are made again once it lacks so many.
	batchRows = 2
)

// townHomes is like homeSizes.
var townHomes = [][2]int{{70, 1}, {85, 2}, {75, 3}, {40, 4}, {20, 5}, {9, 7}, {1, 12}}

func newTownCooperative(seed uint64, scale float64) *cooperative {
	c := &cooperative{random: rand.New(rand.NewPCG(seed, 0))}
	for _, group := range townHomes {
		for range int(math.Round(float64(group[0]) * scale)) {
			c.addHome(group[1])
		}
	}
	for i := range c.hosts {
		c.hosts[i].Capacity = townDisk
	}
	return c
}

// Mix is how the town is filled, and what it goes through before it is measured.
type Mix struct {
	Scale  float64 // of the town
	Fill   float64 // of the disks, by three copies; zero for usualFill
	Spare  float64 // the setting; zero for no rows either
	Steady float64 // the share of laptops that are known to stay awake
	// In each of so many months, a share of the laptops is lost and a share of the data is deleted. Both are replaced.
	Months          int
	Losses, Deletes float64
}

// usualMix is the product's defaults, after six months.
func usualMix(scale, steady float64) Mix {
	return Mix{Scale: scale, Spare: config.DefaultSpare, Steady: steady, Months: 6, Losses: 0.02, Deletes: 0.01}
}

// town is its store, as the product's own placement, ration and order of eviction lay it out. Hosts are numbers.
type town struct {
	*cooperative
	Mix
	view    roster.View
	index   map[identity.Key]int
	plans   [layout.Volumes][]int
	circles [placement.Groups]circle
	buckets []*bucket // each member's backup, and then their album
	large   [layout.Volumes]float64
	used    []float64 // by host

	spares [layout.Volumes][]int // that have the previews
	sent   float64               // to make spare copies and rows
}

type circle struct {
	bearers []int
	rows    int
}

// bucket is the large objects of one.
type bucket struct {
	group   placement.Group
	bytes   float64
	holders [placement.GroupSize][]int
	rows    [sittings][]int // their bearers
}

func (b *bucket) rowBytes() float64 { return b.bytes / sittings / placement.GroupSize }

func newTown(seed uint64, mix Mix) *town {
	mix.Fill = cmp.Or(mix.Fill, usualFill)
	t := &town{cooperative: newTownCooperative(seed, mix.Scale), Mix: mix}
	for i, steady := range t.draw(mix.Steady) {
		t.hosts[i].Steady = steady
	}
	t.place()
	for range t.members() {
		var member identity.Key
		binary.BigEndian.PutUint64(member[:], t.random.Uint64())
		for i, size := range []float64{backupGB, originalsGB} {
			t.write(placement.OwnGroups(t.view, member, uint16(i))[0], size*gb*t.Fill/usualFill)
		}
	}
	t.protect()
	return t
}

func (t *town) members() int { return townMembers * len(t.hosts) / 800 }

func (t *town) place() {
	source := rostertest.New(t.hosts...)
	source.SetQuota(townQuota)
	t.view, t.index, t.used = source.Current(), map[identity.Key]int{}, make([]float64, len(t.hosts))
	for i, host := range t.hosts {
		t.index[host.Key] = i
	}
	for v := range t.plans {
		t.plans[v] = t.indexes(placement.Ranking(t.view, uint16(v), nil, placement.Copies+placement.Spares))
		for _, host := range t.plans[v][:placement.Copies] {
			t.used[host] += t.previewBytes()
		}
	}
	for g := range t.circles {
		c := placement.CircleOf(t.view, placement.Group(g), nil)
		t.circles[g] = circle{t.indexes(c.Bearers), min(c.Rows, placement.UsualRows)} // only empty disks take more
	}
}

func (t *town) indexes(hosts []roster.Device) (indexes []int) {
	for _, host := range hosts {
		indexes = append(indexes, t.index[host.Key])
	}
	return indexes
}

func (t *town) previewBytes() float64 {
	return float64(t.members()) * previewsGB * gb * t.Fill / usualFill / layout.Volumes
}

func (t *town) largeBytes(v int) float64 { return t.large[v] }

// write stores a bucket in a group. The next hosts of a volume's plan stand in for holders that are full.
func (t *town) write(g placement.Group, bytes float64) {
	b := &bucket{group: g, bytes: bytes}
	for i := range b.holders {
		v := g.Volume(i)
		plan := slices.Clone(t.plans[v])
		fullness := func(host int) float64 { return max(t.used[host], writeLimit*townDisk) }
		slices.SortStableFunc(plan, func(x, y int) int { return cmp.Compare(fullness(x), fullness(y)) })
		b.holders[i] = plan[:placement.Copies]
		t.large[v] += bytes / placement.GroupSize
		for _, host := range b.holders[i] {
			t.used[host] += bytes / placement.GroupSize
		}
	}
	t.buckets = append(t.buckets, b)
}

// take reports whether a host has room for some bytes, and if so gives it them.
func (t *town) take(host int, bytes float64) bool {
	if t.used[host]+bytes > spareLimit*townDisk {
		return false
	}
	t.used[host] += bytes
	return true
}

// protect makes spare copies and rows, the cheapest first, as far as each host has room.
func (t *town) protect() {
	if t.Spare == 0 {
		return
	}
	preview := placement.KindOf(previewSize)
	stock := placement.Stock{Bytes: map[placement.Cell]int64{}}
	for v := range t.plans {
		stock.Bytes[placement.CellOf(preview, uint16(v), 0)] += int64(t.previewBytes())
		stock.Striped += int64(t.large[v])
		stock.Budget += int64(t.Spare * (t.previewBytes() + t.large[v]))
	}
	ration := placement.Ration{}.Next(stock, t.homes)
	asleep := make([][]bool, 97) // sittings share these draws
	for i := range asleep {
		asleep[i] = t.draw(asleepAtSitting)
	}
	for level, row := 0, 0; level < placement.Spares || row < placement.UsualRows; {
		if row == placement.UsualRows || level < placement.Spares && preview.Cost(level) <= placement.RowCost(row) {
			for v, plan := range t.plans {
				host := plan[placement.Copies+level]
				if level < ration.Spares(placement.CellOf(preview, uint16(v), 0)) && t.take(host, t.previewBytes()) {
					t.spares[v] = append(t.spares[v], host)
				}
			}
			level++
			continue
		}
		for i, b := range t.buckets {
			for sitting := range b.rows {
				if len(b.rows[sitting]) == row {
					t.addRow(b, sitting, asleep[(i*sittings+sitting)%len(asleep)])
				}
			}
		}
		row++
	}
	t.sent = t.spareBytes() + t.gatheredBytes()
}

// addRow gives one to the first bearer that is awake, has none, and has room.
func (t *town) addRow(b *bucket, sitting int, asleep []bool) bool {
	c, rows := t.circles[b.group], &b.rows[sitting]
	for _, host := range c.bearers {
		if len(*rows) < c.rows && !asleep[host] && !slices.Contains(*rows, host) && t.take(host, b.rowBytes()) {
			*rows = append(*rows, host)
			return true
		}
	}
	return false
}

// spareBytes is those of all spare copies and rows.
func (t *town) spareBytes() (bytes float64) {
	for _, hosts := range t.spares {
		bytes += float64(len(hosts)) * t.previewBytes()
	}
	for _, b := range t.buckets {
		for _, rows := range b.rows {
			bytes += float64(len(rows)) * b.rowBytes()
		}
	}
	return bytes
}

// gatheredBytes is what makers fetch to give every stripe its rows once.
func (t *town) gatheredBytes() (bytes float64) {
	for _, b := range t.buckets {
		bytes += b.bytes
	}
	return bytes
}

// month replaces some of the laptops, and some of the data. A new laptop inherits its place, and gets the copies again.
func (t *town) month() {
	if t.Spare == 0 {
		return
	}
	lost, asleep := t.draw(t.Losses), t.draw(asleepAtSitting)
	for _, hosts := range t.spares {
		t.sent += float64(count(hosts, func(host int) bool { return lost[host] })) * t.previewBytes()
	}
	for _, b := range t.buckets {
		for sitting, rows := range b.rows {
			b.rows[sitting] = slices.DeleteFunc(rows, func(host int) bool {
				if lost[host] {
					t.used[host] -= b.rowBytes()
				}
				return lost[host]
			})
		}
	}
	for _, b := range t.buckets {
		for sitting, before := range b.rows {
			for t.addRow(b, sitting, asleep) {
			}
			made := b.rows[sitting][len(before):]
			if len(made) >= batchRows {
				t.sent += float64(placement.GroupSize+len(made)) * b.rowBytes()
				continue
			}
			for _, host := range made {
				t.used[host] -= b.rowBytes()
			}
			b.rows[sitting] = before
		}
	}
	t.sent += t.Deletes * (t.spareBytes() + t.gatheredBytes())
}

func count[T any](items []T, counts func(T) bool) (n int) {
	for _, item := range items {
		if counts(item) {
			n++
		}
	}
	return n
}
