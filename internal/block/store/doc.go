// Package store keeps a host's blocks on its disk.
//
// A block is written in blocks/incoming/, renamed to blocks/SHARD/VOLUME-PARTITION-UPLOAD-SEQUENCE, and synced with its
// directory. Integers are big-endian.
//
//	Bytes        Field
//	4            KRB1
//	32           the key of the member whose quota it takes. The first byte is inverted if the block was taken on
//	             trust.
//	1            the header's version, 2
//	2, 2, 16, 4  volume, partition, upload, sequence
//	8, 4, 32     generation, size, BLAKE3 of the data
//	32, 64       the writer's key, and its signature of all the header's other fields for "keyroute block v1"
//	size         ciphertext, in chunks of 16,464 bytes, or 16,400 if they are unsigned
//	32, 64       the header's tail: the upload's key, and its signature of the fields up to the writer's key for
//	             "keyroute block of an upload v1"
//
// Blocks of releases up to 0.4 have version 1, and no tail. Hosts copy those from each other, but take none from a
// writer. A receipt signs the header, the placement's hash and a nonce, for "keyroute block receipt v1".
//
// Each shard of 64 volumes lists its files in catalogue.v1, which is rebuilt if it is missing or damaged. A file that
// it does not list may never have been synced. So that is verified, written again and synced before it counts.
//
// A small block is first made durable in a journal, which journal.go describes.
//
// blocks/ may be a mount point. To notice a missing disk, the node keeps an empty file blocks/disk-ID, and one of the
// same name in disks/. Without that disk it fills the empty directory like a new one, but does not retire. A status
// report names it until the disk is back, or the file in disks/ is deleted.
package store
