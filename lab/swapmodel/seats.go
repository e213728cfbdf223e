package swapmodel

import "slices"

// A stamp is a number. Its last digit is that of the request which reserved it, and epochUnit of them make an epoch.
const epochUnit = 100_000

// maxTrail is short, so that trails often run out.
const maxTrail = 2

type ancestor struct{ stamp, write int }

// record is the zero value for a key that was never written.
type record struct {
	ancestor
	exact  bool
	parent int
	trail  []ancestor

	endorsedIn int // the epoch of its certificate
}

func (r record) ancestry() []ancestor { return append([]ancestor{r.ancestor}, r.trail...) }

func (r record) includes(write int) bool {
	return slices.ContainsFunc(r.ancestry(), func(a ancestor) bool { return a.write == write })
}

func (r record) oldest() int { return r.ancestry()[len(r.trail)].stamp }

type seat struct {
	held     record
	kept     []record
	promise  int
	barriers []int
	serves   bool
	certs    []int // the stamps of the records that their writers have sent it in this epoch
}

func (s *seat) has(r record) bool {
	// A plain write that is sent again in a later epoch has a second body.
	isSameBody := func(other record) bool { return other.stamp == r.stamp && other.endorsedIn == r.endorsedIn }
	return isSameBody(s.held) || slices.ContainsFunc(s.kept, isSameBody)
}

type verb int

const (
	read verb = iota
	reserve
	lift
	put
	writeBack
)

type call struct {
	verb     verb
	record   record // of a reservation or a lift, only the stamp
	barriers bool
	strict   bool     // a write-back is for a conditional write, and takes a write quorum
	cert     int      // the epoch in which a put's stamp was promised
	sought   ancestor // the first record of a write that a reservation asks about
}

type status int

const (
	agreed status = iota
	outranked
	stale
)

type reply struct {
	status status
	held   record
	fate   fate
}

// fate is as in package wire.
type fate int

const (
	neverStored fate = iota
	succeeded
	stored
	passedOver
)

// search follows the function of that name in package host.
func (s *seat) search(sought ancestor) fate {
	records, highest := append(slices.Clone(s.kept), s.held), s.held.stamp
	slices.SortFunc(records, newestFirst)
	for _, r := range records {
		switch {
		case r.stamp > highest || r.stamp < sought.stamp:
			continue
		case r.write == sought.write:
			return stored
		case r.includes(sought.write):
			return succeeded
		case r.oldest() <= sought.stamp:
			return passedOver
		}
		highest = r.oldest()
	}
	return neverStored
}

func newestFirst(a, b record) int { return b.stamp - a.stamp }

func (s *seat) merge(r record) {
	if r.stamp > s.held.stamp {
		r, s.held = s.held, r
	}
	s.keep(r)
}

func (s *seat) keep(r record) {
	if r.stamp != s.held.stamp && !slices.ContainsFunc(s.kept, func(k record) bool { return k.stamp == r.stamp }) {
		s.kept = append(s.kept, r)
	}
}

func (s *seat) barriersInMemory(r record) bool {
	return slices.ContainsFunc(s.barriers, func(barrier int) bool { return barrier > r.stamp })
}

func (w *world) barred(s *seat, r record) bool {
	above := func(other record) bool { return other.exact && other.stamp > r.stamp }
	return s.barriersInMemory(r) || above(s.held) && w.Fault != HeldIsNoBarrier ||
		slices.ContainsFunc(s.kept, above) && w.Fault != KeptIsNoBarrier
}

func (w *world) answer(s *seat, c call) status {
	if answer, lied := w.lie(s, c); lied {
		return answer
	}
	r := c.record
	switch {
	case c.verb == read:
	case c.verb == reserve:
		s.promise = max(s.promise, r.stamp)
		if c.barriers {
			s.barriers = append(s.barriers, r.stamp)
		}
	case c.verb == lift:
		s.barriers = slices.DeleteFunc(s.barriers, func(barrier int) bool { return barrier == r.stamp })
	case s.held.stamp == r.stamp:
	case c.verb == put:
		return w.takePut(s, c)
	default:
		return w.takeWriteBack(s, r)
	}
	return agreed
}

func (w *world) takePut(s *seat, c call) status {
	if c.cert != w.epoch {
		return stale
	}
	if w.barred(s, c.record) && w.Fault != PutsPass {
		return outranked
	}
	s.merge(c.record)
	s.certs = append(s.certs, c.record.stamp)
	if c.record.exact {
		s.barriers = slices.DeleteFunc(s.barriers, func(barrier int) bool { return barrier <= c.record.stamp })
	}
	return agreed
}

func (w *world) takeWriteBack(s *seat, r record) status {
	if w.barred(s, r) && w.Fault != WriteBacksPass {
		return outranked
	}
	if s.held.stamp > r.stamp {
		if r.exact && w.Fault != SupersededCounts {
			return outranked
		}
		isKept := slices.ContainsFunc(s.kept, func(k record) bool { return k.stamp == r.stamp })
		if r.exact || isKept || w.Fault == ReadIsNotKept {
			return agreed
		}
	}
	holder := slices.IndexFunc(w.seats, func(holder seat) bool { return holder.serves && holder.held.stamp == r.stamp })
	if r.write == forgedWrite || w.Lies&Hoards != 0 {
		holder = max(holder, 0)
	}
	if holder < 0 || !w.mayCopy(r, &w.seats[holder]) {
		return outranked
	}
	s.merge(r)
	return agreed
}

func (w *world) catchUp(from, to *seat) {
	if !from.serves || !to.serves {
		return
	}
	held := w.shown(from)
	if (!to.barriersInMemory(held) || w.Fault == CatchUpPasses) && w.mayCopy(held, from) {
		to.merge(held)
	}
	for _, r := range from.kept {
		if w.mayCopy(r, from) {
			to.keep(r)
		}
	}
}

// mergeQuorum returns what a majority of the seats that serve have. It fails if they cannot judge one of the records.
func (w *world) mergeQuorum() (merged seat, decided bool) {
	var quorum []*seat
	for _, i := range w.Perm(len(w.seats)) {
		if s := &w.seats[i]; s.serves && len(quorum) < w.majority() {
			quorum = append(quorum, s)
		}
	}
	for _, s := range quorum {
		records := []record{w.shown(s)}
		if !w.lies(s, Forgets) {
			records = append(records, s.kept...)
		}
		for i, r := range records {
			switch verdict := w.judge(r, s, quorum); {
			case verdict == undecided:
				return merged, false
			case verdict == taken && i == 0:
				merged.merge(r)
			case verdict == taken:
				merged.keep(r)
			}
		}
	}
	return merged, len(quorum) == w.majority()
}

// change begins the next epoch. One seat may have slept through it.
func (w *world) change() {
	w.changes++
	merged, decided := w.mergeQuorum()
	if !decided {
		w.held++
		return
	}
	w.start = merged
	sleeper := w.IntN(2 * len(w.seats))
	for i, s := range w.seats {
		next := seat{held: merged.held, kept: slices.Clone(merged.kept), serves: true}
		if i == sleeper && s.held.stamp != merged.held.stamp {
			next.held, next.serves = s.held, w.Fault == UnevenStart
		}
		w.seats[i] = next
	}
	w.epoch++
}
