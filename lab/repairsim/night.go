package repairsim

import (
	"math"
	"math/rand/v2"
	"slices"

	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/mesh/identity"
)

// The target store: each member has a backup, and there are 18 million small objects besides.
const (
	members                = 4000
	packSize, previewSize  = 16<<20 + 16<<10, 150_000
	smallBytes             = 2.7e12
	memberQuota            = 150 * gb
	writeLimit, spareLimit = 0.88, 0.965 // of a disk
	// A backup is written in runs, in each of which other laptops sleep.
	backupRuns, asleepAtBackup = 20, 0.3
	// moments are drawn for each share of sleepers, and sampled members restore in each.
	moments, sampled = 200, 400
)

// Sleeps are the shares of laptops asleep that a Night is measured at.
var Sleeps = [...]float64{0.3, 0.5, 0.7}

// Design is a way to keep the target store.
type Design struct {
	Name  string
	Own   bool    // backups go to their members' own volumes
	Spare float64 // the setting
}

// Night is how a design does.
type Night struct {
	PreviewFails, Restores [len(Sleeps)]float64
	Volumes                float64 // of a backup, on average
	Fullest, Deviation     float64 // of disks, by their required copies
	Spares                 float64 // bytes for each byte stored
	// If a tenth of all laptops die at once: the share of backups that lose anything, and how much those lose.
	Harmed, Harm float64
}

// store is the target store as the product's own placement code lays it out.
type store struct {
	*cooperative
	view     roster.View
	rankings [][]int
	index    map[identity.Key]int
	used     []float64            // by host
	backups  []map[uint16]float64 // by member: bytes in each volume
	packs    [layout.Volumes]float64
	// The hosts that have a volume's previews, and its packs.
	previewHosts, packHosts [layout.Volumes][]int
}

// Nights fills the target store and puts its laptops to sleep at random.
func Nights(seed uint64, d Design) (n Night) {
	s := newStore(seed)
	for range members {
		s.backUp(d.Own)
	}
	var sum, squares float64
	for i, host := range s.hosts {
		fill := s.used[i] / float64(host.Capacity)
		n.Fullest, sum, squares = max(n.Fullest, fill), sum+fill, squares+fill*fill
	}
	n.Deviation = math.Sqrt(squares/float64(len(s.hosts)) - math.Pow(sum/float64(len(s.hosts)), 2))
	n.Spares = s.addSpares(d.Spare) / stored
	for _, backup := range s.backups {
		n.Volumes += float64(len(backup)) / members
	}
	for range moments {
		for i, share := range Sleeps {
			asleep := s.draw(share)
			for _, hosts := range s.previewHosts {
				if all(hosts, asleep) {
					n.PreviewFails[i] += 1.0 / layout.Volumes / moments
				}
			}
			for range sampled {
				if s.lost(s.backups[s.random.IntN(members)], asleep) == 0 {
					n.Restores[i] += 1.0 / sampled / moments
				}
			}
		}
		dead := s.draw(0.1)
		for range sampled {
			if lost := s.lost(s.backups[s.random.IntN(members)], dead); lost > 0 {
				n.Harmed, n.Harm = n.Harmed+1, n.Harm+lost
			}
		}
	}
	n.Harmed, n.Harm = n.Harmed/sampled/moments, n.Harm/max(n.Harmed, 1)
	return n
}

func newStore(seed uint64) *store {
	s := &store{cooperative: newCooperative(seed, 0), index: map[identity.Key]int{}}
	s.rankings, s.used = s.cooperative.rankings(placement.Copies+placement.Spares), make([]float64, len(s.hosts))
	source := rostertest.New(s.hosts...)
	source.SetQuota(memberQuota)
	s.view = source.Current()
	for i, host := range s.hosts {
		s.index[host.Key] = i
	}
	for _, ranking := range s.rankings {
		for _, host := range ranking[:placement.Copies] {
			s.used[host] += smallBytes / layout.Volumes
		}
	}
	return s
}

func (s *store) full(host int) bool { return s.used[host] > writeLimit*float64(s.hosts[host].Capacity) }

// backUp stores one member's backup. Stand-ins have handed their blocks on by the time it is read.
func (s *store) backUp(own bool) {
	const batch = 16 // packs that are placed together, to save time
	packs := int(math.Round((stored - smallBytes) / members / packSize))
	var member identity.Key
	for i := range member {
		member[i] = byte(s.random.Uint32())
	}
	backup, taken := map[uint16]float64{}, map[int]float64{}
	put := func(v uint16, bytes float64) {
		backup[v] += bytes
		s.packs[v] += bytes
		for _, host := range s.rankings[v][:placement.Copies] {
			s.used[host], taken[host] = s.used[host]+bytes, taken[host]+bytes
		}
	}
	allowance := memberQuota / float64(len(placement.OwnVolumes(s.view, member)))
	var asleep []bool
	for pack := 0; pack < packs; pack += batch {
		if pack%(packs/backupRuns) < batch {
			asleep = s.draw(asleepAtBackup)
		}
		n := min(batch, packs-pack)
		if own {
			v, hosts := placement.Own(s.view, member, 0, pack/batch, func(key identity.Key) placement.Standing {
				switch host := s.index[key]; {
				case asleep[host]:
					return placement.Away
				case s.full(host) || taken[host] >= allowance:
					return placement.Full
				}
				return placement.Usable
			})
			if hosts != nil {
				put(v, float64(n)*packSize)
				continue
			}
		}
		for n > 0 {
			if v := s.random.IntN(layout.Volumes); !slices.ContainsFunc(s.rankings[v][:placement.Copies], s.full) {
				put(uint16(v), packSize)
				n--
			}
		}
	}
	s.backups = append(s.backups, backup)
}

// addSpares rations spare copies. A host that runs out of room keeps the cheapest.
func (s *store) addSpares(setting float64) (bytes float64) {
	preview, pack := placement.KindOf(previewSize), placement.KindOf(packSize)
	cell := func(kind placement.Kind, v int) placement.Cell {
		return placement.CellOf(kind, uint16(v), 0)
	}
	stock := placement.Stock{Bytes: map[placement.Cell]int64{}, Budget: int64(setting * stored)}
	for v, ranking := range s.rankings {
		stock.Bytes[cell(preview, v)] += int64(math.Round(smallBytes / layout.Volumes))
		stock.Bytes[cell(pack, v)] += int64(s.packs[v])
		s.previewHosts[v], s.packHosts[v] = slices.Clone(ranking[:placement.Copies]), slices.Clone(ranking[:placement.Copies])
	}
	ration := placement.Ration{}.Next(stock, placement.StripeHomes-1) // town.go models stripes
	place := func(kind placement.Kind, hosts *[layout.Volumes][]int, size func(int) float64) {
		for level := range placement.Spares {
			for v, ranking := range s.rankings {
				host := ranking[placement.Copies+level]
				if level < ration.Spares(cell(kind, v)) && s.used[host]+size(v) <= spareLimit*float64(s.hosts[host].Capacity) {
					hosts[v], s.used[host], bytes = append(hosts[v], host), s.used[host]+size(v), bytes+size(v)
				}
			}
		}
	}
	place(preview, &s.previewHosts, func(int) float64 { return smallBytes / layout.Volumes })
	place(pack, &s.packHosts, func(v int) float64 { return s.packs[v] })
	return bytes
}

// draw picks a share of the laptops.
func (c *cooperative) draw(share float64) []bool { return drawFrom(c.random, len(c.hosts), share) }

func drawFrom(random *rand.Rand, n int, share float64) []bool {
	picked := make([]bool, n)
	for _, i := range random.Perm(n)[:int(share*float64(n))] {
		picked[i] = true
	}
	return picked
}

func all(hosts []int, picked []bool) bool {
	return !slices.ContainsFunc(hosts, func(host int) bool { return !picked[host] })
}

// lost is the share of a backup that is only on hosts that are away.
func (s *store) lost(backup map[uint16]float64, away []bool) (share float64) {
	for v, bytes := range backup {
		if all(s.packHosts[v], away) {
			share += bytes / ((stored - smallBytes) / members)
		}
	}
	return share
}
