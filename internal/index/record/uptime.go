package record

import "time"

// Uptime is how long a partition has been in service. Its seats count that on clocks which nobody can set, and which
// stop while they sleep. So it may run slower than the date, and never faster.
type Uptime struct {
	_           struct{} `cbor:",toarray"`
	Generations uint64   // that have passed
	Millis      uint64   // since then, which may be far more than a generation
}

// MaxOverrun is how many times its length a generation is believed to last. One can be put off, and a seat that
// claimed any more could make a lock last for ever.
const MaxOverrun = 4

// Moment is the present, by the two measures that a lock goes by.
type Moment struct {
	Date       time.Time
	Uptime     Uptime
	Generation time.Duration // the length of one
}

// Add returns the moment after so much more time in service.
func (m Moment) Add(d time.Duration) Moment {
	m.Date, m.Uptime = m.Date.Add(d), m.Uptime.Add(d.Milliseconds())
	return m
}

// MillisTo is how long it is until an uptime. It is a float, as a thief can name numbers that would overflow.
func (m Moment) MillisTo(u Uptime) float64 {
	generations := float64(u.Generations) - float64(m.Uptime.Generations)
	return generations*float64(m.Generation.Milliseconds()) + float64(u.Millis) - float64(m.Uptime.Millis)
}

// Add returns the uptime after so many milliseconds. A negative number counts as none.
func (u Uptime) Add(millis int64) Uptime {
	u.Millis += uint64(max(millis, 0))
	return u
}
