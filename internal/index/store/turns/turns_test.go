package turns

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const seek = 20 * time.Millisecond

// platter serves one read at a time, in the order of arrival.
type platter struct {
	mu   sync.Mutex
	free time.Time
}

func (d *platter) ReadAt(p []byte, _ int64) (int, error) {
	d.mu.Lock()
	wait := max(time.Until(d.free), 0) + seek
	d.free = time.Now().Add(wait)
	d.mu.Unlock()
	time.Sleep(wait)
	return len(p), nil
}

func TestACrowdOfReadersLeavesTheDiskToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			q       Queue
			disk    platter
			readers sync.WaitGroup
		)
		const crowd, each = 64, 10
		took := make([]time.Duration, crowd)
		for i := range crowd {
			time.Sleep(time.Microsecond)
			r := Reader{Began: time.Now()}
			readers.Go(func() {
				for range each {
					q.ReadAt(r, &disk, nil, 0)
				}
				took[i] = time.Since(r.Began)
			})
		}
		time.Sleep(time.Second)
		began := time.Now()
		if disk.ReadAt(nil, 0); time.Since(began) > (atOnce+1)*seek {
			t.Errorf("the writer waited for %v", time.Since(began))
		}
		readers.Wait()
		if took[0] > 4*each*seek || took[crowd-1] > crowd*each*seek+2*seek {
			t.Errorf("the first reader took %v, and the last %v", took[0], took[crowd-1])
		}
	})
}

func TestAReaderWhoseCallerHasGoneTakesNoTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			q    Queue
			disk platter
		)
		for range atOnce {
			go q.ReadAt(Reader{}, &disk, nil, 0)
		}
		synctest.Wait()
		left := make(chan struct{})
		close(left)
		for _, r := range []Reader{{Left: left}, {Stalled: left}} {
			if _, err := q.ReadAt(r, &disk, nil, 0); !errors.Is(err, ErrLeft) {
				t.Error(err)
			}
		}
		if took, err := q.ReadAt(Reader{}, &disk, nil, 0); err != nil || took != 2*seek {
			t.Error(took, err)
		}
	})
}

// A seat that says so is taken for overloaded, and a gateway on a slow line then refuses some of its own requests.
func TestOnlyALongWaitForTheDiskIsAJam(t *testing.T) {
	for crowd, want := range map[int]bool{atOnce + 2: false, 32: true} {
		synctest.Test(t, func(t *testing.T) {
			var (
				q       Queue
				disk    platter
				readers sync.WaitGroup
			)
			for range crowd {
				readers.Go(func() { q.ReadAt(Reader{Began: time.Now().Add(-time.Minute)}, &disk, nil, 0) })
			}
			jammed := false
			for range 1000 {
				time.Sleep(time.Millisecond)
				jammed = jammed || q.Jammed()
			}
			if readers.Wait(); jammed != want || q.Jammed() {
				t.Errorf("with %d readers it is jammed: %v, and afterwards: %v", crowd, jammed, q.Jammed())
			}
		})
	}
}
