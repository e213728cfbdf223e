package runtime

import (
	"internal/abi"
	"internal/runtime/atomic"
	"unsafe"
)

// A stream is a sequence of predictable numbers (SplitMix64).
type stream uint64

func (s *stream) next() uint64 {
	*s += 0x9e3779b97f4a7c15
	z := uint64(*s)
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

// luck is what a goroutine draws from. A library that fills a cache on first use ranges over maps, and that must not
// shift the numbers that the program asks for. So there are two streams.
type luck struct {
	values stream // math/rand and crypto/rand
	orders stream // maps and select
}

func luckFrom(s *stream) luck { return luck{stream(s.next()), stream(s.next())} }

//go:linkname seededValue
func seededValue() uint64 { return getg().luck.values.next() }

//go:linkname seededOrder internal/runtime/maps.seededOrder
func seededOrder() uint64 { return getg().luck.orders.next() }

var underTest bool

//go:linkname seedGoroutine testing.seedGoroutine
func seedGoroutine(seed uint64) {
	underTest = true
	s := stream(seed)
	getg().luck = luckFrom(&s)
}

// refuseOutsideTests runs before main. Anybody can predict the keys that this runtime makes.
func refuseOutsideTests() {
	if !underTest {
		print("this program was built with the seeded runtime, which is only for tests\n")
		exit(2)
	}
}

// turns lets the goroutines of one synctest bubble run one at a time, in an order that the seed decides.
//
// The holder keeps its turn until it blocks, yields or ends. It keeps it while it is preempted, in a system call or
// helping the collector, so neither the machine's load nor the collector can change the order.
type turns struct {
	mu      mutex
	holder  guintptr
	waiting gQueue
	luck    stream
}

// grant gives gp the turn, with fresh luck. A draw that one run makes and another does not thus matters for one turn only.
func (t *turns) grant(gp *g) {
	t.holder.set(gp)
	if gp != nil {
		gp.luck = luckFrom(&t.luck)
	}
}

// mustWait is asked of a goroutine that has become runnable. If it says so, it has queued the goroutine.
func mustWait(gp *g) bool {
	if gp.bubble == nil {
		return false
	}
	t := &gp.bubble.turns
	lock(&t.mu)
	switch {
	case t.holder == 0:
		t.grant(gp)
	case t.holder.ptr() == gp:
	case t.luck.next()&1 == 0:
		t.waiting.push(gp)
	default:
		t.waiting.pushBack(gp)
	}
	waits := t.holder.ptr() != gp
	unlock(&t.mu)
	return waits
}

// endTurn passes the turn on, if gp holds it. One that the network has woken runs without a turn.
// The caller must resume the next holder.
func endTurn(bubble *synctestBubble, gp *g) (next *g) {
	if bubble == nil {
		return nil
	}
	t := &bubble.turns
	lock(&t.mu)
	if t.holder.ptr() == gp {
		next = t.waiting.pop()
		t.grant(next)
	}
	unlock(&t.mu)
	return next
}

func resume(gp *g) {
	if gp != nil {
		runqput(getg().m.p.ptr(), gp, true)
	}
}

// parked follows a goroutine's blocking. The next one starts last, so that it never finds the bubble's counts half changed.
func parked(bubble *synctestBubble, gp *g, keepsTurn bool) {
	if bubble == nil {
		return
	}
	var next *g
	if !keepsTurn {
		next = endTurn(bubble, gp)
	}
	bubble.decActive()
	resume(next)
}

// yieldTurn puts gp at the back of its bubble's queue, and reports whether another goroutine was waiting there.
func yieldTurn(gp *g) bool {
	if gp.bubble == nil {
		return false
	}
	t := &gp.bubble.turns
	var next *g
	lock(&t.mu)
	if t.holder.ptr() == gp && !t.waiting.empty() {
		t.waiting.pushBack(gp)
		next = t.waiting.pop()
		t.grant(next)
	}
	unlock(&t.mu)
	resume(next)
	return next != nil
}

// handTurn follows a switch between coroutines, which passes the scheduler by.
func handTurn(bubble *synctestBubble, from, to *g) {
	t := &bubble.turns
	lock(&t.mu)
	if t.holder.ptr() == from {
		t.grant(to)
	}
	unlock(&t.mu)
}

func waitsForCollector(gp *g) bool {
	return gp.waitreason == waitReasonWaitForGCCycle || gp.waitreason == waitReasonGCWeakToStrongWait
}

// channelsMade numbers channels. A select starts its timers in that order, and not in the order of addresses.
var channelsMade atomic.Uintptr

// tieBreak orders a bubble's timers that are due at the same time.
func tieBreak(bubble *synctestBubble) uint32 {
	t := &bubble.turns
	lock(&t.mu)
	n := t.luck.next()
	unlock(&t.mu)
	return uint32(n)
}

//go:linkname seededTypehash internal/runtime/maps.typehash
func seededTypehash(t *abi.Type, p unsafe.Pointer) uintptr { return typehash(t, p, 0) }

// An object's address depends on when the collector ran, and would decide its place in a map.
// So a pointer is hashed by a number that its object draws. That is kept in the spare half of the object's weak handle.
type numberedHandle struct {
	handle atomic.Uintptr
	number uintptr
}

func pointerHash(p unsafe.Pointer, h uintptr) uintptr {
	number := uintptr(p)
	if spanOfHeap(number) != nil {
		number = (*numberedHandle)(unsafe.Pointer(getOrAddWeakHandle(p))).number
	}
	return memhash(noescape(unsafe.Pointer(&number)), h, unsafe.Sizeof(number))
}
