package mesh

import (
	"testing"
	"time"
	"unsafe"
)

func TestTheClockCountsASuspend(t *testing.T) {
	const secondsShift = 30 // in the first word of a time.Time that has a monotonic reading
	c := newClock()
	before, woken := c.read(c.last), c.last
	*(*uint64)(unsafe.Pointer(&woken)) += 3600 << secondsShift // the wall clock alone has run on
	if woken.Sub(c.last) != 0 || woken.Unix()-c.last.Unix() != 3600 {
		t.Fatal("the layout of time.Time has changed")
	}
	if passed := c.read(woken.Add(time.Second)) - before; passed != time.Hour+time.Second {
		t.Errorf("%v has passed", passed)
	}
}
