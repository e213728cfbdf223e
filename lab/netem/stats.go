package netem

import "time"

// Traffic counts a device's wire packets and their bytes, IP headers included.
type Traffic struct {
	UpBytes, UpPackets     int64 // carried by the home's uplink
	DownBytes, DownPackets int64 // delivered from outside the home
	LANBytes               int64 // sent inside the home
}

// Add adds o to t.
func (t *Traffic) Add(o Traffic) {
	t.UpBytes += o.UpBytes
	t.UpPackets += o.UpPackets
	t.DownBytes += o.DownBytes
	t.DownPackets += o.DownPackets
	t.LANBytes += o.LANBytes
}

type drop int

const (
	dropUnsupported drop = iota
	dropMTU
	dropSource
	dropLid
	dropNoRoute
	dropHairpin
	dropNAT
	dropUpQueue
	dropDownQueue
	dropLoss
	dropPartition
	dropStray
	dropKinds
)

var dropNames = [dropKinds]string{
	"unsupported", "mtu", "wrong_source", "lid", "no_route", "hairpin", "nat",
	"up_queue", "down_queue", "loss", "partition", "stray",
}

// Stats are totals since the start, for the homes on this machine.
type Stats struct {
	Devices map[ID]Traffic `json:"-"`
	Total   Traffic
	// Drops counts wire packets by reason. Only "stray" is the emulator's own failure.
	Drops map[string]int64
	// Late is how long after its due time each wire packet was delivered.
	Late Histogram
	// Queued is how long each wire packet waited in its uplink's queue.
	Queued Histogram
	// MostPorts is the most public ports that one home has held at once.
	MostPorts int
	// Reads and Writes count the system calls that moved packets.
	Reads, Writes int64
	// CPU is the time that the router threads have used.
	CPU time.Duration
}

// Home sums the traffic of one home's devices.
func (s Stats) Home(home int) (sum Traffic) {
	for id := (ID{Home: home}); ; id.Device++ {
		t, ok := s.Devices[id]
		if !ok {
			return sum
		}
		sum.Add(t)
	}
}

// Histogram counts durations in steps of 0.1 ms up to 20 ms, then of 2 ms up
// to 620 ms. The last bucket takes all that are longer.
type Histogram [fineBuckets + 300]int64

const (
	fineBuckets = 200
	fineStep    = 100 * time.Microsecond
	coarseStep  = 2 * time.Millisecond
)

func (h *Histogram) record(d time.Duration, n int) {
	i := max(d, 0) / fineStep
	if i >= fineBuckets {
		i = min(fineBuckets+(d-fineBuckets*fineStep)/coarseStep, time.Duration(len(h)-1))
	}
	h[i] += int64(n)
}

// Add adds o's counts, times sign, to h.
func (h *Histogram) Add(o *Histogram, sign int64) {
	for i, n := range o {
		h[i] += sign * n
	}
}

// Quantile returns the upper edge of the bucket that holds quantile q, or zero if h is empty.
func (h *Histogram) Quantile(q float64) time.Duration {
	var total, seen int64
	for _, n := range h {
		total += n
	}
	for i, n := range h {
		if seen += n; n > 0 && float64(seen) >= q*float64(total) {
			return time.Duration(min(i+1, fineBuckets))*fineStep + time.Duration(max(0, i+1-fineBuckets))*coarseStep
		}
	}
	return 0
}
