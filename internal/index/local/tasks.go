package local

import (
	"context"
	"sync"
)

// Tasks are the goroutines that must end before the store closes.
type Tasks struct {
	Context context.Context
	cancel  context.CancelFunc
	mu      sync.Mutex
	group   sync.WaitGroup
}

func newTasks() *Tasks {
	t := &Tasks{}
	t.Context, t.cancel = context.WithCancel(context.Background())
	return t
}

// Go does nothing after Stop.
func (t *Tasks) Go(run func(context.Context)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.Context.Err() == nil {
		t.group.Go(func() { run(t.Context) })
	}
}

// Stop ends them, and waits.
func (t *Tasks) Stop() {
	t.mu.Lock()
	t.cancel()
	t.mu.Unlock()
	t.group.Wait()
}
