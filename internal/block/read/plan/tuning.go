package plan

import "time"

// Tuning is every value that steers reads.
type Tuning struct {
	// Width is how many sources a read keeps in view, and WiderBy how many more once one has declined.
	Width, WiderBy int
	// BlindQueue is the longest queue that a pull joins at a source that has not stated its queue.
	// It is about what turning to another source costs. It must stay well below OverloadWait, or reads slip into an
	// overloaded source before they can be refused.
	BlindQueue time.Duration
	// Slack is how much longer than stated a queue may have grown, for each time that the source has declined.
	Slack time.Duration
	// LeastStripe is the fewest chunks that are worth another source.
	LeastStripe int
	// PullChunks is the most that one pull fetches. A read of no more is small: it overtakes large ones at a source.
	PullChunks int
	// Depth is how much of a source's time large reads order, beyond its round trip. That keeps its line
	// busy, yet leaves the rest to whichever source turns out faster.
	Depth time.Duration
	// RelayPrice is the share of a relayed byte's time that is added for the second uplink that it spends.
	// It is less for a large read, which has fewer sources. As hosts' usual queue grows to ScarceQueue, the price
	// falls for a relay with room: it is then better to spend its line than to leave a host's idle. It doubles for a full one.
	RelayPrice, LargeRelayPrice float64
	ScarceQueue                 time.Duration

	// Small reads overtake large ones, which have fewer sources to choose from. OvertakePrice is the share of the
	// overtaken queue that a read counts as its own, and BlindOvertake the most that it overtakes unasked,
	// unless hosts' usual queue is over half of that.
	OvertakePrice float64
	BlindOvertake time.Duration

	// Hosts are loaded while their usual queue is above LoadedQueue. Reads then turn to lenders, and accept
	// that those are later by up to LenderGrace.
	LoadedQueue, LenderGrace time.Duration
	// A small read then waits to hear of lenders with disks, if brokers have named one for LentEnough of late.
	LentEnough float64

	// A late pull is also ordered elsewhere if that would be RaceMargin sooner. Each pull earns RaceShare of a race.
	RaceMargin time.Duration
	RaceShare  float64
	// LongSilence is when a source counts as gone whatever the budget: longer than any queue holds a packet.
	LongSilence time.Duration

	// In a crowd a large read joins no queue above CrowdQueue at first, and waits for others to pass the block on.
	CrowdQueue time.Duration
	// AskAgain spaces a read's questions to sources that were busy or silent.
	AskAgain time.Duration
	// Overdue is when an answer stops being waited for, though it still counts.
	Overdue time.Duration

	// A new read with an overloaded source is refused if every source would keep it waiting for over HotSpotWait.
	// If several are overloaded and the hosts' usual queue is above SwampedQueue too, the whole cooperative
	// is, and the limit is OverloadWait. A large read's wait then counts LargeWeight times.
	HotSpotWait, OverloadWait, SwampedQueue time.Duration
	LargeWeight                             int

	// A read with no source gives up after GiveUp if presence agrees that its holders sleep, and otherwise
	// after GiveUpAwake: they may be swamped with first contacts. An answer that has begun waits long enough
	// for a restart, or most of a client's own limit.
	GiveUp, GiveUpAwake               time.Duration
	PatientGiveUp, PatientGiveUpAwake time.Duration
	// If every host that is awake has answered too, a first try waits only for a holder that has just woken. The
	// wait holds one of a browser's few connections.
	GiveUpAgreed time.Duration
}

// Default is the tuning that gateways run with.
var Default = Tuning{
	Width: 3, WiderBy: 2,
	BlindQueue:      160 * time.Millisecond,
	Slack:           120 * time.Millisecond,
	LeastStripe:     2,
	PullChunks:      24,
	Depth:           200 * time.Millisecond,
	LargeRelayPrice: 1, RelayPrice: 2.5, ScarceQueue: 150 * time.Millisecond,
	OvertakePrice: 1, BlindOvertake: 120 * time.Millisecond,

	LoadedQueue: 25 * time.Millisecond, LenderGrace: 500 * time.Millisecond, LentEnough: 0.3,

	RaceMargin: 150 * time.Millisecond, RaceShare: 0.1,
	LongSilence: time.Second,

	CrowdQueue: 200 * time.Millisecond,
	AskAgain:   400 * time.Millisecond,
	Overdue:    500 * time.Millisecond,

	HotSpotWait: 700 * time.Millisecond, OverloadWait: 300 * time.Millisecond, LargeWeight: 3,
	SwampedQueue: 200 * time.Millisecond,

	GiveUp: 2500 * time.Millisecond, GiveUpAwake: 12 * time.Second,
	PatientGiveUp: 20 * time.Second, PatientGiveUpAwake: 45 * time.Second,
	GiveUpAgreed: 400 * time.Millisecond,
}

// How long things are remembered, and how many.
const (
	freshFor    = 500 * time.Millisecond // a stated queue says more than the usual one
	loadMemory  = 3 * time.Second        // the queues of all hosts together
	lineMemory  = time.Minute            // one line's queue, speed and lateness
	spareMemory = 10 * time.Minute       // which places in a plan have spare copies
	lackMemory  = 8 * time.Second        // that a host lacks an upload: popular ones gain spare copies
	crowdMemory = 10 * time.Second

	peersKept, uploadsKept, straysKept = 1024, 256, 1024
)

const (
	// lostPacket is how long a silence one lost packet explains, beyond half a round trip.
	lostPacket = 100 * time.Millisecond
	// longQueue is more than a usual line ever has. Ordering more behind it would only lengthen it.
	longQueue = 3 * time.Second
	// judgeAfter is how long bytes must have been arriving before their pace means anything.
	judgeAfter = 150 * time.Millisecond
	// lateBytes is added to a pull's size to share out its lateness, as part of that does not depend on size.
	lateBytes = 128 << 10
	// Each letdown doubles what a read holds against a source. A second decline is one, and a lost race or a
	// refusal heavyLetdown.
	heavyLetdown = 3
)

// The chance that a source has a block decides whether it is pulled from unasked, or asked at all.
const likely, unlikely = 0.7, 0.1

// A search of every host asks firstWave at once, then twice as many, up to maxWave.
const firstWave, maxWave = 6, 96

// A gateway may put recallBurst questions to unlikely hosts, which is over two for each in the largest cooperative. It
// earns recallRate more a second.
const recallBurst, recallRate = 2048, 4
