//go:build !linux

package turns

import (
	"io"
	"os"
)

// readCached reads nothing, as only Linux says what it has cached.
func readCached(io.ReaderAt, []byte, int64) bool { return false }

// Evict does nothing here.
func Evict(*os.File, int64, int64) {}

// NoReadAhead does nothing here.
func NoReadAhead(*os.File) {}
