//go:build unix

package conditions

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"keyroute.example/keyroute/e2e/coop"
)

func TestMain(m *testing.M) { coop.Main(m) }

// The counter is an object with one word for each step. So its last version shows which requests took effect, and how often.
const counter, gateways = "counter", 8

// tally is what the clients were told.
type tally struct {
	mu                       sync.Mutex
	stored, refused, unknown []string // steps
	seen                     map[string]bool
}

func (y *tally) steps() int {
	y.mu.Lock()
	defer y.mu.Unlock()
	return len(y.stored)
}

// withRetries has the SDK repeat a request that gets no answer or 503, as it does by default.
func withRetries(o *s3.Options) {
	o.Retryer = retry.NewStandard(func(o *retry.StandardOptions) {
		o.MaxAttempts, o.MaxBackoff, o.RateLimiter = 10, time.Second, ratelimit.None
	})
}

func (y *tally) raise(ctx context.Context, b *coop.Bucket, step string) {
	object, err := b.Client.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.Name, Key: new(counter)})
	if err != nil {
		time.Sleep(100 * time.Millisecond)
		return
	}
	defer object.Body.Close()
	steps, err := io.ReadAll(object.Body)
	if err != nil {
		return
	}
	next := string(steps) + " " + step
	put := &s3.PutObjectInput{Bucket: &b.Name, Key: new(counter), IfMatch: object.ETag, Body: strings.NewReader(next)}
	_, err = b.Client.PutObject(ctx, put, withRetries)

	y.mu.Lock()
	defer y.mu.Unlock()
	y.seen[string(steps)] = true
	failure, answered := errors.AsType[*awshttp.ResponseError](err)
	switch {
	case err == nil:
		y.stored, y.seen[next] = append(y.stored, step), true
	case answered && failure.HTTPStatusCode() == 412:
		y.refused = append(y.refused, step)
	default:
		y.unknown = append(y.unknown, step)
	}
}

func (y *tally) check(t *testing.T, last string) {
	times := map[string]int{}
	for _, step := range strings.Fields(last) {
		times[step]++
	}
	for _, step := range slices.Concat(y.stored, y.unknown) {
		if times[step] > 1 || times[step] == 0 && slices.Contains(y.stored, step) {
			t.Errorf("step %s is counted %d times", step, times[step])
		}
	}
	for _, step := range y.refused {
		if times[step] > 0 {
			t.Errorf("step %s got 412, and is counted", step)
		}
	}
	for version := range y.seen {
		if !strings.HasPrefix(last+" ", version+" ") {
			t.Errorf("a version of %d steps did not lead to the last", len(strings.Fields(version)))
		}
	}
	t.Logf("%d steps were stored, %d refused, and %d got no clear answer", len(y.stored), len(y.refused), len(y.unknown))
}

func TestACounterLosesNoStepInAStorm(t *testing.T) {
	t.Parallel()
	c := coop.Start(t, "--homes", "5", "--laptops-per-home", "1", "--gateways", fmt.Sprint(gateways))
	first := c.Gateway(0).CreateBucket("box")
	coop.Must(t, first.Put(counter, []byte("start")))

	y := &tally{seen: map[string]bool{}}
	ctx, stop := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	for g := range gateways {
		b := c.Gateway(g).Bucket("box")
		clients.Go(func() {
			for n := 0; ctx.Err() == nil; n++ {
				y.raise(ctx, b, fmt.Sprintf("%d.%d", g, n))
			}
		})
	}
	for _, fault := range storm(c) {
		before := y.steps()
		coop.Eventually(t, 2*time.Minute, func() error {
			if y.steps() < before+10 {
				return errors.New("the counter does not move")
			}
			return nil
		})
		fault()
	}
	stop()
	clients.Wait()
	last, err := first.Get(counter)
	coop.Must(t, err)
	y.check(t, string(last))
}

// storm lists faults, each of which ends by itself. The last is none.
func storm(c *coop.Coop) []func() {
	hosts := c.Hosts()
	fault := func(begin, end func(*coop.Node), nodes ...*coop.Node) func() {
		return func() {
			for _, n := range nodes {
				begin(n)
			}
			time.Sleep(2500 * time.Millisecond)
			for _, n := range nodes {
				end(n)
			}
		}
	}
	kill := func(nodes ...*coop.Node) func() { return fault((*coop.Node).Kill, (*coop.Node).Restart, nodes...) }
	pause := func(nodes ...*coop.Node) func() { return fault((*coop.Node).Pause, (*coop.Node).Resume, nodes...) }
	return []func(){
		kill(c.Gateway(1), c.Gateway(2), c.Gateway(3), c.Gateway(4)),
		pause(hosts[0], hosts[1], c.Gateway(5)),
		kill(hosts[2], c.Gateway(6), c.Gateway(7)),
		pause(c.Gateway(0), c.Gateway(1), c.Gateway(2), c.Gateway(3)),
		fault((*coop.Node).Terminate, (*coop.Node).Restart, hosts[3], hosts[4]),
		kill(hosts...),
		pause(hosts[1], hosts[2], hosts[3]),
		func() {},
	}
}
