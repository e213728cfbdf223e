package write

import (
	"log/slog"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
)

func boolInt(b bool) int {
	if b {
		return 1
	}
	return 0
}

func latest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func getOrAdd[K comparable, V any](cache *lru.Cache[K, V], key K, create func() V) V {
	if known, ok := cache.Get(key); ok {
		return known
	}
	fresh := create()
	if known, ok, _ := cache.PeekOrAdd(key, fresh); ok {
		return known
	}
	return fresh
}

func orDiscard(log *slog.Logger) *slog.Logger {
	if log == nil {
		return slog.New(slog.DiscardHandler)
	}
	return log
}
