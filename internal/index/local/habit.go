package local

import (
	"context"
	"maps"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/wake"
)

const (
	mornings   = 7
	habitNote  = "mornings"
	lateRiser  = 0.4
	habitDelay = 3 * time.Second // for presence to catch up
)

// NoteRising records the share of laptops that were up before this one. The lowest of a day is its morning's.
func (h *Host) NoteRising(ctx context.Context) {
	if !wake.After(ctx, habitDelay) {
		return
	}
	day, share := time.Now().UnixNano()/int64(h.Generation), h.Scene().Awake
	_ = h.Store.Update(0, func(tx *store.Tx) error { // a habit is only a hint
		days := map[int64]float64{}
		_ = codec.Unmarshal(tx.Note(habitNote), &days) // there is none at first
		if before, ok := days[day]; share < 1 && (!ok || share < before) {
			days[day] = share
		}
		maps.DeleteFunc(days, func(d int64, _ float64) bool { return d <= day-mornings })
		if shares := slices.Sorted(maps.Values(days)); len(shares) > 0 {
			tx.SetNote(habitNote, codec.Marshal(days))
			h.risesLate.Store(shares[(len(shares)-1)/2] > lateRiser)
		}
		return nil
	})
}

// declines reports whether it is night, and this laptop usually rises late.
func (h *Host) declines() bool { return h.risesLate.Load() && h.Scene().Awake < 2.0/3 }
