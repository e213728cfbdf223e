//go:build !linux

package store

import "os"

// Other systems are left to their own policies.

func mappedBytes() (_ int64, known bool) { return 0, false }

func unmap([]byte) {}

func readExactly(*os.File) {}
