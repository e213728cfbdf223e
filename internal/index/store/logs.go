package store

// Each partition appends its bodies to a log of its own, until that is full. A log has nothing but bodies, each with a
// checksum of itself and its row's key and stamp. So no other bytes can pass for a body, whatever has been done to the folder.
//
// A log's last bodies, its tail, are in a table, so that most commits sync only one file. A commit that finds the tail
// long appends it to the log's own file, and syncs that first. What is in that file never changes. It is deleted once no
// transaction can reach it.

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store/turns"
	"keyroute.example/keyroute/internal/safefile"
)

// LogsName is the folder of the logs, beside FileName. People and cleaners delete what is called a log, so neither it nor its files are.
const LogsName = "bodies"

const (
	// A log has at most 1<<offsetBits bytes.
	offsetBits = 26
	// The tail goes to the file once it has longTail bytes of bodies, or spans widestTail with those that have been dropped.
	longTail, widestTail = 256 << 10, 2 << 20
	// A file grows by whole sectors, so that a write which a power cut tears harms no earlier body.
	sectorSize = 4096
	// If the disk refuses a tail, that stays in its table, which has the reserve. The next attempt comes after refusalGap.
	refusalGap = 5 * time.Second
)

// Mending needs the tails before the records, so their table's name sorts first.
var (
	logsTable  = []byte("logs1")     // inverted number, so that the newest comes first -> bodyLog
	tailsTable = []byte("logtails1") // number, offset -> what will be there
)

// spot is where a body lies. Its checksum follows it.
type spot struct{ log, offset, size uint32 }

func (p spot) append(to []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(to, uint64(p.log)<<offsetBits|uint64(p.offset)), uint64(p.size))
}

func decodeSpot(from []byte) spot {
	at, n := binary.Uvarint(from)
	size, _ := binary.Uvarint(from[n:])
	return spot{log: uint32(at >> offsetBits), offset: uint32(at % (1 << offsetBits)), size: uint32(size)} //nolint:gosec // as appended
}

// bodyLog describes a log. All its sizes are bytes.
type bodyLog struct {
	Length  uint32 `cbor:"1,keyasint,omitzero"`
	Written uint32 `cbor:"2,keyasint,omitzero"` // to its file; the rest is the tail
	CRC     uint32 `cbor:"3,keyasint,omitzero"` // of those
	Live    uint32 `cbor:"4,keyasint,omitzero"` // that rows point to
	Tail    uint32 `cbor:"5,keyasint,omitzero"` // of those, in the tail
	Jumbled uint32 `cbor:"6,keyasint,omitzero"` // that came in no order of names
	Closed  bool   `cbor:"7,keyasint,omitzero"` // it takes no more
	Rotten  bool   `cbor:"8,keyasint,omitzero"` // its file has failed a scrub

	number uint32
}

func (s *Store) logsDir() string { return filepath.Join(s.config.Dir, LogsName) }

func (s *Store) logPath(number uint32) string { return filepath.Join(s.logsDir(), logName(number)) }

func logName(number uint32) string { return fmt.Sprintf("%08x.db", number) }

func (t *Tx) logKey(number uint32) []byte { return binary.BigEndian.AppendUint32(t.key(), ^number) }

func (t *Tx) tailKey(number, offset uint32) []byte {
	return t.key(words(uint64(number)<<32 | uint64(offset)))
}

// decodeLog takes a key that ends with the inverted number.
func decodeLog(key, value []byte) *bodyLog {
	l := &bodyLog{number: ^binary.BigEndian.Uint32(key[len(key)-4:])}
	must(codec.Unmarshal(value, l))
	return l
}

// allLogs walks every partition's logs, as of the last commit.
func (t *Tx) allLogs() iter.Seq2[uint16, *bodyLog] {
	return func(yield func(uint16, *bodyLog) bool) {
		for key, value := range t.scan(logsTable, nil, nil) {
			if !yield(binary.BigEndian.Uint16(key), decodeLog(key, value)) {
				return
			}
		}
	}
}

// changeLog returns a log for the commit to store, or nil if there is none of that number.
func (t *Tx) changeLog(number uint32) *bodyLog {
	if t.logs[number] == nil {
		key := t.logKey(number)
		value := t.lookup(logsTable, key)
		if value == nil {
			return nil
		}
		t.holdLog(decodeLog(key, value))
	}
	return t.logs[number]
}

func (t *Tx) holdLog(l *bodyLog) {
	if t.logs == nil {
		t.logs = map[uint32]*bodyLog{}
	}
	t.logs[l.number], t.dirty = l, true
}

// logWithRoom returns the log that takes the next so many bytes.
func (t *Tx) logWithRoom(bytes uint32) *bodyLog {
	if t.filling == nil {
		for key := range t.scan(logsTable, t.key(), nil) {
			t.filling = t.changeLog(^binary.BigEndian.Uint32(key))
			break
		}
	}
	if l := t.filling; l != nil && !l.Closed {
		if l.Closed = l.Length+bytes > 1<<offsetBits || l.isStale(); !l.Closed {
			return l
		}
	}
	t.store.lastLog++
	t.filling = &bodyLog{number: t.store.lastLog}
	t.holdLog(t.filling)
	return t.filling
}

func bodyChecksum(key record.Key, stamp record.Stamp, body []byte) uint32 {
	return checksum(key.Bucket[:], append(key.Name[:], words(stamp.Counter, stamp.Tie)...), body)
}

func (t *Tx) addBody(item record.Item) spot {
	entry := binary.BigEndian.AppendUint32(slices.Clip(item.Body), bodyChecksum(item.Key, item.Stamp, item.Body))
	bytes := uint32(len(entry)) //nolint:gosec // record.MaxSize at most
	l := t.logWithRoom(bytes)
	at := spot{log: l.number, offset: l.Length, size: bytes - checksumSize}
	t.set(tailsTable, t.tailKey(at.log, at.offset), entry)
	l.Length, l.Live, l.Tail = l.Length+bytes, l.Live+bytes, l.Tail+bytes
	if t.added += len(entry); !t.bulk {
		l.Jumbled += bytes
		t.jumbled = append(t.jumbled, at)
	}
	return at
}

func (t *Tx) dropBody(at spot) {
	l, bytes := t.changeLog(at.log), at.size+checksumSize
	if l.Live -= bytes; at.offset >= l.Written {
		l.Tail -= bytes
		t.set(tailsTable, t.tailKey(at.log, at.offset), nil)
	}
}

// storeLogs stores the logs that the commit has changed, and appends their long tails to their files.
func (t *Tx) storeLogs() {
	for _, number := range slices.Sorted(maps.Keys(t.logs)) {
		l := t.logs[number]
		if l.Live == 0 {
			t.set(logsTable, t.logKey(number), nil)
			t.emptied = append(t.emptied, number)
			continue
		}
		long := l.Tail >= longTail || l.Tail > 0 && (l.Closed || l.Length-l.Written >= widestTail)
		if long && !l.isStale() && time.Since(t.store.refused) >= refusalGap {
			t.moveTail(l)
		}
		t.untidy = t.untidy || l.isStale()
		t.set(logsTable, t.logKey(number), codec.Marshal(l))
	}
	t.logs, t.filling, t.added = nil, nil, 0
}

func (t *Tx) moveTail(l *bodyLog) {
	var tail []tailEntry
	for offset, entry := range t.scan(tailsTable, binary.BigEndian.AppendUint32(t.key(), l.number), nil) {
		tail = append(tail, tailEntry{binary.BigEndian.Uint32(offset), entry})
	}
	end := (l.Length + sectorSize - 1) / sectorSize * sectorSize
	crc, err := t.store.appendLog(l, tail, end, t.copied)
	if err != nil {
		t.store.refused = time.Now()
		t.store.config.Log.Debug("a log of the index cannot grow", "error", err)
		return
	}
	for _, e := range slices.Backward(tail) { // a page loses its last entry soonest
		t.set(tailsTable, t.tailKey(l.number, e.offset), nil)
	}
	l.Length, l.Written, l.Tail, l.CRC = end, end, 0, crc
}

type tailEntry struct {
	offset uint32
	bytes  []byte
}

// appendLog makes a tail durable in its log's file, with zeros between its entries and up to end. It writes over whatever
// a commit that failed has left there. The bodies of a copy are not kept in the cache, where they would push out rows.
func (s *Store) appendLog(l *bodyLog, tail []tailEntry, end uint32, copied bool) (crc uint32, err error) {
	flags := os.O_WRONLY
	if l.Written == 0 {
		flags |= os.O_CREATE
		if err := os.MkdirAll(s.logsDir(), 0o700); err != nil {
			return 0, err
		}
	}
	file, err := os.OpenFile(s.logPath(l.number), flags, 0o600)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	out := bufio.NewWriterSize(io.NewOffsetWriter(file, int64(l.Written)), longTail)
	at, crc := l.Written, l.CRC
	for _, e := range append(tail, tailEntry{offset: end}) {
		for _, bytes := range [][]byte{make([]byte, e.offset-at), e.bytes} {
			_, _ = out.Write(bytes) // Flush returns the error
			crc = crc32.Update(crc, castagnoli, bytes)
		}
		at = e.offset + uint32(len(e.bytes)) //nolint:gosec // within a log
	}
	if err = out.Flush(); err == nil {
		err = safefile.SyncData(file)
	}
	if err == nil && l.Written == 0 {
		err = errors.Join(safefile.SyncDir(s.logsDir()), safefile.SyncDir(s.config.Dir))
	}
	if err != nil {
		return 0, errors.Join(err, file.Truncate(int64(l.Written))) // a full disk gets its room back
	}
	if copied {
		turns.Evict(file, int64(l.Written), int64(end-l.Written))
	}
	return crc, nil
}
