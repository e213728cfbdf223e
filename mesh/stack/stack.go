// Package stack makes short-lived goroutines cheaper.
package stack

// frame brings a new goroutine's stack to 16 KiB, which is enough to decode, seal and send a packet.
const frame = 10 << 10

// Grow enlarges the stack at once. Call it at the start of a goroutine that will go deep. Otherwise the runtime doubles
// the stack several times and walks all its frames each time, which costs a busy host 7% of its CPU.
//
//go:noinline
func Grow() {
	if never {
		var room [frame]byte
		keep(&room)
	}
}

// never is a variable so that the compiler keeps the frame, which is not written to.
var never bool

//go:noinline
func keep(*[frame]byte) {}
