// Package load plays a plan's requests against S3 gateways, checks the bytes of every reply and records
// what happened. It knows nothing of the system behind the gateways.
package load

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"keyroute.example/keyroute/lab/workload"
)

// Config describes one shard's generator.
type Config struct {
	Plan                 *workload.Plan
	Shard                int
	Gateways             map[int]Dial // by device: this shard's gateways, the only ones it sends from
	AccessKey, SecretKey string
	Region               string // default us-east-1
	// Members says that each gateway is a different member, so that only its owner can read a private bucket back.
	Members bool
	// Publish, if set, is told of each acknowledged write to a shared bucket, for the other shards' Learn.
	// It must not block.
	Publish func(Ack)
	// Parallel bounds the requests in flight during preload and read-back. The default is two for each
	// gateway, from 8 to 128.
	Parallel int
}

// Progress counts the requests of the phase that is running.
type Progress struct{ Total, Sent, Answered, Failed int64 }

// Generator makes one shard's requests.
type Generator struct {
	config   Config
	plan     *workload.Plan
	content  Content
	clients  map[int]*client
	gateways []int
	keys     *keyspace

	total, sent, answered, failed atomic.Int64
}

// New makes a generator. It connects to nothing yet.
func New(config Config) *Generator {
	g := &Generator{
		config: config, plan: config.Plan, content: NewContent(config.Plan),
		clients: map[int]*client{}, gateways: slices.Sorted(maps.Keys(config.Gateways)),
	}
	g.config.Parallel = cmp.Or(config.Parallel, min(max(2*len(g.gateways), 8), 128))
	for device, dial := range config.Gateways {
		g.clients[device] = &client{
			dial: dial, signer: v4.NewSigner(), region: cmp.Or(config.Region, "us-east-1"), skew: g.plan.Devices[device].Skew,
			credentials: aws.Credentials{AccessKeyID: config.AccessKey, SecretAccessKey: config.SecretKey},
		}
	}
	g.keys = newKeyspace(g.plan, g.local)
	return g
}

// Close closes the idle connections.
func (g *Generator) Close() {
	for _, c := range g.clients {
		c.close()
	}
}

// Learn takes what another shard published.
func (g *Generator) Learn(ack Ack) {
	if ack.Key >= 0 && ack.Key < len(g.plan.Keys) {
		g.keys.learn(ack)
	}
}

// Progress may be called at any time.
func (g *Generator) Progress() Progress {
	return Progress{g.total.Load(), g.sent.Load(), g.answered.Load(), g.failed.Load()}
}

func (g *Generator) begin(total int) {
	g.total.Store(int64(total))
	g.sent.Store(0)
	g.answered.Store(0)
	g.failed.Store(0)
}

func (g *Generator) count(r *Record) {
	if r.Outcome == Answered {
		g.answered.Add(1)
	} else {
		g.failed.Add(1)
	}
}

func (g *Generator) local(gateway int) bool { return g.clients[gateway] != nil }

func (g *Generator) send(ctx context.Context, r *Record, stream workload.Stream, start time.Time) {
	r.Shard = g.config.Shard
	call{r, g.plan, g.content, g.clients[r.Gateway], stream, start}.run(ctx)
}

// Run plays this shard's jobs, and offers its requests, each once and when it is due, whatever became of the earlier ones.
// start is the start of measurement, so the warm-up comes before it. Run returns when every request has
// ended or the drain is over. If ctx ends first, it leaves out the requests that were not yet due.
func (g *Generator) Run(ctx context.Context, start time.Time) []Record {
	jobs := make(chan []Record)
	go func() { jobs <- g.runJobs(ctx, start) }()
	records := g.Watch(ctx, start, func(*Record) {})
	return append(records, <-jobs...)
}

// Watch is Run without the jobs, and also shows each request to ended as it ends, from many goroutines.
func (g *Generator) Watch(ctx context.Context, start time.Time, ended func(*Record)) []Record {
	p := g.plan
	start = monotonic(start)
	ctx, cancel := g.untilDrained(ctx, start)
	defer cancel()
	var mine []int
	for i, q := range p.Requests {
		if g.local(q.Gateway) {
			mine = append(mine, i)
		}
	}
	g.begin(len(mine))
	records := make([]Record, len(mine))
	var flying sync.WaitGroup
	defer flying.Wait()
	for n, i := range mine {
		q, r := p.Requests[i], &records[n]
		if !sleep(ctx, time.Until(start.Add(q.At))) {
			return records[:n]
		}
		bucket := workload.None
		if q.Burst != i {
			bucket = records[n-1].Bucket
		}
		*r = g.bind(i, bucket)
		if p.Napping(r.Gateway, q.At, q.At) {
			r.Outcome, r.Sent = Skipped, q.At
			continue
		}
		g.sent.Add(1)
		flying.Go(func() {
			g.send(ctx, r, p.Workload.Streams[q.Stream], start)
			g.count(r)
			ended(r)
			if r.Outcome == Answered && r.Op.Writes() {
				g.announce(r)
			}
		})
	}
	return records
}

func (g *Generator) untilDrained(ctx context.Context, start time.Time) (context.Context, context.CancelFunc) {
	times := g.plan.Workload.Time
	return context.WithDeadline(ctx, start.Add((times.Duration + times.Drain).Duration()))
}

func (g *Generator) announce(r *Record) {
	ack := Ack{r.Key, r.Version}
	g.keys.learn(ack)
	if g.config.Publish != nil && g.plan.Buckets[r.Bucket].Owner == workload.None {
		g.config.Publish(ack)
	}
}

// bind makes the choices that the plan left until the request is due.
func (g *Generator) bind(i, burstBucket int) Record {
	p := g.plan
	q := p.Requests[i]
	stream := &p.Workload.Streams[q.Stream]
	r := Record{Request: i, Op: stream.Op, At: q.At, Gateway: q.Gateway, Bucket: q.Bucket, Key: workload.None}
	if r.Op == workload.List {
		return r
	}
	var size int64
	r.Key, size = g.keys.bind(q, burstBucket)
	r.Bucket = p.Keys[r.Key].Bucket
	if owner := p.Buckets[r.Bucket].Owner; owner != workload.None {
		r.Gateway = owner
	}
	switch {
	case r.Op.Stores():
		r.Version, r.Size, r.Bytes = p.RequestID(i), q.Size, q.Size
	case r.Op == workload.Get:
		r.Bytes = size
	case r.Op == workload.Range:
		r.Offset = p.Offset(q, r.Gateway, size)
		r.Bytes = min(stream.RangeBytes, size-r.Offset)
	}
	return r
}

// monotonic gives t a monotonic reading, so that a step of the wall clock cannot reorder a history.
func monotonic(t time.Time) time.Time {
	now := time.Now()
	return now.Add(t.Sub(now))
}

// sleep reports whether d passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	if d <= 0 {
		return true
	}
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
