package audit

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"keyroute.example/keyroute/lab/history"
	"keyroute.example/keyroute/lab/load"
	"keyroute.example/keyroute/lab/workload"
)

// Kinds of violation. An object that reads back as an older version is history.LostWrite.
const (
	Unreadable     = "unreadable"
	SingleHome     = "single_home"
	Disagreement   = "replicas_disagree"
	Plaintext      = "plaintext"
	CacheLimit     = "cache_limit"
	SpareLimit     = "spare_limit"
	RoomLimit      = "room_limit"
	RepairLate     = "repair_late"
	NeedlessRepair = "needless_repair"
)

const (
	wantedHomes = 3
	// Hosts stamp copies by the wall clock, while the generator times replies by the monotonic one.
	clockSlack = 2 * time.Millisecond
	// The lab takes up to this long to destroy a home once that is due.
	darkSlack = 5 * time.Second
	// So much of an object may live in its index record, in no block.
	maxInline = 64 << 10
)

// Input is the merged evidence of a run.
type Input struct {
	Plan        *workload.Plan
	Start       time.Time     // of measurement
	Records     []load.Record // of all phases
	Before      Evidence      // after the preload had three copies
	Dark        Evidence      // of each lost laptop, just before it went
	During      Evidence      // copies that were made under load, some of which have since been handed on
	After       Evidence      // after the read-back
	PeakCache   map[int]int64 // by device, in bytes
	Uncertainty time.Duration // between shards' clocks
	Room        bool          // laptops have only the room that the plan scales down for them
}

// Result is the verdict and the figures behind it.
type Result struct {
	Violations []history.Violation `json:"-"` // the report lists these with the others
	Gaps       []string            `json:"-"` // what could not be audited

	ReadBack      int         `json:"keys_read_back"`
	Objects       int         `json:"objects_located"`
	BlocksByHomes map[int]int `json:"blocks_by_homes"`
	WritesTimed   int         `json:"writes_timed"`
	ThirdCopyP50  float64     `json:"third_copy_p50_s"` // after the acknowledgement, of those that have one
	ThirdCopyP99  float64     `json:"third_copy_p99_s"`
	NoThirdCopy   int         `json:"writes_without_third_copy"`
	DarkBlocks    int         `json:"dark_blocks"`
	WaitingBlocks int         `json:"waiting_blocks,omitempty"` // of those, with two copies and rows or a spare copy
	RepairedAt    float64     `json:"last_repair_at_s"`
	Partitions    int         `json:"partitions_compared"`
	Lent          float64     `json:"lent_share,omitempty"` // bytes on members' devices for each live one
	PeakCacheMB   float64     `json:"peak_cache_mb"`
	Spare         float64     `json:"spare"`         // bytes beyond three copies for each live byte
	Rows          float64     `json:"rows"`          // the same, of rows
	TirelessRoom  float64     `json:"tireless_room"` // how much of their scaled room the laptops that never sleep have filled
	LateSpares    int         `json:"late_spares"`   // made of preloaded blocks during the run
	Nights        Nights      `json:"nights"`        // of the preloaded data
}

func (r *Result) String() string {
	text := fmt.Sprintf("%d keys read back; blocks by homes %s; third copy p99 %.2f s after the acknowledgement (%d of %d writes have none); %d partitions compared; peak cache %.1f MB",
		r.ReadBack, fmt.Sprint(r.BlocksByHomes)[len("map"):], r.ThirdCopyP99, r.NoThirdCopy, r.WritesTimed, r.Partitions, r.PeakCacheMB)
	text += fmt.Sprintf("; %.2f spare bytes and %.2f of rows for each live one; unreadable with 10/30/50%% asleep: %v", r.Spare, r.Rows, r.Nights)
	if r.Lent > 0 {
		text += fmt.Sprintf("; %.2f lent bytes for each live one", r.Lent)
	}
	if r.DarkBlocks > 0 {
		text += fmt.Sprintf("; %d blocks were in a dark home, the last repaired at %.0f s", r.DarkBlocks, r.RepairedAt)
	}
	if r.WaitingBlocks > 0 {
		text += fmt.Sprintf(", and %d wait with two copies and rows or a spare copy", r.WaitingBlocks)
	}
	return text
}

func (r *Result) violate(kind, format string, args ...any) {
	r.Violations = append(r.Violations, history.Violation{Kind: kind, Detail: fmt.Sprintf(format, args...)})
}

type judge struct {
	Input
	*Result
	before, dark, during, after, handedOff placement
	darkAt                                 map[int]time.Time // by device
	joinedAt                               map[int]time.Time // by home: when a laptop first joins it
	thirdCopy                              []float64
	waiting                                map[string]int
}

// Judge decides which promises the evidence shows broken.
func Judge(in Input) Result {
	p := in.Plan
	j := judge{
		Input: in, Result: &Result{BlocksByHomes: map[int]int{}},
		before: place(p, in.Before), dark: place(p, in.Dark), during: place(p, in.During), after: place(p, in.After), darkAt: map[int]time.Time{},
		handedOff: placeHandedOff(p, in.Dark, in.During, in.After), joinedAt: map[int]time.Time{},
	}
	j.waiting = waiting(p, in.After)
	j.WaitingBlocks = len(j.waiting)
	for device, at := range p.Losses() {
		j.darkAt[device] = in.Start.Add(at)
	}
	for home, at := range p.Joins() {
		j.joinedAt[home] = in.Start.Add(at)
	}
	j.checkObjects()
	j.checkPreloaded()
	j.checkHosts()
	j.checkSpares()
	j.checkRoom()
	j.compareSeats(p, in.After)
	if n := len(j.thirdCopy); n > 0 {
		slices.Sort(j.thirdCopy)
		j.ThirdCopyP50, j.ThirdCopyP99 = j.thirdCopy[(n-1)/2], j.thirdCopy[int(math.Ceil(0.99*float64(n)))-1]
	}
	return *j.Result
}

// keyRecords is what the records say of one key.
type keyRecords struct {
	readBack     *load.Record
	acknowledged bool // some put was
	doubtful     bool // an unacknowledged write may have surfaced between the read-back and the locate
}

func (j *judge) checkObjects() {
	keys := make([]keyRecords, len(j.Plan.Keys))
	writes := map[workload.WriteID]*load.Record{}
	for i := range j.Records {
		switch r := &j.Records[i]; {
		case r.Phase == load.ReadBack:
			keys[r.Key].readBack = r
		case r.Op.Writes() && r.Outcome != load.Answered:
			keys[r.Key].doubtful = true
		case r.Op.Stores():
			keys[r.Key].acknowledged, writes[r.Version] = true, r
		}
	}
	var missed []int
	for key, k := range keys {
		object, located := j.After.Objects[key]
		switch r := k.readBack; {
		case r == nil:
			if k.acknowledged {
				missed = append(missed, key)
			}
			continue
		case r.Outcome == load.Wrong: // package history reports it
		case r.Outcome != load.Answered:
			j.violate(Unreadable, "%s cannot be read after the run: %s", j.Plan.Path(key), r.Failure())
		case r.Version == 0:
		case located && object.Error == "" && object.Size == r.Size && covered(object):
			j.checkObject(key, object, writes[r.Version], k.doubtful)
		case !k.doubtful:
			missed = append(missed, key)
		}
		j.ReadBack++
	}
	if len(missed) > 0 {
		j.Gaps = append(j.Gaps, fmt.Sprintf("the audit did not read back or locate %d objects, such as %s %s",
			len(missed), j.Plan.Path(missed[0]), j.After.Objects[missed[0]].Error))
	}
}

func covered(object Object) bool {
	rest := object.Size
	for _, b := range object.Blocks {
		rest -= b.Size
	}
	return rest <= maxInline
}

// checkObject judges the copies of a key's current version. write is nil if it was never acknowledged.
func (j *judge) checkObject(key int, object Object, write *load.Record, doubtful bool) {
	j.Objects++
	found := map[string]string{} // one violation of a kind is enough for an object
	for _, b := range object.Blocks {
		copies := j.after[b.ID]
		homes := arrivals(copies)
		j.BlocksByHomes[len(homes)]++
		if i := slices.IndexFunc(copies, func(c placed) bool { return c.Sum != copies[0].Sum || c.Size != b.Size }); i >= 0 {
			found[Disagreement] = fmt.Sprintf("the copies of block %s differ; compare %s and %s", b.ID, j.name(copies[0].device), j.name(copies[i].device))
		}
		if len(j.dark[b.ID]) > 0 {
			j.DarkBlocks++
			repaired := math.Inf(1)
			if len(homes) >= wantedHomes {
				repaired = homes[wantedHomes-1].Sub(j.Start).Seconds()
				j.RepairedAt = max(j.RepairedAt, repaired)
			}
			if limit := float64(j.Plan.Workload.Limits.RepairBy); limit > 0 && repaired > limit && j.waiting[b.ID] == 0 {
				found[RepairLate] = fmt.Sprintf("block %s, which a dark home held, was not in three homes by %g s", b.ID, limit)
			}
		}
	}
	if write != nil {
		if problem := j.checkAcknowledgement(object, write, doubtful); problem != "" {
			found[SingleHome] = problem
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(found)) {
		j.violate(kind, "%s: %s", j.Plan.Path(key), found[kind])
	}
}

// checkAcknowledgement times the second and third home of each block against the reply to its write.
func (j *judge) checkAcknowledgement(object Object, write *load.Record, doubtful bool) (problem string) {
	timed := write.Phase != load.Preloaded
	acknowledged := j.Start.Add(write.Done)
	needed := 2 - j.unseenHomes(write)
	if doubtful && slices.ContainsFunc(object.Blocks, func(b Copy) bool { homes := j.everIn(b); return len(homes) > 0 && homes[0].After(acknowledged) }) {
		timed = false // these may be the blocks of the later, unacknowledged write
	}
	third, complete := 0.0, true
	for _, b := range object.Blocks {
		// A stand-in may have signed for the block, and have handed it on since.
		homes, first := j.everIn(b), arrivals(slices.Concat(j.after[b.ID], j.dark[b.ID], j.handedOff[b.ID]))
		switch {
		case len(homes) < needed:
			problem = fmt.Sprintf("block %s is in %d homes", b.ID, len(homes))
		case timed && needed > 0 && first[needed-1].Sub(acknowledged) > j.Uncertainty+clockSlack:
			problem = fmt.Sprintf("block %s reached a second home %.3f s after the acknowledgement at %.3f s",
				b.ID, first[needed-1].Sub(acknowledged).Seconds(), write.Done.Seconds())
		}
		if complete = complete && len(homes) >= wantedHomes; complete {
			homes = arrivals(slices.Concat(j.after[b.ID], j.dark[b.ID], j.during[b.ID], j.handedOff[b.ID]))
			third = max(third, homes[wantedHomes-1].Sub(acknowledged).Seconds())
		}
	}
	if timed && len(object.Blocks) > 0 {
		j.WritesTimed++
		if complete {
			j.thirdCopy = append(j.thirdCopy, third)
		} else {
			j.NoThirdCopy++
		}
	}
	return problem
}

// everIn is the arrivals of a block, dark homes included.
func (j *judge) everIn(b Copy) []time.Time {
	return arrivals(slices.Concat(j.after[b.ID], j.dark[b.ID]))
}

// unseenHomes counts the homes whose lost laptops may have taken a copy of a write after their last block list.
func (j *judge) unseenHomes(write *load.Record) int {
	preloaded := write.Phase == load.Preloaded
	unseen := func(device int) bool {
		host, listed := j.Dark.Hosts[device]
		return j.Plan.Devices[device].Role == workload.Laptop &&
			(!listed || !preloaded && j.Start.Add(write.Done+j.Uncertainty).After(host.Taken))
	}
	homes := map[int]bool{}
	for device, at := range j.darkAt {
		if (preloaded || j.Start.Add(write.Sent).Before(at.Add(darkSlack))) && unseen(device) {
			homes[j.Plan.Devices[device].Home] = true
		}
	}
	return len(homes)
}

// checkPreloaded looks for copies of preloaded blocks that no loss explains, and no laptop that joined.
func (j *judge) checkPreloaded() {
	lost := func(c placed) bool { _, dark := j.darkAt[c.device]; return dark }
	for _, key := range slices.Sorted(maps.Keys(j.Before.Objects)) {
		for _, b := range j.Before.Objects[key].Blocks {
			had := j.before[b.ID]
			if len(arrivals(slices.DeleteFunc(slices.Clone(had), lost))) < wantedHomes {
				continue
			}
			added, dropped := without(j.after[b.ID], had), without(had, j.after[b.ID])
			added = j.unexplained(added, had)
			// A block may gain spares as the store grows. One that loses a spare and gains another has moved it.
			moved := slices.ContainsFunc(dropped, func(c placed) bool { return c.Spare && !lost(c) })
			j.LateSpares += len(added)
			if i := slices.IndexFunc(added, func(c placed) bool { return !c.Spare || moved }); i >= 0 {
				c := added[i]
				j.violate(NeedlessRepair, "%s: %s took a new copy of block %s at %.1f s, though no holder was lost (a spare: %t; copies dropped: %d)",
					j.Plan.Path(key), j.name(c.device), b.ID, c.Stored.Sub(j.Start).Seconds(), c.Spare, len(dropped))
				break
			}
		}
	}
}

// unexplained leaves out of a block's new copies those that a laptop's joining explains, or a full laptop's finding room.
// Neither excuses a copy on a stand-in, which is where one that was made for a sleeper would be.
func (j *judge) unexplained(added, had []placed) []placed {
	owed := 0 // copies that stand-ins held at the start, for laptops that were full
	for _, c := range had {
		if j.Room && c.StandIn {
			owed++
		}
	}
	grown := map[int]bool{}
	return slices.DeleteFunc(added, func(c placed) bool {
		at, joined := j.joinedAt[c.home]
		switch {
		case c.StandIn:
			return false
		case joined && c.Stored.After(at.Add(-j.Uncertainty)) && !grown[c.home]:
			grown[c.home] = true // a home that gains a laptop takes one copy of some blocks
			return true
		case !c.Spare && owed > 0:
			owed--
			return true
		}
		return false
	})
}

func (j *judge) checkHosts() {
	var absent []string
	for device, d := range j.Plan.Devices {
		host, audited := j.After.Hosts[device]
		if _, dark := j.darkAt[device]; d.Role == workload.Laptop && !audited && !dark {
			absent = append(absent, d.Name)
		}
		for _, leak := range slices.Concat(host.Leaks, j.Dark.Hosts[device].Leaks) {
			j.violate(Plaintext, "%s: %s", d.Name, leak)
		}
		cached := float64(j.PeakCache[device]) / 1e6
		j.PeakCacheMB = max(j.PeakCacheMB, cached)
		if limit := j.Plan.Workload.Limits.CacheMB; cached > limit {
			j.violate(CacheLimit, "%s cached %.3f MB; the limit is %g", d.Name, cached, limit)
		}
	}
	if len(absent) > 0 {
		j.Gaps = append(j.Gaps, fmt.Sprintf("the audit has nothing from %d laptops, such as %s", len(absent), absent[0]))
	}
}

func (j *judge) name(device int) string { return j.Plan.Devices[device].Name }
