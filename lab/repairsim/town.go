package repairsim

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/parity"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/mesh/identity"
)

// The town is the second target: 800 laptops of 500 GB in 300 homes, and 5,000 members. Each has a backup of 10 GB on
// two volumes, and 10 GB of photos, of which a seventh is previews.
const (
	townDisk, townMembers = 500 * gb, 5000
	// One block of the model stands for many real ones. So a month of the model brings about as many blocks as
	// half a real day, which is how often parity is brought up to date.
	unit                    = 64e6
	backupUnits, photoUnits = 78, 3 // in one volume
	photosEach, previewsGB  = 45, 1.4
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

// town is its store, as the product's own placement and choice of stripes lay it out.
type town struct {
	*cooperative
	Mix
	members  int
	view     roster.View
	index    map[identity.Key]int
	plans    [layout.Volumes][]int
	parts    [layout.Volumes][]parity.Part // of photos and backups
	previews [layout.Volumes][]parity.Part // once they have had parity
	backups  [][2]uint16
	used     []float64 // by host
	uploads  uint64

	circles                    [placement.Groups][]roster.Device
	stripes                    map[placement.Group][]keptStripe
	previewSpares, largeSpares spareCopies
	sent                       float64 // to make spare copies and parity
}

// spareCopies is the bytes that each host has of each volume.
type spareCopies [layout.Volumes]map[identity.Key]float64

type keptStripe struct {
	parity.Stripe
	bearers []identity.Key
}

func newTown(seed uint64, mix Mix) *town {
	t := &town{cooperative: newTownCooperative(seed, mix.Scale), Mix: mix, stripes: map[placement.Group][]keptStripe{}}
	t.members = townMembers * len(t.hosts) / 800
	for i, steady := range t.draw(mix.Steady) {
		t.hosts[i].Steady = steady
	}
	t.place()
	for range t.members {
		t.backups = append(t.backups, [2]uint16{t.write(backupUnits), t.write(backupUnits)})
		for range photosEach {
			t.write(photoUnits)
		}
	}
	t.protect()
	return t
}

// place follows a change of the roster.
func (t *town) place() {
	t.view, t.index = rostertest.New(t.hosts...).Current(), map[identity.Key]int{}
	for i, host := range t.hosts {
		t.index[host.Key] = i
	}
	for v := range t.plans {
		t.plans[v] = t.indexes(placement.Ranking(t.view, uint16(v), nil, placement.Copies+placement.Spares))
	}
	t.countRequired()
}

func (t *town) indexes(hosts []roster.Device) (indexes []int) {
	for _, host := range hosts {
		indexes = append(indexes, t.index[host.Key])
	}
	return indexes
}

func (t *town) previewBytes() float64    { return float64(t.members) * previewsGB * gb / layout.Volumes }
func (t *town) largeBytes(v int) float64 { return float64(len(t.parts[v])) * unit }

// previewParts stands for a volume's previews. They are short, so they share no stripe with whole blocks.
// They are in partition zero, and each month gives a share of them new names, as if they had been replaced.
func (t *town) previewParts(v int) []parity.Part {
	const golden = 0.618034 // rounds as many volumes up as the mean needs
	_, rounding := math.Modf(float64(v) * golden)
	for seq := range uint32(t.previewBytes()/unit + rounding) {
		if int(seq) == len(t.previews[v]) {
			ref := block.Ref{Volume: block.Volume(v), ID: block.ID{Seq: seq}}
			t.previews[v] = append(t.previews[v], parity.Part{Ref: ref, Size: previewSize})
		}
		if t.random.Float64() < t.Deletes {
			t.previews[v][seq].Ref.ID.Upload[0]++
		}
	}
	return t.previews[v]
}

func (t *town) countRequired() {
	t.used = make([]float64, len(t.hosts))
	for v, plan := range t.plans {
		for _, host := range plan[:placement.Copies] {
			t.used[host] += t.previewBytes() + t.largeBytes(v)
		}
	}
}

// write stores an upload in a volume whose holders have room. Its partition is its length.
func (t *town) write(units int) uint16 {
	v := t.random.IntN(layout.Volumes)
	full := func(host int) bool { return t.used[host] > writeLimit*townDisk }
	for slices.ContainsFunc(t.plans[v][:placement.Copies], full) {
		v = t.random.IntN(layout.Volumes)
	}
	t.uploads++
	ref := block.Ref{Volume: block.Volume(v), ID: block.ID{Partition: uint16(units)}}
	binary.BigEndian.PutUint64(ref.ID.Upload[:], t.uploads)
	for ; int(ref.ID.Seq) < units; ref.ID.Seq++ {
		t.parts[v] = append(t.parts[v], parity.Part{Ref: ref, Size: block.MaxSize})
	}
	for _, host := range t.plans[v][:placement.Copies] {
		t.used[host] += float64(units) * unit
	}
	return uint16(v)
}

// erase deletes an upload of that length from a volume, if it has one.
func (t *town) erase(v uint16, units int) bool {
	at := slices.IndexFunc(t.parts[v], func(part parity.Part) bool { return int(part.Ref.ID.Partition) == units })
	if at >= 0 {
		t.parts[v] = slices.Delete(t.parts[v], at, at+units)
	}
	return at >= 0
}

// month replaces some of the laptops, and some of the data.
func (t *town) month() {
	for i, lost := range t.draw(t.Losses) {
		if lost {
			binary.BigEndian.PutUint64(t.hosts[i].Key[:], t.random.Uint64())
		}
	}
	t.place()
	for member, replaced := range drawFrom(t.random, t.members, t.Deletes) {
		if !replaced {
			continue
		}
		for i, v := range t.backups[member] {
			t.erase(v, backupUnits)
			t.backups[member][i] = t.write(backupUnits)
		}
		for range photosEach {
			if t.erase(uint16(t.random.IntN(layout.Volumes)), photoUnits) {
				t.write(photoUnits)
			}
		}
	}
	t.protect()
}

// protect brings spare copies and parity up to date, the cheapest first, as far as each host has room.
func (t *town) protect() {
	t.countRequired()
	preview, pack := placement.KindOf(previewSize), placement.KindOf(packSize)
	stock := placement.Stock{Bytes: map[placement.Cell]int64{}}
	for v := range t.plans {
		stock.Bytes[placement.CellOf(preview, uint16(v), 0)] += int64(t.previewBytes())
		stock.Bytes[placement.CellOf(pack, uint16(v), 0)] += int64(t.largeBytes(v))
		stock.Budget += int64(t.Spare * (t.previewBytes() + t.largeBytes(v)))
		stock.Volumes += int64(min(len(t.parts[v]), 1))
	}
	homes := placement.ParityHomes - 1
	if t.Parity {
		homes++
	}
	ration := placement.Ration{}.Next(stock, homes)
	t.copy(&t.previewSpares, ration, preview, func(int) float64 { return t.previewBytes() })

	depth := placement.Depth(0).Next(len(t.hosts), int(stock.Volumes))
	var covered [placement.Groups][]parity.Part
	for v, parts := range t.parts {
		g := depth.Group(uint16(v))
		if ration.Covers(placement.CellOf(pack, uint16(v), 0)) {
			covered[g] = append(covered[g], parts...)
		}
		if ration.Covers(placement.CellOf(preview, uint16(v), 0)) {
			covered[g] = append(covered[g], t.previewParts(v)...)
		}
	}
	var fresh [placement.Groups][]parity.Stripe
	for g, parts := range covered {
		t.circles[g] = placement.Circle(t.view, placement.Group(g), nil)
		fresh[g] = t.rearrange(placement.Group(g), parts)
	}
	for more := true; more; { // all makers work at once, and share the room
		more = false
		for g, stripes := range fresh {
			n := min(len(stripes), parity.BatchSize)
			t.keep(placement.Group(g), stripes[:n])
			fresh[g] = stripes[n:]
			more = more || n > 0
		}
	}
	t.copy(&t.largeSpares, ration, pack, t.largeBytes)
}

func (t *town) copy(spares *spareCopies, r placement.Ration, kind placement.Kind, size func(int) float64) {
	before := *spares
	for v := range spares {
		spares[v] = map[identity.Key]float64{}
	}
	for level := range placement.Spares {
		for v, plan := range t.plans {
			host := plan[placement.Copies+level]
			if level < r.Spares(placement.CellOf(kind, uint16(v), 0)) && t.used[host]+size(v) <= spareLimit*townDisk {
				key := t.hosts[host].Key
				spares[v][key] = size(v)
				t.used[host] += size(v)
				t.sent += size(v) - min(size(v), before[v][key])*(1-t.Deletes)
			}
		}
	}
}

// rearrange drops a group's stripes that have lost a block or a row, and returns new ones.
func (t *town) rearrange(g placement.Group, parts []parity.Part) []parity.Stripe {
	loose := map[parity.Part]bool{}
	for _, part := range parts {
		loose[part] = true
	}
	var sound []parity.Stripe
	kept := slices.DeleteFunc(t.stripes[g], func(s keptStripe) bool {
		deleted := slices.ContainsFunc(s.Parts, func(part parity.Part) bool { return !loose[part] })
		if deleted || slices.ContainsFunc(s.bearers, func(key identity.Key) bool { return !t.hasRoom(key) }) {
			return true
		}
		for _, part := range s.Parts {
			delete(loose, part)
		}
		t.charge(s, unit)
		sound = append(sound, s.Stripe)
		return false
	})
	parts = slices.DeleteFunc(parts, func(part parity.Part) bool { return !loose[part] })
	for _, i := range parity.Borrow(parts, sound, parity.MaxRows) {
		parts = append(parts, kept[i].Parts...)
		t.charge(kept[i], -unit)
		kept[i].bearers = nil
	}
	t.stripes[g] = slices.DeleteFunc(kept, func(s keptStripe) bool { return s.bearers == nil })
	return parity.Arrange(parts, parity.MaxRows)
}

func (t *town) hasRoom(key identity.Key) bool {
	host, admitted := t.index[key]
	return admitted && t.used[host] < spareLimit*townDisk
}

func (t *town) charge(s keptStripe, bytes float64) {
	for _, key := range s.bearers {
		t.used[t.index[key]] += bytes
	}
}

// keep makes stripes, and gives their rows to the first hosts of the circle that have room.
func (t *town) keep(g placement.Group, stripes []parity.Stripe) {
	for _, s := range stripes {
		kept := keptStripe{Stripe: s}
		for place, host := range t.circles[g] {
			if len(kept.bearers) < s.Rows && t.hasRoom(host.Key) {
				kept.bearers = append(kept.bearers, host.Key)
				t.sent += float64(min(place, 1)) * unit
			}
		}
		t.sent += float64(len(s.Parts)) * unit
		t.charge(kept, unit)
		t.stripes[g] = append(t.stripes[g], kept)
	}
}
