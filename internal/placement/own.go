package placement

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// A restore needs every pack, so a backup that is spread over many volumes is never readable at night. Each
// member therefore has a few volumes of its own, and a backup stays on as few of them as it can. Where uploads are
// striped, own groups do that instead.
const (
	// ownWidth volumes are filled side by side, so that a restore has six uplinks.
	ownWidth = 2
	// ownBytes is about how much of a backup one volume takes. More would fill disks too unevenly.
	ownBytes = 6 << 30
	// maxOwn bounds the volumes of a member, and so the work of checking an upload.
	maxOwn = 64
)

// OwnVolumes lists a member's own volumes, enough for its quota. Other members' data is in them too.
func OwnVolumes(view roster.View, member identity.Key) []uint16 {
	volumes := make([]uint16, ownWidth*min(max(view.QuotaOf(member)/ownBytes/ownWidth, 1), maxOwn/ownWidth))
	for i := range volumes {
		sum := sha256.Sum256(append(append([]byte("keyroute own volume v1\x00"), member[:]...), byte(i)))
		volumes[i] = binary.BigEndian.Uint16(sum[:]) % layout.Volumes
	}
	return volumes
}

// OwnAllowances is how much of a member's quota falls to each host, if the member keeps it all in its own groups, or
// else in its own volumes.
func OwnAllowances(view roster.View, member identity.Key) map[identity.Key]int64 {
	if !Stripes(view) {
		return VolumeAllowances(view, member)
	}
	var volumes []uint16
	for _, g := range OwnGroups(view, member, 0) {
		for i := range GroupSize {
			volumes = append(volumes, g.Volume(i))
		}
	}
	return allowances(view, member, volumes)
}

// VolumeAllowances is OwnAllowances for what the member has stored without stripes.
func VolumeAllowances(view roster.View, member identity.Key) map[identity.Key]int64 {
	return allowances(view, member, OwnVolumes(view, member))
}

func allowances(view roster.View, member identity.Key, volumes []uint16) map[identity.Key]int64 {
	bytes := map[identity.Key]int64{}
	for _, v := range volumes {
		for _, host := range Holders(view, v, nil) {
			bytes[host.Key] += view.QuotaOf(member) / int64(len(volumes))
		}
	}
	return bytes
}

// Standing is what a writer knows of a host.
type Standing uint8

const (
	// Usable hosts are thought to take blocks.
	Usable Standing = iota
	// Away hosts will take blocks again by themselves: they sleep, or are silent or sick.
	Away
	// Full hosts have no room for this member.
	Full
)

// Own picks the volume for the next object of a backup, and the hosts to send it to. bucket is any number that
// stays the same for the backup, and turn counts its objects.
//
// The volume is the same whoever sleeps: the best hosts that are awake stand in for the sleepers, where readers
// look for spare copies, and hand the blocks on later. There are no hosts if no own volume has two that will do.
func Own(view roster.View, member identity.Key, bucket uint16, turn int, standing func(identity.Key) Standing) (volume uint16, hosts []roster.Device) {
	own, found := OwnVolumes(view, member), 0
	// Each bucket starts at a place of its own, which seldom moves when the quota changes.
	first, best := 0, [sha256.Size]byte{}
	for i := 0; i < len(own); i += ownWidth {
		if draw := sha256.Sum256([]byte{byte(bucket >> 8), byte(bucket), byte(i)}); slices.Compare(draw[:], best[:]) > 0 {
			first, best = i, draw
		}
	}
	own = slices.Concat(own[first:], own[:first])
	Steer(view, own[:min(len(own), Choices(view))], false)
	for i := 0; i < len(own) && found <= turn%ownWidth; i++ {
		v := own[i]
		if takers := Takers(view, v, Copies+Spares, standing); takers != nil {
			volume, hosts, found = v, takers, found+1
		}
	}
	return volume, hosts
}

// Takers is the hosts to send a volume's new blocks to, if the best usable ones among its first n may stand in for those that are away.
// There are none if a holder is full, or fewer than two will do.
func Takers(view roster.View, volume uint16, n int, standing func(identity.Key) Standing) []roster.Device {
	ranking := Ranking(view, volume, nil, n)
	if slices.ContainsFunc(ranking[:min(len(ranking), Copies)], func(d roster.Device) bool { return standing(d.Key) == Full }) {
		return nil
	}
	usable := slices.DeleteFunc(slices.Clone(ranking), func(d roster.Device) bool { return standing(d.Key) != Usable })
	if len(usable) == Copies-1 { // the third copy waits for a sleeper
		if at := slices.IndexFunc(ranking, func(d roster.Device) bool { return !slices.Contains(usable, d) }); at >= 0 {
			usable = append(usable, ranking[at])
		}
	} else if len(usable) < Copies {
		return nil
	}
	return usable[:min(len(usable), Copies)]
}
