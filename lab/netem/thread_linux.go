package netem

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// thread drives one router from its devices' TUNs.
type thread struct {
	net   *Network
	epoll int

	mu sync.Mutex // held for each tick's work
	*router
	exported      []byte // reused for each train
	reads, writes int64
	tid           int

	inboxMu sync.Mutex
	inbox   []*train
}

func newThread(n *Network) (*thread, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	t := &thread{net: n, epoll: epoll, router: newRouter(&n.cfg)}
	t.forward = func(tr *train) {
		if owner := n.owner[tr.home]; owner != nil {
			owner.post(tr)
			return
		}
		t.exported = tr.export(t.exported[:0])
		n.cfg.Export(n.cfg.Homes[tr.home].Machine, t.exported, tr.due-n.now())
		tr.free()
	}
	t.deliver = func(id ID, frame []byte) bool {
		t.writes++
		_, ok := transfer(unix.SYS_WRITE, n.ports[id.Home][id.Device].tun, frame)
		return ok
	}
	return t, nil
}

// transfer reads or writes a descriptor that never blocks, without involving Go's scheduler.
func transfer(call uintptr, fd int, buf []byte) (int, bool) {
	n, _, errno := unix.RawSyscall(call, uintptr(fd), uintptr(unsafe.Pointer(&buf[0])), uintptr(len(buf))) //nolint:gosec // the buffer outlives the call
	return int(n), errno == 0
}

func (t *thread) post(tr *train) {
	t.inboxMu.Lock()
	t.inbox = append(t.inbox, tr)
	t.inboxMu.Unlock()
}

func (t *thread) run() {
	runtime.LockOSThread() // never unlocked: the thread ends with its priority
	// Without the privilege the routers still work, and Stats.Late tells how well.
	_ = setPriority(0, routerPriority)
	t.mu.Lock()
	t.tid = unix.Gettid()
	t.mu.Unlock()
	buf := make([]byte, vnetLen+maxPacket)
	events := make([]unix.EpollEvent, 128)
	var arrivals []*train
	for !t.net.stop.Load() {
		next := t.net.now().Truncate(tick) + tick
		t.inboxMu.Lock()
		arrivals, t.inbox = t.inbox, arrivals[:0]
		t.inboxMu.Unlock()

		t.mu.Lock()
		for _, tr := range arrivals {
			t.wheel.add(tr)
		}
		t.advance(t.net.now())
		t.poll(events, buf)
		t.mu.Unlock()

		if wait := next - t.net.now(); wait > 0 {
			span := unix.NsecToTimespec(int64(wait))
			_ = unix.Nanosleep(&span, nil) // an early return only polls sooner
		}
	}
}

func (t *thread) cpu() time.Duration {
	const threadClock = 6 // the low bits of the id of a thread's CPU clock
	var used unix.Timespec
	if t.tid != 0 {
		_ = unix.ClockGettime(int32(^t.tid<<3|threadClock), &used)
	}
	return time.Duration(used.Nano())
}

// poll reads one frame from each device that has any, until none has or a tick has gone by.
func (t *thread) poll(events []unix.EpollEvent, buf []byte) {
	start := t.net.now()
	for now := start; now-start < tick; now = t.net.now() {
		ready, _ := unix.EpollWait(t.epoll, events, 0)
		if ready <= 0 {
			return
		}
		for _, e := range events[:ready] {
			id := ID{int(e.Fd), int(e.Pad)}
			if size, ok := transfer(unix.SYS_READ, t.net.ports[id.Home][id.Device].tun, buf); ok {
				t.reads++
				t.send(now, id, buf[:size])
			}
		}
	}
}

// Real-time priorities; zero is the ordinary scheduler.
const (
	processPriority = 1
	routerPriority  = 2
)

func setPriority(tid int, priority uint32) error {
	attr := unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: priority}
	if priority == 0 {
		attr.Policy = unix.SCHED_NORMAL
	}
	return unix.SchedSetAttr(tid, &attr, 0)
}

// Urgent puts all the other threads of this process ahead of ordinary
// programs too, or back. Go passes a locked goroutine through other threads
// whenever it preempts it, so a router is only as punctual as they are.
func Urgent(on bool) error {
	tasks, err := os.ReadDir("/proc/self/task")
	if err != nil {
		return err
	}
	var priority uint32
	if on {
		priority = processPriority
	}
	for _, task := range tasks {
		tid, _ := strconv.Atoi(task.Name())
		attr, err := unix.SchedGetAttr(tid, 0)
		if err == nil && attr.Priority != routerPriority {
			err = setPriority(tid, priority)
		}
		if err != nil && !errors.Is(err, unix.ESRCH) {
			return fmt.Errorf("real-time priority: %w", err)
		}
	}
	return nil
}
