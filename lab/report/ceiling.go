package report

import (
	"time"

	"keyroute.example/keyroute/lab/workload"
)

// ceiling is the most that could have been on time with the copies where they were. It excuses only reads that
// missed while all copies of a block slept, from the request to its deadline.
//
// The copies of an object that the run wrote are known only from the audit at its end. That sees the last version,
// so only reads after the last write can be excused.
func ceiling(in Input, measured []request) float64 {
	lastWrite := map[int]time.Duration{}
	for i := range in.Records {
		if r := &in.Records[i]; r.Op.Writes() && r.Version != in.Plan.PreloadID(r.Key) {
			if last, written := lastWrite[r.Key]; !written || r.Done > last {
				lastWrite[r.Key] = r.Done
			}
		}
	}
	impossible := 0
	for _, q := range measured {
		if reads := q.Op == workload.Get || q.Op == workload.Range; !reads || q.miss == "" {
			continue
		}
		holders := in.Holders
		if last, written := lastWrite[q.Key]; written {
			if q.At < last {
				continue
			}
			holders = in.FinalHolders
		}
		if holders.Away(q.Key, q.Offset, q.Bytes, q.At, q.At+q.limit) {
			impossible++
		}
	}
	return 1 - ratio(float64(impossible), float64(len(measured)))
}
