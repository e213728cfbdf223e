package repairsim

import (
	"encoding/binary"
	"io"
	"slices"
	"text/tabwriter"

	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/mesh/identity"
)

// Moves is the copies that changes of the roster make.
type Moves struct {
	// These are in units of what one laptop holds: at each step of a replacement, if the new laptop comes before any
	// repair, and for one change of habit.
	Verdict, Revocation, Heir, HeirsHabit, AtOnce, Habit float64
	// Growth is the copies of each block, while a store grows with its disks from three homes to the whole town.
	Growth float64
}

// holdings is the holders of every so many volumes.
type holdings [][]identity.Key

func holdingsOf(view roster.View, gone placement.Gone, sample int) holdings {
	h := make(holdings, sample)
	for i := range h {
		const odd = 1 + placement.GroupSize // so that a sample takes one volume from each of many groups
		for _, host := range placement.Holders(view, uint16(i*odd%layout.Volumes), gone) {
			h[i] = append(h[i], host.Key)
		}
	}
	return h
}

func (h holdings) copiesFor(next holdings) (n float64) {
	for v := range h {
		n += float64(count(next[v], func(key identity.Key) bool { return !slices.Contains(h[v], key) }))
	}
	return n
}

// CountMoves runs the product's placement at some level, on a sample of the volumes, for so many laptops.
func CountMoves(seed uint64, mix Mix, at level.Level, sample, trials int) (m Moves) {
	c := newTownCooperative(seed, mix.Scale)
	for i, steady := range c.draw(mix.Steady) {
		c.hosts[i].Steady = steady
	}
	found := func(hosts []roster.Device) *rostertest.Source {
		source := rostertest.New(hosts...)
		source.SetLevel(at)
		return source
	}
	before, held := holdingsOf(found(c.hosts).Current(), nil, sample), 0.0
	for _, i := range c.random.Perm(len(c.hosts))[:trials] {
		source, lost := found(c.hosts), c.hosts[i]
		now := func(gone placement.Gone) holdings { return holdingsOf(source.Current(), gone, sample) }
		held += float64(count(before, func(holders []identity.Key) bool { return slices.Contains(holders, lost.Key) }))
		source.SetSteady(lost.Key, !lost.Steady)
		m.Habit += before.copiesFor(now(nil))
		source.SetSteady(lost.Key, lost.Steady)
		judged := now(placement.Gone{lost.Key: true})
		source.Remove(lost.Key)
		revoked, heir := now(nil), lost
		binary.BigEndian.PutUint64(heir.Key[:], c.random.Uint64())
		heir.Steady = false
		source.Set(append(slices.Clone(source.Current().Hosts()), heir)...)
		joined := now(nil)
		source.SetSteady(heir.Key, lost.Steady)
		habit := joined.copiesFor(now(nil))
		m.Verdict, m.Revocation = m.Verdict+before.copiesFor(judged), m.Revocation+judged.copiesFor(revoked)
		m.Heir, m.HeirsHabit, m.AtOnce = m.Heir+revoked.copiesFor(joined), m.HeirsHabit+habit, m.AtOnce+before.copiesFor(joined)+habit
	}
	for _, figure := range []*float64{&m.Verdict, &m.Revocation, &m.Heir, &m.HeirsHabit, &m.AtOnce, &m.Habit} {
		*figure /= held
	}
	m.Growth = c.grow(found, at, sample/16)
	return m
}

// grow adds the homes in a random order, and their laptops one at a time. A settlement follows each home.
func (c *cooperative) grow(found func([]roster.Device) *rostertest.Source, at level.Level, sample int) (copies float64) {
	var hosts []roster.Device
	var source *rostertest.Source
	var last holdings
	for n, home := range c.random.Perm(c.homes) {
		for i, host := range c.hosts {
			if c.home[i] != home {
				continue
			}
			if hosts = append(hosts, host); n < placement.Copies {
				source = found(hosts)
			} else {
				source.Set(hosts...)
			}
			next := holdingsOf(source.Current(), nil, sample)
			if n >= placement.Copies {
				copies += last.copiesFor(next) / float64(sample) * float64(len(hosts)-1) / float64(len(c.hosts))
			}
			last = next
		}
		if at >= level.Fourth {
			source.Settle()
		}
	}
	return copies
}

// ReportMoves prints CountMoves with places, and without.
func ReportMoves(out io.Writer, seed uint64, mix Mix) error {
	const trials = 24
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	row := rowsTo(table)
	row("level\tlaptops' worth: verdict\trevocation\their\tits habit\tin all\tif it comes first\ta change of habit\tcopies of a block in growth")
	for _, at := range []level.Level{level.Checks, level.Fourth} {
		m := CountMoves(seed, mix, at, layout.Volumes, trials)
		row("%d\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f", at, m.Verdict, m.Revocation, m.Heir, m.HeirsHabit,
			m.Verdict+m.Revocation+m.Heir+m.HeirsHabit, m.AtOnce, m.Habit, m.Growth)
	}
	return table.Flush()
}
