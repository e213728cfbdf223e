package object

import "context"

type retryKey struct{}

// AsRetry marks a request that has been refused for overload and has since waited its turn. It is not refused
// for that again.
func AsRetry(ctx context.Context) context.Context { return context.WithValue(ctx, retryKey{}, true) }

// IsRetry reports whether AsRetry has marked a request.
func IsRetry(ctx context.Context) bool { return ctx.Value(retryKey{}) != nil }
