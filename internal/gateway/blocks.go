package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/read"
	"keyroute.example/keyroute/internal/block/write"
)

func newBlocks(cfg Config) (block.Blocks, *read.Reader) {
	count := blockEvents(cfg)
	reader := read.New(read.Config{
		Endpoint: cfg.Endpoint, Roster: cfg.Roster,
		CacheBytes: int64(cfg.Settings.CacheMB) * 1e6, Metered: cfg.Settings.Metered, Log: cfg.Log,
		Metrics: cfg.Metrics, Events: count,
	})
	return blocksOver(cfg, reader, count), reader
}

func blockEvents(cfg Config) (count func(event string)) {
	events := promauto.With(cfg.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "keyroute_block_events_total", Help: "Where reads were served from, and what went wrong on the way.",
	}, []string{"event"})
	return func(event string) { events.WithLabelValues(event).Inc() }
}

// blocksOver adds a writer to a reader. Any member may fetch any block, so one reader serves the device's groups too.
func blocksOver(cfg Config, reader *read.Reader, count func(event string)) block.Blocks {
	copies := struct {
		*read.Reader
		*write.Writer
	}{
		reader,
		write.New(write.Config{
			Endpoint: cfg.Endpoint, Roster: cfg.Roster, Secret: cfg.Secret, Log: cfg.Log, Events: count,
		}),
	}
	return copies
}
