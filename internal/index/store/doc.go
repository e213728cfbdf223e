// Package store keeps a host's partitions in one file, and their records' bodies in logs beside it.
// Concurrent updates share a commit, and
// nothing can be read before it is fsynced.
//
// The file is index/index.db. Package pages has its layout, and file.go lists its tables. Each value ends with a
// CRC-32C. The logs are in index/bodies/, and rows.go and logs.go describe them. Format 5 has logs, and begins at level
// 4. In format 4 each row holds its body. Package migrate knows the earlier formats.
//
// The digests of each partition, each bucket and each 256th of a bucket are stored. Smaller ranges are read whole.
//
// Everything is built for old spinning disks, which seek slowly, hang and rot:
//
//   - A commit writes its pages side by side, to save seeks. That leaves holes, so the file is compacted in the
//     background once a quarter of it is free. That needs no extra room.
//   - A cold file costs a seek for each lookup. So each start reads it in order, for up to 15 s, before it answers
//     anybody.
//   - If a commit fails, or the disk answers nothing for 5 s, the host gives up its seats and keeps trying.
//   - Each page and body is checked whenever it is read, and all are checked daily. After rot, the store writes a new
//     file and new logs from all that is whole, which needs room. The rotten file stays as index.db.damaged.
package store
