package seat

import (
	"slices"

	"keyroute.example/keyroute/mesh/identity"
)

// Roll is an epoch with the seats that are given up: their laptops are silent, and have been removed or judged gone.
type Roll struct {
	Config
	Lost []identity.Key
}

// Quorum is that of the epoch, or else a majority of disks once every seat that is not lost has answered. The disk
// that a larger quorum has in reserve has then been lost, and to wait for it would be to wait for ever.
func (r Roll) Quorum(voters []Voter) []Voter {
	if quorum := r.Config.Quorum(voters); quorum != nil || len(r.Lost) == 0 {
		return quorum
	}
	disks := slices.DeleteFunc(slices.Clone(voters), func(v Voter) bool { return v.Blank || !r.Has(v.Seat.Key) })
	if len(disks) < r.Majority() || len(r.Awaited(voters)) > 0 {
		return nil
	}
	return disks
}

// Awaited lists the seats that are neither among the voters nor lost.
func (r Roll) Awaited(voters []Voter) []identity.Key {
	return slices.DeleteFunc(r.Keys(), func(key identity.Key) bool {
		return slices.Contains(r.Lost, key) || slices.ContainsFunc(voters, func(v Voter) bool { return v.Seat.Key == key })
	})
}
