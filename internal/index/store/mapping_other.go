//go:build !unix

package store

// Windows is left to its own policies.

func unmap([]byte) {}

func prefetch([]byte) {}
