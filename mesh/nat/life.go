package nat

import "time"

const (
	// HoleLife is how long after a packet has left a NAT an answer is taken to get in. Nearly all
	// routers keep a mapping for 30 s or more.
	HoleLife = 26 * time.Second
	// BriefLife stands in for it where they are seen not to.
	BriefLife = 12 * time.Second

	// A NAT counts as brief once briefAfter more old holes have lapsed than have worked. Old holes are no longer tried
	// after that, so nothing could correct the finding. It is therefore dropped after briefMemory.
	briefAfter  = 2
	briefMemory = time.Hour
)

// Life finds out whether a NAT forgets early, from how peers arrive after a pause.
type Life struct {
	lapses     int
	briefUntil time.Duration
}

// Brief reports whether peers should allow BriefLife only.
func (l *Life) Brief(now time.Duration) bool { return now < l.briefUntil }

// Arrived records a peer's first packet since the last direct one, and whether it too came directly.
func (l *Life) Arrived(now, pause time.Duration, direct bool) {
	switch {
	case pause < BriefLife || pause > HoleLife || l.Brief(now):
	case direct && pause > (BriefLife+HoleLife)/2:
		l.lapses = max(l.lapses-1, -briefAfter)
	case !direct:
		l.lapses++
		if l.lapses >= briefAfter {
			l.lapses, l.briefUntil = 0, now+briefMemory
		}
	}
}
