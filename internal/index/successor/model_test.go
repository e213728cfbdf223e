package successor_test

// The model visits every state of a small cooperative that loses a partition and restores from it.
//
// One key lives in index 0, which has two successors, founded with no knowledge of each other. Each index is an atomic
// register that may answer or be silent at any moment, so the lost laptops may return, cut off or not, at any step.
// A fact may reach a node as late as it likes. The owner has two devices, and there is one guest. Each write has a block.

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"
)

// A fault removes one rule of the design, or is one of its limits.
type fault string

const (
	none          fault = "the design"
	noWait        fault = "a restore waits for no other device"
	goesBack      fault = "a device may go back to a lower successor"
	outlasts      fault = "a request outlasts its device's leaving"
	servedEarly   fault = "a name is served before its restore has ended"
	handIn        fault = "a record that returns becomes current"
	guestFollows  fault = "a guest's name follows the owner's"
	noLook        fault = "a restore does not look for the blocks"
	writesOver    fault = "a restore writes over a record"
	ownOnly       fault = "collection does not ask later successors"
	skipsSilent   fault = "collection does without a silent index"
	noPin         fault = "filed records do not keep their blocks"
	noNote        fault = "a block goes as soon as nothing keeps it"
	unheard       fault = "a holder that has not heard of the departure is believed"
	noPause       fault = "a member's blocks are collected during their restore"
	limitStranger fault = "limit: a new device joins through given-up laptops alone"
	limitPending  fault = "limit: a guest lets go while a record is on no laptop that answers"
)

var faults = []fault{
	noWait, goesBack, outlasts, servedEarly, handIn, guestFollows, noLook, writesOver, ownOnly, skipsSilent, noPin, noNote,
	unheard, noPause, limitStranger, limitPending,
}

func TestTheDesignHoldsInEveryState(t *testing.T) {
	t.Parallel()
	writes := uint8(2)
	if testing.Short() {
		writes = 1
	}
	visited, wrong := search{none, writes}.run()
	if wrong != "" {
		t.Fatal(wrong)
	}
	t.Logf("right in all %d states", visited)
}

func TestEachRuleOfTheDesignIsNeeded(t *testing.T) {
	t.Parallel()
	for _, f := range faults {
		_, wrong := search{f, 2}.run()
		if wrong == "" {
			t.Errorf("nothing goes wrong if %s", f)
		}
		t.Logf("%s: %s", f, wrong)
	}
}

const indexes, devices = 3, 2

// A set has a bit for each write. Write 0 is "absent".
type set uint8

func (s set) has(w uint8) bool { return s>>w&1 == 1 }
func (s *set) add(w uint8)     { *s |= 1 << w }
func (s *set) remove(w uint8)  { *s &^= 1 << w }

type state struct {
	writes     uint8
	blocks     set
	guests     set            // the writes that are the guest's
	under      [indexes]set   // the blocks that were written under each index
	current    [indexes]uint8 // later writes have higher stamps
	history    [indexes]set
	failed     [indexes]set // on one laptop only
	filed      [indexes]set
	restored   [indexes]bool
	letGo      [indexes]bool // by the owner
	guestLetGo bool          // of index 0
	heard      [indexes]bool // the blocks' holder knows that the owner has left for it

	device  [devices]device
	truth   uint8 // what the owner's name must read
	truthIn uint8 // the index that was restored last
}

type device struct {
	at     uint8 // the index that it uses
	left   set   // the successors that it has signed for
	owes   uint8 // 1 + the index of a write that it has yet to answer
	choice uint8 // 1 + the write that its restore has picked
	noted  bool  // that write's block was being kept then, which outlasts any copy that is under way
	copied bool  // its restore has only to open the name
}

// held is what an index names by itself.
func (s *state) held(p uint8) set { return (s.history[p] | 1<<s.current[p]) &^ 1 }

// onLaptops is all that laptops have of an index.
func (s *state) onLaptops(p uint8) set { return s.held(p) | s.failed[p] }

func (s *state) write(p uint8) uint8 {
	s.writes++
	s.blocks.add(s.writes)
	s.under[p].add(s.writes)
	return s.writes
}

func (s *state) commit(p, w uint8) {
	s.history[p] = s.held(p)
	s.current[p] = w
}

type search struct {
	fault     fault
	maxWrites uint8
}

// step is one thing that can happen.
type step struct {
	what  string // a format, of a and b
	a, b  uint8
	wrong string // set if the step is itself a wrong answer
}

type visitor func(next state, by step)

func (x search) serves(s *state, d device) bool { return s.restored[d.at] || x.fault == servedEarly }

func (x search) wrong(s *state) string {
	for i, d := range s.device {
		if x.serves(s, d) && s.current[d.at] != s.truth {
			return fmt.Sprintf("device %d reads write %d, not %d", i, s.current[d.at], s.truth)
		}
	}
	// A guest's name means index 0 for good, where it is right by definition. These two use it under the owner's name.
	usesOld := x.fault == guestFollows || x.fault == limitStranger
	if usesOld && !s.letGo[0] && s.current[0] != s.truth {
		return fmt.Sprintf("a device that has heard nothing reads write %d, not %d", s.current[0], s.truth)
	}
	for p := range uint8(indexes) {
		lost := s.held(p) &^ s.blocks
		if s.restored[p] && !s.letGo[p] && lost != 0 {
			return fmt.Sprintf("index %d has write %d, whose block is gone", p, bits.TrailingZeros8(uint8(lost)))
		}
	}
	return ""
}

func (x search) steps(s state, to visitor) {
	for i := range uint8(devices) {
		x.writing(s, i, to)
		x.leaving(s, i, to)
		x.picking(s, i, to)
		x.copying(s, i, to)
	}
	x.guest(s, to)
	for p := range uint8(indexes) {
		for w := uint8(1); w <= s.writes; w++ {
			x.keeping(s, p, w, to)
			x.collecting(s, p, w, to)
		}
		if p > 0 && (s.device[0].left | s.device[1].left).has(p) {
			n := s
			n.heard[p] = true
			to(n, step{what: "the holder hears of the departure for index %[1]d", a: p})
		}
	}
}

func (x search) writing(s state, i uint8, to visitor) {
	d := s.device[i]
	if d.owes != 0 {
		n, by := s, step{what: "device %d acknowledges its write in index %d", a: i, b: d.owes - 1}
		n.device[i].owes = 0
		if d.owes-1 != s.truthIn {
			by.wrong = "a write is acknowledged in a bucket that has been replaced"
		}
		to(n, by)
		return
	}
	if !x.serves(&s, d) || s.writes == x.maxWrites {
		return
	}
	n := s
	n.truth = n.write(d.at)
	n.commit(d.at, n.truth)
	n.device[i].owes = 1 + d.at
	to(n, step{what: "device %d stores a write in index %d", a: i, b: d.at})
	n = s
	n.failed[d.at].add(n.write(d.at))
	to(n, step{what: "a write of device %d fails, and lies on one laptop of index %d", a: i, b: d.at})
}

// leaving has a device move on, because its owner says so or because the other device has, and has the owner let go.
func (x search) leaving(s state, i uint8, to visitor) {
	d := s.device[i]
	for q := range uint8(indexes) {
		if q > d.at || x.fault == goesBack && q > 0 && q != d.at {
			n := s
			n.device[i] = device{at: q, left: d.left | 1<<q}
			if x.fault == outlasts {
				n.device[i].owes = d.owes
			}
			to(n, step{what: "device %d leaves for index %d", a: i, b: q})
		}
		if q < d.at && s.restored[d.at] {
			n := s
			n.letGo[q] = true
			to(n, step{what: "the owner, on device %d, lets index %d go", a: i, b: q})
		}
	}
}

// picking has a restore choose the highest write among those that it finds on any laptops.
func (x search) picking(s state, i uint8, to visitor) {
	d := s.device[i]
	switch {
	case d.at == 0, s.restored[d.at], d.choice != 0, d.copied:
		return
	case !s.device[1-i].left.has(d.at) && x.fault != noWait:
		return
	case !s.heard[d.at] && x.fault != unheard:
		return
	}
	found, named := s.filed[d.at]|1, s.filed[d.at]
	for q := range d.at {
		found |= s.onLaptops(q)
		named |= s.held(q)
	}
	if x.fault != noLook {
		found &= s.blocks | 1
	}
	// A holder frees only what was garbage at two visits, a day apart. So its pause outlasts a copy, as a release note does.
	if s.heard[d.at] && x.fault != noPause {
		named |= ^s.guests
	}
	for w := range s.writes + 1 { // any of the laptops may be lost
		if found.has(w) {
			n := s
			n.device[i].choice, n.device[i].noted = 1+w, named.has(w) && x.fault != noNote
			to(n, step{what: "the restore on device %d picks write %d", a: i, b: w})
		}
	}
}

func (x search) copying(s state, i uint8, to visitor) {
	d, n := s.device[i], s
	p := d.at
	if d.copied {
		n.device[i].copied = false
		if !s.restored[p] { // the owner's one write to the whole bucket takes effect here
			n.restored[p], n.truth, n.truthIn = true, n.current[p], p
		}
		to(n, step{what: "the restore on device %d opens the name in index %d", a: i, b: p})
		return
	}
	if d.choice == 0 {
		return
	}
	by := step{what: "the restore on device %d copies into index %d", a: i, b: p}
	n.device[i].choice, n.device[i].noted, n.device[i].copied = 0, false, true
	if d.choice > 1 && (s.current[p] == 0 || x.fault == writesOver) {
		n.commit(p, d.choice-1)
	}
	if s.restored[p] && n.current[p] != s.current[p] { // a slow second restore adds a name, as any write of the owner's may
		n.truth = n.current[p]
		if s.current[p] > n.current[p] {
			by.wrong = "a restore undoes a later write"
		}
	}
	to(n, by)
}

func (x search) guest(s state, to visitor) {
	n := s
	n.guestLetGo = true
	to(n, step{what: "the guest lets index %[1]d go"})
	if s.writes == x.maxWrites || s.letGo[0] {
		return
	}
	n = s
	n.commit(0, n.write(0))
	n.guests.add(n.writes)
	if s.truthIn == 0 {
		n.truth = n.writes
	}
	to(n, step{what: "the guest stores write %d in index %d", a: n.writes})
}

// keeping files records, and drops those that are kept. When an earlier index has returned is left open.
func (x search) keeping(s state, p, w uint8, to visitor) {
	n := s
	n.history[p].remove(w)
	to(n, step{what: "write %d ends its retention in index %d", a: w, b: p})
	n = s
	n.filed[p].remove(w)
	to(n, step{what: "write %d is no longer filed in index %d", a: w, b: p})
	for q := range p {
		if s.onLaptops(q).has(w) && !s.filed[p].has(w) {
			n = s
			n.filed[p].add(w)
			if x.fault == handIn && s.restored[p] && w > s.current[p] {
				n.commit(p, w)
			}
			to(n, step{what: "a laptop files write %d in index %d", a: w, b: p})
		}
	}
}

// collecting frees the block of a write that was made under index p, if the rules allow it.
func (x search) collecting(s state, p, w uint8, to visitor) {
	if !s.under[p].has(w) || !s.blocks.has(w) {
		return
	}
	last := p
	for q := p + 1; q < indexes; q++ {
		if s.heard[q] && x.fault != ownOnly {
			last = q
		}
	}
	restoring := last > p && !s.restored[last] && !s.guests.has(w)
	if restoring && x.fault != noPause {
		return
	}
	for _, d := range s.device {
		if d.choice == 1+w && d.noted {
			return
		}
	}
	for q := p; q <= last; q++ {
		asked := (q == p || s.heard[q]) && !x.excused(&s, q, last, w)
		if asked && x.names(&s, q, w) {
			return
		}
	}
	n := s
	n.blocks.remove(w)
	to(n, step{what: "the block of write %d, written under index %d, is collected", a: w, b: p})
}

// excused reports whether the holder does without an index, should that be silent.
func (x search) excused(s *state, q, last, w uint8) bool {
	if x.fault == skipsSilent {
		return q == 0
	}
	allFiled := s.onLaptops(q)&^s.filed[last] == 0 || x.fault == limitPending
	return q == 0 && q < last && s.guests.has(w) && s.guestLetGo && allFiled
}

// names leaves out the records of an index that the owner has let go, as it drops those.
func (x search) names(s *state, q, w uint8) bool {
	return s.held(q).has(w) && !s.letGo[q] || s.filed[q].has(w) && x.fault != noPin
}

// run returns the shortest way to a wrong state, if there is one.
func (x search) run() (visited int, wrong string) {
	type arrival struct {
		from int
		by   step
	}
	start := state{restored: [indexes]bool{true}}
	queue, arrivals, seen := []state{start}, []arrival{{}}, map[state]bool{start: true}
	for i := 0; i < len(queue) && wrong == ""; i++ {
		x.steps(queue[i], func(next state, by step) {
			if wrong != "" || by.wrong == "" && (next == queue[i] || seen[next]) {
				return
			}
			seen[next] = true
			queue, arrivals = append(queue, next), append(arrivals, arrival{i, by})
			wrong = by.wrong + x.wrong(&next)
		})
	}
	if wrong == "" {
		return len(queue), ""
	}
	lines := []string{wrong}
	for i := len(queue) - 1; i > 0; i = arrivals[i].from {
		by := arrivals[i].by
		lines = append(lines, fmt.Sprintf(by.what, by.a, by.b))
	}
	slices.Reverse(lines)
	return len(queue), strings.Join(lines, "; ")
}
