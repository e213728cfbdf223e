package quorum

import "time"

const (
	// After a burst of so many, a partition's reads leave readsInATrip times in a round trip, and its writes writesInATrip
	// times. A browser stays below that. Writes gain more by sharing, and so wait longer.
	burst, readsInATrip, writesInATrip = 16, 8, 2
	// For hotFor after a seat has said that the partition is hot, reads leave once in hotGap, with no burst. Each of a
	// crowd's gateways has few reads in a round trip, so they share a round only if they wait for longer.
	hotFor, hotGap = 5 * time.Second, 300 * time.Millisecond
	// Longer round trips count as longestTrip.
	longestTrip = 250 * time.Millisecond
	// While none of its rounds ends, a hot partition's reads leave ever more seldom, up to longestGap.
	longestGap = 500 * time.Millisecond
)

// timetable spaces the rounds that a gateway sends to one partition.
type timetable struct {
	hotUntil      time.Time
	unanswered    time.Time // since when reads have left, and no round has ended
	reads, writes departures
	// Reads go on while the seats change, so they have a window of their own.
	readWindow, writeWindow window
}

type departures struct {
	last time.Time // it may be yet to come
	due  time.Time // of the next, had there been no burst
}

// next returns the wait for the next departure, and books that unless it has been.
func (ds *departures) next(gap, burst time.Duration) time.Duration {
	now := time.Now()
	if ds.last.After(now) {
		return ds.last.Sub(now)
	}
	ahead := max(ds.due.Sub(now), 0)
	wait := min(max(ahead-burst*gap, 0), gap)
	ds.last, ds.due = now.Add(wait), now.Add(min(ahead, (burst+1)*gap)+gap)
	return wait
}

// timetable needs d.mu.
func (d *Directory) timetable(p uint16) *timetable {
	if d.timetables[p] == nil {
		d.timetables[p] = &timetable{}
	}
	return d.timetables[p]
}

// NextRead returns how long a read should wait for others to share its round. With zero it goes alone.
func (d *Directory) NextRead(p uint16) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	t, trip := d.timetable(p), min(d.rtt, longestTrip)
	if t.unanswered.IsZero() {
		t.unanswered = time.Now()
	}
	// While the seats change, each round that leaves only waits, and then has to ask them all again.
	if t.unanswered.Before(t.hotUntil) {
		return t.reads.next(min(max(hotGap, time.Since(t.unanswered)/2), longestGap), 0)
	}
	return t.reads.next(trip/readsInATrip, burst)
}

// NextWrite is the same for a write.
func (d *Directory) NextWrite(p uint16) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.timetable(p).writes.next(min(d.rtt, longestTrip)/writesInATrip, burst)
}

func (d *Directory) noteEnded(p uint16) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.timetable(p).unanswered = time.Time{}
}

func (d *Directory) noteHot(p uint16) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.timetable(p).hotUntil = time.Now().Add(hotFor)
}
