package seeded

// An edit replaces a text in a file of Go's library. The text must be there, so a release of Go that has changed it is noticed.
type edit struct{ file, old, new string }

var edits = []edit{
	// Each goroutine has its own luck, which it gets from the one that starts it.
	{"runtime/runtime2.go", "\tbubble  *synctestBubble\n", "\tbubble  *synctestBubble\n\tluck luck\n"},
	{"runtime/proc.go", "\t\tnewg.bubble = callergp.bubble\n", "\t\tnewg.bubble = callergp.bubble\n\t\tnewg.luck = luckFrom(&callergp.luck.orders)\n"},
	{"testing/testing.go", "\tt.resetRaces()\n\tfn(t)\n", "\tt.resetRaces()\n\tseedFor(t.name)\n\tfn(t)\n"},
	{"runtime/proc.go", "\tfn := main_main ", "\trefuseOutsideTests()\n\tfn := main_main "},

	// Random numbers. Temporary files keep their truly random names, as tests run side by side.
	{"math/rand/rand.go", "runtime_rand runtime.rand\n", "runtime_rand runtime.seededValue\n"},
	{"math/rand/v2/rand.go", "runtime_rand runtime.rand\n", "runtime_rand runtime.seededValue\n"},
	{"hash/maphash/maphash_runtime.go", "runtime_rand runtime.rand\n", "runtime_rand runtime.seededValue\n"},
	{"crypto/internal/sysrand/rand.go", "func Read(b []byte) {\n", `func Read(b []byte) {
	var n uint64
	for i := range b {
		if i%8 == 0 {
			n = seededValue()
		}
		b[i], n = byte(n), n>>8
	}
}

//go:linkname seededValue runtime.seededValue
func seededValue() uint64

func readFromSystem(b []byte) {
`},

	// The order of maps, of select, and of timers that tie.
	{"runtime/alg.go", "key[i] = bootstrapRand()", "key[i] = uint64(i+1) * 0x9e3779b97f4a7c15"},
	{"runtime/alg.go", "hashkey[i] = uintptr(bootstrapRand())", "hashkey[i] = uintptr(uint64(i+1) * 0x9e3779b97f4a7c15)"},
	{"runtime/alg.go", "func typehash(t *_type, p unsafe.Pointer, h uintptr) uintptr {\n\tif t.TFlag", `func typehash(t *_type, p unsafe.Pointer, h uintptr) uintptr {
	if kind := t.Kind(); kind == abi.Pointer || kind == abi.Chan || kind == abi.UnsafePointer {
		return pointerHash(*(*unsafe.Pointer)(p), h)
	}
	if !t.Pointers() && t.TFlag`},
	{"runtime/mheap.go", "\ts.special.kind = _KindSpecialWeakHandle\n", "\t(*numberedHandle)(unsafe.Pointer(handle)).number = uintptr(seededOrder())\n\ts.special.kind = _KindSpecialWeakHandle\n"},
	{"internal/runtime/maps/map.go", "typ.Hasher(", "seededHash(typ, "},
	{"internal/runtime/maps/runtime.go", "typ.Hasher(", "seededHash(typ, "},
	{"internal/runtime/maps/runtime_fast32.go", "typ.Hasher(", "seededHash(typ, "},
	{"internal/runtime/maps/runtime_fast64.go", "typ.Hasher(", "seededHash(typ, "},
	{"internal/runtime/maps/runtime_faststr.go", "typ.Hasher(", "seededHash(typ, "},
	{"internal/runtime/maps/table.go", "typ.Hasher(", "seededHash(typ, "},
	{"internal/runtime/maps/table.go", "Offset = rand()", "Offset = seededOrder()"},
	{"runtime/select.go", "cheaprandn(uint32(norder + 1))", "uint32(seededOrder() % uint64(norder+1))"},
	{"runtime/chan.go", "\tlock mutex\n", "\tlock mutex\n\tserial uintptr\n"},
	{"runtime/chan.go", "\tc.dataqsiz = uint(size)\n", "\tc.dataqsiz = uint(size)\n\tc.serial = channelsMade.Add(1)\n"},
	{"runtime/select.go", "sortkey() uintptr {\n\treturn uintptr(unsafe.Pointer(c))\n", "sortkey() uintptr {\n\treturn c.serial\n"},
	{"runtime/time.go", "t.rand = cheaprand()", "t.rand = tieBreak(getg().bubble)"},
	{"runtime/time.go", "if gp.preemptStop {", "if gp.preemptStop && gp.bubble == nil {"}, // or the collector decides which stopped timers are dropped

	// The goroutines of a bubble take turns.
	{"runtime/synctest.go", "type synctestBubble struct {\n", "type synctestBubble struct {\n\tturns turns\n"},
	{"runtime/synctest.go", "\tgp.bubble = bubble\n", "\tbubble.turns.luck = stream(seededValue())\n\tbubble.turns.grant(gp)\n\tgp.bubble = bubble\n"},
	{"runtime/synctest.go", "\t\tpp := getg().m.p.ptr()\n\t\trunqput(pp, bubble.main, true)\n\t\twakep()\n", "\t\tmustWait(bubble.main)\n"},
	{"runtime/proc.go", "\trunqput(mp.p.ptr(), gp, next)\n\twakep()\n", "\tif !mustWait(gp) {\n\t\trunqput(mp.p.ptr(), gp, next)\n\t\twakep()\n\t}\n"},
	{"runtime/proc.go", "\t\tnewg := newproc1(fn, gp, pc, false, waitReasonZero)\n", "\t\tnewg := newproc1(fn, gp, pc, false, waitReasonZero)\n\t\tif mustWait(newg) {\n\t\t\treturn\n\t\t}\n"},
	{"runtime/proc.go", "\tbubble := gp.bubble\n\tif bubble != nil {\n\t\tbubble.incActive()\n", "\tbubble, keepsTurn := gp.bubble, waitsForCollector(gp)\n\tif bubble != nil {\n\t\tbubble.incActive()\n"},
	{"runtime/proc.go", "\tif bubble != nil {\n\t\tbubble.decActive()\n\t}\n\n\tschedule()\n", "\tparked(bubble, gp, keepsTurn)\n\tschedule()\n"},
	{"runtime/proc.go", "\tif preempted && sched.gcwaiting.Load() {\n", "\tif !preempted && yieldTurn(gp) {\n\t\tschedule()\n\t}\n\tif preempted && sched.gcwaiting.Load() {\n"},
	{"runtime/proc.go", "\t\tgogo(&gp.sched) // never return\n\t}\n\tgoschedImpl(gp, false)\n", "\t\tgogo(&gp.sched)\n\t}\n\tgoschedImpl(gp, true)\n"}, // the allocator's yield is a preemption
	{"runtime/mgc.go", "\t\tGosched()\n", "\t\tgoschedguarded()\n"},
	{"runtime/proc.go", "\tgp.timer = nil\n\tgp.bubble = nil\n", "\tgp.timer = nil\n\tif !coroutine {\n\t\tresume(endTurn(gp.bubble, gp))\n\t}\n\tgp.bubble = nil\n"},
	{"runtime/proc.go", "func gdestroy(gp *g) {\n", "func gdestroy(gp *g) { destroyGoroutine(gp, false) }\n\nfunc destroyGoroutine(gp *g, coroutine bool) {\n"},
	{"runtime/coro.go", "\t\tgdestroy(gp)\n", "\t\tdestroyGoroutine(gp, true)\n"},
	{"runtime/coro.go", "\tif bubble != nil {\n\t\tbubble.decActive()\n", "\tif bubble != nil {\n\t\thandTurn(bubble, holder, gnext)\n\t\tbubble.decActive()\n"},
	{"runtime/coro.go", "\tbubble := gp.bubble\n", "\tbubble, holder := gp.bubble, gp\n"},
	// A mutex changes its ways when a waiter has waited for a real millisecond.
	{"runtime/sema.go", "func internal_sync_nanotime() int64 {\n", "func internal_sync_nanotime() int64 {\n\tif getg().bubble != nil {\n\t\treturn 1\n\t}\n"},
}
