package rpc

import "sync/atomic"

// idleWorkers is how many goroutines wait for the next call.
const idleWorkers = 2

// workers runs handlers on goroutines that have run one before. A new goroutine has to grow its stack several
// times, which is about a tenth of the cost of a small call.
type workers struct {
	next chan func()
	done <-chan struct{}
	idle atomic.Int32
}

// run starts f at once, and does not block.
func (w *workers) run(f func()) {
	select {
	case w.next <- f:
	default:
		go w.work(f)
	}
}

func (w *workers) work(f func()) {
	for f != nil {
		f()
		if f = nil; w.idle.Add(1) <= idleWorkers {
			select {
			case f = <-w.next:
			case <-w.done:
			}
		}
		w.idle.Add(-1)
	}
}
