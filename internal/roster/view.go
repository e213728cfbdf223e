// Package roster says who is admitted. Package statement has what members sign, and ledger folds that into a View.
package roster

import (
	"bytes"
	"encoding/hex"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/mesh/identity"
)

// Hash names a charter or a state of the roster.
type Hash [32]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// Short is a prefix of String for people to type. It is long enough that nobody can grind a twin.
func (h Hash) Short() string { return hex.EncodeToString(h[:8]) }

// Compare orders hashes by their bytes.
func (h Hash) Compare(other Hash) int { return bytes.Compare(h[:], other[:]) }

// DefaultGeneration is the length of a generation unless most homes have set another.
const DefaultGeneration = 24 * time.Hour

// HomeID names a host home.
type HomeID [16]byte

// Device is a node that belongs to a member.
type Device struct {
	Key      identity.Key
	Member   identity.Key
	Home     HomeID // zero unless it is a host
	Capacity int64  // bytes that a host offers
	Weight   int64  // Capacity after the cap on a home's weight; zero while retiring
	Retiring bool   // it still serves what it holds, but takes nothing new
	// Seniority is the round in which a host's home was admitted; zero for founding homes.
	Seniority int
	// Steady is a host's word that it has stayed awake for a week of nights, and has not slept through a week of them
	// since. Stored data follows it.
	Steady bool
}

// IsHost reports whether the device holds replicas.
func (d Device) IsHost() bool { return d.Home != HomeID{} }

// Delegate is a device of a group: a key with which a manager's own device signs and calls in the group's name.
type Delegate struct {
	Device identity.Key // the manager's
	// Office stands for all of that manager's delegates. View finds it as a device of the group, until the manager is removed.
	Office identity.Key
}

// View is one immutable state of the roster. Callers do not change the slices that it returns.
type View interface {
	// Cooperative is the charter's hash.
	Cooperative() Hash
	// Threshold is how many members an admission or a recovery takes.
	Threshold() int
	// Placement is a hash of Hosts and Places: nodes that agree on it compute the same layout.
	Placement() Hash
	// Places says which laptop holds which place in the rankings of volumes.
	Places() Places
	// IsMember reports whether a member is admitted now.
	IsMember(member identity.Key) bool
	// WasMember reports whether a member is or ever was admitted, to check old signatures.
	WasMember(member identity.Key) bool
	// Device finds a device that is admitted now.
	Device(key identity.Key) (Device, bool)
	// Owner finds the member of a device that is or ever was admitted, to check old signatures.
	Owner(device identity.Key) (member identity.Key, ok bool)
	// Delegate finds a group's device that is or ever was admitted.
	Delegate(key identity.Key) (Delegate, bool)
	// Exposed reports whether a device that is not admitted may hold the member's key.
	Exposed(member identity.Key) bool
	// Era is the member's present key era and its public key. Era 0 has the member's own key.
	Era(member identity.Key) (number int, key identity.Key)
	// Recovery is the key that a member's recovery phrase signs with, or zero for a stranger. A group's is one that
	// nobody has, unless its managers have let one of themselves forget its past.
	Recovery(member identity.Key) identity.Key
	// LockYears is the longest that a member lets anybody lock an object of theirs in compliance mode.
	LockYears(member identity.Key) int
	// Hosts lists the admitted hosts in key order.
	Hosts() []Device
	// Removed lists, in key order, the laptops that were revoked, expelled or abandoned and may still hold
	// copies and seats. They have no weight, no rank and no right to ask for anything, but they stay
	// reachable and answer calls, so others copy from them and take their seats over. Most never answer again.
	Removed() []Device
	// Departed lists the laptops that have been removed for so long that Removed leaves them out.
	Departed() []Device
	// LastRescue is the highest number that laptops in two homes noted, under 0.4, for a rescue of the index's
	// partition.
	LastRescue(partition uint16) uint64
	// Forfeited reports whether a member has been gone for so long that their records may be deleted.
	Forfeited(member identity.Key) bool
	// OpenToGuests reports whether a member's guests may read. They may for some weeks after the member has gone.
	OpenToGuests(owner identity.Key) bool
	// Gateways lists the admitted devices that are not hosts, in key order.
	Gateways() []Device
	// FoundingHosts lists the hosts in the charter, in key order. They fix epoch 0 of the index.
	FoundingHosts() []Device
	// Quota is the most object bytes that one member may store, counting one copy.
	Quota() int64
	// QuotaOf is Quota, or for a group the multiple of it that it has been voted.
	QuotaOf(member identity.Key) int64
	// PeakQuota is about the largest that QuotaOf has been since a member joined, and never less than it is now.
	PeakQuota(member identity.Key) int64
	// Level says which calls and formats may be used. It never falls.
	Level() level.Level
	// ComingLevel rises about a week before Level does. Nothing may be written by it.
	ComingLevel() level.Level
	// Generation is the time awake by which garbage ages. Every node goes by this, whatever its own setting.
	Generation() time.Duration
	// Habit is a host's latest word on its nights. A laptop that has gone to sleep changes it only when it wakes.
	Habit(host identity.Key) Habit
	// AwayUntil is when a host's keeper has said that its home will be back, and zero if they have not.
	AwayUntil(host identity.Key) time.Time
	// Habits is a hash of Placement and of every host's Habit.
	Habits() Hash
	// Successors lists the index's successors in their order. One for which a device has left stays for good.
	Successors() []Successor
	// Left lists what a member's devices have left for, revoked devices included.
	Left(member identity.Key) []Departure
	// LetGo lists the successors in whose partitions a member has given up every earlier index.
	LetGo(member identity.Key) []Hash
	// Visits lists the buckets of others that a member had been a guest of when they let go.
	Visits(member identity.Key) []Visit
}

// Laptop finds a host, whether it is admitted or among the removed.
func Laptop(view View, key identity.Key) (Device, bool) {
	if d, admitted := view.Device(key); admitted {
		return d, d.IsHost()
	}
	removed := view.Removed()
	if i, found := slices.BinarySearchFunc(removed, key,
		func(d Device, key identity.Key) int { return d.Key.Compare(key) }); found {
		return removed[i], true
	}
	return Device{}, false
}

// Source gives the newest state of the roster.
type Source interface {
	// Current is cheap enough to call for every request.
	Current() View
	// CaughtUp is false from a start or a sleep until the node has compared its roster with another home's.
	// Until then it may admit a device that has been revoked.
	CaughtUp() bool
	// Watch adds a function to call, without blocking, after each change.
	Watch(func(View))
}
