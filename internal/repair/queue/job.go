package queue

import (
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/mesh/identity"
)

// Rank says how much a block is needed. The lowest goes first.
type Rank uint8

// The ranks.
const (
	Third   Rank = iota // the third copy of a new block, which must keep up with its writer
	Last                // a block that only one home has
	Short               // one that two homes have
	Placing             // one that three homes have, of which one stands in or is leaving
	Popular             // a spare copy of an upload for which readers are queueing
	Spare               // any other spare copy
	Parity              // a row that can wait, or a slice to make it from
	Move                // a block that has all its copies, and only follows a change of habit
	ranks
)

// RankOf is the rank of a required copy of a block that so many homes have.
func RankOf(homes int) Rank { return Last + Rank(min(max(homes, 1), 3)-1) }

// Optional reports whether every promise holds without such blocks.
func (r Rank) Optional() bool { return r >= Popular }

// Dispensable reports whether such blocks protect nothing that the others do not. A home past its cap sends none.
func (r Rank) Dispensable() bool { return r == Popular || r == Spare || r == Move }

// Repairs reports whether such blocks become required copies of what was written some time ago.
func (r Rank) Repairs() bool { return r == Move || r != Third && !r.Optional() }

// Valid reports whether r is one of the ranks.
func (r Rank) Valid() bool { return r < ranks }

// rests reports whether such blocks are fetched more slowly while members are reading.
func (r Rank) rests() bool { return r > Popular }

// Kind is what a job is for.
type Kind uint8

// The kinds.
const (
	Copies Kind = iota // a volume's required copies, as its holder or as a stand-in
	Thirds             // one batch of third copies, or of the slices that rows are made from
	Spares             // a volume's spare copies
)

// Required reports whether such a job fetches required copies.
func (k Kind) Required() bool { return k == Copies || k == Thirds }

// Key names a job. Number is its volume, or whatever else tells jobs of its kind apart.
type Key struct {
	Kind   Kind
	Number uint64
}

// KeyOf names the job of a kind for a volume.
func KeyOf(kind Kind, v block.Volume) Key { return Key{Kind: kind, Number: uint64(v)} }

// Need says that a job may have something to fetch.
type Need struct {
	Key      Key
	Rank     Rank          // the best that its blocks are likely to have
	Outdates bool          // the plan that the job has, if that is for optional work, which may wait for hours
	After    time.Duration // before it is planned
	Awaits   identity.Key  // a host without which it cannot be planned; may be zero
}

// Want is a block that this host should fetch.
type Want struct {
	block.Ref
	Generation uint64
	Size       int
	Rank       Rank
	Sources    []identity.Key
}

// Plan is what a job should fetch next. A job is planned again after each plan, and ends with an empty one.
type Plan struct {
	Wants []*Want // by rank; the queue takes them over
	// Failed and Wait keep a job although its plan is empty. After a failure its pauses grow.
	Failed bool
	Wait   time.Duration
	// Scarce, unless it is zero, ends the plan once so many bytes have come that only one source had.
	Scarce int
	// Prefer, unless it is zero, is the source that has a head start.
	Prefer identity.Key
}

// Report is what came of a plan.
type Report struct {
	Key     Key
	Arrived int
	Refused bool                  // this host would not store some block
	Excess  []*Want               // those that it refused for their writer's quota, whoever sent them
	Barren  map[identity.Key]bool // for each source that was asked, whether its latest order fell short
	Stuck   bool                  // every source was tried, and nothing came of it
}

// Order is some blocks of one volume and one rank, to be pulled from one source.
type Order struct {
	Key    Key
	Source identity.Key
	Wants  []*Want
	Rank   Rank
	// Within is the longest queue on the source's line that the order may join.
	Within time.Duration
	// Patience is how long it may take. If it is zero, the order goes on for as long as bytes come.
	Patience time.Duration
	// Insist means that the source has reached its cap, and that no other has the blocks or sends them.
	Insist bool

	job      *job
	bytes    int
	rivalled bool // another source could send these blocks
}

// Fate is what became of one block of an order.
type Fate uint8

// The fates.
const (
	Missing Fate = iota // the source did not send a good copy
	Arrived
	Excess // this host takes no more of its writer's blocks from that source
	NoRoom // this host takes no blocks at all
)

// Outcome is how an order ended.
type Outcome uint8

// The outcomes.
const (
	Answered Outcome = iota
	Busy             // the source sent nothing for now
	Failed
	Stalled // it failed only after a long wait
)

// Result is the end of an order. Fates has one for each of its blocks, if it was answered.
type Result struct {
	Outcome Outcome
	Fates   []Fate
}

// job is waiting, being planned, or has a plan.
type job struct {
	key    Key
	serial uint64 // among jobs of one rank the oldest goes first, so that volumes are finished one by one
	rank   Rank   // of its next block, as far as that is known
	awaits identity.Key
	due    time.Time
	pause  time.Duration // after its latest failure
	once   bool          // it ends with its first plan

	planning bool
	again    bool // it has been added since its planning began
	outdated bool // the roster or the verdicts have changed since then
	plan     *plan
}

// plan is a Plan that is being carried out. Its Wants are those that are not on order.
type plan struct {
	Plan
	made    time.Time
	sources []identity.Key
	local   map[identity.Key]bool // the sources in this home
	orders  int                   // under way
	sole    int                   // bytes that have come and that only one source had
	cut     bool                  // it places no more orders, and the job is then planned again
	report  Report
}
