package store

import (
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
)

// fullPages is how many changed pages make a commit. It bounds the heap, and how long other updates wait.
const fullPages = 128

// fullAfter bounds that wait if the file is cold. Each page then costs a seek to read, behind those of other readers.
const fullAfter = 200 * time.Millisecond

// mostAdded bounds the bytes of bodies in a commit of bulk work.
const mostAdded = 6 << 20

// Full reports whether the commit should take no more writes.
func (t *Tx) Full() bool { return t.Pages() >= fullPages || t.added >= mostAdded || t.overdue() }

func (t *Tx) overdue() bool { return !t.commitBegan.IsZero() && time.Since(t.commitBegan) >= fullAfter }

// Brimming is Full for bulk work. Each commit costs a spinning disk two seeks and two flushes, so larger ones get more
// done. But if each page may need a seek of its own, they would take so long that the host gave up its seats.
func (t *Tx) Brimming() bool {
	if t.tx.InRuns() {
		return t.Pages() >= 8*fullPages || t.added >= mostAdded || t.overdue()
	}
	return t.Full()
}

// Pages is how many of the file's pages the commit has changed so far. Each takes about 16 KiB of heap.
func (t *Tx) Pages() int64 { return int64(t.tx.Changed()) }

// SetState replaces the partition's state. A new generation drops the release notes that have expired.
func (t *Tx) SetState(state seat.State) {
	advanced := state.Config.Generation != t.state.Config.Generation
	t.state, t.stateChanged = state, true
	t.noteState()
	t.set(statesTable, t.key(), codec.Marshal(state))
	if !advanced {
		return
	}
	for _, note := range t.NameStamps(record.Range{Bucket: record.Releases}) {
		if state.Config.Expired(note.Stamp.Counter) {
			t.Replace(record.Item{Key: record.Key{Bucket: record.Releases, Name: note.Name}})
		}
	}
}

// Merge makes the higher of item and what is stored the current record, and files the other in the past.
func (t *Tx) Merge(item record.Item) {
	held := t.Row(item.Key)
	switch order := item.Stamp.Compare(held.Stamp); {
	case order > 0:
		t.Keep(t.Item(held))
	case order < 0:
		t.Keep(item)
	}
	t.Follow(item)
}

// Follow is Merge for a host that copies the seats, and so gets their kept items too. It may be days behind them, and
// would give the loser another stamp than they did. The loser's uploads are noted as released.
func (t *Tx) Follow(item record.Item) {
	if item.Key.Bucket == record.Releases && t.state.Config.Expired(item.Stamp.Counter) {
		return
	}
	switch order := item.Stamp.Compare(t.Stamp(item.Key)); {
	case order > 0:
		t.Replace(item)
	case order < 0 && !item.Key.IsKept():
		t.release(decodeBody(item).Record.Uploads)
	}
}

// Replace stores item whatever is there. The zero stamp removes the key.
func (t *Tx) Replace(item record.Item) {
	key := item.Key
	row := t.Row(key)
	if row.Stamp == item.Stamp {
		return
	}
	old := t.Item(row)
	if t.state.Frozen() {
		t.noteThaw(key)
	}
	if t.state.Frozen() && !t.state.Merged {
		merged := t.state
		merged.Merged = true
		t.SetState(merged)
	}
	was, now := decodeBody(old), decodeBody(item)
	t.noteWrite(old, was.Record.Entry.Deleted, item.Stamp)
	t.noteLock(now.Record.Lock)
	dropped := was.Record.Uploads
	t.chargeFor(old, was, -Cost(old))
	t.chargeFor(item, now, Cost(item))
	t.list(old, was, nil)
	if !item.Stamp.IsZero() {
		if !t.bulk {
			t.written = append(t.written, key)
		}
		t.countUp(key, now.Record.Uploads)
		t.list(item, now, listed(now.Record))
	}
	t.putRow(row, item, now)

	var change record.Tally
	change.Change(key, old.Stamp, item.Stamp)
	t.sum = t.addSum(totalsTable, t.key(), change)
	t.addSum(totalsTable, t.key(key.Bucket[:]), change)
	if slice := t.key(key.Bucket[:], key.Name[:1]); t.addSum(slicesTable, slice, change).Count == 0 {
		t.set(timesTable, slice, nil)
	}

	t.countDown(key, dropped)
	if !key.IsKept() || item.Stamp.IsZero() { // a kept item that only gets another stamp names what it did
		t.release(dropped)
	}
}

// Bulk marks what this update writes as part of a copy. That comes in the order of names, which says nothing about which
// records are new, and lets pages be filled. It saves most if it comes before the writes.
func (t *Tx) Bulk() {
	for _, at := range t.jumbled {
		t.logs[at.log].Jumbled -= at.size + checksumSize
	}
	t.written, t.jumbled, t.bulk, t.copied = nil, nil, true, true
	t.tx.Pack(recordsTable)
}

// finish stores what the commit's updates have gathered.
func (t *Tx) finish() {
	t.storeUploads()
	t.storeLogs()
}

func (t *Tx) release(uploads [][16]byte) {
	for _, upload := range uploads {
		t.Follow(record.Item{
			Key:   record.Key{Bucket: record.Releases, Name: upload},
			Stamp: record.Stamp{Counter: t.state.Config.Generation},
		})
	}
}

func decodeBody(item record.Item) record.Signed {
	if len(item.Body) == 0 {
		return record.Signed{}
	}
	// A body that has rotted on disk leaves its uploads counted, which wastes space and loses nothing.
	signed, _ := record.Decode(item.Body)
	return signed
}

// addSum changes a stored range's digest, and returns its checksum.
func (t *Tx) addSum(table, key []byte, change record.Tally) record.Sum {
	before := decodeSum(t.lookup(table, key))
	t.tally(key, before, change)
	sum := before.Add(change.Checksum())
	var value []byte
	if sum.Count > 0 {
		value = encodeSum(sum)
	}
	t.set(table, key, value)
	return sum
}

// DropSome deletes records, as many as fit a commit. The partition is marked blank, so that an epoch which was
// told of them knows that they are gone.
func (t *Tx) DropSome() {
	const batch = 256
	if state := t.state; state.Known() && !state.Blank {
		state.Blank = true
		t.SetState(state)
	}
	var keys []record.Key
	for rest := range t.scan(recordsTable, t.key(), nil) {
		if keys = append(keys, splitKey(rest)); len(keys) == batch {
			break
		}
	}
	for i, key := range keys {
		if (i == 0 || key.Bucket != keys[i-1].Bucket) && !t.DropSnapshot(key.Bucket) {
			break
		}
		if t.Replace(record.Item{Key: key}); t.Full() {
			break
		}
	}
}

// Note returns a value that belongs to the host and to no partition, or nil.
func (t *Tx) Note(name string) []byte { return t.lookup(hostTable, []byte(name)) }

// SetNote stores one.
func (t *Tx) SetNote(name string, value []byte) { t.set(hostTable, []byte(name), value) }

// allNotes copies hostTable.
func (t *Tx) allNotes() map[string][]byte {
	notes := map[string][]byte{}
	for name, value := range t.scan(hostTable, nil, nil) {
		notes[string(name)] = value
	}
	return notes
}
