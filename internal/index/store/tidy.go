package store

// One job in the background moves bodies: out of the rows of an earlier format, and out of logs that have gone stale. It
// walks a partition's rows in order, and appends their bodies as a copy does. So most of a partition's bodies lie in a few
// long runs, in the order of their names, and copies and listings read them without seeking. Each step is an ordinary commit.

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/wake"
)

// unconvertedTable has the partitions whose rows may hold bodies that belong in a log.
var unconvertedTable = []byte("unconverted1")

const (
	// tidyDelay lets a run of changes end first. A partition is left alone until no copy has written to it for so long.
	tidyDelay = 10 * time.Second
	// tidyRetry follows a failure, such as a full disk.
	tidyRetry = 10 * time.Minute
	// A log is stale once it has more dead bytes than live ones, and leastDead. So is a closed one of which a jumbledShare is jumbled.
	leastDead, jumbledShare = 1 << 20, 4
	// One walk empties logs with up to movedAtOnce live bytes, as it needs all of a jumbled one in the cache.
	movedAtOnce = 64 << 20
	// A step looks at up to stepRows, and moves up to stepBytes. It then rests tidyRest times as long as it has taken.
	stepRows, stepBytes, tidyRest = 32 << 10, 2 << 20, 1
)

var errNoRoom = errors.New("the disk takes no more bodies")

func (l *bodyLog) isStale() bool {
	return l.Rotten || l.Length-l.Live > max(l.Live, leastDead) || l.Closed && l.Jumbled > l.Length/jumbledShare
}

// usesLogs reports whether the file has the format of level.Fourth.
func (t *Tx) usesLogs() bool {
	if t.format == 0 {
		t.format = t.lookup(hostTable, formatKey)[0]
	}
	return t.format == format
}

// raiseFormat lets the file have logs, if the cooperative allows that and the file does not yet.
func (t *Tx) raiseFormat() {
	if t.store.allowedFormat() != format || t.usesLogs() {
		return
	}
	t.format, t.untidy = format, true
	t.set(hostTable, formatKey, []byte{format})
	for key := range t.scan(totalsTable, nil, nil) {
		if len(key) == prefixSize {
			t.set(unconvertedTable, key, present)
		}
	}
}

// tidy runs until the store closes.
func (s *Store) tidy() {
	for delay := tidyDelay; ; {
		select {
		case <-s.untidy:
		case <-s.closing:
			return
		}
		if !s.sleep(delay) {
			return
		}
		delay = tidyDelay
		if err := s.tidyAll(); err != nil {
			s.config.Log.Debug("the index will be tidied later", "error", err)
			delay = tidyRetry
			wake.Signal(s.untidy)
		}
	}
}

// sleep reports whether the store is still open after a while.
func (s *Store) sleep(d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-s.closing:
		return false
	}
}

// chore is what a partition needs.
type chore struct {
	converts bool
	logs     []uint32 // to empty
	live     uint32   // in those
}

func (s *Store) tidyAll() error {
	var chores map[uint16]*chore
	err := s.View(0, func(t *Tx) error { chores = t.chores(); return nil })
	if err != nil {
		return err
	}
	for _, number := range slices.Sorted(maps.Keys(chores)) {
		wake.Signal(s.untidy) // it may leave some, and the next pass deletes the last files
		s.mu.Lock()
		copied := s.partition(number).copied
		s.mu.Unlock()
		if time.Since(copied) < tidyDelay {
			continue
		}
		if err := s.countListed(number); err != nil {
			return err
		}
		if err := s.moveBodies(number, chores[number]); err != nil {
			return err
		}
	}
	return s.UpdateLater(0, func(*Tx) error { return nil }) // which raises the format, and deletes the files of emptied logs
}

func (t *Tx) chores() map[uint16]*chore {
	chores := map[uint16]*chore{}
	of := func(number uint16) *chore {
		if chores[number] == nil {
			chores[number] = &chore{}
		}
		return chores[number]
	}
	for key := range t.scan(unconvertedTable, nil, nil) {
		of(binary.BigEndian.Uint16(key)).converts = true
	}
	for number, l := range t.allLogs() {
		if !l.isStale() {
			continue
		}
		if c := of(number); len(c.logs) == 0 || c.live+l.Live <= movedAtOnce {
			c.logs, c.live = append(c.logs, l.number), c.live+l.Live
		}
	}
	for number := range t.partitionsIn(uncountedTable) {
		of(number)
	}
	return chores
}

// moving is a row, with its body.
type moving struct {
	Row
	item record.Item
}

// moveBodies walks a partition's rows once. No body joins a stale log or a row meanwhile, so it finds all that must move.
func (s *Store) moveBodies(number uint16, c *chore) error {
	if !c.converts && len(c.logs) == 0 {
		return nil
	}
	for from := []byte{}; from != nil; {
		var rows []moving
		began := time.Now()
		err := s.View(number, func(t *Tx) error { rows, from = t.findMoving(from, c); return nil })
		for err == nil && len(rows) > 0 {
			err = s.UpdateLater(number, func(t *Tx) (err error) { rows, err = t.move(rows); return err })
		}
		if err != nil {
			return err
		}
		if !s.sleep(tidyRest * time.Since(began)) {
			return ErrClosed
		}
	}
	if !c.converts {
		return nil
	}
	return s.UpdateLater(number, func(t *Tx) error { t.set(unconvertedTable, t.key(), nil); return nil })
}

// findMoving reads one step's bodies, and returns where to go on.
func (t *Tx) findMoving(from []byte, c *chore) (rows []moving, next []byte) {
	looked, bytes := 0, 0
	for rest, value := range t.scan(recordsTable, t.key(), from) {
		if looked++; looked > stepRows || bytes >= stepBytes {
			return rows, rest
		}
		if row := decodeRow(splitKey(rest), value); row.belongsInLog() || row.inLog() && slices.Contains(c.logs, row.place.log) {
			rows, bytes = append(rows, moving{row, t.Item(row)}), bytes+row.Size()
		}
	}
	return rows, nil
}

// move stores the bodies of those rows anew that have not changed, and returns the ones that did not fit the commit.
func (t *Tx) move(rows []moving) (rest []moving, _ error) {
	if l := t.logWithRoom(0); t.added == 0 && l.Tail >= longTail { // more would use up the reserve
		return nil, errNoRoom
	}
	t.Bulk()
	t.tidies = true
	for i, was := range rows {
		if now := t.Row(was.Key); now.Stamp == was.Stamp && now.place == was.place && now.Print() == was.Print() {
			t.putRow(now, was.item, decodeBody(was.item))
		}
		if t.Brimming() {
			return rows[i+1:], nil
		}
	}
	return nil, nil
}
