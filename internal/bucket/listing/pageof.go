package listing

import (
	"context"

	"keyroute.example/keyroute/internal/bucket/format"
)

// PageOf answers a query for objects from any sorted set. next returns the first record whose name is from or later.
func PageOf(
	ctx context.Context, next func(context.Context, string) (format.Summary, bool, error), q Query,
) (Page, error) {
	return pageOf(ctx, next, q)
}
