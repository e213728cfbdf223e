package copies

import (
	"time"

	"keyroute.example/keyroute/internal/index/local"
)

const (
	// flowGap is the longest pause within a stream of writes. It covers the round in which other seats endorse one.
	flowGap = 400 * time.Millisecond
	// Such a stream puts catching up off for flowPatience at most. Catch-ups may then start for local.CheckOverdue,
	// in which every seat is heard from.
	flowPatience = 5 * time.Minute
)

// flow is a stream of gateways' writes to a seat. While it lasts the seats' digests never agree, and a
// search for the difference reads the whole partition on both sides, to find writes that were on their way.
type flow struct {
	writes      int // in progress
	began, last time.Time
}

// Writing notes a gateway's write.
func (s *Copier) Writing(p uint16) (done func()) {
	note := func(writes int) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.lane(p).flow.add(writes)
	}
	note(1)
	return func() { note(-1) }
}

// Streams reports whether writes have been coming for a while without a pause.
func (s *Copier) Streams(p uint16) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.lane(p).flow.streams()
}

func (f *flow) streams() bool { return f.lasts() && f.last.Sub(f.began) > flowGap }

func (f *flow) add(writes int) {
	if !f.lasts() {
		f.began = time.Now()
	}
	f.writes, f.last = f.writes+writes, time.Now()
}

func (f *flow) lasts() bool { return f.writes > 0 || time.Since(f.last) <= flowGap }

// explains reports whether a seat that is so many writes behind another should leave it at that for now.
func (f *flow) explains(behind uint64) bool {
	return behind <= FewWrites && f.streams() &&
		time.Since(f.began)%(flowPatience+local.CheckOverdue) < flowPatience
}
