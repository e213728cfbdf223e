package listing

import (
	"context"
	"time"

	"keyroute.example/keyroute/internal/bucket/sorted"
	"keyroute.example/keyroute/internal/index/snapshot"
)

// merger takes a snapshot's merges further, beside the adding of changes. A pack takes seconds to send. Were the
// changes to wait for that, every listing of a busy bucket would fetch hundreds of them, and fill the seats' uplinks.
type merger struct {
	result chan mergeResult // nil while it is idle
}

type mergeResult struct {
	progress sorted.Progress
	err      error
}

// step returns the next progress on the view's set, or nil if that takes longer than patience.
func (m *merger) step(ctx context.Context, v *view, patience time.Duration) (*sorted.Progress, error) {
	if !v.set.Merging() {
		return nil, nil
	}
	if m.result == nil {
		m.start(ctx, v)
	}
	if len(m.result) == 0 && patience == 0 {
		return nil, nil
	}
	select {
	case r := <-m.result:
		m.result = nil
		return &r.progress, r.err
	case <-time.After(max(patience, time.Millisecond)):
		return nil, nil
	}
}

func (m *merger) start(ctx context.Context, v *view) {
	seats, d, pages := v.bucket.shared.index, v.Unhurried(), *v.pages
	pages.Fetch = func(ctx context.Context, spans []snapshot.Span, accept func([]byte) bool) error {
		return seats.Pages(ctx, d, spans, true, accept)
	}
	pages.Store = func(ctx context.Context, pack []byte) error {
		return seats.Publish(ctx, d, [][]byte{pack}, nil, nil)
	}
	result := make(chan mergeResult, 1)
	m.result = result
	go func() {
		progress, err := pages.Advance(ctx, v.set)
		result <- mergeResult{progress, err}
	}()
}
