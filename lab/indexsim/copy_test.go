package indexsim

import (
	"context"
	"flag"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

var copySize = flag.Int("copy-size", 10_000, "records in the partition that TestACopy... copies")

// tap notes what one host pulls.
type tap struct {
	mu          sync.Mutex
	host        identity.Key
	bytes       map[identity.Key]int // by source
	scans       int                  // ranges asked about that have no stored digests below them
	first, last time.Time
}

type tapped struct {
	rpc.Endpoint
	*tap
}

func (t tapped) Call(ctx context.Context, call rpc.Call) ([]byte, error) {
	began := time.Now()
	reply, err := t.Endpoint.Call(ctx, call)
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.Self() != t.host || !slices.Contains([]string{"index.survey", "index.fetch", "index.latest"}, call.Method.Name) {
		return reply, err
	}
	if len(t.bytes) == 0 {
		t.first = began
	}
	if len(reply) > 500 { // and not the look that follows a copy
		t.last = time.Now()
	}
	t.bytes[call.To] += len(call.Body) + len(reply)
	var request wire.SurveyRequest
	if call.Method == wire.Survey.Method && codec.Unmarshal(call.Body, &request) == nil {
		for _, asked := range request.Ranges {
			if asked.Range.Depth >= 2 && asked.Sum.Count > 0 {
				t.scans++
			}
		}
	}
	return reply, err
}

// take logs and returns what has been noted, and starts afresh.
func (t *tap) take(test *testing.T, what string) (total, mostFromOne, scans int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, n := range t.bytes {
		total, mostFromOne = total+n, max(mostFromOne, n)
	}
	test.Logf("%s: %s, %d bytes from %d seats, %d scans", what, t.last.Sub(t.first), total, len(t.bytes), t.scans)
	scans, t.scans = t.scans, 0
	clear(t.bytes)
	return total, mostFromOne, scans
}

func TestACopyComesFromAllSeatsAndThenOnlyWhatChanged(t *testing.T) {
	if testing.Short() {
		t.Skip("it signs thousands of records")
	}
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network, pulled := &lines{free: map[identity.Key]time.Time{}}, &tap{bytes: map[identity.Key]int{}}
		wrap := func(e rpc.Endpoint) rpc.Endpoint { return tapped{network.wrap(e), pulled} }
		c := indextest.New(t, indextest.Options{Homes: 7, Delay: 40 * time.Millisecond, Hints: true, Wrap: wrap})
		gw := c.Gateway("owner")
		c.Await(time.Minute, "founding", c.Converged)
		standby := c.Hosts[slices.IndexFunc(c.Hosts, func(h *indextest.Host) bool { return !slices.Contains(c.Seats(), h) })]
		standby.Kill()
		preload(t, c, items(c.Bucket, *copySize, gw))
		pulled.mu.Lock()
		pulled.host = standby.Key
		pulled.mu.Unlock()
		sum := func(h *indextest.Host) record.Sum { return h.Server.Store.Status(c.Bucket.Partition()).Sum }
		catchUp := func() {
			standby.Start()
			c.Await(time.Hour, "the standby's copy", func() bool { return sum(standby) == sum(c.Seats()[0]) })
		}
		catchUp()
		if total, most, _ := pulled.take(t, "a whole copy"); most > total/2 {
			t.Errorf("one seat sent %d of %d bytes", most, total)
		}

		standby.Kill()
		missed := min(*copySize/10, 2000)
		var group sync.WaitGroup
		for i := range missed {
			group.Go(func() {
				if _, err := gw.Put(t.Context(), c.Bucket, sample(*copySize+i, 1), 1); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(5 * time.Millisecond)
		}
		group.Wait()
		catchUp()
		if total, _, scans := pulled.take(t, "what it missed"); scans > 0 || total > 800*missed {
			t.Errorf("%d writes took %d bytes and %d scans", missed, total, scans)
		}

		for i := range 900 {
			group.Go(func() { gw.Put(t.Context(), c.Bucket, sample(2**copySize+i, 1), 1) })
			time.Sleep(40 * time.Millisecond)
			if behind := sum(c.Seats()[0]).Ahead(sum(standby)); i > 600 && behind > 100 {
				t.Fatalf("the standby is %d writes behind a stream of 25 a second", behind)
			}
		}
		group.Wait()
	})
}
