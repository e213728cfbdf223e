package swapmodel

import (
	"maps"
	"slices"

	"keyroute.example/keyroute/lab/history"
)

// request is one client's, and runs as a coroutine that waits for each round.
type request struct {
	history.BucketRequest
	*world
	id     int
	wait   func(struct{}) bool
	resume func() (struct{}, bool)
	stop   func()

	gone    bool // its gateway has stopped, so its rounds get no replies
	round   int
	call    call
	epoch   int // of the replies
	replies map[int]reply
	sent    []sending
}

type sending struct {
	record
	epoch int
}

// attempts bounds each loop.
const attempts = 5

// need is how many seats the present round takes.
func (q *request) need() int {
	writes := q.call.verb == put || q.call.strict || q.call.verb == reserve
	if writes {
		return q.writeQuorum()
	}
	return q.majority()
}

// ask returns once enough seats of one epoch have replied.
func (q *request) ask(c call) {
	q.round++
	q.call, q.replies = c, map[int]reply{}
	if q.gone = q.gone || !q.wait(struct{}{}); q.gone {
		clear(q.replies)
	}
}

func (q *request) mostSay(s status) bool {
	count := 0
	for _, r := range q.replies {
		if r.status == s {
			count++
		}
	}
	return count >= q.need()
}

func (q *request) newest() (newest record, settled bool) {
	holders := 0
	for _, r := range q.replies {
		if r.held.stamp > newest.stamp {
			newest, holders = r.held, 0
		}
		if r.held.stamp == newest.stamp {
			holders++
		}
	}
	if q.Fault == BareMajoritySettles {
		return newest, holders >= q.majority()
	}
	return newest, holders >= q.need()
}

func (q *request) writeBack(r record) bool {
	q.ask(call{verb: writeBack, record: r, strict: q.Verb == history.Put && q.Fault != BareMajoritySettles})
	return q.mostSay(agreed)
}

// reserve takes a stamp above all that some majority has promised. Others may reserve a higher one before it is promised.
func (q *request) reserve(barriers bool) int {
	highest := max(q.world.epoch*epochUnit, q.call.record.stamp, q.reserved[q.id])
	q.call.verb = reserve
	for _, i := range q.Perm(len(q.seats))[:q.need()] {
		highest = max(highest, q.seats[i].promise)
	}
	stamp := (highest/10+1)*10 + q.id
	q.reserved[q.id] = stamp
	c := call{verb: reserve, record: record{ancestor: ancestor{stamp: stamp}}, barriers: barriers}
	if len(q.sent) > 0 && q.traces {
		c.sought = q.sent[0].ancestor
	}
	q.ask(c)
	return stamp
}

func (q *request) get() history.Answer {
	for range attempts {
		q.ask(call{verb: read})
		if newest, settled := q.newest(); settled || q.writeBack(newest) {
			q.Value = valueOf(newest.write)
			return history.Done
		}
	}
	return history.Unknown
}

// put keeps its stamp from epoch to epoch, until it is barred.
func (q *request) put() history.Answer {
	r := record{ancestor: ancestor{q.reserve(false), q.id}}
	for range attempts {
		q.sent = nil
		if q.send(r) {
			return history.Done
		}
		if !q.mostSay(stale) {
			return q.update()
		}
		q.ask(call{verb: reserve, record: r})
	}
	return history.Unknown
}

func (q *request) send(r record) bool {
	r.endorsedIn = q.epoch
	q.sent = append(q.sent, sending{r, q.epoch})
	q.ask(call{verb: put, record: r, cert: q.epoch})
	return q.mostSay(agreed)
}

func (q *request) update() history.Answer {
	var settled record
	for range attempts {
		if answer, final := q.attempt(&settled); final && !q.gone {
			return answer
		}
	}
	return history.Unknown
}

// attempt follows the function of that name in package index.
func (q *request) attempt(settled *record) (_ history.Answer, final bool) {
	stamp := q.reserve(true)
	epoch, spent, replies := q.epoch, false, maps.Clone(q.replies)
	liftBarrier := func() {
		if !spent || q.Fault == SentBarrierIsLifted {
			q.ask(call{verb: lift, record: record{ancestor: ancestor{stamp: stamp}}})
		}
		spent = true
	}
	defer liftBarrier()
	newest, onMajority := q.newest()
	if stamp/epochUnit != epoch || newest.stamp >= stamp {
		return "", false
	}
	next := record{ancestor: ancestor{stamp, q.id}, exact: true, parent: newest.stamp, trail: newest.ancestry()}
	next.trail = next.trail[:min(len(next.trail), maxTrail)]
	known := onMajority || newest.stamp == settled.stamp
	// A liar may show a conditional write that an epoch has begun without. See draft.repeatsIn in package index.
	isRepeatable := !newest.exact || newest.endorsedIn == epoch
	if !known && newest.write == q.id && isRepeatable && !q.wentInBatch(newest) {
		if spent = true; newest.exact {
			next.trail = newest.trail
		}
		if newest.exact && q.Fault != RepeatIsItsOwnChild {
			next.parent = newest.parent
		}
		return history.Done, q.send(next)
	}
	if !known && q.Fault != MinorityDecides {
		if liftBarrier(); !q.writeBack(newest) {
			return "", false
		}
	}
	*settled = newest
	if q.isOvertaken(newest) {
		if spent {
			return "", false
		}
		if answer, noEffect := q.traced(newest, epoch, replies); !noEffect {
			*settled = record{}
			return answer, answer != ""
		}
	}
	if answer, final := q.decide(newest, epoch); final || spent {
		return answer, final
	}
	spent = true
	return history.Done, q.send(next)
}

// wentInBatch reports whether the request's own record has no certificate to be repeated with.
func (q *request) wentInBatch(own record) bool {
	return q.batches && own.exact && len(q.sent) > 0 && own.stamp == q.sent[0].stamp
}

// isOvertaken reports whether the record's trail says nothing of what the request has sent.
func (q *request) isOvertaken(current record) bool {
	return len(q.sent) > 0 && !current.includes(q.id) && current.oldest() > q.sent[0].stamp &&
		q.Fault != ShortTrailIsTrusted
}

// traced follows the function of that name in package index. With neither result, the seats are asked again.
func (q *request) traced(current record, epoch int, replies map[int]reply) (_ history.Answer, noEffect bool) {
	if !q.traces {
		if len(current.trail) < maxTrail && q.Fault == UntracedIsReplaced {
			return q.replaced(), false
		}
		return history.Unknown, false
	}
	fates := map[fate]int{}
	for _, r := range replies {
		if r.held.stamp == current.stamp {
			fates[r.fate]++
		}
	}
	switch majority := q.majority(); {
	case fates[succeeded] >= majority:
		return history.Done, false
	case fates[passedOver] >= majority && len(q.sent) == 1:
		return "", true
	case fates[neverStored]+fates[passedOver] >= majority:
		return history.Unknown, q.If == nil || q.Fault == StrayIsRefused
	case fates[stored]+fates[neverStored] < majority:
	case q.If == nil && q.sent[len(q.sent)-1].epoch >= epoch && q.Fault != OpenEpochKeeps:
		if q.world.epoch == epoch && !q.gone {
			q.change()
		}
	case q.If != nil || fates[stored] >= majority:
		return q.replaced(), q.Fault == ReplacedIsMadeAgain
	}
	return "", false
}

// replaced answers a write whose record lies below a plain one that has taken effect.
func (q *request) replaced() history.Answer {
	if q.If == nil || q.Fault == ReplacedConditionWins {
		return history.Done
	}
	return history.Unknown
}

func (q *request) decide(current record, epoch int) (_ history.Answer, final bool) {
	if current.includes(q.id) && q.Fault != TrailIsIgnored {
		return history.Done, true
	}
	q.sent = slices.DeleteFunc(q.sent, func(s sending) bool { return s.stamp < current.stamp || s.epoch < epoch })
	if q.If == nil || *q.If == valueOf(current.write) {
		return "", false
	}
	if len(q.sent) > 0 {
		return history.Unknown, true
	}
	return history.Unmet, true
}

func valueOf(write int) uint64 { return uint64(write) } //nolint:gosec // from 0 to 9
