package repairsim

import (
	"slices"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/mesh/identity"
)

// On a night of habits, all laptops sleep but the steady ones, and strays of either sort do the opposite.
const strays = 0.03

// Mix is a way to spend the town's spare disk, and what the town goes through before it is measured.
type Mix struct {
	Scale  float64 // of the town
	Spare  float64 // the setting
	Parity bool
	Steady float64 // the share of laptops that are known to stay awake
	// In each of so many months, a share of the laptops is lost and a share of the data is deleted. Both are replaced.
	Months          int
	Losses, Deletes float64
}

// usualMix is the product's defaults, after six months.
func usualMix(scale, steady float64) Mix {
	return Mix{Scale: scale, Spare: config.Default().Spare, Parity: true, Steady: steady, Months: 6, Losses: 0.02, Deletes: 0.01}
}

// Protection is how a mix does: with 30% and with 50% asleep at random, and with two thirds asleep by habit.
type Protection struct {
	PreviewFails, Restores [3]float64
	Exposed                float64 // the share of volumes that would lose something with their three holders
	SentGB                 float64 // by each home in a month, for spare copies and parity
	FirstGB                float64 // by each home, to make them for a full store
}

// Protect fills the town, lets the months pass, and puts its laptops to sleep on so many nights.
func Protect(seed uint64, mix Mix, nights int) (p Protection) {
	t := newTown(seed, mix)
	p.FirstGB = t.sent / gb / float64(t.homes)
	t.sent = 0
	for range mix.Months {
		t.month()
	}
	p.SentGB = t.sent / gb / float64(t.homes*max(mix.Months, 1))

	p.Exposed = t.exposed()

	tireless := t.tireless()
	stripes, previewStripes := t.backupStripes(), t.stripesIn(0)
	for range nights {
		habits := t.habitNight(tireless)
		for i, asleep := range [][]bool{t.draw(0.3), t.draw(0.5), habits} {
			previews, restores := t.night(asleep, stripes, previewStripes)
			p.PreviewFails[i] += previews / float64(nights)
			p.Restores[i] += restores / float64(nights)
		}
	}
	return p
}

func (t *town) exposed() (share float64) {
	var covered [layout.Volumes]int
	for _, group := range t.stripes {
		for _, s := range group {
			for _, part := range s.Parts {
				if part.Size != previewSize {
					covered[part.Ref.Volume] += min(len(s.bearers), 1)
				}
			}
		}
	}
	for v, parts := range t.parts {
		if len(t.previewSpares[v]) == 0 || len(t.largeSpares[v]) == 0 && covered[v] < len(parts) {
			share += 1.0 / layout.Volumes
		}
	}
	return share
}

// stripesIn lists the stripes of each volume's blocks in a partition.
func (t *town) stripesIn(partition uint16) [][]keptStripe {
	stripes := make([][]keptStripe, layout.Volumes)
	for _, group := range t.stripes {
		for _, s := range group {
			for _, part := range s.Parts {
				if part.Ref.ID.Partition == partition {
					stripes[part.Ref.Volume] = append(stripes[part.Ref.Volume], s)
				}
			}
		}
	}
	return stripes
}

// backupStripes lists the stripes of each volume's backups. A volume has none if any such block lacks one.
func (t *town) backupStripes() [][]keptStripe {
	stripes := t.stripesIn(backupUnits)
	var needed [layout.Volumes]int
	for _, backup := range t.backups {
		for _, v := range backup {
			needed[v] += backupUnits
		}
	}
	for v := range stripes {
		if len(stripes[v]) < needed[v] {
			stripes[v] = nil
		}
	}
	return stripes
}

// night is the share of previews that cannot be read, and of restores that finish.
func (t *town) night(asleep []bool, stripes, previewStripes [][]keptStripe) (previewFails, restores float64) {
	d := t.darkness(asleep)
	dark, previewsDark, broken := &d.large, &d.previews, d.broken
	for v := range layout.Volumes {
		if !previewsDark[v] {
			continue
		}
		previewFails += 1.0 / layout.Volumes
		for _, s := range previewStripes[v] {
			if !broken(s) {
				previewFails -= 1 / float64(len(t.previews[v])*layout.Volumes)
			}
		}
	}
	lost := func(v uint16) bool { return dark[v] && (stripes[v] == nil || slices.ContainsFunc(stripes[v], broken)) }
	for _, backup := range t.backups {
		if !slices.ContainsFunc(backup[:], lost) {
			restores += 1 / float64(len(t.backups))
		}
	}
	return previewFails, restores
}

// darkness says which volumes have no copy awake.
type darkness struct {
	awake           func(identity.Key) bool
	large, previews [layout.Volumes]bool
}

func (t *town) darkness(asleep []bool) *darkness {
	d := &darkness{awake: func(key identity.Key) bool { return !asleep[t.index[key]] }}
	anyAwake := func(spares map[identity.Key]float64) bool {
		for key := range spares {
			if d.awake(key) {
				return true
			}
		}
		return false
	}
	for v, plan := range t.plans {
		if all(plan[:placement.Copies], asleep) {
			d.large[v], d.previews[v] = !anyAwake(t.largeSpares[v]), !anyAwake(t.previewSpares[v])
		}
	}
	return d
}

// broken reports whether a stripe has more dark blocks than rows awake.
func (d *darkness) broken(s keptStripe) bool {
	short, dark := 0, &d.large
	if s.Parts[0].Size == previewSize {
		dark = &d.previews
	}
	for _, part := range s.Parts {
		if dark[part.Ref.Volume] {
			short++
		}
	}
	for _, key := range s.bearers {
		if d.awake(key) {
			short--
		}
	}
	return short > 0
}

// habitNight puts all to sleep but the tireless, and a few of either sort do the opposite.
func (t *town) habitNight(tireless []bool) []bool {
	asleep := t.draw(strays)
	for i := range asleep {
		asleep[i] = asleep[i] == tireless[i]
	}
	return asleep
}

// tireless are the steady laptops, or a third of all if no habit is known.
func (t *town) tireless() []bool {
	tireless := t.draw(1.0 / 3)
	if t.Steady > 0 {
		for i, host := range t.hosts {
			tireless[i] = host.Steady
		}
	}
	return tireless
}
