package indexsim

// These benchmarks run the index at the sizes it is meant for. Those in a synctest bubble report virtual
// time, which counts the network and the disk but not the processor.

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// This gives the index's figures at full size. It is off because it takes minutes. Run it after a change to the
// index's traffic (journal/index-earlier-figures.md).
var scale = flag.Bool("scale", false, "measure the index at full size")

const (
	partitionSize = 50_000_000 / index.Partitions
	oneWay        = 75 * time.Millisecond
	uplink        = 20e6 / 8 * 0.9 // bytes of payload a second
	slowCommit    = 150 * time.Millisecond
)

func needScale(t *testing.T) {
	if !*scale {
		t.Skip("takes minutes; run with -scale")
	}
}

// sample is a record with the sizes of a small object's.
func sample(i int, counter uint64) index.Record {
	sum := sha256.Sum256(binary.AppendUvarint(nil, uint64(i)))
	entry := index.Entry{Name: index.Name(sum[:16]), Stamp: index.Stamp{Counter: counter, Tie: rand.Uint64()}, Summary: make([]byte, 110)}
	return index.Record{Entry: entry, Detail: make([]byte, 120), Uploads: [][16]byte{[16]byte(sum[16:])}}
}

// items makes a bucket's records in order. With no gateway to sign them, seats can list but not copy them.
func items(bucket index.Bucket, n int, signer *indextest.Gateway) []record.Item {
	all := make([]record.Item, n)
	for i := range all {
		r := sample(i, 1)
		if signer != nil {
			all[i], _ = record.Sign(signer.Member, bucket, r, 1, nil)
		} else {
			key := record.Key{Bucket: bucket.ID(), Name: r.Entry.Name}
			all[i] = record.Item{Key: key, Stamp: r.Entry.Stamp, Body: codec.Marshal(record.Signed{Record: r})}
		}
	}
	slices.SortFunc(all, func(a, b record.Item) int { return slices.Compare(a.Key.Name[:], b.Key.Name[:]) })
	return all
}

func plant(t *testing.T, dir string, all []record.Item) {
	db, err := store.Open(store.Config{Dir: dir})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	for batch := range slices.Chunk(all, 10_000) {
		err := db.Update(batch[0].Key.Bucket.Partition(), func(tx *store.Tx) error {
			for _, item := range batch {
				tx.Merge(item)
			}
			tx.Bulk()
			return nil
		})
		if err != nil {
			t.Error(err)
		}
	}
}

// preload puts the records on every seat's disk.
func preload(t *testing.T, c *indextest.Cooperative, all []record.Item) {
	c.Await(time.Minute, "founding", c.Converged)
	seats := c.Seats()
	var group sync.WaitGroup
	for _, h := range seats {
		h.Kill()
	}
	for _, h := range seats {
		group.Go(func() { plant(t, h.Dir, all) })
	}
	group.Wait()
	for _, h := range seats {
		h.Start()
	}
	c.Await(time.Minute, "restart", c.Converged)
}

// lines makes each reply wait its turn on its sender's uplink.
type lines struct {
	mu    sync.Mutex
	free  map[identity.Key]time.Time
	bytes int
}

type shaped struct {
	rpc.Endpoint
	*lines
}

func (l *lines) wrap(e rpc.Endpoint) rpc.Endpoint { return shaped{e, l} }

func (s shaped) Call(ctx context.Context, call rpc.Call) ([]byte, error) {
	reply, err := s.Endpoint.Call(ctx, call)
	s.mu.Lock()
	s.bytes += len(reply)
	start := time.Now()
	if len(reply) > 1000 { // smaller ones are sent ahead of the queue
		start = slices.MaxFunc([]time.Time{start, s.free[call.To]}, time.Time.Compare)
		s.free[call.To] = start.Add(time.Duration(float64(len(reply)) / uplink * float64(time.Second)))
	}
	end := start.Add(time.Duration(float64(len(reply)) / uplink * float64(time.Second)))
	s.mu.Unlock()
	for time.Sleep(time.Until(start)); time.Now().Before(end); time.Sleep(min(time.Until(end), 50*time.Millisecond)) {
		if call.Progress != nil {
			call.Progress(len(call.Body), len(reply))
		}
	}
	return reply, err
}

func TestScaleFirstListing(t *testing.T) {
	needScale(t)
	synctest.Test(t, func(t *testing.T) {
		network := &lines{free: map[identity.Key]time.Time{}}
		c := indextest.New(t, indextest.Options{Homes: 5, Delay: oneWay, Wrap: network.wrap})
		preload(t, c, items(c.Bucket, 1_000_000, nil))
		gw, writer := c.Gateway("owner"), c.Gateway("owner")
		var cursor index.Cursor
		written := 1_000_000
		for _, news := range []int{0, 0, 10, 400, 5000} {
			var group sync.WaitGroup
			for range news {
				r := sample(written, 1)
				written++
				group.Go(func() { writer.Put(t.Context(), c.Bucket, r, 1) })
			}
			group.Wait()
			start, before, got := time.Now(), network.bytes, 0
			var err error
			_, err = gw.Changes(t.Context(), c.Bucket, &cursor, func(e []index.Entry) error { got += len(e); return nil })
			if err != nil || got < news {
				t.Fatal(got, err)
			}
			t.Logf("%d entries: %s, %d bytes", got, time.Since(start), network.bytes-before)
		}
	})
}

func TestScaleSeatMove(t *testing.T) {
	needScale(t)
	for _, commit := range []time.Duration{5 * time.Millisecond, slowCommit} {
		synctest.Test(t, func(t *testing.T) {
			network := &lines{free: map[identity.Key]time.Time{}}
			c := indextest.New(t, indextest.Options{Homes: 6, Delay: oneWay, Hints: true, Commit: commit, Wrap: network.wrap})
			gw := c.Gateway("owner")
			c.Await(time.Minute, "founding", c.Converged)
			spare := c.Hosts[slices.IndexFunc(c.Hosts, func(h *indextest.Host) bool { return !slices.Contains(c.Seats(), h) })]
			spare.Kill()
			preload(t, c, items(c.Bucket, partitionSize, gw))
			// swap closes a seat's lid as the spare's opens, and returns the sleeper.
			swap := func(what string, wake func()) *indextest.Host {
				sleeper, before := c.Seats()[1], c.Count("catchup_bytes_total")
				sleeper.Kill()
				wake()
				took := c.Await(time.Minute, what, func() bool {
					return slices.Contains(c.Seats(), spare) && !slices.Contains(c.Seats(), sleeper) && c.Converged()
				})
				t.Logf("commits of %s, %s: %s, %.0f bytes", commit, what, took, c.Count("catchup_bytes_total")-before)
				return sleeper
			}
			spare = swap("to a host with no copy", spare.Start)
			var group sync.WaitGroup
			for i := range 3000 { // a day's writes, at the evening's rate
				group.Go(func() { gw.Put(t.Context(), c.Bucket, sample(partitionSize+i, 1), 1) })
			}
			group.Wait()
			spare = swap("to a host with yesterday's copy", spare.Start)
			spare.Start()
			time.Sleep(time.Minute)
			swap("to a standby", func() {})
		})
	}
}

// TestScaleBedtime counts what is copied while 30% of lids close, on a cooperative's first night.
func TestScaleBedtime(t *testing.T) {
	needScale(t)
	const partitions, size = 200, 200
	var moves, copies, slow float64
	for seed := range uint64(partitions) {
		synctest.Test(t, func(t *testing.T) {
			c := indextest.New(t, indextest.Options{Seed: seed, Homes: 15, Delay: oneWay, Hints: true})
			all := items(c.Bucket, size, c.Gateway("owner"))
			preload(t, c, all)
			time.Sleep(time.Minute)
			movesBefore, bytesBefore := c.Count("seat_moves_total"), c.Count("catchup_bytes_total")
			random := rand.New(rand.NewPCG(seed, 0))
			for _, h := range c.Hosts {
				if random.Float64() < 0.3 {
					h.Sleep()
					before := c.Count("catchup_bytes_total")
					if time.Sleep(2 * time.Second); c.Count("catchup_bytes_total") > before {
						slow++
					}
					time.Sleep(time.Minute)
				}
			}
			moves += c.Count("seat_moves_total") - movesBefore
			copies += (c.Count("catchup_bytes_total") - bytesBefore) / float64(len(codec.Marshal(all)))
		})
	}
	t.Logf("for each partition: %.2f seat moves, %.2f whole copies, %.2f of them during a move", moves/partitions, copies/partitions, slow/partitions)
}

// TestScaleHost gives one store a host's share of 50 million records: as a seat or a standby, nine
// copies of each partition among 600 hosts.
func TestScaleHost(t *testing.T) {
	needScale(t)
	const partitions = 9 * index.Partitions / 600
	dir := t.TempDir()
	var buckets []index.Bucket
	for i := range partitions {
		buckets = append(buckets, index.Bucket{Salt: [16]byte{byte(i)}})
		plant(t, dir, items(buckets[i], partitionSize, nil))
	}
	memory := func() string {
		status, _ := os.ReadFile("/proc/self/status")
		return fmt.Sprintf("%s", regexp.MustCompile(`Rss(Anon|File).*`).FindAll(status, -1))
	}
	debug.FreeOSMemory()
	size, _ := store.Size(dir)
	t.Logf("%d records in %d MB; before opening: %s", partitions*partitionSize, size/1e6, memory())

	start := time.Now()
	db, err := store.Open(store.Config{Dir: dir})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	t.Logf("opened in %s: %s", time.Since(start), memory())
	const reads, writes = 100_000, 300
	start = time.Now()
	for i := range reads {
		key := record.Key{Bucket: buckets[i%partitions].ID(), Name: sample(rand.IntN(partitionSize), 1).Entry.Name}
		db.View(key.Bucket.Partition(), func(tx *store.Tx) error {
			if tx.Get(key).Stamp.IsZero() {
				t.Fatal("a record is missing")
			}
			return nil
		})
	}
	t.Logf("a read takes %s: %s", time.Since(start)/reads, memory())
	written := func() (n int) {
		io, _ := os.ReadFile("/proc/self/io")
		fmt.Sscanf(string(regexp.MustCompile(`syscw.*`).Find(io)), "syscw: %d", &n)
		return n
	}
	start, before := time.Now(), written()
	for i := range writes {
		r := sample(partitionSize+i, 1)
		key := record.Key{Bucket: buckets[i%partitions].ID(), Name: r.Entry.Name}
		db.Update(key.Bucket.Partition(), func(tx *store.Tx) error {
			tx.Merge(record.Item{Key: key, Stamp: r.Entry.Stamp, Body: codec.Marshal(record.Signed{Record: r})})
			return nil
		})
	}
	t.Logf("a lone write takes %s and %d pages: %s", time.Since(start)/writes, (written()-before)/writes, memory())
}

// Lids close one by one. What does a seat change take, and a new gateway's first read after it?
func TestScaleFirstRead(t *testing.T) {
	if !*scale {
		t.Skip("needs -scale")
	}
	var moves, reads []time.Duration
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			c := indextest.New(t, indextest.Options{Seed: seed, Homes: 20, Hints: true, Delay: 75 * time.Millisecond, Commit: 5 * time.Millisecond})
			random := rand.New(rand.NewPCG(seed, 0))
			newLoad(t, c).client(random).put(t.Context(), 0, nil)
			time.Sleep(time.Minute)
			for _, i := range random.Perm(len(c.Hosts))[:6] {
				h := c.Hosts[i]
				seated := func() bool { return slices.Contains(c.Seats(), h) }
				if h.Sleep(); seated() {
					moves = append(moves, c.Await(10*time.Second, "a move", func() bool { return !seated() && c.Converged() }))
				}
				time.Sleep(10 * time.Second)
				gateway, start := c.Gateway("owner"), time.Now()
				if _, err := gateway.Get(t.Context(), c.Bucket, name(0)); err != nil {
					t.Fatal(err)
				}
				reads = append(reads, time.Since(start))
			}
		})
	}
	for what, took := range map[string][]time.Duration{"moves": moves, "first reads": reads} {
		slices.Sort(took)
		t.Logf("%d %s: median %s, p90 %s, worst %s", len(took), what, took[len(took)/2], took[len(took)*9/10], took[len(took)-1])
	}
}
