package local

import (
	"slices"
	"sync"

	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/mesh/identity"
)

// witnesses has, by partition, the seats without whose word a doubted record cannot be copied. It only serves reports.
type witnesses struct {
	mu      sync.Mutex
	awaited map[uint16]awaitedSeats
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
