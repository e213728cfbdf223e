package local

import (
	"slices"
	"sync"
	"sync/atomic"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/mesh/identity"
)

// witnesses is what a host notes of each partition for the sake of doubted records.
type witnesses struct {
	mu      sync.Mutex
	awaited map[uint16]awaitedSeats          // without whose word one cannot be copied; only for reports
	slept   [record.Partitions]atomic.Uint64 // the last epoch in which this host did
}

type awaitedSeats struct {
	epoch uint64
	keys  []identity.Key
}

// AwaitWitnesses notes which seats a copy waits for, until the epoch ends or it is called again.
func (h *Host) AwaitWitnesses(epoch seat.Config, keys []identity.Key) {
	w := &h.witnesses
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.awaited == nil {
		w.awaited = map[uint16]awaitedSeats{}
	}
	w.awaited[epoch.Partition] = awaitedSeats{epoch.Epoch, keys}
}

// AwaitedWitnesses lists those of them that are still away.
func (h *Host) AwaitedWitnesses(epoch seat.Config) []identity.Key {
	h.witnesses.mu.Lock()
	awaited := h.witnesses.awaited[epoch.Partition]
	h.witnesses.mu.Unlock()
	if awaited.epoch != epoch.Epoch {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(awaited.keys), func(key identity.Key) bool { return !h.BeliefOf(key).Absent() })
}

func (h *Host) noteSleep() {
	for _, p := range h.Held() {
		h.witnesses.slept[p].Store(h.Store.Status(p).Config.Epoch)
	}
}

// SleptIn reports whether this seat has slept through some of an epoch.
func (h *Host) SleptIn(epoch seat.Config) bool {
	return epoch.Sleeper(h.Self.Key) || h.witnesses.slept[epoch.Partition].Load() == epoch.Epoch
}
