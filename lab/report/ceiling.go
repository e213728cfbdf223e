package report

import "keyroute.example/keyroute/lab/workload"

// ceiling is the most that could have been on time with the copies where they were. It excuses only reads that
// missed, of preloaded objects that no request writes, while all copies of a block slept from the request to its deadline.
func ceiling(in Input, measured []request) float64 {
	written := map[int]bool{}
	for i := range in.Records {
		if r := &in.Records[i]; r.Op.Writes() && r.Version != in.Plan.PreloadID(r.Key) {
			written[r.Key] = true
		}
	}
	impossible := 0
	for _, q := range measured {
		reads := q.Op == workload.Get || q.Op == workload.Range
		if reads && q.miss != "" && !written[q.Key] && in.Holders.Away(q.Key, q.Offset, q.Bytes, q.At, q.At+q.limit) {
			impossible++
		}
	}
	return 1 - ratio(float64(impossible), float64(len(measured)))
}
