package audit

import (
	"fmt"
	"slices"
	"strings"

	"keyroute.example/keyroute/lab/workload"
)

// nightDraws is how many sets of sleepers each figure is the mean of. A run has only one, which decides by
// luck whether a large object is readable.
const nightDraws = 400

// mostRows is eight rows for 16 slices, each as long as the longest slice of the shortest stripe.
const mostRows = 0.62

var sleepingShares = []float64{0.1, 0.3, 0.5}

// Night says how much of a data set could not be read with a share of the laptops asleep at random.
type Night struct {
	Dataset      string  `json:"dataset"`
	Asleep       float64 `json:"asleep"`
	Objects      float64 `json:"objects_unreadable"`
	Bytes        float64 `json:"bytes_unreadable"`
	WholeBuckets float64 `json:"buckets_whole"`
}

// Nights is a row for each data set and share asleep.
type Nights []Night

func (nights Nights) String() string {
	var text []string
	for rows := range slices.Chunk(nights, len(sleepingShares)) {
		var shares []string
		for _, n := range rows {
			shares = append(shares, fmt.Sprintf("%.3g", 100*n.Objects))
		}
		text = append(text, rows[0].Dataset+" "+strings.Join(shares, "/")+"%")
	}
	return strings.Join(text, ", ")
}

// storedObject is the blocks of an object.
type storedObject struct {
	bucket int
	blocks []Copy
}

// UnreadableShares works the nights out from where the evidence found the blocks, with spare copies and parity.
func UnreadableShares(p *workload.Plan, e Evidence) (nights Nights) {
	found := findSources(p, e)
	datasets := make([][]storedObject, len(p.Workload.Datasets))
	for key, object := range e.Objects {
		o := storedObject{bucket: p.Keys[key].Bucket}
		for _, b := range object.Blocks {
			if len(found.copies[b.ID]) > 0 { // a block with none is a violation, not a matter of sleep
				o.blocks = append(o.blocks, b)
			}
		}
		if dataset := p.Buckets[o.bucket].Dataset; len(o.blocks) > 0 {
			datasets[dataset] = append(datasets[dataset], o)
		}
	}
	for i, objects := range datasets {
		for _, share := range sleepingShares {
			if len(objects) > 0 {
				night := drawNights(p, found, objects, share)
				night.Dataset = p.Workload.Datasets[i].Name
				nights = append(nights, night)
			}
		}
	}
	return nights
}

func drawNights(p *workload.Plan, found sources, objects []storedObject, share float64) Night {
	r := p.Rand("nights", share)
	var lostObjects, lostBytes, allBytes, wholeBuckets, allBuckets int64
	for range nightDraws {
		awake := make([]bool, len(p.Devices))
		for _, i := range r.Perm(len(p.Laptops))[int(share*float64(len(p.Laptops))+0.5):] {
			awake[p.Laptops[i]] = true
		}
		broken := map[int]bool{}
		for _, o := range objects {
			lost := false
			for _, b := range o.blocks {
				allBytes += b.Size
				if !found.readable(b.ID, func(device int) bool { return awake[device] }) {
					lost, lostBytes = true, lostBytes+b.Size
				}
			}
			if broken[o.bucket] = broken[o.bucket] || lost; lost {
				lostObjects++
			}
		}
		for _, lost := range broken {
			if allBuckets++; !lost {
				wholeBuckets++
			}
		}
	}
	return Night{
		Asleep: share, Objects: float64(lostObjects) / float64(nightDraws*len(objects)),
		Bytes: float64(lostBytes) / float64(allBytes), WholeBuckets: float64(wholeBuckets) / float64(allBuckets),
	}
}

// SpareShare is the bytes that laptops hold of e's objects beyond three copies, for each byte of those objects.
func SpareShare(p *workload.Plan, e Evidence) float64 {
	copies := place(p, e)
	var extra, live int64
	for _, object := range e.Objects {
		for _, b := range object.Blocks {
			live += b.Size
			extra += b.Size * int64(max(len(copies[b.ID])-lentCopies(p, copies[b.ID])-wantedHomes, 0))
		}
	}
	for _, host := range e.Hosts {
		for _, c := range host.Copies {
			if c.Parity && len(c.Stripe) == 0 { // it is no row
				extra += c.Size
			}
		}
	}
	return float64(extra) / float64(max(live, 1))
}

// RowShares is the bytes of the rows of e's objects: for each byte of those objects, and for each byte that they cover.
// The rows of a deleted object stay until it is collected, as its copies do.
func RowShares(e Evidence) (ofLive, ofCovered float64) {
	sizes, covered := map[string]int64{}, map[string]bool{}
	var rows, live, coveredBytes int64
	for _, object := range e.Objects {
		for _, b := range object.Blocks {
			sizes[b.ID], live = b.Size, live+b.Size
		}
	}
	for _, host := range e.Hosts {
		for _, c := range host.Copies {
			if slices.ContainsFunc(c.Stripe, func(id string) bool { return sizes[id] > 0 }) {
				rows += c.Size
			}
			for _, id := range c.Stripe {
				covered[id] = true
			}
		}
	}
	for id := range covered {
		coveredBytes += sizes[id]
	}
	return float64(rows) / float64(max(live, 1)), float64(rows) / float64(max(coveredBytes, 1))
}

func (j *judge) checkSpares() {
	limits := j.Plan.Workload.Limits
	j.Spare = max(SpareShare(j.Plan, j.Before), SpareShare(j.Plan, j.After))
	if j.Spare > limits.SpareShare() && !limits.EmptyDisks {
		j.violate(SpareLimit, "hosts held %.3f bytes beyond three copies for each live byte; the limit is %g", j.Spare, limits.SpareShare())
	}
	for _, e := range []Evidence{j.Before, j.After} {
		ofLive, ofCovered := RowShares(e)
		if j.Rows = max(j.Rows, ofLive); ofCovered > mostRows && !limits.EmptyDisks {
			j.violate(SpareLimit, "hosts held %.3f bytes of rows for each byte that they cover; the limit is %g", ofCovered, mostRows)
		}
	}
	j.Lent = max(LentShare(j.Plan, j.Before), LentShare(j.Plan, j.After))
	j.checkLenders()
	j.Nights = UnreadableShares(j.Plan, j.Before)
}

// checkRoom holds the laptops that never sleep to their scaled room. With real disks and a small data set, a design
// could put every copy on them. They are judged together, as a few large objects can fill any one.
func (j *judge) checkRoom() {
	var held, room float64
	for _, laptop := range j.Plan.Tireless() {
		room += j.Plan.Room(laptop)
		for _, c := range j.After.Hosts[laptop].Copies {
			if !c.Spare && !c.Parity { // those give way
				held += float64(c.Size)
			}
		}
	}
	j.TirelessRoom = held / max(room, 1)
	if j.Room && j.TirelessRoom > 1 {
		j.violate(RoomLimit, "the laptops that never sleep hold %.0f MB of required copies, and have room for %.0f", held/1e6, room/1e6)
	}
}
