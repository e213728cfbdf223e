package run

import (
	"io/fs"
	"path/filepath"
	"time"

	"keyroute.example/keyroute/lab/metrics"
)

// diskPeriod spaces the walks through the nodes' directories.
const diskPeriod = time.Minute

// footprint is what the nodes hold on to. In a long run it must level off.
type footprint struct {
	Memory, Goroutines, Files, Disk, Spares, Records float64
}

func (h *footprint) add(m metrics.Samples) {
	h.Memory += m["process_resident_memory_bytes"]
	h.Goroutines += m["go_goroutines"]
	h.Files += m["process_open_fds"]
	h.Spares += m["keyroute_spare_held_bytes"]
	h.Records += m["keyroute_index_records"]
}

func (h footprint) plus(o footprint) footprint {
	return footprint{h.Memory + o.Memory, h.Goroutines + o.Goroutines, h.Files + o.Files, h.Disk + o.Disk, h.Spares + o.Spares, h.Records + o.Records}
}

// diskUse returns the size of the nodes' files at the last walk, and starts another when one is due.
func (w *watch) diskUse(at time.Duration) float64 {
	if at%diskPeriod == 0 {
		go func() {
			var total int64
			for _, n := range w.Nodes {
				_ = filepath.WalkDir(n.Dir, func(_ string, entry fs.DirEntry, err error) error {
					if err == nil { // files come and go meanwhile
						if info, err := entry.Info(); err == nil {
							total += info.Size()
						}
					}
					return nil
				})
			}
			w.disk.Store(total)
		}()
	}
	return float64(w.disk.Load())
}
