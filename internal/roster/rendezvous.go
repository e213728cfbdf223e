package roster

import (
	"crypto/sha256"
	"slices"

	"keyroute.example/keyroute/mesh/identity"
)

// Rendezvous picks up to so many hosts for a key, other than its own. Every node picks the same ones, and few of them
// change as hosts come and go.
func Rendezvous(hosts []Device, key identity.Key, most int) (keys []identity.Key) {
	lots := map[identity.Key]Hash{}
	for _, host := range hosts {
		if host.Key != key {
			keys = append(keys, host.Key)
			lots[host.Key] = sha256.Sum256(append(key[:], host.Key[:]...))
		}
	}
	slices.SortFunc(keys, func(a, b identity.Key) int { return lots[a].Compare(lots[b]) })
	return slices.Clone(keys[:min(len(keys), most)])
}
