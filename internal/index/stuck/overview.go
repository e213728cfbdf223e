package stuck

import (
	"context"
	"slices"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/successor"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// Overview says which partitions are stuck, in the original index and in each successor.
type Overview struct {
	View      roster.View
	Answering []identity.Key // the laptops that answer, and can write
	Silent    []identity.Key // those that do not answer at all
	cases     map[place]Case
}

type place struct {
	index     roster.Hash
	partition uint16
}

// Look surveys every index. It does not call again the laptops that the caller has just found silent.
func Look(ctx context.Context, endpoint rpc.Endpoint, source roster.Source, silent ...identity.Key) (Overview, error) {
	o := Overview{View: source.Current(), cases: map[place]Case{}}
	laptops := slices.Concat(o.View.Hosts(), o.View.Removed())
	asked := slices.DeleteFunc(slices.Clone(laptops), func(laptop roster.Device) bool { return slices.Contains(silent, laptop.Key) })
	cases, answers, err := survey(ctx, endpoint, source, asked)
	o.note(roster.Successor{}, cases)
	var reached []roster.Device
	for _, laptop := range laptops {
		sound, answered := answers[laptop.Key]
		if !answered {
			o.Silent = append(o.Silent, laptop.Key)
			continue
		}
		reached = append(reached, laptop)
		if sound {
			o.Answering = append(o.Answering, laptop.Key)
		}
	}
	for _, s := range o.View.Successors() {
		if err != nil {
			break
		}
		cases, _, err = survey(ctx, successor.Endpoint(endpoint, s.ID), successor.Roster(source, s.ID), reached)
		o.note(s, cases)
	}
	return o, err
}

func (o Overview) note(in roster.Successor, cases []Case) {
	for _, c := range cases {
		o.cases[place{in.ID, c.Partition}] = c
	}
}

// Case reports whether a partition of one index is stuck, and how.
func (o Overview) Case(in roster.Successor, partition uint16) (Case, bool) {
	c, stuck := o.cases[place{in.ID, partition}]
	return c, stuck
}

// Of lists the partitions that are stuck in the index which a member uses.
func (o Overview) Of(member identity.Key) (cases []Case) {
	if len(o.cases) == 0 {
		return nil
	}
	for p := range uint16(record.Partitions) {
		if c, stuck := o.Case(roster.IndexOf(o.View, member, p), p); stuck {
			cases = append(cases, c)
		}
	}
	return cases
}

// WayOut is the latest successor that serves a partition which is stuck in an earlier index.
func (o Overview) WayOut(in roster.Successor, partition uint16) (roster.Successor, bool) {
	if _, stuck := o.Case(in, partition); !stuck {
		return roster.Successor{}, false
	}
	for _, s := range slices.Backward(successor.Chain(o.View, partition)) {
		_, stuck := o.Case(s, partition)
		if !stuck && !s.Dormant && s.Compare(in) > 0 {
			return s, true
		}
	}
	return roster.Successor{}, false
}

// DeadEnds lists the partitions that are stuck in an index which somebody may use, and that no later one serves.
func (o Overview) DeadEnds() (cases []Case) {
	for p := range uint16(record.Partitions) {
		for _, in := range slices.Backward(successor.Chain(o.View, p)) {
			if in.Dormant {
				continue
			}
			if c, stuck := o.Case(in, p); stuck {
				cases = append(cases, c)
			}
			break
		}
	}
	return cases
}
