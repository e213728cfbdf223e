package store

// The store counts how often each upload is named. A copy brings records in the order of their names, and so uploads in
// none: each commit would rewrite most of their table. So a copy only lists its uploads, and they are counted once it has
// ended. Until then, a count is what its table has plus what those lists have.

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"keyroute.example/keyroute/internal/index/record"
)

// uncountedTable has the lists: a group of uploads, the commit that listed them, a part -> uploads, sorted.
var uncountedTable = []byte("uncounted1")

const (
	uploadSize = 16
	// Uploads are listed by their first groupBits bits, so that each group is counted in one part of the table.
	groupBits = 5
	// A commit with fewer than leastListed counts them at once.
	leastListed = 256
	// One commit counts about countedAtOnce.
	countedAtOnce = 48 << 10
)

// counted is an upload as current records name it, or as kept ones do.
type counted struct {
	kept   bool
	upload [uploadSize]byte
}

func (c counted) table() []byte {
	if c.kept {
		return keptTable
	}
	return namedTable
}

// group is the first byte of the keys of the lists in which it may be.
func (c counted) group() byte {
	group := c.upload[0] >> (8 - groupBits)
	if c.kept {
		group |= 1 << groupBits
	}
	return group
}

func compareUploads(a, b [uploadSize]byte) int { return bytes.Compare(a[:], b[:]) }

// list is one entry of uncountedTable.
type list struct{ key, uploads []byte }

// find returns where the upload first is in the list, and how often.
func (l list) find(upload [uploadSize]byte) (at, times int) {
	low, high := 0, len(l.uploads)/uploadSize
	for low < high {
		if middle := (low + high) / 2; bytes.Compare(l.uploads[middle*uploadSize:][:uploadSize], upload[:]) < 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	at = low * uploadSize
	for rest := l.uploads[at:]; bytes.HasPrefix(rest, upload[:]); rest = rest[uploadSize:] {
		times++
	}
	return at, times
}

// listsOf reads a group's lists once in a transaction.
func (t *Tx) listsOf(group byte) []list {
	lists, read := t.lists[group]
	if read {
		return lists
	}
	prefix := append(t.key(), group)
	for commit, uploads := range t.scan(uncountedTable, prefix, nil) {
		lists = append(lists, list{slices.Concat(prefix, commit), uploads})
	}
	if t.lists == nil {
		t.lists = map[byte][]list{}
	}
	t.lists[group] = lists
	return lists
}

func (t *Tx) storedCount(c counted) int64 {
	n, _ := binary.Varint(t.get(c.table(), t.key(c.upload[:])))
	return n
}

func (t *Tx) setCount(c counted, n int64) {
	var value []byte
	if n > 0 {
		value = binary.AppendVarint(nil, n)
	}
	t.set(c.table(), t.key(c.upload[:]), value)
}

func (t *Tx) countOf(c counted) int64 {
	n := t.storedCount(c) + t.unlisted[c]
	for _, l := range t.listsOf(c.group()) {
		_, times := l.find(c.upload)
		n += int64(times)
	}
	return n
}

// countUp notes that the item under key names some uploads.
func (t *Tx) countUp(key record.Key, uploads [][uploadSize]byte) {
	for _, upload := range uploads {
		c := counted{key.IsKept(), upload}
		if !t.bulk || !t.usesLogs() { // an earlier release would ignore the lists, and call live blocks garbage
			t.setCount(c, t.storedCount(c)+1)
			continue
		}
		if t.unlisted == nil {
			t.unlisted = map[counted]int64{}
		}
		t.unlisted[c]++
	}
}

// countDown undoes countUp.
func (t *Tx) countDown(key record.Key, uploads [][uploadSize]byte) {
	for _, upload := range uploads {
		c := counted{key.IsKept(), upload}
		if t.unlisted[c] > 0 {
			t.unlisted[c]--
		} else if n := t.storedCount(c); n > 0 {
			t.setCount(c, n-1)
		} else {
			t.unlist(c)
		}
	}
}

// unlist takes an upload out of the lists once, if it is there.
func (t *Tx) unlist(c counted) {
	lists := t.listsOf(c.group())
	for i, l := range lists {
		if at, times := l.find(c.upload); times > 0 {
			lists[i].uploads = slices.Concat(l.uploads[:at], l.uploads[at+uploadSize:]) // nil if that is all
			t.set(uncountedTable, l.key, lists[i].uploads)
			return
		}
	}
}

// storeUploads lists or counts those of the commit's copies.
func (t *Tx) storeUploads() {
	groups := map[byte][]byte{}
	for _, c := range slices.SortedFunc(maps.Keys(t.unlisted), func(a, b counted) int { return compareUploads(a.upload, b.upload) }) {
		if len(t.unlisted) < leastListed {
			t.setCount(c, t.storedCount(c)+t.unlisted[c])
			continue
		}
		for range t.unlisted[c] {
			groups[c.group()] = append(groups[c.group()], c.upload[:]...)
		}
	}
	for group, uploads := range groups {
		for part := range (len(uploads)-1)/record.MaxSize + 1 { // a value's size is bounded
			some := uploads[part*record.MaxSize : min((part+1)*record.MaxSize, len(uploads))]
			t.set(uncountedTable, t.key([]byte{group}, words(t.tx.Commits()), []byte{byte(part)}), some)
		}
		t.untidy = true
	}
	t.unlisted, t.lists = nil, nil
}

// nextListed returns some lists of the partition's first group, and their uploads in order.
func (t *Tx) nextListed() (lists []list, uploads []counted) {
	for key, value := range t.scan(uncountedTable, t.key(), nil) {
		if len(lists) > 0 && (key[0] != lists[0].key[prefixSize] || len(uploads) >= countedAtOnce) {
			break
		}
		lists = append(lists, list{t.key(key), value})
		for upload := range slices.Chunk(value, uploadSize) {
			uploads = append(uploads, counted{key[0]>>groupBits != 0, [uploadSize]byte(upload)})
		}
	}
	slices.SortFunc(uploads, func(a, b counted) int { return compareUploads(a.upload, b.upload) })
	return lists, uploads
}

// countListed counts all the uploads in a partition's lists.
func (s *Store) countListed(number uint16) error {
	for {
		done := false
		err := s.View(number, func(t *Tx) error { // which spares the writer the seeks
			_, uploads := t.nextListed()
			for _, c := range uploads {
				t.storedCount(c)
			}
			done = len(uploads) == 0
			return nil
		})
		if done || err != nil {
			return err
		}
		err = s.UpdateLater(number, func(t *Tx) error {
			lists, uploads := t.nextListed()
			for _, c := range uploads {
				t.setCount(c, t.storedCount(c)+1)
			}
			for _, l := range lists {
				t.set(uncountedTable, l.key, nil)
			}
			t.lists = nil
			t.tx.Pack(namedTable)
			t.tx.Pack(keptTable)
			return nil
		})
		if err != nil {
			return err
		}
	}
}

// Keeps reports whether a current or kept record names the upload, or did in a generation that has not expired. In the
// second case, a copy that read the record then may still commit.
func (t *Tx) Keeps(upload [16]byte) bool {
	released := t.Stamp(record.Key{Bucket: record.Releases, Name: upload})
	return t.Names(upload) || t.Kept(upload) || !released.IsZero()
}

// Names reports whether a current record names the upload.
func (t *Tx) Names(upload [16]byte) bool { return t.TimesNamed(upload) > 0 }

// TimesNamed is how often current records name the upload.
func (t *Tx) TimesNamed(upload [16]byte) int64 { return t.countOf(counted{upload: upload}) }

// Kept reports whether a kept item names the upload.
func (t *Tx) Kept(upload [16]byte) bool { return t.countOf(counted{kept: true, upload: upload}) > 0 }
