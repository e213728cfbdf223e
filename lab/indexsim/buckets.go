package indexsim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/lab/history"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	bucketDevices = 3
	// bucketKeys is few, so that the bucket is often empty.
	bucketKeys = 2
)

// bucketLoad makes, fills, empties and deletes one bucket through the real object layer. Its objects are empty,
// and carry their value as an attribute.
type bucketLoad struct {
	*load
	name     string
	devices  []bucketDevice
	requests []history.BucketRequest // load.mu guards them
}

type bucketDevice struct {
	*object.Gateway
	key    identity.Key
	random *rand.Rand
}

// newBucketLoad picks a member and a name such that the catalog and the bucket lie in the simulated partition.
func newBucketLoad(l *load, seed uint64) *bucketLoad {
	lies := func(member, bucket string) bool {
		keys := seal.NewMember(l.c.Member(member))
		return index.Bucket{Owner: keys.Key(), Salt: keys.Salt(bucket)}.Partition() == l.c.Bucket.Partition()
	}
	member, b := "0", &bucketLoad{load: l, name: "0"}
	for n := 1; !lies(member, ""); n++ {
		member = strconv.Itoa(n)
	}
	for n := 1; !lies(member, b.name); n++ {
		b.name = strconv.Itoa(n)
	}
	for i := range uint64(bucketDevices) {
		g := l.c.Gateway(member)
		b.devices = append(b.devices, bucketDevice{object.New(object.Config{Member: g.Member, Index: g.Client}), g.Key, rand.New(rand.NewPCG(seed, 100+i))})
	}
	return b
}

// start returns the devices, for the weather to pause.
func (b *bucketLoad) start(running *sync.WaitGroup, end time.Time) (keys []identity.Key) {
	verbs := []history.Verb{
		history.CreateBucket, history.CreateBucket, history.DeleteBucket, history.DeleteBucket, history.HeadBucket,
		history.Put, history.Delete, history.Delete, history.Get, history.Get,
	}
	for _, d := range b.devices {
		keys = append(keys, d.key)
		running.Go(func() {
			for ; time.Now().Before(end); time.Sleep(upTo(d.random, 200*time.Millisecond)) {
				limit := pick(d.random, []time.Duration{upTo(d.random, time.Second), 5 * time.Second, 12 * time.Second})
				b.send(d, limit, history.BucketRequest{Verb: pick(d.random, verbs), Key: d.random.IntN(bucketKeys)})
			}
		})
	}
	return keys
}

// audit expects answers, now that the faults have ended.
func (b *bucketLoad) audit() {
	for key := range bucketKeys {
		if b.send(b.devices[0], time.Minute, history.BucketRequest{Verb: history.Get, Key: key}) == history.Unknown {
			b.t.Error("the bucket does not answer after the faults have ended")
		}
	}
}

func (b *bucketLoad) send(d bucketDevice, limit time.Duration, r history.BucketRequest) history.Answer {
	ctx, cancel := context.WithTimeout(b.t.Context(), limit)
	defer cancel()
	r.Began = b.tick()
	err := b.perform(ctx, d, &r)
	r.Ended, r.Answer = b.tick(), history.Unknown
	for meaning, answer := range map[error]history.Answer{
		nil: history.Done, object.ErrNoKey: history.Done, object.ErrNoBucket: history.NoBucket,
		object.ErrBucketExists: history.Exists, object.ErrNotEmpty: history.NotEmpty, errUnmet: history.Unmet,
	} {
		if errors.Is(err, meaning) {
			r.Answer = answer
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.requests = append(b.requests, r)
	return r.Answer
}

func (b *bucketLoad) perform(ctx context.Context, d bucketDevice, r *history.BucketRequest) error {
	key, listing := fmt.Sprint(r.Key), d.random.IntN(2) == 0
	switch r.Verb {
	case history.CreateBucket:
		return d.CreateBucket(ctx, b.name)
	case history.DeleteBucket:
		return d.DeleteBucket(ctx, b.name)
	case history.HeadBucket:
		if !listing {
			return d.StatBucket(ctx, b.name)
		}
		buckets, err := d.Buckets(ctx)
		if err == nil && len(buckets) == 0 {
			err = object.ErrNoBucket
		}
		return err
	case history.Put:
		r.Value = uint64(r.Began) //nolint:gosec // ticks are positive
		_, err := d.store(r).Put(ctx, b.name, key, object.Attributes{"value": fmt.Sprint(r.Value)}, object.Body{Reader: strings.NewReader("")})
		return err
	case history.Delete:
		return d.store(r).Delete(ctx, b.name, key)
	}
	if listing { // a listing has no attributes, so it can show only an absence
		page, err := d.List(ctx, b.name, object.Query{Max: bucketKeys})
		if err != nil || !slices.ContainsFunc(page.Objects, func(o object.Summary) bool { return o.Key == key }) {
			return err
		}
	}
	o, err := d.Stat(ctx, b.name, key)
	r.Value, _ = strconv.ParseUint(o.Attributes["value"], 10, 64) // zero if the key is absent
	return err
}

// store makes one write in three conditional, on the key's being absent.
func (d bucketDevice) store(r *history.BucketRequest) object.Store {
	if r.Began%3 != 0 {
		return d.Gateway
	}
	r.If = new(uint64)
	return d.If(func(current *object.Object) error {
		if current != nil {
			return errUnmet
		}
		return nil
	})
}

// check returns how often the bucket was deleted.
func (b *bucketLoad) check() (deletions int) {
	if _, err := history.CheckBucket(b.requests, 0); err != nil {
		b.t.Error(err)
	}
	for _, r := range b.requests {
		if r.Verb == history.DeleteBucket && r.Answer == history.Done {
			deletions++
		}
	}
	return deletions
}
