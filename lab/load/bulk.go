package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/lab/workload"
)

// Preloading and reading back are not scored, so their requests may be retried.
const (
	attempts     = 8
	firstBackoff = 250 * time.Millisecond // doubling, so about half a minute in all
	// An attempt gets a minute, and the time to move its bytes at a megabyte a second.
	attemptBase = time.Minute
	attemptRate = 1e6
	// Read-back stops once this many objects have proved unreadable: the run has failed either way.
	maxUnreadable = 100
	// Larger objects are preloaded in parts, as S3 demands.
	maxPut, preloadPart = 5 << 30, 128 << 20
)

// persist calls try until it reports that it is done, or the attempts or ctx run out.
func persist(ctx context.Context, bytes int64, try func(ctx context.Context, attempt int) (done bool)) {
	limit := attemptBase + workload.Seconds(float64(bytes)/attemptRate).Duration()
	for attempt := range attempts {
		one, cancel := context.WithTimeout(ctx, limit)
		done := try(one, attempt)
		cancel()
		if done || attempt == attempts-1 || !sleep(ctx, firstBackoff<<attempt) {
			return
		}
	}
}

// CreateBuckets creates this shard's share of the buckets. Every shard must finish it before any preloads.
func (g *Generator) CreateBuckets(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(g.config.Parallel)
	for _, b := range g.plan.Buckets {
		if !g.local(b.Creator) {
			continue
		}
		group.Go(func() (err error) {
			persist(ctx, 0, func(ctx context.Context, _ int) bool {
				err = g.clients[b.Creator].do(ctx, request{method: http.MethodPut, target: b.Name}, func(reply *http.Response) error { return readXML(reply, nil) })
				if refusal, ok := errors.AsType[*s3Error](err); ok && refusal.Code == "BucketAlreadyOwnedByYou" {
					err = nil
				}
				return err == nil
			})
			if err != nil {
				return fmt.Errorf("create bucket %s through %s: %w", b.Name, g.plan.Devices[b.Creator].Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// Preload stores this shard's share of the data sets, and fails if it cannot store one object.
func (g *Generator) Preload(ctx context.Context) ([]Record, error) {
	p := g.plan
	var records []Record
	for key, object := range p.Objects {
		if g.local(object.Gateway) {
			r := Record{
				Phase: Preloaded, Request: workload.None, Op: workload.Put, Gateway: object.Gateway, Bucket: p.Keys[key].Bucket, Key: key,
				Version: p.PreloadID(key), Size: object.Size, Bytes: object.Size,
			}
			if object.Size > maxPut {
				r.Op = workload.Multipart
			}
			records = append(records, r)
		}
	}
	err := g.each(ctx, records, func(ctx context.Context, r *Record) error {
		blank := *r
		persist(ctx, r.Bytes, func(ctx context.Context, _ int) bool {
			*r = blank
			g.send(ctx, r, workload.Stream{PartBytes: preloadPart, PartsInFlight: 2}, time.Now())
			return r.Outcome == Answered || r.Outcome == Wrong
		})
		r.Sent, r.FirstByte, r.Done = 0, 0, 0
		if r.Outcome != Answered {
			return fmt.Errorf("preload %s (%d bytes) through %s: %s", p.Path(r.Key), r.Size, p.Devices[r.Gateway].Name, r.Failure())
		}
		return nil
	})
	return records, err
}

// ReadBack gets every key that this shard was the first in records to write, through other gateways
// than the writer where it has them. It returns the last attempt for each key.
func (g *Generator) ReadBack(ctx context.Context, start time.Time, records []Record) []Record {
	start = monotonic(start)
	var reads []Record
	seen := map[int]bool{}
	for _, r := range records {
		if r.Op.Writes() && r.Outcome != Skipped && !seen[r.Key] {
			seen[r.Key] = true
			if g.local(r.Gateway) {
				reads = append(reads, Record{
					Phase: ReadBack, Request: workload.None, Op: workload.Get, Gateway: r.Gateway, Bucket: r.Bucket, Key: r.Key,
					Bytes: r.Size, Message: "not tried, as the read-back was cut short",
				})
			}
		}
	}
	var unreadable atomic.Int64
	_ = g.each(ctx, reads, func(ctx context.Context, r *Record) error { // the records hold the failures
		blank := *r
		blank.Message = ""
		writer, _ := slices.BinarySearch(g.gateways, r.Gateway)
		persist(ctx, r.Bytes, func(ctx context.Context, attempt int) bool {
			*r = blank
			r.Gateway, r.At = g.gateways[(writer+1+attempt)%len(g.gateways)], time.Since(start)
			if owner := g.plan.Buckets[r.Bucket].Owner; g.config.Members && owner != workload.None {
				r.Gateway = owner
			}
			g.send(ctx, r, workload.Stream{}, start)
			return r.Outcome == Answered || r.Outcome == Wrong
		})
		if r.Outcome != Answered && unreadable.Add(1) >= maxUnreadable {
			return errors.New("too many objects are unreadable")
		}
		return nil
	})
	return reads
}

// each works through records in parallel until one fails. The largest go first, as they take longest.
func (g *Generator) each(parent context.Context, records []Record, work func(context.Context, *Record) error) error {
	slices.SortStableFunc(records, func(a, b Record) int { return cmp.Compare(b.Bytes, a.Bytes) })
	g.begin(len(records))
	group, ctx := errgroup.WithContext(parent)
	group.SetLimit(g.config.Parallel)
	for i := 0; i < len(records) && ctx.Err() == nil; i++ {
		group.Go(func() error {
			g.sent.Add(1)
			defer g.count(&records[i])
			return work(ctx, &records[i])
		})
	}
	return cmp.Or(group.Wait(), parent.Err())
}
