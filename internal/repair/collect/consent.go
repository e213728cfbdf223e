package collect

// A host that is asleep or on a bad line may have the only record that names an upload. So silence is no consent: each
// host that is asked must say that it needs none of it. They are seldom all awake, so their answers add up over visits.

import (
	"maps"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// RoundsNeeded is how often every host must answer, one round after the other. During one round a record can pass
	// from a host that has yet to answer to one that has. The next round finds it.
	RoundsNeeded = 2
	// SilentGenerations is for how long a silent host is waited for. Hosts keep a record aside for as long.
	SilentGenerations = 30
	// A silence that no visit has met for silenceLapse visits is forgotten, as the host may have been back meanwhile.
	silenceLapse = 2 * Groups
)

// consents is what a collector has heard so far.
type consents struct {
	Visit    uint64                                 `cbor:"1,keyasint"`
	Uploads  map[uint16]map[block.UploadID]*consent `cbor:"2,keyasint"` // by partition
	Silences map[identity.Key]silence               `cbor:"3,keyasint"`
	Awake    time.Duration                          `cbor:"4,keyasint"` // for which the collector has run
}

// consent is the progress of an upload to which nobody has objected since some visit.
type consent struct {
	_          struct{} `cbor:",toarray"`
	Generation uint64
	Since      uint64         // that visit
	Began      time.Duration  // consents.Awake at that visit
	Rounds     int            // that are complete
	Awaited    []identity.Key // in the present round; none between rounds
}

// silence is a run of visits at which a host was asked, and never answered.
type silence struct {
	_     struct{}      `cbor:",toarray"`
	Began time.Duration // consents.Awake at the first
	Last  uint64
}

func (c *consents) isEmpty() bool { return len(c.Uploads)+len(c.Silences) == 0 }

// begin starts a visit.
func (c *consents) begin(visit uint64) {
	c.Visit = visit
	if c.Uploads == nil {
		c.Uploads = map[uint16]map[block.UploadID]*consent{}
	}
	if c.Silences == nil {
		c.Silences = map[identity.Key]silence{}
	}
	maps.DeleteFunc(c.Silences, func(_ identity.Key, s silence) bool { return s.Last+silenceLapse < visit })
}

// hear notes who has answered a poll, and returns the silent hosts that are still waited for. Without this bound for
// each host, one laptop that has died would put off all later garbage too.
func (c *consents) hear(turnout index.Turnout, patience time.Duration) (awaited []identity.Key) {
	for host, answered := range turnout {
		if answered {
			delete(c.Silences, host)
			continue
		}
		s, known := c.Silences[host]
		if !known {
			s.Began = c.Awake
		}
		s.Last = c.Visit
		c.Silences[host] = s
		if c.Awake < s.Began+patience {
			awaited = append(awaited, host)
		}
	}
	return awaited
}

// count adds a poll in which nobody has objected to an upload, and reports whether its blocks may go now.
func (c *consents) count(u *consent, silent []identity.Key, patience time.Duration) bool {
	if u.Rounds < RoundsNeeded {
		if len(u.Awaited) == 0 {
			u.Awaited = slices.Clone(silent)
		}
		u.Awaited = slices.DeleteFunc(u.Awaited, func(host identity.Key) bool {
			return !slices.Contains(silent, host) || c.Awake >= u.Began+patience
		})
		if len(u.Awaited) == 0 {
			u.Rounds++
		}
	}
	return u.Rounds == RoundsNeeded && u.hadGrace(c.Visit)
}

func (u *consent) hadGrace(visit uint64) bool { return visit >= u.Since+Groups }

// isDue reports whether a poll outside its group's turn could bring the upload further.
func (u *consent) isDue(visit uint64, asleep func(identity.Key) bool) bool {
	if len(u.Awaited) == 0 {
		return u.hadGrace(visit)
	}
	return slices.ContainsFunc(u.Awaited, func(host identity.Key) bool { return !asleep(host) })
}
