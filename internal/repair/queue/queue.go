// Package queue is the policy of the replicator. It decides which blocks a host fetches next, from whom and how
// fast, and whose pulls it serves. Required copies, third copies, spare copies, slices for rows and moves are all jobs in
// one queue, and share one budget.
//
// It is a state machine: it does no I/O, reads no clock and takes no lock. Package transfer carries out what it says.
package queue

import (
	"cmp"
	"slices"
	"time"

	"keyroute.example/keyroute/mesh/budget"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// planners is how many jobs are planned at once.
	planners = 8
	// maxPlanned bounds the blocks in the plans for required copies, and so their memory. maxPlans bounds the plans.
	maxPlanned, maxPlans = 1 << 15, 256
	// optionalJobs is how many jobs of each optional rank are under way at once.
	optionalJobs = 3
	// planLife is how long a plan is followed before it is made again.
	planLife = 5 * time.Minute
	// lookAgain is how soon the queue asks the world again, while that holds up a job.
	lookAgain = 2 * time.Second
)

// Retry spaces the attempts at work that could not be finished.
var Retry = budget.Backoff{First: 5 * time.Second, Max: 10 * time.Minute}

// World is what the queue knows of its surroundings. Every method answers at once.
type World interface {
	// Asleep reports whether a host seems to be away. The queue is stepped when one wakes.
	Asleep(identity.Key) bool
	// Local reports whether a host is in this home, so that what it sends takes no uplink.
	Local(identity.Key) bool
	// Daytime reports whether most laptops are awake.
	Daytime() bool
	// Reads is how many reads a second members have lately asked of this host.
	Reads() float64
	// Capacity is the bytes that this host offers.
	Capacity() int64
}

// Queue holds one host's jobs.
type Queue struct {
	world   World
	budget  allowance
	jobs    map[Key]*job
	planned []*job // those that have a plan
	orders  []*Order
	sources map[identity.Key]*source
	serial  uint64

	now     time.Time // of the step in progress
	actions Actions   // for the next step to return
}

// Actions is what the queue wants done, in the order of the fields.
type Actions struct {
	Reports  []Report
	Finished []Key
	Plan     []Key    // each is answered by Planned
	Orders   []*Order // each is answered by Ended
	// Next is when to step again if nothing happens. It is zero if there is no need.
	Next time.Time
}

// New makes an empty queue. The budget for moves is for each day of that length.
func New(world World, day time.Duration) *Queue {
	return &Queue{world: world, budget: allowance{day: day}, jobs: map[Key]*job{}, sources: map[identity.Key]*source{}}
}

// Add makes a job due, with a fresh plan.
func (q *Queue) Add(now time.Time, need Need) {
	j := q.job(need.Key, need.Rank)
	j.awaits = need.Awaits
	j.due = now.Add(need.After)
	j.again = true
	if need.Outdates && j.plan != nil && j.rank.Optional() {
		j.plan.cut = true
	}
	if j.plan == nil || j.plan.cut {
		j.rank = min(j.rank, need.Rank)
	}
}

// Submit adds a job that has only this one plan, which must not be empty. Its key must be new.
func (q *Queue) Submit(now time.Time, key Key, p Plan) {
	j := q.job(key, p.Wants[0].Rank)
	j.once = true
	q.begin(now, j, p)
}

func (q *Queue) job(key Key, rank Rank) *job {
	if q.jobs[key] == nil {
		q.serial++
		q.jobs[key] = &job{key: key, serial: q.serial, rank: rank}
	}
	return q.jobs[key]
}

// Planned takes the plan that a step asked for.
func (q *Queue) Planned(now time.Time, key Key, p Plan) {
	j := q.jobs[key]
	j.planning = false
	switch {
	case j.outdated:
	case len(p.Wants) > 0:
		q.begin(now, j, p)
	case p.Failed:
		j.fail(now)
	case p.Wait > 0:
		j.due = now.Add(p.Wait)
	case !j.again:
		q.finish(j)
	}
}

func (q *Queue) begin(now time.Time, j *job, p Plan) {
	j.rank = p.Wants[0].Rank
	j.plan = &plan{Plan: p, made: now, local: map[identity.Key]bool{}}
	j.plan.report = Report{Key: j.key, Barren: map[identity.Key]bool{}}
	for _, w := range p.Wants {
		for _, host := range w.Sources {
			if !slices.Contains(j.plan.sources, host) {
				j.plan.sources = append(j.plan.sources, host)
				j.plan.local[host] = q.world.Local(host)
			}
		}
	}
	q.planned = append(q.planned, j)
}

func (j *job) fail(now time.Time) {
	j.pause = Retry.Next(j.pause)
	j.due = now.Add(j.pause)
}

func (q *Queue) finish(j *job) {
	delete(q.jobs, j.key)
	q.actions.Finished = append(q.actions.Finished, j.key)
}

// Cut ends a job's plan, once the orders that are under way have ended.
func (q *Queue) Cut(key Key) {
	j := q.jobs[key]
	if j != nil && j.plan != nil {
		j.plan.cut = true
	}
}

// Replan says that the roster or the verdicts have changed. Any block may now have fewer copies, or belong elsewhere.
func (q *Queue) Replan() {
	for _, j := range q.jobs {
		if j.once {
			continue
		}
		q.Cut(j.key)
		j.outdated = true
		if j.key.Kind == Copies {
			j.rank = Last
		}
	}
}

// Hasten ends a job's long pause, as what it waits for may have come another way. It reports whether there was one.
func (q *Queue) Hasten(now time.Time, key Key) bool {
	j := q.jobs[key]
	if j == nil || j.due.Sub(now) <= Retry.First {
		return false
	}
	j.due = now.Add(Retry.First)
	return true
}

// State is how a job stands.
type State struct {
	Queued bool      // there is such a job
	Active bool      // it is being planned, or has a plan
	Due    time.Time // otherwise, the earliest that it is planned
}

// State says how a job stands.
func (q *Queue) State(key Key) State {
	j := q.jobs[key]
	if j == nil {
		return State{}
	}
	return State{Queued: true, Active: j.planning || j.plan != nil, Due: j.due}
}

// Jobs lists those of a kind, and counts the ones among them that wait for no sleeper.
func (q *Queue) Jobs(kind Kind) (keys []Key, workable int) {
	for key, j := range q.jobs {
		if key.Kind != kind {
			continue
		}
		keys = append(keys, key)
		if !q.awaitsSleeper(j) {
			workable++
		}
	}
	return keys, workable
}

func (q *Queue) awaitsSleeper(j *job) bool { return !j.awaits.IsZero() && q.world.Asleep(j.awaits) }

// Step says what to do now. It is called after any other method that changes the queue.
func (q *Queue) Step(now time.Time) Actions {
	q.now = now
	q.budget.begin(now, q.world)
	slices.SortFunc(q.planned, before)
	var ahead [ranks]int
	for _, j := range q.planned {
		ahead[j.rank]++
		if j.rank.Optional() && ahead[j.rank] > optionalJobs {
			j.plan.cut = true
		}
		q.placeOrders(j)
	}
	q.planned = slices.DeleteFunc(q.planned, q.endPlan)
	q.startPlans()
	actions := q.actions
	q.actions = Actions{}
	return actions
}

func before(a, b *job) int {
	return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.serial, b.serial))
}

// endPlan ends a job's plan if nothing is left of it, and reports whether it did.
func (q *Queue) endPlan(j *job) bool {
	p := j.plan
	if p.orders > 0 || len(p.Wants) > 0 && !p.cut {
		return false
	}
	j.plan = nil
	advanced := p.report.Arrived+len(p.report.Excess) > 0
	p.report.Stuck = !advanced && !p.cut
	q.actions.Reports = append(q.actions.Reports, p.report)
	switch {
	case j.once:
		q.finish(j)
	case p.report.Stuck:
		j.fail(q.now)
	case advanced:
		j.pause = 0
	}
	return true
}

// startPlans has the first of the jobs that are due planned. Required copies are planned long before their turn,
// since only a plan shows how few copies a volume's blocks have.
func (q *Queue) startPlans() {
	var due []*job
	var active [ranks]int
	var planning, plans, wants int // of required copies, so that no optional job keeps one from being planned
	for _, j := range q.jobs {
		switch {
		case j.planning || j.plan != nil:
			active[j.rank]++
		case q.awaitsSleeper(j):
		case j.due.After(q.now):
			q.wakeAt(j.due)
		default:
			due = append(due, j)
		}
		switch {
		case j.rank.Optional() || j.once:
		case j.planning:
			planning++
		case j.plan != nil:
			plans++
			wants += len(j.plan.Wants)
		}
	}
	for {
		due = slices.DeleteFunc(due, func(j *job) bool {
			if j.rank.Optional() {
				return j.planning || active[j.rank] >= optionalJobs || !q.allows(j.rank)
			}
			return j.planning || planning >= planners || plans >= maxPlans || wants > maxPlanned
		})
		if len(due) == 0 {
			return
		}
		j := slices.MinFunc(due, before)
		j.planning, j.again, j.outdated = true, false, false
		active[j.rank]++
		if !j.rank.Optional() {
			planning++
		}
		q.budget.plan(j.rank)
		q.actions.Plan = append(q.actions.Plan, j.key)
	}
}

// allows reports whether work of a rank may start now. If not, it sees to it that the queue is stepped again.
func (q *Queue) allows(rank Rank) bool {
	if !rank.Optional() {
		return true
	}
	repairing := slices.ContainsFunc(q.orders, func(o *Order) bool { return o.Rank != Third && !o.Rank.Optional() })
	if repairing {
		return false
	}
	wait := q.budget.wait(rank)
	if wait > 0 {
		q.wakeAt(q.now.Add(wait))
	}
	return wait == 0
}

func (q *Queue) wakeAt(at time.Time) {
	if q.actions.Next.IsZero() || at.Before(q.actions.Next) {
		q.actions.Next = at
	}
}
