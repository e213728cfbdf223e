package node

// The roster has no dates. So that a member can tell which computer to revoke, each of their devices notes for itself when it
// first knew of the others, and when each last answered. No thief can forge that.

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	sightingsFile = "devices-seen.json"
	sightingEvery = time.Hour
	sightingWait  = 3 * time.Second
)

// Sighting is what this device knows of another of its member's own.
type Sighting struct {
	Known    time.Time `json:"known"`
	Answered time.Time `json:"answered,omitzero"`
}

var sightingsMu sync.Mutex

// LookForOwnDevices asks each that is admitted to answer, and returns all that has been noted.
func (n *Node) LookForOwnDevices(ctx context.Context) map[identity.Key]Sighting {
	ctx, cancel := context.WithTimeout(ctx, sightingWait)
	defer cancel()
	var pings sync.WaitGroup
	for _, key := range n.otherOwnDevices() {
		pings.Go(func() {
			if _, err := n.Mesh.Ping(ctx, key); err == nil {
				n.noteSightings(key)
			}
		})
	}
	pings.Wait()
	return n.noteSightings(identity.Key{})
}

func (n *Node) otherOwnDevices() (keys []identity.Key) {
	if n.member == nil {
		return nil
	}
	for _, d := range n.Roster.State().DevicesOf(n.member.Key()) {
		if d.Admitted && !d.IsHost() && d.Key != n.Secret.Key() {
			keys = append(keys, d.Key)
		}
	}
	return keys
}

// noteSightings notes the devices that are new, and that one has answered, unless its key is zero.
func (n *Node) noteSightings(answered identity.Key) map[identity.Key]Sighting {
	sightingsMu.Lock()
	defer sightingsMu.Unlock()
	path, all, changed := filepath.Join(n.Dir, sightingsFile), map[identity.Key]Sighting{}, false
	if data, err := os.ReadFile(path); err != nil || json.Unmarshal(data, &all) != nil || all == nil {
		all = map[identity.Key]Sighting{} // the device begins again
	}
	for _, key := range n.otherOwnDevices() {
		s, isKnown := all[key]
		if !isKnown {
			s.Known, changed = n.Now(), true
		}
		if key == answered {
			s.Answered, changed = n.Now(), true
		}
		all[key] = s
	}
	if data, _ := json.Marshal(all); changed {
		_ = safefile.Write(path, data, 0o600) // a full disk is reported elsewhere
	}
	return all
}

// watchOwnDevices notes a new device at once, and looks for all of them now and then.
func (n *Node) watchOwnDevices(ctx context.Context) error {
	changed := make(chan struct{}, 1)
	n.Roster.Watch(func(roster.View) { wake.Signal(changed) })
	for due := time.Now().Add(time.Minute); wake.AfterOr(ctx, time.Until(due), changed); {
		if time.Now().Before(due) {
			n.noteSightings(identity.Key{})
			continue
		}
		n.LookForOwnDevices(ctx)
		due = time.Now().Add(sightingEvery)
	}
	return nil
}
