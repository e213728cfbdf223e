package local

import "time"

const (
	// A host is strained while its timers go off over lateTimers late, or other hosts take over slowAnswers to answer.
	lateTimers, slowAnswers = 15 * time.Millisecond, 400 * time.Millisecond
	// One timer counts as at most longestLateness late, as the laptop may have slept.
	longestLateness = 4 * lateTimers
)

// NoteLateness takes by how much a timer has gone off late. That shows a queue for the processor, whoever has filled it.
func (h *Host) NoteLateness(late time.Duration) {
	usual := time.Duration(h.lateness.Load())
	h.lateness.Add(int64(min(late, longestLateness)-usual) / 8)
}

// Strained reports whether work that can wait should, as this laptop's processor or other hosts are behind with theirs.
func (h *Host) Strained() bool {
	return time.Duration(h.lateness.Load()) > lateTimers || h.Peers.RoundTrip() > slowAnswers
}
