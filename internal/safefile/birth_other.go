//go:build !linux && !darwin && !windows

package safefile

// Birth is "": nothing here is known to tell a file from a copy of it.
func Birth(string) string { return "" }
