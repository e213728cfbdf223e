package seat

// Any disk that has been through a reboot may have been put back from an image. If most of an epoch's seats are such, one
// that is away may hold the only copy of a write. It may even have begun later epochs, which the others have forgotten.
//
// Nothing on the disks that answer can tell this from a power cut. Nor can the members' devices: one may have been put back
// too, and another may be known only to the laptops that have forgotten. model/images.pml shows both
// failures of the devices' word.
//
// But service must return by itself after a power cut, even one that a home does not survive. So a change hears every seat
// that it can reach, and relies on the disk that Quorum has to spare. It waits for the rest only if a device shows that disks
// have gone back.

import (
	"slices"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/mesh/identity"
)

// maxObjections bounds the size of an epoch, and objectionsEach one member's share of that.
const maxObjections, objectionsEach = 256, 8

// HasEveryWrite reports whether the voters have every write of the epoch, however many disks have gone back. Each write is on
// most of the seats, and so on one of any half.
func (c Config) HasEveryWrite(voters []Voter) bool {
	if c.Parked() || c.Start == nil { // it has acknowledged nothing
		return true
	}
	whole := 0
	for _, v := range voters {
		if c.Live(v) || v.Heir && !v.Blank {
			whole++
		}
	}
	return 2*whole >= len(c.Seats)
}

// RemembersMorning reports whether a parked epoch's restart voters would know if it had ended before. A run that sat before the
// parking has forgotten nothing since, and so many include one of every quorum.
func (c Config) RemembersMorning(reports Reports) bool {
	sat := slices.DeleteFunc(c.Keys(), func(key identity.Key) bool { return !reports[key].Sat })
	return len(sat) > len(c.Seats)-c.overlapping()
}

// Unheard lists the hosts that have not reported, and may know what all the others have forgotten. Besides the seats, those
// are the hosts of any next epoch that a seat has voted for, as it may have begun. lost, which may be nil, says which hosts
// are not expected back.
func (c Config) Unheard(reports Reports, lost func(identity.Key) bool) []identity.Key {
	if c.HasEveryWrite(reports.Voters(c)) {
		return nil
	}
	hosts := c.Keys()
	for _, key := range c.Keys() {
		if vote := reports[key].Accepted; vote != nil {
			hosts = append(hosts, vote.Link.Config.Keys()...)
		}
	}
	slices.SortFunc(hosts, identity.Key.Compare)
	return slices.DeleteFunc(slices.Compact(hosts), func(key identity.Key) bool {
		_, reported := reports[key]
		return reported || lost != nil && lost(key)
	})
}

// Objection says that a device has seen a version which the partition lacks, with no host left to wait for. Every disk that
// had it has been put back, or is lost. Seats refuse the buckets to which the device may write, until it takes that back.
type Objection struct {
	_      struct{} `cbor:",toarray"`
	Device identity.Key
	// From is the earliest epoch that the version can be of. With Proven, it is the first that lists the objection.
	From uint64
	// Proven, unless it is zero, is a bucket of which the device has shown a signed record that was lost. Seats refuse that too.
	Proven record.BucketID
}

// Objections is never changed in place.
type Objections []Objection

// Lists reports whether the device objects.
func (all Objections) Lists(device identity.Key) bool {
	return slices.ContainsFunc(all, func(o Objection) bool { return o.Device == device })
}

// HasRoom reports whether another objection of the device would be listed. owner gives a device's member.
func (all Objections) HasRoom(device identity.Key, owner func(identity.Key) (identity.Key, bool)) bool {
	member, _ := owner(device)
	others := slices.DeleteFunc(slices.Clone(all), func(o Objection) bool { theirs, _ := owner(o.Device); return theirs == member })
	return len(all) < maxObjections && len(all)-len(others) < objectionsEach
}

// With adds an objection, unless it is listed or there is no room.
func (all Objections) With(objection Objection, owner func(identity.Key) (identity.Key, bool)) Objections {
	isSame := func(o Objection) bool { return o.Device == objection.Device && o.Proven == objection.Proven }
	if !all.HasRoom(objection.Device, owner) || slices.ContainsFunc(all, isSame) {
		return all
	}
	return append(slices.Clone(all), objection)
}

// Without removes the objections of some devices.
func (all Objections) Without(devices []identity.Key) Objections {
	return slices.DeleteFunc(slices.Clone(all), func(o Objection) bool { return slices.Contains(devices, o.Device) })
}
