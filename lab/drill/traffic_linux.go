package drill

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"keyroute.example/keyroute/lab/run"
	"keyroute.example/keyroute/lab/workload"
)

// requestsPerLaptop is the evening peak's rate, a second.
const requestsPerLaptop = 1500.0 / 600

// traffic is members' requests, none of which repeats another, so that no cache helps.
type traffic struct {
	*drill
	gateways []*run.Node
	objects  []stored

	mu     sync.Mutex
	took   map[string][]time.Duration
	failed map[string]int
}

type stored struct {
	bucket *string
	types.Object
}

func (d *drill) newTraffic() *traffic {
	t := &traffic{drill: d, took: map[string][]time.Duration{}, failed: map[string]int{}}
	t.gateways = slices.DeleteFunc(slices.Clone(d.Nodes), func(n *run.Node) bool { return n.Role != workload.Gateway })
	for _, b := range d.Plan.Buckets {
		d.eachObject(b, func(_ *s3.Client, bucket *string, o types.Object) error {
			t.objects = append(t.objects, stored{bucket, o})
			return nil
		})
	}
	// A gateway that has listed a bucket goes on following it.
	for _, n := range t.gateways {
		n.Stop()
		d.check(n.Start())
	}
	d.Plan.Rand("traffic").Shuffle(len(t.objects), func(i, j int) { t.objects[i], t.objects[j] = t.objects[j], t.objects[i] })
	return t
}

// begin sends requests until stop is called. Of twenty, ten are GETs, nine HEADs and one a PUT.
func (t *traffic) begin() (stop func()) {
	ctx, cancel := context.WithCancel(t.ctx)
	var requests sync.WaitGroup
	requests.Go(func() {
		ticks := time.Tick(time.Duration(float64(time.Second) / requestsPerLaptop / float64(len(t.laptops))))
		for i := 0; ctx.Err() == nil; i++ {
			client, o := t.client(t.gateways[i/3%len(t.gateways)]), t.objects[i/2%len(t.objects)]
			name, do := "HEAD", t.headAbsent
			if i%2 == 0 {
				name, do = "GET", t.getStored
			} else if i%20 == 1 {
				name, do = "PUT", t.putNew
			}
			requests.Go(func() { t.time(name, func() error { return do(ctx, client, o) }) })
			<-ticks
		}
	})
	return func() { cancel(); requests.Wait() }
}

// time makes one request, for the next report.
func (t *traffic) time(name string, request func() error) {
	start := time.Now()
	err := request()
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.took[name] = append(t.took[name], time.Since(start)); err != nil {
		t.failed[name]++
	}
}

func (t *traffic) getStored(ctx context.Context, client *s3.Client, o stored) error {
	whole, err := fetch(ctx, client, o.bucket, o.Object)
	if err == nil && !whole {
		t.abort(fmt.Errorf("wrong bytes for %s", *o.Key))
	}
	return err
}

// fetch reads an object, and reports whether it matches its ETag.
func fetch(ctx context.Context, client *s3.Client, bucket *string, o types.Object) (bool, error) {
	reply, err := client.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: o.Key})
	if err != nil {
		return false, err
	}
	defer reply.Body.Close()
	sum := md5.New()
	_, err = io.Copy(sum, reply.Body)
	return fmt.Sprintf(`"%x"`, sum.Sum(nil)) == *o.ETag, err
}

// headAbsent reads a page of the index at random, as a request for any of the planted objects would.
func (*traffic) headAbsent(ctx context.Context, client *s3.Client, o stored) error {
	_, err := client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: o.bucket, Key: new(rand.Text())})
	if _, absent := errors.AsType[*types.NotFound](err); absent {
		return nil
	}
	return errors.Join(errors.New("no 404"), err)
}

func (*traffic) putNew(ctx context.Context, client *s3.Client, o stored) error {
	_, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: o.bucket, Key: new(rand.Text()), Body: bytes.NewReader(make([]byte, *o.Size))})
	return err
}

// report describes the requests that have ended since the last.
func (t *traffic) report() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, name := range []string{"HEAD", "GET", "PUT"} {
		if took := slices.Sorted(slices.Values(t.took[name])); len(took) > 0 {
			at := func(percent int) time.Duration { return took[len(took)*percent/100].Round(time.Millisecond) }
			t.say("  %4d %-4s p50 %v, p90 %v, p99 %v; %d failed", len(took), name, at(50), at(90), at(99), t.failed[name])
		}
	}
	clear(t.took)
	clear(t.failed)
}
