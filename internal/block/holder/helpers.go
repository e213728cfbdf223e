package holder

import (
	"log/slog"
)

func boolInt(b bool) int {
	if b {
		return 1
	}
	return 0
}

func orDiscard(log *slog.Logger) *slog.Logger {
	if log == nil {
		return slog.New(slog.DiscardHandler)
	}
	return log
}
