package write

import (
	"context"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// ownPatience is how long a writer holds out for one of the member's own volumes.
const ownPatience = 3 * time.Second

// backupTurn is an object's place in a backup.
type backupTurn struct {
	partition uint16
	turn      int
}

// NewPrivateUpload implements Blocks.
func (c *Writer) NewPrivateUpload(ctx context.Context, partition uint16, key block.UploadKey, affinity block.UploadID, size int64) block.Upload {
	return c.newUpload(ctx, partition, key, affinity, size, true)
}

// nextTurn counts one more object of a backup.
func (c *Writer) nextTurn(partition uint16) *backupTurn {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.turns[partition]++
	return &backupTurn{partition, c.turns[partition]}
}

// own is the member's own volume for an object of a backup, if one will do. A busy host is waited for, as every
// further volume is another way for a restore to fail.
func (s *chooser) own(now time.Time) (block.Volume, []roster.Device) {
	member, known := s.view.Owner(s.writer.cfg.Secret.Key())
	if s.backup == nil || !known || now.Sub(s.start) > ownPatience {
		return 0, nil
	}
	volume, hosts := placement.Own(s.view, member, s.backup.partition, s.backup.turn, func(host identity.Key) placement.Standing {
		refusal := s.writer.contacts.Refusal(host)
		switch {
		case noRoom(refusal):
			return placement.Full
		case refusal != nil || s.away(host, now):
			return placement.Away
		}
		return placement.Usable
	})
	return block.Volume(volume), hosts
}

// away reports whether to use a stand-in for a host. That costs a copy, so a host that is only slow keeps its place.
func (s *chooser) away(host identity.Key, now time.Time) bool {
	p := s.probes[host]
	if p != nil && !p.answered.IsZero() {
		return p.err != nil
	}
	return s.writer.cfg.Endpoint.Health().Of(host).Asleep || p != nil && now.Sub(p.asked) > ownPatience/2
}
