package store

import (
	"encoding/binary"
	"iter"
	"os"
	"time"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store/pages"
	"keyroute.example/keyroute/internal/index/store/turns"
)

// Tx is access to one partition. The bodies of the items it returns must not be changed.
type Tx struct {
	tx     *pages.Tx
	number uint16
	state  seat.State
	sum    record.Sum // without its hash
	total  record.Sum // the same with its hash, if the partition has all its hashes; see settle
	store  *Store
	reader *turns.Reader // nil for the writer

	commitBegan  time.Time // zero outside Store.commit
	written      []record.Key
	unsettled    map[string]*record.Tally // by key in hashesTable
	dirty        bool
	stateChanged bool
	format       byte // of the file; zero until it is needed

	bulk, copied, tidies bool // the update is bulk work; one in the commit has been; and that only moved bodies
	untidy               bool // the commit leaves work for Store.tidy

	files   map[uint32]*os.File // the logs that it has read
	logs    map[uint32]*bodyLog // those that the commit changes
	filling *bodyLog            // the newest of them, once it has been sought
	added   int                 // bytes of bodies in the commit
	jumbled []spot              // the update's bodies, unless it is bulk work
	emptied []uint32            // logs that the commit drops

	lists    map[byte][]list   // by group
	unlisted map[counted]int64 // the uploads of the commit's bulk work
}

const (
	prefixSize = 2
	stampSize  = 16
	sumSize    = 32
	sliceDepth = 2 // of the deepest ranges whose sums are stored
)

// State is the partition's state.
func (t *Tx) State() seat.State { return t.state }

// Sum is the digest of the whole partition.
func (t *Tx) Sum() record.Sum {
	t.settle()
	return t.shown(t.total)
}

// Get returns the item under key. Its stamp is zero if there is none.
func (t *Tx) Get(key record.Key) record.Item { return t.Item(t.Row(key)) }

// Items walks a range in order.
func (t *Tx) Items(r record.Range) iter.Seq[record.Item] {
	return func(yield func(record.Item) bool) {
		for row := range t.Rows(r) {
			if !yield(t.Item(row)) {
				return
			}
		}
	}
}

// NameStamps lists the names in a range, each with its stamp.
func (t *Tx) NameStamps(r record.Range) []record.NameStamp {
	var holdings []record.NameStamp
	for row := range t.Rows(r) {
		holdings = append(holdings, record.NameStamp{Name: row.Key.Name, Stamp: row.Stamp})
	}
	return holdings
}

// Buckets walks the digests of the buckets in order.
func (t *Tx) Buckets(from record.BucketID) iter.Seq[record.RangeSum] {
	return func(yield func(record.RangeSum) bool) {
		for rest, value := range t.scan(totalsTable, t.key(), from[:]) {
			if !yield(record.RangeSum{Range: record.Range{Bucket: record.BucketID(rest)}, Sum: t.digest(t.key(rest), decodeSum(value))}) {
				return
			}
		}
	}
}

// RangeSum is the digest of a range. Only those of a slice or more can be added up: see record.Sequence.
func (t *Tx) RangeSum(r record.Range) record.Sum {
	switch {
	case r.Depth == 0:
		key := t.key(r.Bucket[:])
		return t.digest(key, decodeSum(t.lookup(totalsTable, key)))
	case r.Depth < sliceDepth:
		var tally record.Tally
		for _, child := range t.Children(r) {
			tally.Merge(child.Tally())
		}
		return tally.Sum()
	case r.Depth == sliceDepth:
		key := t.key(r.Bucket[:], r.First[:1])
		return t.digest(key, decodeSum(t.lookup(slicesTable, key)))
	}
	var sequence record.Sequence
	for row := range t.Rows(r) {
		sequence.Append(row.Key, row.Stamp)
	}
	return t.shown(sequence.Sum())
}

// Children returns the digests of a range's children.
func (t *Tx) Children(r record.Range) []record.Sum {
	sums := make([]record.Sum, record.Fanout)
	if r.Depth >= sliceDepth {
		var sequences [record.Fanout]record.Sequence
		for row := range t.Rows(r) {
			sequences[r.Branch(row.Key.Name)].Append(row.Key, row.Stamp)
		}
		for i := range sums {
			sums[i] = t.shown(sequences[i].Sum())
		}
		return sums
	}
	var tallies [record.Fanout]record.Tally
	for rest, value := range t.scan(slicesTable, t.key(r.Bucket[:]), r.First[:1]) {
		name := record.Name{rest[0]}
		if !r.Contains(name) {
			break
		}
		tallies[r.Branch(name)].Merge(t.digest(t.key(r.Bucket[:], rest), decodeSum(value)).Tally())
	}
	for i := range sums {
		sums[i] = tallies[i].Sum()
	}
	return sums
}

func (t *Tx) key(parts ...[]byte) []byte {
	key := binary.BigEndian.AppendUint16(make([]byte, 0, prefixSize+32), t.number)
	for _, part := range parts {
		key = append(key, part...)
	}
	return key
}

func decodeSum(value []byte) record.Sum {
	if len(value) != sumSize {
		return record.Sum{}
	}
	word := func(i int) uint64 { return binary.BigEndian.Uint64(value[8*i:]) }
	return record.Sum{Count: word(0), Weight: word(1), Hi: word(2), Lo: word(3)}
}

// encodeSum leaves the hash out.
func encodeSum(sum record.Sum) []byte { return words(sum.Count, sum.Weight, sum.Hi, sum.Lo) }

func words(values ...uint64) []byte {
	out := make([]byte, 0, 8*len(values))
	for _, v := range values {
		out = binary.BigEndian.AppendUint64(out, v)
	}
	return out
}
