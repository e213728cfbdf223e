package roster

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"maps"
	"math/bits"
	"slices"
	"sync"

	"keyroute.example/keyroute/mesh/identity"
)

const (
	// homeWeightCap is the most that a home weighs, in median homes. Disk is only declared, so
	// without it one home could draw a copy of everything.
	homeWeightCap = 5
)

// Enrolled is a device that is or was a member's.
type Enrolled struct {
	Device
	Name     string
	Sequence uint64 // of the host's latest Terms
	Revoked  bool
	Admitted bool
}

// State is the View that a charter and a set of statements fold to.
type State struct {
	cooperative Hash
	charter     *Charter // nil until a new node has fetched it
	entries     []entry  // in the order of their IDs
	digest      Hash
	*tally

	devices         map[identity.Key]*Enrolled
	exposed         map[identity.Key]bool // members with a revoked device
	hosts, founding []Device
	removed         []Device
	gateways        func() []Device // computed on first use, which on a host never comes
	placement       Hash
	quota           int64
	peaks           func() []int64 // see peakQuotas
}

// fold computes the state. With no charter, nobody is admitted.
func fold(cooperative Hash, charter *Charter, entries []entry, anchor Hash) *State {
	s := &State{cooperative: cooperative, charter: charter}
	if charter == nil {
		charter = &Charter{Threshold: DefaultThreshold}
	}
	s.setEntries(entries)
	s.tally = newTally(charter, entries, anchor)
	s.foldDevices(charter)
	s.gateways = sync.OnceValue(s.listGateways)
	Weigh(s.hosts)
	Weigh(s.founding)
	digest := sha256.New()
	for _, d := range s.hosts {
		s.devices[d.Key].Weight = d.Weight
		sum := hashOf("host", []any{d.Key, d.Member, d.Home, d.Capacity, d.Weight, d.Retiring})
		digest.Write(sum[:])
	}
	s.placement = Hash(digest.Sum(nil))
	members := int64(count(slices.Collect(maps.Keys(s.now.members)), s.now.isMember))
	s.quota = cmp.Or(charter.Quota, fairQuota(Space(s.hosts), members))
	s.peaks = sync.OnceValue(s.peakQuotas)
	return s
}

func (s *State) setEntries(entries []entry) {
	s.entries = entries
	if s.charter != nil {
		s.digest = digestOf(entries)
	}
}

func digestOf(entries []entry) Hash {
	h := sha256.New()
	for i := range entries {
		h.Write(entries[i].ID[:])
	}
	return Hash(h.Sum(nil))
}

func (s *State) speaksFor(member, recovery identity.Key) bool {
	m, ok := s.now.members[member]
	return ok && m.Recovery == recovery
}

func (s *State) foldDevices(c *Charter) {
	s.devices, s.exposed = make(map[identity.Key]*Enrolled, len(c.Devices)), map[identity.Key]bool{}
	for _, f := range c.Devices {
		d := Device{Key: f.Key, Member: f.Member, Home: f.Home, Capacity: f.Capacity}
		s.devices[f.Key] = &Enrolled{Device: d, Name: f.Name}
		if d.IsHost() && !f.Seatless {
			s.founding = append(s.founding, d)
		}
	}
	s.foldClaims()
	terms := map[*Enrolled][]*Terms{} // those with the highest number
	for _, e := range s.entries {
		switch {
		case e.Revoke != nil:
			r := e.Revoke
			if d := s.devices[r.Device]; d != nil && d.Member == r.Member && s.speaksFor(r.Member, r.Recovery) {
				d.Revoked, s.exposed[d.Member] = true, true
			}
		case e.Terms != nil:
			d, number := s.devices[e.Terms.Device], termsNumber(e.Terms.Sequence)
			switch {
			case d == nil || !d.IsHost() || number == 0:
			case number > termsNumber(d.Sequence):
				d.Sequence, terms[d] = e.Terms.Sequence, []*Terms{e.Terms}
			case number == termsNumber(d.Sequence):
				terms[d] = append(terms[d], e.Terms)
			}
		}
	}
	for d, latest := range terms {
		if d.Retiring = true; len(latest) == 1 {
			d.Capacity, d.Retiring = latest[0].Capacity, latest[0].Retiring
		}
	}
	for _, d := range s.devices {
		home := s.now.homes[d.Home]
		d.Admitted = !d.Revoked && s.now.isMember(d.Member) && (!d.IsHost() || s.now.isMember(home.Keeper))
		if d.Admitted && d.IsHost() {
			d.Seniority = home.Round
			s.hosts = append(s.hosts, d.Device)
		} else if d.IsHost() {
			removed := d.Device
			removed.Retiring = true
			s.removed = append(s.removed, removed)
		}
	}
	slices.SortFunc(s.removed, byKey)
	slices.SortFunc(s.hosts, byKey)
	slices.SortFunc(s.founding, byKey)
}

func (s *State) listGateways() (gateways []Device) {
	for _, d := range s.devices {
		if d.Admitted && !d.IsHost() {
			gateways = append(gateways, d.Device)
		}
	}
	slices.SortFunc(gateways, byKey)
	return gateways
}

func byKey(a, b Device) int { return a.Key.Compare(b.Key) }

// foldClaims adds the devices that members have claimed. A device that has consented to two members
// is shut out, so that a stolen one cannot shed its revocation by changing hands. Its owner is then
// the senior of them.
func (s *State) foldClaims() {
	claimed := map[identity.Key]bool{}
	for _, e := range s.entries {
		c := e.Claim
		if c == nil || !s.speaksFor(c.Offer.Member, c.Recovery) ||
			c.Home != (HomeID{}) && s.now.homes[c.Home].Keeper != c.Offer.Member {
			continue
		}
		o := c.Offer
		next := &Enrolled{Device: Device{Key: o.Device, Member: o.Member, Home: c.Home, Capacity: o.Capacity}, Name: o.Name}
		switch first := s.devices[o.Device]; {
		case first == nil:
			s.devices[o.Device], claimed[o.Device] = next, true
		case claimed[o.Device] && first.Member != o.Member:
			first.Revoked, next.Revoked = true, true
			s.exposed[first.Member], s.exposed[next.Member] = true, true
			if s.now.members[o.Member].Round < s.now.members[first.Member].Round {
				s.devices[o.Device] = next
			}
		}
	}
}

// Weigh sets each host's Weight.
func Weigh(hosts []Device) {
	offered := map[HomeID]int64{}
	for _, d := range hosts {
		if !d.Retiring {
			offered[d.Home] += d.Capacity
		}
	}
	if len(offered) == 0 {
		return
	}
	limit := homeWeightCap * slices.Sorted(maps.Values(offered))[(len(offered)-1)/2]
	for i, d := range hosts {
		if !d.Retiring {
			// Integers only: every node must get the same weights on every architecture.
			hosts[i].Weight = d.Capacity
			if total := offered[d.Home]; total > limit {
				hosts[i].Weight = max(1, scale(d.Capacity, limit, total))
			}
		}
	}
}

// scale is n*part/whole for part < whole.
func scale(n, part, whole int64) int64 {
	high, low := bits.Mul64(uint64(n), uint64(part))
	quotient, _ := bits.Div64(high, low, uint64(whole))
	return int64(quotient)
}

// Cooperative implements View.
func (s *State) Cooperative() Hash { return s.cooperative }

// Threshold implements View.
func (s *State) Threshold() int { return s.threshold }

// Placement implements View.
func (s *State) Placement() Hash { return s.placement }

// IsMember implements View.
func (s *State) IsMember(member identity.Key) bool { return s.now.isMember(member) }

// WasMember implements View.
func (s *State) WasMember(member identity.Key) bool {
	_, ok := s.Member(member)
	return ok
}

// Hosts implements View.
func (s *State) Hosts() []Device { return s.hosts }

// Removed implements View.
func (s *State) Removed() []Device { return s.removed }

// Forfeited implements View.
func (s *State) Forfeited(identity.Key) bool { return false }

// Gateways implements View.
func (s *State) Gateways() []Device { return s.gateways() }

// FoundingHosts implements View.
func (s *State) FoundingHosts() []Device { return s.founding }

// Quota implements View.
func (s *State) Quota() int64 { return s.quota }

// Device implements View.
func (s *State) Device(key identity.Key) (Device, bool) {
	if d := s.devices[key]; d != nil && d.Admitted {
		return d.Device, true
	}
	return Device{}, false
}

// Owner implements View.
func (s *State) Owner(device identity.Key) (identity.Key, bool) {
	if d := s.devices[device]; d != nil {
		return d.Member, true
	}
	return identity.Key{}, false
}

// Exposed implements View.
func (s *State) Exposed(member identity.Key) bool { return s.exposed[member] || !s.IsMember(member) }

// Known reports whether the charter has arrived. Until then the state admits nobody.
func (s *State) Known() bool { return s.charter != nil }

// Round counts the settlements so far.
func (s *State) Round() int { return s.settled.round }

// Member finds a member, expelled or not.
func (s *State) Member(key identity.Key) (Member, bool) {
	m, ok := s.now.members[key]
	return m, ok
}

// Members lists the members by name, the expelled included.
func (s *State) Members() []Member {
	return slices.SortedFunc(maps.Values(s.now.members), func(a, b Member) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), a.Key.Compare(b.Key))
	})
}

// HomesOf lists the homes that a member keeps: one at most, unless the charter gave them more.
func (s *State) HomesOf(keeper identity.Key) (homes []HomeID) {
	if s.now.keeps[keeper] == 0 {
		return nil
	}
	for id, h := range s.now.homes {
		if h.Keeper == keeper {
			homes = append(homes, id)
		}
	}
	slices.SortFunc(homes, func(a, b HomeID) int { return bytes.Compare(a[:], b[:]) })
	return homes
}

// Devices lists every device by name, those shut out included.
func (s *State) Devices() []Enrolled {
	devices := make([]Enrolled, 0, len(s.devices))
	for _, d := range s.devices {
		devices = append(devices, *d)
	}
	slices.SortFunc(devices, func(a, b Enrolled) int { return cmp.Or(cmp.Compare(a.Name, b.Name), a.Key.Compare(b.Key)) })
	return devices
}
