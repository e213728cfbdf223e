package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/parity"
	"keyroute.example/keyroute/internal/block/read"
	"keyroute.example/keyroute/internal/block/write"
)

func newBlocks(cfg Config) (block.Blocks, *read.Reader) {
	events := promauto.With(cfg.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "keyroute_block_events_total", Help: "Where reads were served from, and what went wrong on the way.",
	}, []string{"event"})
	count := func(event string) { events.WithLabelValues(event).Inc() }
	copies := struct {
		*read.Reader
		*write.Writer
	}{
		read.New(read.Config{
			Endpoint: cfg.Endpoint, Roster: cfg.Roster,
			CacheBytes: int64(cfg.Settings.CacheMB) * 1e6, Metered: cfg.Settings.Metered, Log: cfg.Log,
			Metrics: cfg.Metrics, Events: count,
		}),
		write.New(write.Config{
			Endpoint: cfg.Endpoint, Roster: cfg.Roster, Secret: cfg.Secret, Log: cfg.Log, Events: count,
		}),
	}
	return parity.NewReader(copies, cfg.Endpoint, cfg.Roster, count), copies.Reader
}
