package store

// Most requests need only a record's stamp, and bodies are five sixths of its bytes. So from level.Fourth a record is a
// small row in recordsTable, which the system can keep cached, and a body in a log. journal/rows-and-logs.md has the
// figures. A row may still hold its body: a guarded name's always does, and so do those that are yet to be converted.

import (
	"encoding/binary"
	"iter"
	"math"

	"keyroute.example/keyroute/internal/index/record"
)

// After its stamp, a row has its body, or else one of these bytes, its print, its time, and its body's place. No body of
// a record begins with them.
const liveMark, tombstoneMark = 0xfe, 0xff

// Row is what the store knows of a record without reading a log.
type Row struct {
	Key   record.Key
	Stamp record.Stamp // zero if there is no record

	body []byte // unless that is in a log

	place   spot // zero unless it is
	print   record.Print
	deleted bool
	changed second
}

// second is a time since 1970, rounded up.
type second uint32

// changedAt is the latest time at which a record may have been taken, by the seats' clocks or by its writer's.
func changedAt(r record.Record) second {
	const limit = math.MaxUint32 * 1000
	millis := min(max(r.Taken, 0), limit) + min(max(r.Dissent, 0), limit)
	return second(min((millis+999)/1000, math.MaxUint32)) //nolint:gosec // it is within the range
}

// mayFollow reports whether the time may be after one in Unix milliseconds.
func (s second) mayFollow(millis int64) bool { return s == math.MaxUint32 || int64(s)*1000 > millis }

func decodeRow(key record.Key, value []byte) Row {
	if len(value) < stampSize {
		return Row{Key: key}
	}
	r := Row{Key: key, Stamp: record.Stamp{Counter: binary.BigEndian.Uint64(value), Tie: binary.BigEndian.Uint64(value[8:])}}
	rest := value[stampSize:]
	if len(rest) == 0 || rest[0] < liveMark {
		r.body = rest
		return r
	}
	r.deleted, rest = rest[0] == tombstoneMark, rest[1:]
	r.print, rest = record.Print(rest), rest[len(r.print):]
	r.changed = second(binary.BigEndian.Uint32(rest))
	r.place = decodeSpot(rest[4:])
	return r
}

func (r Row) encode() []byte {
	value := words(r.Stamp.Counter, r.Stamp.Tie)
	if !r.inLog() {
		return append(value, r.body...)
	}
	mark := byte(liveMark)
	if r.deleted {
		mark = tombstoneMark
	}
	value = append(append(value, mark), r.print[:]...)
	return r.place.append(binary.BigEndian.AppendUint32(value, uint32(r.changed)))
}

func (r Row) inLog() bool { return r.place.size > 0 }

// Size is the length of the body.
func (r Row) Size() int { return len(r.body) + int(r.place.size) }

// Print is that of the body.
func (r Row) Print() record.Print {
	if r.inLog() {
		return r.print
	}
	return record.PrintOf(r.body)
}

// IsTombstone is false for a body that does not decode.
func (r Row) IsTombstone() bool {
	return r.deleted || !r.inLog() && decodeBody(record.Item{Body: r.body}).Record.Entry.Deleted
}

// Row returns the row under key.
func (t *Tx) Row(key record.Key) Row {
	return decodeRow(key, t.get(recordsTable, t.key(key.Bucket[:], key.Name[:])))
}

// Stamp is that of the record under key, or zero.
func (t *Tx) Stamp(key record.Key) record.Stamp { return t.Row(key).Stamp }

// Rows walks a range in order.
func (t *Tx) Rows(r record.Range) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		for rest, value := range t.scan(recordsTable, t.key(r.Bucket[:]), r.First[:]) {
			key := record.Key{Bucket: r.Bucket, Name: record.Name(rest)}
			if !r.Contains(key.Name) || !yield(decodeRow(key, value)) {
				return
			}
		}
	}
}

// Item reads the body of a row that this transaction holds. That may cost a seek.
func (t *Tx) Item(r Row) record.Item {
	item := record.Item{Key: r.Key, Stamp: r.Stamp, Body: r.body}
	if r.inLog() {
		var err error
		item.Body, err = t.readBody(r, t.lookup(tailsTable, t.tailKey(r.place.log, r.place.offset)))
		must(err)
	}
	return item
}

// putRow stores an item, whose body is signed, in the place of a row. The zero stamp removes that.
func (t *Tx) putRow(old Row, item record.Item, signed record.Signed) {
	var value []byte
	if !item.Stamp.IsZero() {
		value = t.rowFor(item, signed).encode()
	}
	t.set(recordsTable, t.key(item.Key.Bucket[:], item.Key.Name[:]), value)
	if old.inLog() {
		t.dropBody(old.place)
	}
}

func (t *Tx) rowFor(item record.Item, signed record.Signed) Row {
	r := Row{Key: item.Key, Stamp: item.Stamp, body: item.Body}
	if !t.usesLogs() || !r.belongsInLog() {
		return r
	}
	r.body, r.print, r.deleted = nil, record.PrintOf(item.Body), signed.Record.Entry.Deleted
	r.changed = changedAt(signed.Record)
	if signed.Record.Entry.Stamp.IsZero() { // it does not decode
		r.changed = math.MaxUint32
	}
	r.place = t.addBody(item)
	t.noteTime(r)
	return r
}

// belongsInLog reports whether a row holds a body that it should not. Every request reads its bucket's policy.
func (r Row) belongsInLog() bool { return len(r.body) > 0 && !r.Key.Name.Guarded() }
