// Package copymodel searches every order of events around one copy between two buckets of one owner.
//
// The buckets lie in two partitions, whose generations pass independently. Either may get stuck, return, or be restored
// into a successor and let go of. An S3 version counts as a live record, as it is one until it is deleted.
package copymodel

// Design is a way to copy without moving bytes.
type Design int

const (
	// Share has the copy name the source's blocks, as a copy inside a bucket does.
	Share Design = iota
	// Loan first stores a record in the source's bucket, which makes a collector ask the other partition too.
	Loan
	// Clone has the holders store the blocks again, as an upload of the other partition. This one is built.
	Clone
)

// Rules says what may happen.
type Rules struct {
	Design        Design
	Restores      bool // a restore may lack any record
	DeletesBucket bool // the source's, once it is empty
	LateCommit    bool // seats take a record whose generation has expired, which the real ones refuse
}

// Findings are what is wrong with a design.
type Findings struct {
	Loss      bool // a record that can be read, or brought back by an undo, has lost its blocks
	Unmetered bool // a live record's blocks count against no quota
	Entangled bool // one partition's garbage waits for the other, which is stuck
}

type life uint8

const (
	absent life = iota
	live
	kept // in the history
)

type health uint8

const (
	serving health = iota
	stuck
	restored // its successor serves, and the owner has not let go
)

type step uint8

const (
	idle step = iota
	hasRead
	prepared
	ended
)

// expired is the age, in generations, from which a commit is refused and an upload may be collected.
const expired = 2

const source, target = 0, 1

type partition struct {
	health health
	record life
	blocks bool  // its holders have an upload of this partition
	unused uint8 // the age of that upload, or of the last record that named blocks
	read   uint8 // the age of what the copier has read here
}

type state struct {
	in     [2]partition
	copier step
	loan   bool
}

// Search returns what it has found, and how many states it has seen.
func (r Rules) Search() (found Findings, states int) {
	var first state
	first.in[source] = partition{record: live, blocks: true}
	first.in[target].unused = expired
	seen := map[state]bool{first: true}
	for queue := []state{first}; len(queue) > 0; queue = queue[1:] {
		r.judge(queue[0], &found)
		for _, next := range r.after(queue[0]) {
			if !seen[next] {
				seen[next] = true
				queue = append(queue, next)
			}
		}
	}
	return found, len(seen)
}

// home is the partition whose blocks a record names.
func (r Rules) home(record int) int {
	if r.Design == Clone {
		return record
	}
	return source
}

// asked lists the partitions that collection and quota ask about an upload.
func (s state) asked(upload int) []partition {
	if s.loan && upload == source {
		return s.in[:]
	}
	return s.in[upload : upload+1]
}

func (p partition) callsGarbage() bool {
	return p.health == serving && p.record == absent && p.unused == expired
}

func (r Rules) judge(s state, found *Findings) {
	for i, p := range s.in {
		if p.record != absent && !s.in[r.home(i)].blocks {
			found.Loss = true
		}
		metered := false
		for _, asked := range s.asked(r.home(i)) {
			metered = metered || asked.record == live
		}
		if p.record == live && !metered {
			found.Unmetered = true
		}
		for _, asked := range s.asked(i) {
			if p.blocks && p.callsGarbage() && asked.health == stuck {
				found.Entangled = true
			}
		}
	}
}

// after lists the states that one event leads to.
func (r Rules) after(s state) (next []state) {
	event := func(possible bool, change func(*state)) {
		if possible {
			changed := s
			change(&changed)
			next = append(next, changed)
		}
	}
	for i, p := range s.in {
		up, garbage := p.health != stuck, true
		for _, asked := range s.asked(i) {
			garbage = garbage && asked.callsGarbage()
		}
		event(garbage, func(s *state) { s.in[i].blocks = false })
		event(up, func(s *state) { s.in[i].age() })
		event(up && p.record == live, func(s *state) { s.in[i].record = kept }) // a delete
		event(up && p.record == kept, func(s *state) { s.in[i].record = live }) // an undo
		event(up && p.record == kept, func(s *state) { s.in[i].drop() })        // 30 days, or `history forget`
		event(p.health == serving, func(s *state) { s.in[i].health = stuck })
		event(p.health != serving, func(s *state) { s.in[i].health = serving }) // it returns, or the owner lets go
		event(!up && r.Restores, func(s *state) { s.restore(i, false, false) })
		event(!up && r.Restores, func(s *state) { s.restore(i, true, false) })
		event(!up && r.Restores, func(s *state) { s.restore(i, false, true) })
		event(!up && r.Restores, func(s *state) { s.restore(i, true, true) })
	}
	from, to := s.in[source], s.in[target]
	event(r.DeletesBucket && from.health != stuck && from.record == absent, func(s *state) { s.loan = false })

	bothUp := from.health != stuck && to.health != stuck
	event(s.copier == idle && bothUp && from.record == live, func(s *state) {
		s.copier = hasRead
		s.in[source].read, s.in[target].read = 0, 0
	})
	event(s.copier == hasRead && r.Design == Share, func(s *state) { s.copier = prepared })
	event(s.copier == hasRead && r.Design == Loan && bothUp && from.read < expired, func(s *state) {
		s.copier, s.loan = prepared, true
		s.in[target].unused = to.read // the loan names the generation that the commit will have
	})
	event(s.copier == hasRead && r.Design == Clone && from.blocks, func(s *state) {
		s.copier = prepared
		s.in[target].blocks, s.in[target].unused = true, to.read
	})
	event(s.copier == prepared && to.health != stuck && (to.read < expired || r.LateCommit), func(s *state) {
		s.copier, s.in[target].record = ended, live
	})
	return next
}

func (p *partition) age() {
	p.unused = min(p.unused+1, expired)
	p.read = min(p.read+1, expired)
}

func (p *partition) drop() { p.record, p.unused = absent, 0 }

func (s *state) restore(i int, lacksRecord, lacksLoan bool) {
	s.in[i].health = restored
	if lacksRecord {
		s.in[i].record = absent
	}
	if lacksLoan && i == source {
		s.loan = false
	}
}
