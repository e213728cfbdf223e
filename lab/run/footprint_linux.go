package run

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"keyroute.example/keyroute/lab/metrics"
	"keyroute.example/keyroute/lab/workload"
)

// diskPeriod spaces the walks through the nodes' directories.
const diskPeriod = time.Minute

// footprint is what the nodes hold on to, beside the live data that explains some of it. In a long run it
// must level off. Each key is the name of a series, then a comma and its unit.
type footprint map[string]float64

func (f footprint) addNode(role workload.Role, m metrics.Samples) {
	f["Memory of "+string(role)+"s, MB"] += m["process_resident_memory_bytes"] / 1e6
	f["Live heap of "+string(role)+"s, MB"] += m["go_gc_heap_live_bytes"] / 1e6
	f["Read caches, MB"] += m["keyroute_cache_bytes"] / 1e6
	f["Goroutines, count"] += m["go_goroutines"]
	f["Open files, count"] += m["process_open_fds"]
	f["Index records, count"] += m["keyroute_index_records"]
	f["Index records at former seats, count"] += m["keyroute_index_former_records"]
}

// diskUse returns the size of the nodes' files at the last walk, and starts another when one is due.
func (w *watch) diskUse(at time.Duration) footprint {
	if at%diskPeriod == 0 {
		go func() {
			use := footprint{}
			for _, n := range w.Nodes {
				use.addDir(n.Dir)
			}
			w.disk.Store(&use)
		}()
	}
	if use := w.disk.Load(); use != nil {
		return maps.Clone(*use)
	}
	return footprint{}
}

func (f footprint) addDir(dir string) {
	_ = fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() { // files come and go meanwhile
			return nil
		}
		part, _, _ := strings.Cut(path, "/")
		if part != "blocks" && part != "spares" && part != "index" {
			part = "the rest"
		}
		if info, err := entry.Info(); err == nil {
			f["Disk for "+part+", MB"] += float64(info.Size()) / 1e6
		}
		return nil
	})
}

func (f footprint) String() string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(f)) {
		parts = append(parts, fmt.Sprintf("%s %.0f", name, f[name]))
	}
	return strings.Join(parts, "; ")
}
