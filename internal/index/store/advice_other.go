//go:build !linux

package store

import "os"

// Other systems are left to their own policies.

func unmap([]byte) {}

func readExactly(*os.File) {}
