package stack

import "testing"

//go:noinline
func descend(depth int) byte {
	var room [200]byte
	if depth > 0 {
		room[depth] = descend(depth - 1)
	}
	return room[depth/2]
}

func BenchmarkDeepGoroutine(b *testing.B) {
	for name, start := range map[string]func(){"plain": func() {}, "grown": Grow} {
		b.Run(name, func(b *testing.B) {
			for done := make(chan byte); b.Loop(); <-done {
				go func() {
					start()
					done <- descend(40)
				}()
			}
		})
	}
}
