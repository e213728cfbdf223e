package local

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// A window's size, in changes of seats. A host that has just started or woken knows little that is still true.
	leastWindow, firstWindow, mostWindow = 1, 4, 32
	// errandsPerChange is how many single calls load the network about as much as one change.
	errandsPerChange = 4
	// Each prompt answer adds growth, divided by the size. Each host that is late takes a share away, once in overdue.
	growth, shrinkage = 0.5, 0.2
	// An answer that needs no commit and comes later than prompt has stood in a queue. A call that is given up before
	// overdue says nothing, as hearings give up many.
	prompt, overdue = time.Second, 2 * time.Second
)

// Window bounds the work that a host starts of its own accord. After a night or a network partition, all hosts have
// such work at once. If it fills the mesh, its calls fail and are repeated, and so the mesh stays full. Like TCP's,
// the window grows while calls are answered promptly, and shrinks when hosts that should be awake are late.
type Window struct {
	mu      sync.Mutex
	size    float64
	errands int
	waiting []chan struct{}
	missed  map[identity.Key]time.Time
}

// Size is how many changes the host may run at once.
func (w *Window) Size() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return int(w.size)
}

// Errand runs do when its turn comes, unless ctx ends first.
func (w *Window) Errand(ctx context.Context, do func()) {
	turn := make(chan struct{})
	w.update(func() { w.waiting = append(w.waiting, turn) })
	defer w.update(func() {
		if i := slices.Index(w.waiting, turn); i >= 0 {
			w.waiting = slices.Delete(w.waiting, i, i+1)
		} else {
			w.errands--
		}
	})
	select {
	case <-turn:
		do()
	case <-ctx.Done():
	}
}

// update makes a change, and starts the errands that then fit.
func (w *Window) update(change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for change(); len(w.waiting) > 0 && float64(w.errands) < w.size*errandsPerChange; w.waiting = w.waiting[1:] {
		w.errands++
		close(w.waiting[0])
	}
}

func (w *Window) restart() {
	w.update(func() { w.size, w.missed = firstWindow, map[identity.Key]time.Time{} })
}

func (w *Window) answered() { w.update(func() { w.size = min(w.size+growth/w.size, mostWindow) }) }

func (w *Window) late(by identity.Key) {
	w.update(func() {
		maps.DeleteFunc(w.missed, func(_ identity.Key, at time.Time) bool { return time.Since(at) >= overdue })
		if _, counted := w.missed[by]; !counted {
			w.missed[by], w.size = time.Now(), max(w.size*(1-shrinkage), leastWindow)
		}
	})
}

// metered tells a host's window how its calls fare.
type metered struct {
	rpc.Endpoint
	host *Host
}

func (m metered) Call(ctx context.Context, call rpc.Call) ([]byte, error) {
	began := time.Now()
	reply, err := m.Endpoint.Call(ctx, call)
	switch answered, took := err == nil || errors.As(err, new(*rpc.RemoteError)), time.Since(began); {
	case call.To == m.Self():
	case answered && took < prompt:
		m.host.Window.answered()
	case answered && call.Method.ReadOnly && call.Class == pace.Index, !answered && took >= overdue && !m.host.Jury.Asleep(call.To):
		m.host.Window.late(call.To)
	}
	return reply, err
}
