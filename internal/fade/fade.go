// Package fade keeps sums that forget.
package fade

import (
	"math"
	"time"
)

// Sum weighs each term by its age: after one memory, it counts 1/e. Give every call the same memory. The zero Sum is
// empty.
type Sum struct {
	value float64
	at    time.Time
}

// Value is the sum now.
func (s *Sum) Value(memory time.Duration) float64 {
	return s.value * math.Exp(-float64(s.Idle())/float64(memory))
}

// Add adds a term, and returns the sum.
func (s *Sum) Add(term float64, memory time.Duration) float64 {
	s.value, s.at = s.Value(memory)+term, time.Now()
	return s.value
}

// Idle is the time since the last term.
func (s *Sum) Idle() time.Duration { return time.Since(s.at) }
