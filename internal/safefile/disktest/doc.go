// Package disktest mounts small disks for tests. Without root, those are skipped.
package disktest
