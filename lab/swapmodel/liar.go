package swapmodel

import "slices"

// Rules set the scene of a history.
type Rules struct {
	Fault Fault
	Seats int // zero draws three or five
	// OneMore has each round of a write share two seats with every majority.
	OneMore bool
	Lies    Lies // of the first seat
	Copies  Evidence
}

// Lies is a set of the things that an altered seat does. It does each at random, and otherwise keeps the rules.
type Lies int

// The lies.
const (
	// Forgets has it promise and acknowledge what it does not keep, and leave its records out of a change.
	Forgets Lies = 1 << iota
	// Forges has it show a record that a thief has signed, and that had no certificate.
	Forges
	// Teases has it also count towards the majority of a reader who meets an unfinished write.
	Teases
	// Hoards has it show a true record that it was sent in an earlier epoch, and that may have failed.
	Hoards
)

// Evidence is what a seat asks for before it copies a record from another.
type Evidence int

// The designs.
const (
	// Signature takes any record that a member has signed.
	Signature Evidence = iota
	// TwoSeats takes one that two seats have.
	TwoSeats
	// EveryCert takes one that comes with its certificate, which is stored with it for good.
	EveryCert
	// TwoSeatsOrCert takes one that two seats have, or that has a certificate of the present epoch.
	TwoSeatsOrCert
	// Endorsed takes one that two seats have, or have endorsed in the present epoch. A seat that began the epoch without it
	// leaves any other out. This one is built.
	Endorsed
)

// forgedWrite is the value of a forged record. No client writes it.
const forgedWrite = requests + 1

func (w *world) lies(s *seat, kind Lies) bool { return s == &w.seats[0] && w.Lies&kind != 0 }

func (w *world) writeQuorum() int {
	if !w.OneMore {
		return w.majority()
	}
	return len(w.seats) - w.majority() + 2
}

// forgery lies above the records of the present epoch.
func (w *world) forgery() record {
	return record{ancestor: ancestor{stamp: w.epoch*epochUnit + epochUnit/2, write: forgedWrite}}
}

// shown is the record that a seat shows to a reader or to another seat.
func (w *world) shown(s *seat) record {
	switch {
	case w.lies(s, Forges) && w.IntN(2) == 0:
		return w.forgery()
	case w.lies(s, Hoards) && len(w.hoard) > 0 && w.IntN(2) == 0:
		return w.hoard[w.IntN(len(w.hoard))]
	case w.lies(s, Forgets) && !w.lies(s, Teases):
		return record{}
	case w.lies(s, Forgets) && w.IntN(2) == 0:
		return record{}
	}
	return s.held
}

// lie returns the answer of a seat that forgets, if it does so just now.
func (w *world) lie(s *seat, c call) (_ status, lied bool) {
	if w.lies(s, Hoards) && c.verb == put {
		w.hoard = append(w.hoard, c.record)
	}
	if !w.lies(s, Forgets) {
		return agreed, false
	}
	if c.verb == writeBack && !c.strict && !w.lies(s, Teases) {
		return outranked, true
	}
	if c.verb == put && c.cert != w.epoch {
		return stale, true
	}
	if c.verb == put {
		s.merge(c.record)
	}
	return agreed, true
}

// verdict is what a seat makes of a record that another shows it.
type verdict int

const (
	taken verdict = iota
	leftOut
	undecided
)

// judge follows the function of that name in package copies. Only the given seats answer.
func (w *world) judge(r record, source *seat, answering []*seat) verdict {
	if r.stamp == 0 || w.Copies == Signature {
		return taken
	}
	isTrue := r.write != forgedWrite
	if w.Copies == EveryCert && isTrue || w.Copies == TwoSeatsOrCert && isTrue && slices.Contains(source.certs, r.stamp) {
		return taken
	}
	if w.Copies == Endorsed && isTrue && r.endorsedIn == w.epoch {
		return taken
	}
	if w.Copies == EveryCert {
		return leftOut
	}
	holders, lackers := 1, 0
	for _, s := range answering {
		switch {
		case s == source:
		case s.has(r) && !w.lies(s, Forgets):
			holders++
		default:
			lackers++
		}
	}
	switch {
	case holders >= 2 || w.Copies == Endorsed && !w.beganWithout(r) || w.Fault == LoneRecordIsTaken && lackers < w.majority():
		return taken
	case lackers >= w.majority() || w.Copies == Endorsed || w.Fault == LoneRecordIsLeftOut:
		return leftOut
	}
	return undecided
}

// beganWithout is what any sure seat knows by itself.
func (w *world) beganWithout(r record) bool { return r.stamp != 0 && !w.start.has(r) }

// answering draws a majority or more of the seats that serve, or returns nil if they are too few.
func (w *world) answering() (seats []*seat) {
	for _, i := range w.Perm(len(w.seats)) {
		if s := &w.seats[i]; s.serves {
			seats = append(seats, s)
		}
	}
	if len(seats) < w.majority() {
		return nil
	}
	return seats[:w.majority()+w.IntN(len(seats)-w.majority()+1)]
}

// mayCopy reports whether a seat takes a record from the source just now.
func (w *world) mayCopy(r record, source *seat) bool {
	return w.Copies == Signature || w.judge(r, source, w.answering()) == taken
}
