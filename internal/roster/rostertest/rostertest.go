// Package rostertest is a roster that tests set directly, with no signatures.
package rostertest

import (
	"crypto/sha256"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// Source is a roster.Source. Its threshold is 3, and its quota is unlimited until it is set.
type Source struct {
	current atomic.Pointer[view]
	behind  atomic.Bool

	mu       sync.Mutex
	watchers []func(roster.View)
}

// New starts a roster whose founding hosts are the hosts among devices. Every device's Member is a
// member. A host with no Weight that is not retiring weighs its Capacity.
func New(devices ...roster.Device) *Source {
	v := view{threshold: 3, quota: math.MaxInt64, owners: map[identity.Key]identity.Key{}, eras: map[identity.Key]int{}}
	v.setDevices(devices)
	v.founding = v.hosts
	s := new(Source)
	s.current.Store(&v)
	return s
}

// Home is a distinct, non-zero home for each n.
func Home(n int) roster.HomeID {
	return roster.HomeID{0: 'h', 12: byte(n >> 24), 13: byte(n >> 16), 14: byte(n >> 8), 15: byte(n)}
}

// Set replaces the devices. The founding hosts stay, and so do the owners of devices that leave.
func (s *Source) Set(devices ...roster.Device) { s.update(func(v *view) { v.setDevices(devices) }) }

// Remove takes hosts' rights away and lists them as removed, as a revocation does. After Set, by contrast,
// a host that was left out is not listed at all.
func (s *Source) Remove(keys ...identity.Key) {
	s.update(func(v *view) {
		var stay []roster.Device
		v.removed = slices.Clone(v.removed)
		for _, d := range v.devices {
			if !slices.Contains(keys, d.Key) {
				stay = append(stay, d)
			} else if d.IsHost() {
				d.Weight, d.Retiring = 0, true
				v.removed = append(v.removed, d)
			}
		}
		slices.SortFunc(v.removed, func(a, b roster.Device) int { return a.Key.Compare(b.Key) })
		v.setDevices(stay)
	})
}

// Forfeit says that a member's records may be deleted.
func (s *Source) Forfeit(member identity.Key) {
	s.update(func(v *view) { v.forfeited = append(slices.Clip(v.forfeited), member) })
}

// CloseToGuests ends the weeks for which guests can read the buckets of a member who has gone.
func (s *Source) CloseToGuests(owner identity.Key) {
	s.update(func(v *view) { v.closed = append(slices.Clip(v.closed), owner) })
}

// BeginEra raises the number of a member's era. Its key stays the same.
func (s *Source) BeginEra(member identity.Key) {
	s.update(func(v *view) { v.eras = maps.Clone(v.eras); v.eras[member]++ })
}

// SetOffices makes some devices delegates, each in the office that it is mapped to.
func (s *Source) SetOffices(offices map[identity.Key]identity.Key) {
	s.update(func(v *view) { v.offices = offices })
}

// NoteRescue makes it a roster in which 0.4 has noted a rescue of the partition, and of no other.
func (s *Source) NoteRescue(partition uint16, number uint64) {
	s.update(func(v *view) { v.rescues = map[uint16]uint64{partition: number} })
}

// SetQuota changes the quota. Every member's peak is the largest that has been set.
func (s *Source) SetQuota(bytes int64) {
	s.update(func(v *view) { v.quota, v.peak = bytes, max(v.peak, bytes) })
}

// LapseQuota changes the quota, and forgets all earlier ones, as the roster does when a vote lapses.
func (s *Source) LapseQuota(bytes int64) {
	s.update(func(v *view) { v.quota, v.peak = bytes, bytes })
}

// Current implements roster.Source.
func (s *Source) Current() roster.View { return s.current.Load() }

// SetCaughtUp changes what CaughtUp says, which is true at first.
func (s *Source) SetCaughtUp(caughtUp bool) { s.behind.Store(!caughtUp) }

// CaughtUp implements roster.Source.
func (s *Source) CaughtUp() bool { return !s.behind.Load() }

// Watch implements roster.Source.
func (s *Source) Watch(f func(roster.View)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.watchers = append(s.watchers, f)
}

func (s *Source) update(change func(*view)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	next := *s.current.Load()
	change(&next)
	s.current.Store(&next)
	for _, f := range s.watchers {
		f(&next)
	}
}

type view struct {
	threshold        int
	lockYears        int
	generation       time.Duration
	level            level.Level
	ahead            level.Level // of level.Supported
	quota, peak      int64
	placement        roster.Hash
	recorded, places roster.Places
	members          map[identity.Key]bool
	devices          map[identity.Key]roster.Device
	owners           map[identity.Key]identity.Key
	gateways         []roster.Device
	hosts, founding  []roster.Device
	upgraded         bool // from a level without places
	removed          []roster.Device
	forfeited        []identity.Key
	closed           []identity.Key // to guests
	eras             map[identity.Key]int
	offices          map[identity.Key]identity.Key // by delegate
	succession
	rescues    map[uint16]uint64
	habits     map[identity.Key]roster.Habit
	habitsHash roster.Hash
	away       map[identity.Key]time.Time
}

func (v *view) setDevices(devices []roster.Device) {
	v.members, v.devices = map[identity.Key]bool{}, map[identity.Key]roster.Device{}
	v.owners, v.hosts, v.gateways = maps.Clone(v.owners), nil, nil
	for _, d := range devices {
		if d.IsHost() {
			if d.Weight == 0 && !d.Retiring {
				d.Weight = d.Capacity
			}
			v.hosts = append(v.hosts, d)
		} else {
			v.gateways = append(v.gateways, d)
		}
		v.members[d.Member], v.devices[d.Key], v.owners[d.Key] = true, d, d.Member
	}
	byKey := func(a, b roster.Device) int { return a.Key.Compare(b.Key) }
	slices.SortFunc(v.hosts, byKey)
	slices.SortFunc(v.gateways, byKey)
	v.place()
}

func (v *view) Cooperative() roster.Hash          { return sha256.Sum256([]byte("rostertest")) }
func (v *view) Threshold() int                    { return v.threshold }
func (v *view) Placement() roster.Hash            { return v.placement }
func (v *view) IsMember(member identity.Key) bool { return v.members[member] }
func (v *view) Hosts() []roster.Device            { return v.hosts }
func (v *view) Gateways() []roster.Device         { return v.gateways }
func (v *view) FoundingHosts() []roster.Device    { return v.founding }
func (v *view) Quota() int64                      { return v.quota }

func (v *view) Removed() []roster.Device { return v.removed }

func (v *view) Departed() []roster.Device { return nil }

func (v *view) LastRescue(partition uint16) uint64 { return v.rescues[partition] }

func (v *view) Forfeited(member identity.Key) bool { return slices.Contains(v.forfeited, member) }

func (v *view) OpenToGuests(owner identity.Key) bool {
	return v.IsMember(owner) || v.WasMember(owner) && !slices.Contains(v.closed, owner)
}

func (v *view) Era(member identity.Key) (int, identity.Key) { return v.eras[member], member }

func (v *view) QuotaOf(identity.Key) int64 { return v.quota }

func (v *view) Delegate(key identity.Key) (roster.Delegate, bool) {
	office, ok := v.offices[key]
	return roster.Delegate{Device: key, Office: office}, ok
}

func (v *view) PeakQuota(identity.Key) int64 { return max(v.quota, v.peak) }

func (v *view) Device(key identity.Key) (roster.Device, bool) {
	d, ok := v.devices[key]
	return d, ok
}

func (v *view) WasMember(member identity.Key) bool {
	return slices.Contains(slices.Collect(maps.Values(v.owners)), member)
}

func (v *view) Owner(device identity.Key) (identity.Key, bool) {
	member, ok := v.owners[device]
	return member, ok
}

func (v *view) Exposed(member identity.Key) bool {
	for device, owner := range v.owners {
		if _, admitted := v.devices[device]; owner == member && !admitted {
			return true
		}
	}
	return !v.members[member]
}
