//go:build !linux

package backup

// isMountRoot has nothing to add here, where each mount counts as a disk of its own.
func isMountRoot(string) bool { return false }
