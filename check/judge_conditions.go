//go:build linux

package main

import (
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/anishathalye/porcupine"
)

func holds(condition, content int64) bool {
	switch condition {
	case 0:
		return true
	case ifAbsent:
		return content == 0
	case ifPresent:
		return content != 0
	}
	return condition == content
}

// searchConditions demands one order of a key's requests in which each write's condition holds, and each refusal's
// does not.
func searchConditions(h *history) porcupine.CheckResult {
	var ops []porcupine.Operation
	for _, r := range h.reads {
		ops = append(ops, porcupine.Operation{Input: r, Call: nanos(r.op.Start), Return: nanos(r.op.End)})
	}
	for _, o := range h.unmet {
		ops = append(ops, porcupine.Operation{Input: o, Call: nanos(o.Start), Return: nanos(o.End)})
	}
	for _, w := range h.writes[1:] {
		if w.acked {
			ops = append(ops, porcupine.Operation{Input: w, Call: nanos(w.start), Return: nanos(w.end)})
		} else if w.op.Code != "NotRunning" {
			ops = append(ops, porcupine.Operation{Input: w, Call: nanos(w.start), Return: nanos(w.deadline)})
		}
	}
	absent := h.writes[0]
	model := porcupine.NondeterministicModel{
		Init: func() []any { return []any{absent} },
		Step: func(state, input, _ any) (next []any) {
			now := state.(*write)
			switch in := input.(type) {
			case read:
				if now.explains(in) {
					next = append(next, now)
				}
			case *Op:
				if !holds(in.If, now.content) && (in.Status == 404) == (now.content == 0) {
					next = append(next, now)
				}
			case *write:
				if !in.acked {
					next = append(next, now)
				}
				if holds(in.op.If, now.content) && in.id == 0 {
					next = append(next, absent)
				} else if holds(in.op.If, now.content) {
					next = append(next, in)
				}
			}
			return next
		},
	}
	return porcupine.CheckOperationsTimeout(model.ToModel(), ops, searchTime)
}

// judgeSuccessors needs no search, so it judges the busiest key too. Contents that one write stored are current only
// once, so only one write that names them can take effect. It must follow judgeKey, which notes the writes that were seen.
func judgeSuccessors(v *Verdict, name string, h *history) {
	stored := map[int64]int{}
	for _, w := range h.writes {
		stored[w.content]++
	}
	successors := map[int64]*write{}
	for _, w := range h.writes[1:] {
		named := w.op.If
		if named <= 0 || !w.acked && !w.seen || stored[named] > 1 || stored[anyContent] > 0 {
			continue
		}
		if other := successors[named]; other != nil {
			v.fail("P67 two writes do not replace one version", name, other.op, w.op)
		}
		successors[named] = w
	}
}

// judgeConditions also plants a violation in each contest: a second winner for a condition that can hold only once.
func judgeConditions(v *Verdict, name string, h *history) {
	all := slices.Clone(h.unmet)
	won := []*write(nil)
	for _, w := range h.writes[1:] {
		all = append(all, w.op)
		if w.acked && w.op.If != 0 {
			won = append(won, w)
		}
	}
	if !slices.ContainsFunc(all, func(o *Op) bool { return o.If != 0 }) {
		return
	}
	for _, r := range h.reads {
		all = append(all, r.op)
	}
	switch searchConditions(h) {
	case porcupine.Illegal:
		all = distinct(all...)
		v.fail("P67 a condition and its write are one step", name, all[:min(70, len(all))]...)
		return
	case porcupine.Unknown:
		v.count("keys on which the search of conditions timed out", 1)
		return
	}
	v.count("conditions that held, searched in full", len(won))
	v.count("conditions that failed, searched in full", len(h.unmet))
	i := slices.IndexFunc(won, func(w *write) bool { return w.op.If > 0 })
	if i >= 0 && strings.Contains(name, swapPrefix) && rand.IntN(5) == 0 {
		twin, planted := *won[i], *h
		planted.writes = append(slices.Clone(h.writes), &twin)
		v.count("planted second winners", 1)
		if searchConditions(&planted) == porcupine.Ok {
			v.fail("the judge of conditions accepts two winners", name)
		}
	}
}

// judgeConflicts demands a rival for each first attempt's 409: another write that overlaps it, or one that had failed
// and could still take effect.
func judgeConflicts(v *Verdict, name string, h *history) {
	for _, w := range h.writes[1:] {
		if !w.op.conflicted() {
			continue
		}
		v.count("conditional writes whose first attempt got 409", 1)
		if !slices.ContainsFunc(h.writes[1:], func(other *write) bool {
			undecided := !other.acked && !other.op.conflicted()
			return other != w && other.op.Code != "NotRunning" && other.start <= w.end &&
				(other.end >= w.start || undecided)
		}) {
			v.fail("P67 only a write with a rival gets 409", name, w.op)
		}
	}
}
