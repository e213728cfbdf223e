// Package notice tells a member what needs them, on their desktop or through a command of their choice.
package notice

import (
	"maps"
	"slices"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/status"
)

const (
	// Trouble that lasts is told again so often. Anything less is told once.
	remindEvery = 7 * 24 * time.Hour
	// Of needs that are no trouble, each kind is told at most so often. A large cooperative has new votes all day.
	calmFor = 24 * time.Hour
	// A need must stay away for so long before its return is news. Otherwise one that comes and goes would nag.
	forgetAfter = 24 * time.Hour
)

// memory is what has been told through one outlet. It reads no clock.
type memory map[topic]telling

// topic is a need's kind, a space, and one of its subjects.
type topic string

type telling struct {
	Level status.Level `json:"level"`
	Time  time.Time    `json:"time"`
	Ended time.Time    `json:"ended,omitzero"` // when the need was first found to have gone
}

func topicsOf(need status.Need) (topics []topic) {
	for _, subject := range need.Subjects {
		topics = append(topics, topic(string(need.Kind)+" "+subject))
	}
	if len(topics) == 0 {
		return []topic{topic(need.Kind)}
	}
	return topics
}

func (t topic) kind() status.Kind {
	kind, _, _ := strings.Cut(string(t), " ")
	return status.Kind(kind)
}

// since errs towards telling if the clock has been set back.
func since(then, now time.Time) time.Duration { return now.Sub(then).Abs() }

// isDue reports whether a need should be told now.
func (m memory) isDue(need status.Need, now time.Time) bool {
	if need.Level != status.Trouble && m.toldLately(need.Kind, now) {
		return false
	}
	return slices.ContainsFunc(topicsOf(need), func(t topic) bool {
		last, told := m[t]
		if !told {
			return true
		}
		return need.Level == status.Trouble && (last.Level != status.Trouble || since(last.Time, now) >= remindEvery)
	})
}

func (m memory) toldLately(kind status.Kind, now time.Time) bool {
	for t, last := range m {
		if t.kind() == kind && since(last.Time, now) < calmFor {
			return true
		}
	}
	return false
}

func (m memory) told(need status.Need, now time.Time) {
	for _, t := range topicsOf(need) {
		m[t] = telling{Level: need.Level, Time: now}
	}
}

// forgetEnded drops what has surely gone. A kind that could not be looked for stays, or every night would make it news.
func (m memory) forgetEnded(needs status.Needs, now time.Time) {
	lasting := map[topic]bool{}
	for _, need := range needs.List {
		for _, t := range topicsOf(need) {
			lasting[t] = true
		}
	}
	maps.DeleteFunc(m, func(_ topic, last telling) bool {
		return !last.Ended.IsZero() && since(last.Ended, now) >= forgetAfter
	})
	for t, last := range m {
		if lasting[t] {
			last.Ended = time.Time{}
		} else if last.Ended.IsZero() && !slices.Contains(needs.Unknown, t.kind()) {
			last.Ended = now
		}
		m[t] = last
	}
}
