//go:build !linux

package lineage

// Touched is "": on these systems, making a backup may change a file's attributes too.
func Touched(string) string { return "" }
