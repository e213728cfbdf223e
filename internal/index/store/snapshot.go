package store

import (
	"bytes"
	"iter"
	"slices"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/snapshot"
	"keyroute.example/keyroute/internal/wake"
)

// For a bucket with a snapshot, a name has a mark whenever its record is not the stamp in the snapshot.
var (
	snapshotsTable = []byte("snapshots1") // bucket -> storedSnapshot
	marksTable     = []byte("marks1")     // bucket, name -> snapshot.Change
)

const (
	// maxReplaced covers the writes of a few round trips, at the most that a seat can take.
	maxReplaced = 2048
	// dropBatch is how many marks one commit drops. It covers those of any snapshot that listings can still use.
	dropBatch = 2 * snapshot.MaxChanges
)

type storedSnapshot struct {
	Bucket record.Bucket `cbor:"1,keyasint"`
	Signed []byte        `cbor:"2,keyasint"`
}

// replaced is what a write took the place of.
type replaced struct {
	partition uint16
	bucket    record.BucketID
	was       snapshot.Entry
}

// Reseated is signalled when the state of a partition that may have snapshots is about to change.
func (s *Store) Reseated() <-chan struct{} { return s.reseated }

func (t *Tx) noteState() {
	if t.sum.Count >= snapshot.MinRecords/2 {
		wake.Signal(t.store.reseated)
	}
}

// noteWrite keeps the marks true as old gives way to another record.
func (t *Tx) noteWrite(old record.Item, deleted bool, now record.Stamp) {
	bucket := old.Key.Bucket
	if bucket == record.Releases || old.Key.IsKept() {
		return
	}
	was := snapshot.Entry{Name: old.Key.Name, Stamp: old.Stamp, Live: !old.Stamp.IsZero() && !deleted}
	if s := t.store; t.sum.Count >= snapshot.MinRecords {
		if len(s.replaced) == maxReplaced {
			s.replaced = slices.Delete(s.replaced, 0, maxReplaced/4)
		}
		s.replaced = append(s.replaced, replaced{t.number, bucket, was})
	}
	if t.get(snapshotsTable, t.key(bucket[:])) == nil {
		return
	}
	if mark, marked := t.mark(bucket, was.Name); marked {
		was = mark
	}
	t.setMark(bucket, was, now)
}

func (t *Tx) mark(bucket record.BucketID, name record.Name) (mark snapshot.Entry, marked bool) {
	value := t.get(marksTable, t.key(bucket[:], name[:]))
	var change snapshot.Change
	marked = value != nil && codec.Unmarshal(value, &change) == nil
	return change.Was, marked
}

func (t *Tx) setMark(bucket record.BucketID, mark snapshot.Entry, now record.Stamp) {
	var value []byte
	if mark.Stamp != now {
		value = codec.Marshal(snapshot.Change{Was: mark, Now: now})
	}
	t.set(marksTable, t.key(bucket[:], mark.Name[:]), value)
}

func (t *Tx) stamp(bucket record.BucketID, name record.Name) record.Stamp {
	return t.Stamp(record.Key{Bucket: bucket, Name: name})
}

// Snapshot returns the bucket's snapshot, or the zero value. Like any that is lost, a damaged one is replaced.
func (t *Tx) Snapshot(bucket record.BucketID) snapshot.Snapshot {
	_, s := decodeSnapshot(t.get(snapshotsTable, t.key(bucket[:])))
	return s
}

// Snapshots walks the partition's snapshots.
func (t *Tx) Snapshots() iter.Seq2[record.Bucket, snapshot.Snapshot] {
	return func(yield func(record.Bucket, snapshot.Snapshot) bool) {
		for _, value := range t.scan(snapshotsTable, t.key(), nil) {
			if bucket, s := decodeSnapshot(value); s.Signed != nil && !yield(bucket, s) {
				return
			}
		}
	}
}

func decodeSnapshot(value []byte) (record.Bucket, snapshot.Snapshot) {
	var stored storedSnapshot
	if value == nil || codec.Unmarshal(value, &stored) != nil {
		return record.Bucket{}, snapshot.Snapshot{}
	}
	s, _ := snapshot.Decode(stored.Signed)
	return stored.Bucket, s
}

// Changes returns the first changes since the bucket's snapshot, in the order of their names, and whether there are more.
func (t *Tx) Changes(bucket record.BucketID, most int) (changes []snapshot.Change, more bool) {
	return t.ChangesIn(record.Range{Bucket: bucket}, most)
}

// ChangesIn is Changes for one range of names.
func (t *Tx) ChangesIn(r record.Range, most int) (changes []snapshot.Change, more bool) {
	for name, value := range t.scan(marksTable, t.key(r.Bucket[:]), r.First[:]) {
		if !r.Contains(record.Name(name)) {
			break
		}
		if len(changes) == most {
			return changes, true
		}
		var change snapshot.Change
		if codec.Unmarshal(value, &change) == nil {
			changes = append(changes, change)
		}
	}
	return changes, false
}

// DropSnapshot forgets the bucket's snapshot at once, and reports whether all its marks have gone too. One that has
// fallen behind may have a mark for every record, and those take many commits. Meanwhile they mean nothing.
func (t *Tx) DropSnapshot(bucket record.BucketID) (done bool) {
	var names [][]byte
	done = true
	for name := range t.scan(marksTable, t.key(bucket[:]), nil) {
		if done = len(names) < dropBatch; !done {
			break
		}
		names = append(names, bytes.Clone(name))
	}
	for _, name := range names {
		t.set(marksTable, t.key(bucket[:], name), nil)
	}
	t.set(snapshotsTable, t.key(bucket[:]), nil)
	return done
}

// Dropping reports whether DropSnapshot has left marks behind.
func (t *Tx) Dropping(bucket record.BucketID) bool {
	_, marked := t.Changes(bucket, 0)
	return marked && t.get(snapshotsTable, t.key(bucket[:])) == nil
}

// SetSnapshot makes s the bucket's snapshot, if it can find the marks that lead from the records to the digest of s.
// The given marks are a hint. They may be what s adds to the present snapshot, or all that had changed since s a
// moment ago. A wrong hint changes nothing. A right one fails too if it leaves the bucket Dropping.
func (t *Tx) SetSnapshot(bucket record.Bucket, s snapshot.Snapshot, hint []snapshot.Entry) bool {
	id, marks := bucket.ID(), map[record.Name]snapshot.Entry{}
	for _, mark := range hint {
		marks[mark.Name] = mark
	}
	switch present := t.Snapshot(id); {
	case present.Signed != nil && t.extended(id, present.Sum, marks).Matches(s.Sum):
	case t.completeFromNothing(id, s.Sum, marks) || t.completeFromLatest(id, s.Sum, marks):
		if !t.DropSnapshot(id) {
			return false
		}
	default:
		return false
	}
	for name, mark := range marks {
		t.setMark(id, mark, t.stamp(id, name))
	}
	t.set(snapshotsTable, t.key(id[:]), codec.Marshal(storedSnapshot{Bucket: bucket, Signed: s.Signed}))
	return true
}

// extended is the digest of the present snapshot with the marked stamps put in.
func (t *Tx) extended(bucket record.BucketID, sum record.Sum, marks map[record.Name]snapshot.Entry) record.Sum {
	tally := sum.Tally()
	for name, mark := range marks {
		was, marked := t.mark(bucket, name)
		if !marked {
			was.Stamp = t.stamp(bucket, name)
		}
		tally.Change(record.Key{Bucket: bucket, Name: name}, was.Stamp, mark.Stamp)
	}
	return tally.Sum()
}

// completeFromNothing marks every other record as new, if the marks are the whole of a small bucket's snapshot.
func (t *Tx) completeFromNothing(bucket record.BucketID, wanted record.Sum, marks map[record.Name]snapshot.Entry) bool {
	all := record.Range{Bucket: bucket}
	if t.RangeSum(all).Count > 4*snapshot.MaxChanges {
		return false
	}
	var tally record.Tally
	for name, mark := range marks {
		tally.Add(record.Key{Bucket: bucket, Name: name}, mark.Stamp)
	}
	if !tally.Sum().Matches(wanted) {
		return false
	}
	for _, holding := range t.NameStamps(all) {
		if _, marked := marks[holding.Name]; !marked {
			marks[holding.Name] = snapshot.Entry{Name: holding.Name}
		}
	}
	return true
}

// completeFromLatest adds marks for the writes that came after the given marks were made. It goes back
// through the latest writes until the digest is the wanted one.
func (t *Tx) completeFromLatest(bucket record.BucketID, wanted record.Sum, marks map[record.Name]snapshot.Entry) bool {
	tally := t.RangeSum(record.Range{Bucket: bucket}).Tally()
	for name, mark := range marks {
		tally.Change(record.Key{Bucket: bucket, Name: name}, t.stamp(bucket, name), mark.Stamp)
	}
	added := map[record.Name]bool{}
	for _, write := range slices.Backward(t.store.replaced) {
		if tally.Checksum() == wanted.Checksum() {
			break
		}
		name := write.was.Name
		later, marked := marks[name]
		if write.partition != t.number || write.bucket != bucket || marked && !added[name] {
			continue
		}
		if !marked {
			later.Stamp = t.stamp(bucket, name)
		}
		tally.Change(record.Key{Bucket: bucket, Name: name}, later.Stamp, write.was.Stamp)
		marks[name], added[name] = write.was, true
	}
	return tally.Sum().Matches(wanted)
}
