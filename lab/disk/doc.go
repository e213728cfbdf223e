// Package disk emulates an old laptop's spinning disk, under a real ext4 file system. It needs Linux, root,
// FUSE, losetup and mkfs.ext4.
//
// A throttled cgroup would not do: it lets the file system's own reads and its journal through, and charges
// a long sequential read as it does as many seeks.
package disk
