package local

// Only a device that has seen a write can tell that every disk has lost it. reconfig/marks.go says what follows from that.

import (
	"slices"
	"sync"
	"sync/atomic"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
)

// MaxHailers bounds the devices that a host notes for one epoch. Any others hail the next.
const MaxHailers = 256

// hails is what a run remembers for the sake of devices' marks.
type hails struct {
	mu  sync.Mutex
	of  map[uint16]hailers
	sat [record.Partitions]atomic.Bool
}

type hailers struct {
	epoch   uint64
	devices []identity.Key
}

// NoteHail has the change that ends the epoch ask a device for its marks.
func (h *Host) NoteHail(epoch seat.Config, device identity.Key) {
	h.hails.mu.Lock()
	defer h.hails.mu.Unlock()
	if h.hails.of == nil {
		h.hails.of = map[uint16]hailers{}
	}
	noted := h.hails.of[epoch.Partition]
	if noted.epoch != epoch.Epoch {
		noted = hailers{epoch: epoch.Epoch}
	}
	if len(noted.devices) < MaxHailers && !slices.Contains(noted.devices, device) {
		noted.devices = append(slices.Clip(noted.devices), device)
	}
	h.hails.of[epoch.Partition] = noted
}

// Hailers lists those devices.
func (h *Host) Hailers(epoch seat.Config) []identity.Key {
	h.hails.mu.Lock()
	defer h.hails.mu.Unlock()
	if noted := h.hails.of[epoch.Partition]; noted.epoch == epoch.Epoch {
		return noted.devices
	}
	return nil
}

// NoteEpoch remembers whether a partition's latest epoch names this run.
func (h *Host) NoteEpoch(p uint16) {
	if slices.Contains(h.Store.Status(p).Config.Seats, h.Self) {
		h.hails.sat[p].Store(true)
	}
}

// HasSat reports whether any has.
func (h *Host) HasSat(p uint16) bool { return h.hails.sat[p].Load() }

// Lacking returns those of a partition's marks that lie above this host's records.
func (h *Host) Lacking(p uint16, marks []wire.Mark) (lacking []wire.Mark, _ error) {
	err := h.Store.View(p, func(tx *store.Tx) error {
		for _, m := range marks {
			givenUp := seat.Config{Epoch: m.Stamp.Epoch()}.Rescues() < tx.State().Config.Rescues() // members chose to do without it
			if m.Key.Bucket.Partition() != p || givenUp || tx.Stamp(m.Key).Compare(m.Stamp) >= 0 {
				continue
			}
			policy, _ := record.Decode(tx.Get(record.Key{Bucket: m.Key.Bucket}).Body) // there may be none
			if m.Stamp.Counter >= policy.Record.Floor {                               // or it has gone with its bucket
				lacking = append(lacking, m)
			}
		}
		return nil
	})
	return lacking, err
}
