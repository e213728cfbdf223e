package testing

import (
	"os"
	_ "unsafe" // for linkname
)

//go:linkname seedGoroutine
func seedGoroutine(seed uint64)

func init() {
	if Testing() {
		seedFor("")
	}
}

// seedFor gives a test luck that depends only on its name and on KEYROUTE_SEED (by FNV-1a).
func seedFor(name string) {
	seed := uint64(0xcbf29ce484222325)
	for _, b := range []byte(os.Getenv("KEYROUTE_SEED") + "/" + name) {
		seed = (seed ^ uint64(b)) * 0x100000001b3
	}
	seedGoroutine(seed)
}
