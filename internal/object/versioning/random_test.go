package versioning

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

var seeds = flag.Int("seeds", 4, "how many random runs to compare with the model")

const (
	gateways       = 4
	requestsInTurn = 25 // by each gateway, between two changes of the bucket's status
)

var (
	keys      = []string{"a/key", "b/key", "c/key"}
	errExists = errors.New("the object exists")
)

// Gateways race on a few keys, while laptops sleep and crash, calls are lost or late, and gateways die in mid-request.
func TestGatewaysUnderFaultsAgreeWithAmazonsSemantics(t *testing.T) {
	for seed := range uint64(*seeds) {
		versioning := plain
		statuses := []object.VersioningStatus{object.Unversioned, object.Enabled, object.Suspended, object.Enabled}
		if seed%2 == 1 {
			versioning, statuses = locking, slices.Repeat(statuses[1:2], 3)
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if seed != 1 {
				long(t)
			}
			inStreet(t, 3+int(seed/2%2)*4, versioning, func(s street) {
				r := newRun(s, seed, versioning.Locking)
				for _, status := range statuses {
					r.turn(status)
				}
				r.check()
			})
		})
	}
}

type run struct {
	street
	locks   bool
	began   time.Time
	status  object.VersioningStatus
	devices [gateways]atomic.Pointer[device]
	clock   atomic.Int64 // orders the starts and ends of requests

	mu      sync.Mutex
	random  *rand.Rand
	ids     map[string][]string // that clients have seen, by key
	history map[string][]porcupine.Operation
}

func newRun(s street, seed uint64, locks bool) *run {
	r := &run{street: s, locks: locks, began: time.Now().Truncate(time.Second), random: rand.New(rand.NewPCG(seed, 0))}
	r.ids, r.history = map[string][]string{}, map[string][]porcupine.Operation{}
	for _, key := range keys {
		r.ids[key] = []string{object.NullVersion}
	}
	for i := range r.devices {
		r.devices[i].Store(new(s.device("owner", nil)))
	}
	return r
}

func (r *run) below(n int) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.random.IntN(n)
}

func (r *run) pause(most time.Duration) {
	time.Sleep(time.Duration(r.below(int(most.Milliseconds()))) * time.Millisecond)
}

// turn runs requests and faults under one status. Amazon promises nothing of writes that overlap a change of that.
func (r *run) turn(status object.VersioningStatus) {
	if status != r.status {
		r.must(r.owner.SetVersioning(r.t.Context(), bucket, status))
	}
	r.status = status
	r.intercept.Store(new(r.disturb))
	var working atomic.Int32
	for i := range r.devices {
		working.Add(1)
		go func() {
			defer working.Add(-1)
			for range requestsInTurn {
				r.pause(300 * time.Millisecond)
				r.send(*r.devices[i].Load(), r.draw())
			}
		}()
	}
	for working.Load() > 0 {
		r.fault()
	}
	r.intercept.Store(nil)
	time.Sleep(time.Minute)
	for _, key := range keys {
		r.must(r.send(r.owner, request{verb: listAll, key: key}))
	}
}

func (r *run) disturb(identity.Key, rpc.Call) error {
	switch n := r.below(100); {
	case n < 3:
		return rpc.ErrBusy
	case n < 15:
		r.pause(400 * time.Millisecond)
	}
	return nil
}

func (r *run) fault() {
	host, at := r.Hosts[r.below(len(r.Hosts))], &r.devices[r.below(gateways)]
	gateway := at.Load().Device
	switch r.below(5) {
	case 0:
		host.Sleep()
		defer host.Wake()
	case 1:
		host.Crash()
		defer host.Resume()
	case 2:
		r.Net.Isolate(gateway) // for good, with whatever it had yet to file
		at.Store(new(r.device("owner", nil)))
	case 3:
		r.Net.Isolate(gateway)
		defer r.Net.Rejoin(gateway)
	case 4:
		_, _ = r.owner.seats.Cut(r.t.Context(), r.Bucket) // which ends the epoch
	}
	r.pause(3 * time.Second)
}

// someID is mostly one of the latest.
func (r *run) someID(key string) string {
	back := min(r.below(12), r.below(12))
	r.mu.Lock()
	defer r.mu.Unlock()
	if back > 8 {
		return object.NullVersion
	}
	return r.ids[key][max(len(r.ids[key])-1-back, 0)]
}

func (r *run) draw() request {
	verbs := []verb{put, put, put, put, create, get, get, get, erase, erase, erase, tag, listed, listed, visible}
	if r.locks {
		verbs = append(verbs, retain, retain, hold, hold)
	}
	q := request{verb: verbs[r.below(len(verbs))], key: keys[min(r.below(len(keys)), r.below(len(keys)))]}
	q.suspended, q.bypass = r.status != object.Enabled, r.below(2) == 0
	q.unversioned = r.status == object.Unversioned
	q.ids = []string{r.someID(q.key)}
	unique := fmt.Sprint(r.clock.Add(1))
	q.set = version{value: unique, tags: "tag=" + unique}
	if r.locks {
		q.set.mode, q.set.hold = []int{0, 0, 0, 1, 1, 2}[r.below(6)], r.below(4) == 0
		q.set.until = min(q.set.mode, 1) * (1 + r.below(5))
	}
	switch second := r.someID(q.key); {
	case r.below(3) > 0:
	case q.verb == put:
		q.set = version{}
	case q.verb == get:
		q.ids = nil
	case q.verb == erase && second != q.ids[0]:
		q.ids = append(q.ids, second)
	}
	return q
}

// send records a request and its answer, and returns the error if it got none.
func (r *run) send(d device, q request) error {
	op := porcupine.Operation{Input: q, Call: r.clock.Add(1)}
	ctx, cancel := context.WithTimeout(r.t.Context(), 30*time.Second)
	defer cancel()
	a, err := r.do(ctx, d, q)
	op.Return = r.clock.Add(1)
	switch {
	case errors.Is(err, errExists), errors.Is(err, object.ErrLocked):
		a, err = answer{refused: []bool{true}}, nil
	case errors.Is(err, object.ErrNoKey), errors.Is(err, object.ErrNoVersion):
		a, err = answer{absent: true}, nil
	case errors.Is(err, errIsMarker):
		return nil
	case q.verb == create && errors.Is(err, index.ErrInDoubt): // a plain write has overtaken it
		a, op.Return = answer{unknown: true}, math.MaxInt64
	case err != nil && !errors.Is(err, object.ErrUnavailable):
		r.t.Errorf("%+v: %v", q, err)
	case err != nil && slices.Contains([]verb{get, listed, visible, listAll}, q.verb):
		return err
	case err != nil:
		a, op.Return = answer{unknown: true}, math.MaxInt64
	}
	op.Output = a
	r.mu.Lock()
	defer r.mu.Unlock()
	r.history[q.key] = append(r.history[q.key], op)
	for _, v := range slices.Backward(a.seen) {
		if !slices.Contains(r.ids[q.key], v.id) {
			r.ids[q.key] = append(r.ids[q.key], v.id)
		}
	}
	return err
}

var errIsMarker = errors.New("a marker has no lock and no tags")

func (r *run) do(ctx context.Context, d device, q request) (a answer, err error) {
	lock := object.Lock{Mode: object.LockMode(q.set.mode), Hold: q.set.hold}
	lock.Until = r.began.Add(time.Duration(q.set.until) * day)
	switch q.verb {
	case put, create:
		return r.write(ctx, d, q, lock)
	case get:
		v, err := r.read(ctx, d, q.key, append(q.ids, "")[0])
		return answer{seen: versions{v}}, err
	case erase:
		results, err := d.DeleteVersions(ctx, bucket, q.key, q.ids, q.bypass)
		for _, result := range results {
			a.refused = append(a.refused, result.Err != nil)
		}
		return a, err
	case visible:
		page, err := d.List(ctx, bucket, object.Query{Delimiter: "/", Max: 10})
		return answer{absent: !slices.Contains(page.Prefixes, q.key[:2])}, err
	case listed, listAll:
		return r.list(ctx, d, q)
	case retain:
		err = d.SetRetention(ctx, bucket, q.key, q.ids[0], lock.Mode, lock.Until, q.bypass)
	case hold:
		err = d.SetHold(ctx, bucket, q.key, q.ids[0], lock.Hold)
	case tag:
		_, err = d.SetTags(ctx, bucket, q.key, q.ids[0], q.set.tags)
	}
	if errors.As(err, new(object.Hidden)) {
		return a, errIsMarker
	}
	return a, err
}

func (r *run) write(ctx context.Context, d device, q request, lock object.Lock) (_ answer, err error) {
	var store object.Store = d
	if q.verb == create {
		store = d.If(func(current *object.Object) error {
			if current != nil {
				return errExists
			}
			return nil
		})
	}
	var made object.Summary
	if q.set.value == "" {
		made, err = store.Remove(ctx, bucket, q.key)
	} else {
		attributes := object.WithLock(object.Attributes{object.TagsAttribute: q.set.tags}, lock)
		made, err = store.Put(ctx, bucket, q.key, attributes, body(q.set.value))
	}
	return answer{seen: versions{{id: cmp.Or(made.VersionID, object.NullVersion)}}}, err
}

func (r *run) read(ctx context.Context, d device, key, id string) (version, error) {
	o, err := d.StatVersion(ctx, bucket, key, id)
	if hidden, isMarker := errors.AsType[object.Hidden](err); isMarker {
		return version{id: hidden.Marker.VersionID}, nil
	}
	if err != nil {
		return version{}, err
	}
	v := version{id: cmp.Or(o.VersionID, object.NullVersion), tags: o.Attributes[object.TagsAttribute]}
	v.mode, v.hold = int(o.Lock.Mode), o.Lock.Hold
	if v.mode != 0 {
		v.until = int(o.Lock.Until.Sub(r.began) / day)
	}
	v.value, err = contents(ctx, o)
	return v, err
}

// list takes small pages only while nothing changes, as the version "null" can move from one page to another.
func (r *run) list(ctx context.Context, d device, q request) (a answer, _ error) {
	query := object.VersionQuery{Query: object.Query{Max: 1000}}
	if q.verb == listAll {
		query.Max = 1 + r.below(7)
	}
	var all []object.ListedVersion
	for more := true; more; {
		page, err := d.ListVersions(ctx, bucket, query)
		if err != nil {
			return a, err
		}
		all = append(all, page.Versions...)
		more, query.After, query.AfterVersion = page.Truncated, page.Next, page.NextVersion
	}
	all = slices.DeleteFunc(all, func(v object.ListedVersion) bool { return v.Key != q.key })
	a.absent = true
	for i, row := range all {
		if row.Latest != (i == 0) {
			r.t.Errorf("the latest version is not the first: %+v", all)
		}
		if q.verb == listed {
			a.absent = a.absent && row.VersionID != q.ids[0]
			continue
		}
		v, err := r.read(ctx, d, q.key, row.VersionID)
		if err != nil || row.Size != int64(len(v.value)) || row.Marker != (v.value == "") {
			r.t.Errorf("%+v is listed, and reads as %+v, %v", row, v, err)
		}
		a.seen = append(a.seen, v)
	}
	return a, nil
}

func (r *run) check() {
	answered, unknown := 0, 0
	for key, history := range r.history {
		for _, op := range history {
			if op.Output.(answer).unknown {
				unknown++
			} else {
				answered++
			}
		}
		history = withoutLostWrites(history)
		steps := 0
		result, info := porcupine.CheckOperationsVerbose(withHindsight(history, &steps), history, 0)
		if result == porcupine.Ok {
			continue
		}
		if steps > maxSteps {
			r.t.Errorf("the search for an order was given up")
		}
		longest := slices.MaxFunc(info.PartialLinearizations()[0], func(a, b []int) int { return len(a) - len(b) })
		for i, op := range history {
			r.t.Logf("%t %d-%d %+v: %+v", slices.Contains(longest, i), op.Call, op.Return, op.Input, op.Output)
		}
		r.t.Errorf("no order of the requests for %s explains the first answer above that is marked false", key)
	}
	r.t.Logf("%d requests were answered, and %d writes were not, over %d epochs", answered, unknown, r.Latest().Epoch)
	if answered < 4*unknown {
		r.t.Error("too few requests were answered to show anything")
	}
}

// maxSteps bounds the search for an order. A run that needs more fails.
const maxSteps = 3_000_000

// withHindsight gives up an order of two writes at once if a later listing rules it out. Otherwise each pair that
// overlaps would double the search. It takes the same histories as the model alone.
func withHindsight(history []porcupine.Operation, steps *int) porcupine.Model {
	type pair struct{ newer, older string }
	listedSo := map[pair]bool{}
	for _, op := range history {
		seen := op.Output.(answer).seen
		for i, newer := range seen {
			for _, older := range seen[i+1:] {
				listedSo[pair{newer.name(), older.name()}] = true
			}
		}
	}
	model := amazon
	model.Step = func(state, q, a any) (bool, any) {
		*steps++
		right, after := state.(versions).step(q.(request), a.(answer))
		if len(after) > 0 && after[0].name() != object.NullVersion {
			outranks := func(v version) bool {
				return v.name() != object.NullVersion && listedSo[pair{v.name(), after[0].name()}]
			}
			right = right && !slices.ContainsFunc(after, outranks)
		}
		return right && *steps <= maxSteps, after
	}
	return model
}

// name tells a version from all others, unless it is "null".
func (v version) name() string { return cmp.Or(v.value, v.id) }

// withoutLostWrites leaves out the unanswered writes that cannot have taken effect, which the search would try in every
// place. A version with an id of its own is either seen and deleted, or is in the last listing.
func withoutLostWrites(history []porcupine.Operation) []porcupine.Operation {
	unexplained := map[string]string{} // values, by id
	for _, op := range history {
		for _, v := range op.Output.(answer).seen {
			unexplained[v.id] = v.value
		}
	}
	for _, op := range history {
		if a := op.Output.(answer); makesVersion(op) && a.seen != nil {
			delete(unexplained, a.seen[0].id)
		}
	}
	delete(unexplained, object.NullVersion)
	values := slices.Collect(maps.Values(unexplained))
	return slices.DeleteFunc(history, func(op porcupine.Operation) bool {
		return makesVersion(op) && op.Output.(answer).unknown && !slices.Contains(values, op.Input.(request).set.value)
	})
}

func makesVersion(op porcupine.Operation) bool {
	q := op.Input.(request)
	return (q.verb == put || q.verb == create) && !q.suspended
}
