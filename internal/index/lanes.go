package index

import (
	"context"
	"slices"
	"sync"
	"time"
)

// laneWidth is how many updates of one name a gateway has under way. More would only wait at the seats, and use up the calls
// that those allow it.
const laneWidth = 4

// lanes puts a gateway's updates in order. Names share a lane by a byte in their middle, as bulk work goes in their order.
type lanes struct {
	places [256]chan struct{}

	mu    sync.Mutex
	lag   time.Duration // of this device's clock behind the seats'
	calls int64
	// resumed has a channel for each plain write that goes on as an update, which is closed when that ends.
	resumed map[fullName][]chan struct{}
}

func newLanes() *lanes {
	l := &lanes{resumed: map[fullName][]chan struct{}{}}
	for i := range l.places {
		l.places[i] = make(chan struct{}, laneWidth)
	}
	return l
}

// enter waits for a place. A guarded name needs none, as its update may be a step of another's.
func (l *lanes) enter(ctx context.Context, name Name) (leave func(), _ error) {
	if name.Guarded() {
		return func() {}, nil
	}
	lane := l.places[name[len(name)/2]]
	select {
	case lane <- struct{}{}:
		return func() { <-lane }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// resume notes a plain write that goes on as an update, until end is called.
func (l *lanes) resume(name fullName) (end func()) {
	ended := make(chan struct{})
	l.mu.Lock()
	defer l.mu.Unlock()
	l.resumed[name] = append(l.resumed[name], ended)
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		close(ended)
		l.resumed[name] = slices.DeleteFunc(l.resumed[name], func(other chan struct{}) bool { return other == ended })
		if len(l.resumed[name]) == 0 {
			delete(l.resumed, name)
		}
	}
}

// awaitResumed has a new plain write wait for those of its name that go on as updates. Their barriers would stop it, so that
// it became one more. And it would cost them their attempts, as each must first write the newest record back.
func (l *lanes) awaitResumed(ctx context.Context, name fullName) error {
	l.mu.Lock()
	earlier := slices.Clone(l.resumed[name])
	l.mu.Unlock()
	for _, ended := range earlier {
		select {
		case <-ended:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// setClock notes the seats' time, so that a device whose clock is fast does not always come last. A small difference is
// more likely the way back from the seats.
func (l *lanes) setClock(seats time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lag = time.Until(seats)
	if l.lag.Abs() < time.Second {
		l.lag = 0
	}
}

// now is the seats' time in Unix nanoseconds. Calls within one tick of the clock get different values.
func (l *lanes) now() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.calls++
	return time.Now().Add(l.lag).Truncate(time.Millisecond).UnixNano() + l.calls%int64(time.Millisecond)
}
