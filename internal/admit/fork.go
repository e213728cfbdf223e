package admit

import "context"

// A request that makes many index calls at once has ownCalls to itself, and takes turns for sharedCalls more.
// Each call holds about 60 KB.
const ownCalls, sharedCalls = 2, 256

// Fork waits until the request may start one of its many calls, which must then call done.
func (r *Request) Fork(ctx context.Context) (done func(), err error) {
	if r == nil {
		return func() {}, nil
	}
	room := r.calls
	select {
	case room <- struct{}{}:
	default:
		select {
		case room <- struct{}{}:
		case r.line.calls <- struct{}{}:
			room = r.line.calls
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return func() { <-room }, nil
}
