package seat

import "keyroute.example/keyroute/mesh/identity"

// Prospect says whether an epoch can be ended, and so whether its partition can go on. Proposers and reports both go by it.
type Prospect struct {
	Able bool
	// Otherwise it waits for some of these hosts to wake, or for their disks to take writes.
	Silent, Ailing []identity.Key
}

// Prospect judges by the reports of the hosts that answer, which need not have heard of the epoch yet. lost, which may be nil,
// says which of the others are not expected back.
func (c Config) Prospect(reports Reports, lost func(identity.Key) bool) (p Prospect) {
	var sound, ailing, silent []Voter
	for _, v := range reports.Voters(c) {
		key := v.Seat.Key
		if v.Blank = c.Lacks(key, reports[key]); reports[key].Ailing {
			ailing, p.Ailing = append(ailing, v), append(p.Ailing, key)
		} else {
			sound = append(sound, v)
		}
	}
	if c.Quorum(sound) != nil {
		return Prospect{Able: true}
	}
	if sound = append(sound, ailing...); c.Quorum(sound) != nil {
		return p
	}
	for _, s := range c.Seats {
		if _, answers := reports[s.Key]; !answers && (lost == nil || !lost(s.Key)) {
			silent, p.Silent = append(silent, Voter{Seat: s}), append(p.Silent, s.Key)
		}
	}
	if c.Quorum(append(sound, silent...)) == nil {
		return Prospect{}
	}
	return p
}

// Lacks reports whether the host will be blank once it has heard of the epoch.
func (c Config) Lacks(key identity.Key, r Report) bool {
	if c.Parked() {
		return r.Blank && r.Epoch == c.Epoch
	}
	return r.Blank || r.Epoch+uint64(max(c.missed(key), 1)) < c.Epoch
}

// Attended reports whether enough hosts answer, though some may fail to store their votes.
func (p Prospect) Attended() bool { return p.Able || len(p.Ailing) > 0 && len(p.Silent) == 0 }
