//go:build !linux

package lineage

// Memory returns "", as this system has no directory that is known to be in memory.
func Memory() string { return "" }
