package holder

import (
	"context"
	"log/slog"
)

func boolInt(b bool) int {
	if b {
		return 1
	}
	return 0
}

// post returns a function that sends on a channel unless ctx has ended.
func post[T any](ctx context.Context, to chan<- T) func(T) {
	return func(v T) {
		select {
		case to <- v:
		case <-ctx.Done():
		}
	}
}

func orDiscard(log *slog.Logger) *slog.Logger {
	if log == nil {
		return slog.New(slog.DiscardHandler)
	}
	return log
}
