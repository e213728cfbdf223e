//go:build !linux

package safefile

import "os"

// SyncData is Sync, as only Linux has a cheaper way that is as safe.
func SyncData(f *os.File) error { return f.Sync() }
