package flow

import "context"

type awaitedKey struct{}

// WhileAwaited gives a request a way to tell whether its client may have given up. A version outranks every write
// that came before it was reserved, and such a client may have made one elsewhere. So check runs after each
// reservation, and an error from it fails the write before the version is used.
func WhileAwaited(ctx context.Context, check func() error) context.Context {
	return context.WithValue(ctx, awaitedKey{}, check)
}

// StillAwaited fails if the request has ended, or its client may have given up.
func StillAwaited(ctx context.Context) error {
	if check, ok := ctx.Value(awaitedKey{}).(func() error); ok && ctx.Err() == nil {
		return check()
	}
	return ctx.Err()
}

// Detached is for work that goes on whatever becomes of the request's client.
func Detached(ctx context.Context) context.Context {
	return context.WithValue(context.WithoutCancel(ctx), awaitedKey{}, nil)
}
