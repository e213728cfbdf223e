package indexsim

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

var (
	hotHomes    = flag.Int("hot-homes", 30, "homes in TestScaleHotBucket and TestScaleManyKeys")
	hotGateways = flag.Int("hot-gateways", 60, "gateways that use the hot bucket")
	hotSeconds  = flag.Int("hot-seconds", 40, "for how long they do")
	hotReads    = flag.Float64("hot-reads", 2320, "its HEADs a second")
	hotLists    = flag.Float64("hot-lists", 80, "its LISTs a second")
	hotWrites   = flag.Float64("hot-writes", 100, "its PUTs a second")
	hotSurge    = flag.Float64("hot-surge", 1, "multiplies those from the 10th second to the 20th")
	hotCommit   = flag.Duration("hot-commit", 60*time.Millisecond, "the least time that their disks take for a commit")
	hotLids     = flag.Duration("hot-lids", 7500*time.Millisecond, "how often one of its seats goes to sleep")
)

// festival is a bucket that many members share, on machines with real limits.
type festival struct {
	*indextest.Cooperative
	*machines
	t       *testing.T
	members []member // the owner first
}

type member struct {
	*object.Gateway
	key    identity.Key
	bucket string
}

func newFestival(t *testing.T, homes, gateways int) *festival {
	bucketOf := func(member int, name string) index.Bucket {
		secret := new(indextest.Cooperative).Member(fmt.Sprint("member ", member))
		return index.Bucket{Owner: secret.Key(), Salt: seal.NewMember(secret).Salt(name)}
	}
	f := &festival{machines: newMachines(), t: t}
	used := []index.Bucket{bucketOf(0, "festival"), bucketOf(0, ""), bucketOf(1, "")}
	var log *slog.Logger
	if *trace {
		log = slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug}))
	}
	f.Cooperative = indextest.New(t, indextest.Options{
		Homes: homes, Hints: true, Delay: 22 * time.Millisecond, Commit: *hotCommit, Wrap: f.wrap, Log: log,
		Founds: func(p uint16) bool {
			return slices.ContainsFunc(used, func(b index.Bucket) bool { return b.Partition() == p })
		},
	})
	f.Bucket = used[0]
	for i := range gateways {
		client := f.Gateway(fmt.Sprint("member ", min(i, 1)))
		g := object.New(object.Config{Member: client.Member, Index: client, Scratch: t.TempDir()})
		g.HelpGuests(client.Endpoint, f.Roster)
		f.members = append(f.members, member{g, client.Key, "festival"})
	}
	owner := f.members[0]
	f.Await(time.Minute, "the bucket", func() bool { return owner.CreateBucket(t.Context(), owner.bucket) == nil })
	offer, err := owner.Share(t.Context(), owner.bucket, record.Everyone, true)
	f.check(err)
	for i := 1; i < gateways; i++ {
		f.members[i].bucket, err = f.members[i].Accept(t.Context(), offer)
		f.check(err)
	}
	time.Sleep(time.Minute) // for all its seats
	return f
}

// limitMachines gives the nodes uplinks of 8 to 32 Mbit/s, and disks whose commits take up to four times the least.
func (f *festival) limitMachines() {
	for i, h := range f.Hosts {
		f.add(h.Key, float64(8+i*7%25))
		h.SetCommit(*hotCommit * time.Duration(i%7) / 2) // on top of the least
	}
	for i, m := range f.members {
		f.add(m.key, float64(8+(i+1)*7%25))
	}
}

func (f *festival) check(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

// each runs do for so many keys, width at once.
func (f *festival) each(keys, width int, do func(key string) error) {
	var group errgroup.Group
	group.SetLimit(width)
	for i := range keys {
		group.Go(func() error { return do(photo(i)) })
	}
	f.check(group.Wait())
}

func photo(i int) string { return fmt.Sprintf("photos/%08x.jpg", uint32(i)*2654435761) }

func (m member) put(ctx context.Context, key string) error {
	_, err := m.Put(ctx, m.bucket, key, nil, object.Body{Reader: strings.NewReader("")})
	return err
}

func (m member) head(ctx context.Context, key string) error {
	_, err := m.Stat(ctx, m.bucket, key)
	return err
}

// stream is the requests of one kind.
type stream struct {
	name     string
	rate     float64
	deadline time.Duration
	do       func(context.Context, member) error

	mu     sync.Mutex
	took   []time.Duration // an hour if it failed
	logged int
}

// run makes requests until ctx ends, and waits for them.
func (s *stream) run(ctx context.Context, f *festival) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for began := time.Now(); ctx.Err() == nil; {
		rate := s.rate
		if time.Since(began)/(10*time.Second) == 1 {
			rate *= *hotSurge
		}
		time.Sleep(time.Duration(rand.ExpFloat64() / rate * float64(time.Second)))
		requests.Go(func() {
			ctx, cancel := context.WithTimeout(f.t.Context(), 30*time.Second)
			defer cancel()
			asked, took := time.Now(), time.Hour
			if s.do(ctx, f.members[rand.N(len(f.members))]) == nil {
				took = time.Since(asked)
			}
			s.mu.Lock()
			defer s.mu.Unlock()
			s.took = append(s.took, took)
		})
	}
}

// take returns the times of the requests that have ended since the last call.
func (s *stream) take() (took []time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	took, s.took = s.took, nil
	return took
}

// describe covers the requests that have ended, but for the first so many.
func (s *stream) describe(skip int) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	took := slices.Sorted(slices.Values(s.took[skip:]))
	s.logged = len(s.took)
	onTime, _ := slices.BinarySearch(took, s.deadline)
	done, _ := slices.BinarySearch(took, time.Hour)
	if done == 0 {
		return s.name + " none; "
	}
	return fmt.Sprintf("%s %.2f%%, %d/%d/%d ms, %d failed; ", s.name, 100*float64(onTime)/float64(len(took)),
		took[done/2].Milliseconds(), took[done*99/100].Milliseconds(), took[done-1].Milliseconds(), len(took)-done)
}

// This is workloads/hot-index.json without the lab's processes. It logs the share on time, and the p50, p99 and longest wait.
func TestScaleHotBucket(t *testing.T) {
	needScale(t)
	const objects, period = 4200, 5 * time.Second
	synctest.Test(t, func(t *testing.T) {
		f := newFestival(t, *hotHomes, *hotGateways)
		f.each(objects, 64, func(key string) error { return f.members[0].put(t.Context(), key) })
		time.Sleep(time.Minute)
		f.limitMachines()
		streams := []*stream{
			{name: "HEAD", rate: *hotReads, deadline: time.Second, do: func(ctx context.Context, m member) error {
				return m.head(ctx, photo(rand.N(1+rand.N(objects))))
			}},
			{name: "LIST", rate: *hotLists, deadline: time.Second, do: func(ctx context.Context, m member) error {
				_, err := m.List(ctx, m.bucket, object.Query{Max: 100})
				return err
			}},
			{name: "PUT", rate: *hotWrites, deadline: 2 * time.Second, do: func(ctx context.Context, m member) error {
				return m.put(ctx, photo(objects+rand.N(1<<30)))
			}},
		}
		length := time.Duration(*hotSeconds) * time.Second
		ctx, stop := context.WithTimeout(t.Context(), length)
		defer stop()
		var running sync.WaitGroup
		for _, s := range streams {
			running.Go(func() { s.run(ctx, f) })
		}
		running.Go(func() {
			time.Sleep(2 * period)
			for at := 2 * period; at < length; at += *hotLids {
				seats := f.Seats()
				seats[rand.N(len(seats))].Sleep()
				time.Sleep(*hotLids)
			}
		})
		for at := period; at <= length; at += period {
			time.Sleep(period)
			line, processor := f.busiest(indextest.Keys(f.Hosts), period)
			text := ""
			for _, s := range streams {
				text += s.describe(s.logged)
			}
			t.Logf("%v: %sepoch %d of %d seats, line %.0f%%, core %.0f%%",
				at, text, f.Latest().Epoch, len(f.Seats()), 100*line, 100*processor)
			t.Log("each second:", f.table(period.Seconds()))
		}
		running.Wait()
		for _, s := range streams {
			t.Log(s.describe(0))
		}
	})
}

// How long do one member's requests for 5,000 keys take, with all lines at 20 Mbit/s?
func TestScaleManyKeys(t *testing.T) {
	needScale(t)
	const keys = 5000
	synctest.Test(t, func(t *testing.T) {
		f := newFestival(t, *hotHomes, 1)
		owner, ctx := f.members[0], t.Context()
		for _, key := range append(indextest.Keys(f.Hosts), owner.key) {
			f.add(key, 20)
		}
		measure := func(what string, job func()) {
			began := time.Now()
			job()
			took := time.Since(began)
			time.Sleep(20 * time.Second)
			f.locked(func() {
				t.Logf("%d seats, %s: %v, %d bytes sent for each key", len(f.Seats()), what, took, f.all[owner.key].sent/keys)
				f.all[owner.key].sent = 0
			})
			t.Log(f.table(keys))
		}
		putAll := func() { f.each(keys, 64, func(key string) error { return owner.put(ctx, key) }) }
		measure("PUT, 64 at once", putAll)
		measure("HEAD, 128 at once", func() { f.each(keys, 128, func(key string) error { return owner.head(ctx, key) }) })
		deleteAll := func() {
			batched := owner.InBatches()
			for first := 0; first < keys; first += 1000 {
				var group errgroup.Group
				group.SetLimit(object.BatchWidth)
				for i := range 1000 {
					group.Go(func() error { return batched.Delete(ctx, owner.bucket, photo(first+i)) })
				}
				f.check(group.Wait())
			}
		}
		measure("DeleteObjects", deleteAll)
		f.check(owner.SetVersioning(ctx, owner.bucket, object.Enabled))
		measure("PUT with versions", putAll)
		measure("DeleteObjects with versions", deleteAll)
	})
}
