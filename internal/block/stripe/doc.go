// Package stripe lays up to 8 MiB of an upload out on a group of volumes, so that it can be read from many lines, and
// while some of them sleep.
//
// A stripe's chunks are dealt to 16 slices in turn, so one round of dealing makes a column. Each slice is an ordinary
// block, with three copies in a volume of its own. Rows of Reed-Solomon code lie on further laptops. Any 16 slices or
// rows give back the others, column by column, so no range costs much more than its own bytes.
//
// The writer sends only the slices, and a manifest with the signed header of every slice and row. So hosts can make a
// row, or a slice that is lost, and others can check it like any block.
//
//	Block     Index  Where it lies, and what it is
//	Slice     0-15   In that volume of the group, in three copies. Every sixteenth chunk. A stripe of fewer chunks
//	                 has fewer slices.
//	Row       16-55  On one laptop, its bearer, in spares/, under the manifest's volume. A row of a Cauchy matrix
//	                 over GF(256), applied to the slices padded with zeros
//	Manifest  63     In one of the first eight volumes of the next group, in three copies. The signed headers of the
//	                 slices, and then of the rows
//
// A block's sequence number is 2^31, plus 64 times the stripe's number, plus its index. The record marks the segment as
// striped, and names the group's first volume.
package stripe
