//go:build !linux

package lineage

// Birth is "": these systems' backups restore a file's time of making too.
func Birth(string) string { return "" }
