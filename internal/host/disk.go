package host

import (
	"context"
	"time"

	"keyroute.example/keyroute/internal/wake"
)

// indexCheckGap is how often the index is asked whether its file has failed it.
const indexCheckGap = 2 * time.Second

// DiskFault says why this host's disk, or its index's file, does not work. It is nil while both do.
func (h *Host) DiskFault() error {
	if err := h.Store.Health().Fault(); err != nil {
		return err
	}
	return h.Index.Fault()
}

// watchDisk has the disk prove itself, and the host give up its seats while it cannot. A failure of the index's
// file alone only asks for a proof, because the index mends that itself.
func (h *Host) watchDisk(ctx context.Context) {
	health := h.Store.Health()
	go h.Store.WatchDisk(ctx)
	changed := make(chan struct{}, 1)
	health.Watch(func(error) { wake.Signal(changed) })
	for wake.AfterOr(ctx, indexCheckGap, changed) {
		h.Index.SetSick(health.Fault() != nil)
		if h.Index.Failure() != nil {
			health.Doubt()
		}
	}
}
