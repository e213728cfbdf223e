package pages

import (
	"hash/fnv"
	"io"
	"os"
)

// Commits write their headers to pages 0 and 1 in turn. Each has a second copy further down its page, so that a flipped bit
// does not take the last commit back. Where bbolt looks for the list of tables it finds the sign, whose only entry
// has a release that uses bbolt refuse the file, and not start afresh.
const (
	magic, version = 0xED0CDAED, 2
	metaSize       = 64
	secondCopy     = 2048
)

// Header describes the file as one commit left it.
type Header struct {
	pageSize   uint64
	commit     uint64
	list, free uint64 // the names of the list of tables, and of that of free pages
	end        uint64 // how many pages there are
	sign       uint64 // its page; zero if the header is bbolt's
}

// Number counts the file's commits.
func (h Header) Number() uint64 { return h.commit }

// place is where the header lies.
func (h Header) place() int64 { return int64(h.commit%2*h.pageSize) + headerSize }

func metaSum(meta []byte) uint64 {
	sum := fnv.New64a()
	sum.Write(meta[:metaSize-8])
	return sum.Sum64()
}

// fill lays out the header's page.
func (h Header) fill(p page) {
	order.PutUint64(p, h.commit%2)
	p.describe(headerPage, 0)
	meta := p[headerSize:headerSize]
	for _, field := range []uint32{magic, version, uint32(h.pageSize), 0} {
		meta = order.AppendUint32(meta, field)
	}
	for _, field := range []uint64{h.sign, h.list, h.free, h.end, h.commit} {
		meta = order.AppendUint64(meta, field)
	}
	copy(p[secondCopy+headerSize:], order.AppendUint64(meta, metaSum(meta[:metaSize])))
}

func readHeader(file io.ReaderAt, at int64) (h Header, whole bool) {
	meta := make([]byte, metaSize)
	_, err := file.ReadAt(meta, at)
	field := func(n int) uint64 { return order.Uint64(meta[8*n:]) }
	if err != nil || order.Uint32(meta) != magic || order.Uint32(meta[4:]) != version || field(7) != metaSum(meta) {
		return h, false
	}
	h = Header{pageSize: uint64(order.Uint32(meta[8:])), list: field(3), free: field(4), end: field(5), commit: field(6), sign: field(2)}
	if h.list == 0 {
		h.list, h.sign = h.sign, 0
	}
	return h, true
}

// latestHeader picks the latest of those that are whole.
func latestHeader(file io.ReaderAt) (latest Header, found bool) {
	pageSize := int64(os.Getpagesize())
	for n := range int64(2) {
		for _, within := range []int64{0, secondCopy} {
			if h, whole := readHeader(file, n*pageSize+within+headerSize); whole && (!found || h.commit > latest.commit) {
				latest, found, pageSize = h, true, int64(h.pageSize)
			}
		}
	}
	return latest, found
}

// LastCommit is the Number of a file's latest header that is whole, or zero.
func LastCommit(file io.ReaderAt) uint64 {
	h, _ := latestHeader(file)
	return h.commit
}

// Sign is the one entry that bbolt finds in the file.
type Sign struct{ Table, Key, Value []byte }

// fill lays out its page: a list with one table, which lies within it.
func (s Sign) fill(p page) {
	entries := []entry{{key: s.Key, value: s.Value}}
	table := make([]byte, tableSize+headerSize+weight(entries))
	page(table[tableSize:]).fill(leafPage, 0, entries)
	p.fill(leafPage, tableElement, []entry{{key: s.Table, value: table}})
}
