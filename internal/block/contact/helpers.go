package contact

import (
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
)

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
