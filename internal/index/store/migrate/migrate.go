// Package migrate reads the index files of earlier releases, so that the store deals with one format only.
//
//	Format  Written by  Differs from the next in that                 Upgraded
//	1       bbolt       entries have no checksums, tables other names  by writing a new file
//	2       bbolt       pages have no checksums or serials             by writing a new file
//	3       pages       all free pages are in one list                 in place, by a start's first commit
//
// A file of format 2 may also have some pages of format 3, if 0.4 used it on a full disk.
//
// No upgrade changes the old file before the new state is durable. So one that is interrupted, or finds no room, leaves
// the file as it was, and is tried again.
package migrate

import (
	"encoding/binary"
	"fmt"
	"io"

	"keyroute.example/keyroute/internal/index/store/pages"
)

// InPlace is the first format that needs no new file. It is opened with FreeList.
const InPlace = 3

// The names of format 2 that matter here. No later format has changed them.
const (
	hostTable, statesTable, recordsTable = "host", "states2", "records2"
	formatKey, bootsKey                  = "format", "boots"
)

// firstTables gives, for each table of format 1, the table that takes its place.
var firstTables = map[string]string{
	"boots1": hostTable, "states1": statesTable, "records1": recordsTable, "totals1": "totals2",
	"named1": "named2", "slices1": "slices2", "usage1": "usage2",
}

// Walk is pages.Walk for a file of any format, which passes visit the entries as the present one has them. wrap adds the
// checksum to a value. A file of format 1 gets the entry that says so, and its entries that have rotted get no value.
func Walk(file io.ReaderAt, size int64, wrap func(table, key, value []byte) []byte, visit func(table, key, stored []byte) error) error {
	announced := false
	return pages.WalkEarlier(file, size, FreeList, func(table, key, stored []byte) error {
		name, first := firstTables[string(table)]
		if !first {
			return visit(table, key, stored)
		}
		if !announced {
			announced = true
			err := visit([]byte(hostTable), []byte(formatKey), wrap([]byte(hostTable), []byte(formatKey), []byte{1}))
			if err != nil {
				return err
			}
		}
		table = []byte(name)
		if key == nil || !plausible(name, key, stored) {
			return visit(table, key, nil)
		}
		if name == hostTable {
			key = []byte(bootsKey)
		}
		return visit(table, key, wrap(table, key, stored))
	})
}

// FreeList reads the list of free pages of formats 1 to 3.
func FreeList(page []byte) ([]uint64, error) {
	const (
		kindAt, countAt, start = 8, 10, 16
		kind                   = 0x10
		longCount              = 0xffff // the true count follows
	)
	order := binary.NativeEndian
	numbers, count := page[start:], uint64(order.Uint16(page[countAt:]))
	if count == longCount {
		numbers, count = numbers[8:], order.Uint64(numbers)
	}
	if order.Uint16(page[kindAt:]) != kind || count > uint64(len(numbers)/8) {
		return nil, fmt.Errorf("%w: the list of free pages is missing", pages.ErrDamaged)
	}
	free := make([]uint64, count)
	for i := range free {
		free[i] = order.Uint64(numbers[8*i:])
	}
	return free, nil
}
