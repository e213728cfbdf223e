// Package swapmodel searches seeded histories of one key for a wrong answer, under the index's rules for conditional writes.
//
// A few seats serve reads, plain writes and conditional writes. Messages are lost, repeated, late and out of order.
// Gateways stop at any step, seats copy from each other, and epochs end at any moment. An epoch's end is one step here:
// internal/index/seat/model checks that. One seat may lie. It tries far more orders than lab/indexsim, which runs the real code.
package swapmodel

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"

	"keyroute.example/keyroute/lab/history"
)

// Fault removes one rule.
type Fault string

// The faults.
const (
	None                  Fault = ""
	PutsPass              Fault = "puts pass a bar"
	WriteBacksPass        Fault = "write-backs pass a bar"
	CatchUpPasses         Fault = "catching up passes a bar"
	HeldIsNoBarrier       Fault = "a conditional record is no bar"
	KeptIsNoBarrier       Fault = "a conditional record is no bar once it is replaced"
	SentBarrierIsLifted   Fault = "a bar is lifted after its record was sent"
	SupersededCounts      Fault = "a seat with a higher record counts for a conditional one"
	UnevenStart           Fault = "a seat serves though it began with other records"
	MinorityDecides       Fault = "a record that only a minority has is acted on"
	TrailIsIgnored        Fault = "a writer does not look for itself in the trail"
	ShortTrailIsTrusted   Fault = "a writer trusts a trail that ends too soon"
	RepeatIsItsOwnChild   Fault = "a repeated record names its first copy as its parent"
	ReadIsNotKept         Fault = "a seat with a higher record does not keep one that is written back"
	UntracedIsReplaced    Fault = "a write that the seats cannot trace counts as replaced by a plain one"
	OpenEpochKeeps        Fault = "a replaced write counts as kept before its epoch has ended"
	ReplacedIsMadeAgain   Fault = "a write that a plain one has replaced is made again"
	ReplacedConditionWins Fault = "a conditional write that a plain one has replaced counts as made"
	StrayIsRefused        Fault = "a write is refused though a seat may keep its record, and nothing passes over that"
)

// The faults that only a lying seat shows.
const (
	BareMajoritySettles Fault = "a conditional write goes by a record that a bare majority has"
	LoneRecordIsTaken   Fault = "a record that one seat shows is taken unless a majority lack it"
	LoneRecordIsLeftOut Fault = "a record that one seat shows is left out"
)

// Faults lists those that honest seats show.
var Faults = []Fault{
	PutsPass, WriteBacksPass, CatchUpPasses, HeldIsNoBarrier, KeptIsNoBarrier, SentBarrierIsLifted, SupersededCounts, UnevenStart,
	MinorityDecides, TrailIsIgnored, ShortTrailIsTrusted, RepeatIsItsOwnChild, ReadIsNotKept,
	UntracedIsReplaced, OpenEpochKeeps, ReplacedIsMadeAgain, ReplacedConditionWins, StrayIsRefused,
}

const requests, steps = 9, 1500

type world struct {
	*rand.Rand
	Rules
	batches  bool // first attempts go in batches
	traces   bool // seats search for a write, which those of release 0.5 do not
	now      int64
	epoch    int
	seats    []seat
	start    seat     // what the epoch began with
	hoard    []record // see Hoards
	network  []message
	requests []*request
	reserved [requests + 1]int // the last stamp of each request
	held     int               // changes of seats that had to wait
	changes  int
}

type message struct {
	from        *request
	round, seat int
	call        call
}

// Result is what happened in one history.
type Result struct {
	Requests []history.BucketRequest
	// Changes counts the attempts to change seats, and Held those that a record made wait for more seats.
	Changes, Held int
}

// Run plays one seed. It returns an error unless one order explains the answers and the key's history.
func Run(seed uint64, rules Rules) (Result, error) {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 1)), Rules: rules, batches: seed%5 == 1, traces: seed%7 != 1, epoch: 1}
	if w.Seats == 0 {
		w.Seats = []int{3, 3, 3, 5}[w.IntN(4)]
	}
	w.seats = slices.Repeat([]seat{{serves: true}}, w.Seats)
	w.play()
	all := []history.BucketRequest{{Verb: history.CreateBucket, Answer: history.Done}}
	for _, q := range w.requests {
		q.stop()
		all = append(all, q.BucketRequest)
	}
	result := Result{Requests: all, Changes: w.changes, Held: w.held}
	if _, err := history.CheckBucket(all, 0); err != nil {
		return result, err
	}
	return result, w.checkPast()
}

func (w *world) play() {
	// Each seed has its own weather.
	loss, changes, copies, quits, busy := w.IntN(25), w.IntN(4), w.IntN(5), w.IntN(3), 2+w.IntN(4)
	sluggard := w.IntN(requests)
	for w.now = 1; w.now < steps*int64(w.Seats/6+1); w.now++ {
		live := slices.DeleteFunc(slices.Clone(w.requests), func(q *request) bool { return q.Answer != "" })
		switch draw := w.IntN(100); {
		case len(live) == 0 && len(w.requests) == requests:
			return
		case draw < changes:
			w.change()
		case draw < changes+copies:
			w.catchUp(w.anySeat(), w.anySeat())
		case draw < 22 && len(live) < busy && len(w.requests) < requests:
			w.begin()
		case draw < 50 && len(live) > 0:
			q := live[w.IntN(len(live))]
			if q.id != sluggard || w.IntN(10) == 0 {
				w.advance(q, w.IntN(60) < quits)
			}
		case len(w.network) > 0:
			w.deliver(w.IntN(len(w.network)), w.IntN(100) < loss)
		}
	}
}

func (w *world) majority() int { return len(w.seats)/2 + 1 }

func (w *world) anySeat() *seat { return &w.seats[w.IntN(len(w.seats))] }

func (w *world) begin() {
	q := &request{world: w, id: len(w.requests) + 1}
	q.BucketRequest = history.BucketRequest{Verb: history.Put, Value: valueOf(q.id), Began: w.now}
	run := q.put
	if kind := w.IntN(7); kind < 2 || q.id > 6 && w.IntN(2) == 0 {
		q.Verb, run = history.Get, q.get
	} else if kind < 5 {
		q.If, run = new(valueOf(w.anySeat().held.write)), q.update
	}
	q.resume, q.stop = iter.Pull(func(wait func(struct{}) bool) {
		q.wait = wait
		q.Answer = run()
		q.Ended = w.now
	})
	w.requests = append(w.requests, q)
	q.resume()
	w.transmit(q)
}

func (w *world) advance(q *request, quits bool) {
	if quits {
		q.stop()
		return
	}
	if len(q.replies) >= q.need() {
		q.resume()
	}
	underWay := slices.ContainsFunc(w.network, func(m message) bool { return m.from == q && m.round == q.round })
	if q.Answer == "" && !underWay {
		w.transmit(q)
	}
}

func (w *world) transmit(q *request) {
	for i := range w.seats {
		w.network = append(w.network, message{q, q.round, i, q.call})
	}
}

func (w *world) deliver(i int, lost bool) {
	m := w.network[i]
	w.network = slices.Delete(w.network, i, i+1)
	s, q := &w.seats[m.seat], m.from
	if lost || !s.serves {
		return
	}
	status := w.answer(s, m.call)
	if m.round != q.round || q.epoch != w.epoch && len(q.replies) >= q.need() {
		return
	}
	if q.epoch != w.epoch {
		q.epoch = w.epoch
		clear(q.replies)
	}
	answer := reply{status: status, held: w.shown(s)}
	if m.call.verb == reserve && w.lies(s, Forgets) && w.IntN(2) == 0 {
		answer.held = s.held
	}
	if m.call.sought.write != 0 {
		answer.fate = s.search(m.call.sought)
	}
	q.replies[m.seat] = answer
}

// checkPast fails if the key's history, read as record.Line does, shows a write that was refused or hides one that was
// stored or read.
func (w *world) checkPast() error {
	merged, decided := w.mergeQuorum()
	if !decided {
		return nil
	}
	records := append(merged.kept, merged.held)
	slices.SortFunc(records, newestFirst)
	shown := map[int]bool{}
	var last record
	for _, r := range records {
		if r.stamp > merged.held.stamp || last.parent < r.stamp && r.stamp < last.stamp {
			continue
		}
		shown[r.write] = true
		if r.exact {
			last = r
		}
	}
	for _, q := range w.requests {
		missing := q.Verb == history.Put && q.Answer == history.Done && !shown[q.id]
		if q.Verb == history.Get && q.Answer == history.Done && !shown[int(q.Value)] { //nolint:gosec // from 0 to 9
			return fmt.Errorf("write %d was read, and the history is %+v", q.Value, records)
		}
		if missing || q.Answer == history.Unmet && shown[q.id] {
			return fmt.Errorf("write %d is %s, and the history is %+v", q.id, q.Answer, records)
		}
	}
	return nil
}
