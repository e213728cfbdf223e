package main

import (
	"slices"

	"keyroute.example/keyroute/internal/index/ranking"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	recordBytes = 560 // on the wire
	settleAfter = 900
	// deliverTo is how many restart voters a parked replica brings the records to.
	deliverTo = 3
)

type partition struct {
	*town
	number         uint16
	list           *ranking.List
	config         seat.Config
	have           map[identity.Key]float64 // the share of the records
	watched        []*laptop                // whose lids call for a look
	standbys       []identity.Key           // that are copying
	parkedReplicas []identity.Key
	serves         bool
	holders        float64
	copied         float64 // in the last step
}

// newPartition has the records on the replica set that a roster without habits gives it.
func newPartition(t *town, number uint16) *partition {
	p := &partition{town: t, number: number, have: map[identity.Key]float64{}, config: seat.Config{Epoch: 1}}
	p.rank()
	p.config.Strict = p.list.Strict
	for _, key := range p.list.ReplicaSet() {
		p.have[key] = 1
		p.holders++
	}
	for _, key := range p.list.Front(p.list.Ideal(true)) {
		p.config.Seats = append(p.config.Seats, seat.Seat{Key: key, Boot: 1})
	}
	return p
}

func (p *partition) rank()                          { p.list = ranking.ListOf(p.roster.Current(), p.number) }
func (p *partition) sleeps(key identity.Key) bool   { return p.byKey[key].asleep }
func (p *partition) hasWhole(key identity.Key) bool { return p.have[key] >= 1 }

func (p *partition) up(keys []identity.Key) []identity.Key {
	return slices.DeleteFunc(slices.Clone(keys), p.sleeps)
}

// step plays one tick, and reports whether the partition serves.
func (p *partition) step() bool {
	finished := p.copy()
	moved := slices.ContainsFunc(p.watched, func(l *laptop) bool { return l.moved == p.now })
	if finished || moved || p.now%lookGap == 0 {
		p.serves = p.look()
	}
	return p.serves
}

// copy brings the standbys on, and reports whether one has finished.
func (p *partition) copy() (finished bool) {
	p.copied = 0
	rate := p.pull * min(1, 2/float64(len(p.standbys)))
	for _, key := range p.standbys {
		have := min(1, p.have[key]+tick*rate/(p.records*recordBytes))
		p.copied += have - p.have[key]
		p.have[key] = have
		finished = finished || p.hasWhole(key)
	}
	p.holders += p.copied
	return finished
}

// look makes any change that is called for, and reports whether the partition then serves.
func (p *partition) look() bool {
	p.standbys = nil
	planner, reports := p.assess()
	if p.config.Parked() && !p.delivered() {
		return false
	}
	if p.config.Quorum(reports.Voters(p.config)) == nil {
		return false
	}
	planned := planner.Plan(reports)
	keys := seat.Config{Seats: planned}.Keys()
	if planner.Parks(planned, false) {
		p.config, p.parkedReplicas = p.config.Park(p.list.RestartVoters(), record.Sum{}, 0), keys
		return false
	}
	p.standbys = slices.DeleteFunc(keys, p.hasWhole)
	if len(p.standbys) == 0 && planner.Enough(planned) && planner.Improves(planned) {
		p.config = seat.Config{Epoch: 1, Seats: planned, Strict: p.list.Strict}
		planner.Old = p.config
	}
	if p.config.Parked() {
		return false
	}
	p.standbys = slices.DeleteFunc(p.up(planner.Standbys(planned, reports)), p.hasWhole)
	return true
}

// delivered has the parked replicas of a parked partition feed its first restart voters, and reports whether one has the records.
func (p *partition) delivered() bool {
	if len(p.up(p.parkedReplicas)) == 0 {
		return false
	}
	restartVoters := p.up(p.config.Keys())
	for _, key := range restartVoters[:min(len(restartVoters), deliverTo)] {
		if !p.hasWhole(key) {
			p.standbys = append(p.standbys, key)
		} else if !slices.Contains(p.parkedReplicas, key) {
			p.parkedReplicas = append(p.parkedReplicas, key)
		}
	}
	return slices.ContainsFunc(p.up(p.parkedReplicas), p.config.Has)
}

// assess stands for package outlook.
func (p *partition) assess() (seat.Planner, seat.Reports) {
	scene := seat.Scene{Homes: p.homes, Laptops: len(p.laptops), Awake: p.awake(), Strict: p.list.Strict}
	planner := seat.Planner{Scene: scene, Old: p.config, Records: uint64(p.records)}
	reports, homes := seat.Reports{}, map[int]bool{}
	p.watched = nil
	for key, home := range p.list.Line() {
		place, l := len(planner.Candidates), p.byKey[key]
		c := seat.Candidate{Key: key, Home: home, Habit: l.habit, Benched: place < scene.ReplicaSet()}
		if !c.Benched && len(homes) >= seat.NearHomes && !p.config.Has(key) {
			continue
		}
		steady := p.now-l.moved >= settleAfter || l.habit == roster.UpEveryNight
		c.Settled = place < p.list.Ideal(true) && steady
		c.Lacks = planner.Bulky() && !l.asleep && !p.hasWhole(key)
		planner.Candidates = append(planner.Candidates, c)
		p.watched = append(p.watched, l)
		if !l.asleep {
			reports[key], homes[home] = seat.Report{Boot: 1}, true
		}
	}
	return planner, reports
}
