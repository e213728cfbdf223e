package rescue_test

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/stuck"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/objecttest"
	"keyroute.example/keyroute/internal/object/rescue"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

// town is a cooperative with a real index on a virtual clock. Its blocks are in memory, and outlast every laptop.
type town struct {
	*indextest.Cooperative
	t      *testing.T
	blocks *objecttest.Hosts
	owner  *device

	mu      sync.Mutex
	filter  func(rpc.Call) bool               // lets a call through; nil lets all
	holders map[block.UploadID][]identity.Key // of the uploads that not every laptop has
}

// tapped drops the calls that the town's filter refuses.
type tapped struct {
	rpc.Endpoint
	town *town
}

func (e tapped) Call(ctx context.Context, call rpc.Call) ([]byte, error) {
	e.town.mu.Lock()
	filter := e.town.filter
	e.town.mu.Unlock()
	if filter != nil && !filter(call) {
		time.Sleep(time.Second)
		return nil, rpc.ErrUnreachable
	}
	return e.Endpoint.Call(ctx, call)
}

func (w *town) tap(filter func(rpc.Call) bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.filter = filter
}

// lacks is what a laptop says of blocks.
func (w *town) lacks(_ context.Context, laptop identity.Key, refs []block.Ref) (lacking []block.Ref, _ error) {
	if w.Host(laptop).Server == nil {
		return nil, rpc.ErrUnreachable
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, ref := range refs {
		if holders, few := w.holders[ref.ID.Upload]; few && !slices.Contains(holders, laptop) {
			lacking = append(lacking, ref)
		}
	}
	return lacking, nil
}

// inform is what comparing rosters does. A device that is cut off reaches only laptops that are as far behind as it is.
func (w *town) inform(d *device, laptops []identity.Key) map[identity.Key]bool {
	informed := map[identity.Key]bool{}
	for _, key := range laptops {
		if island := d.island.Load(); island != nil {
			informed[key] = slices.Contains(*island, key)
		} else if w.Host(key).Server != nil {
			informed[key] = true
			d.roster.last.Store(nil)
		}
	}
	return informed
}

// leaveOnly takes an object's blocks off all other laptops.
func (w *town) leaveOnly(o object.Object, hosts ...*indextest.Host) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, at := range o.Locations() {
		w.holders[at.Block.Upload] = indextest.Keys(hosts)
	}
}

// hearing is a device's roster, which can fall behind.
type hearing struct {
	*rostertest.Source
	self identity.Key
	last atomic.Pointer[roster.View]
}

func (h *hearing) Current() roster.View {
	if last := h.last.Load(); last != nil {
		return *last
	}
	return h.Source.Current()
}

func (h *hearing) deafen() { h.last.Store(new(h.Source.Current())) }

func (h *hearing) catchUp() {
	h.last.Store(nil)
	time.Sleep(time.Minute + time.Second)
}

func (h *hearing) Leave(id roster.Hash) error {
	h.Source.Leave(h.self, id)
	return nil
}

func (h *hearing) Restored(id roster.Hash) error {
	h.Source.Restored(h.self, id)
	return nil
}

// device is one of a member's, as their S3 clients and commands see it.
type device struct {
	object.Store
	*rescue.Service
	t      *testing.T
	client *indextest.Gateway
	roster *hearing
	eras   seal.Eras                      // nil if its member's keys have never changed
	island atomic.Pointer[[]identity.Key] // see town.inform
	// beforePut, if set, is called with each record that the device sends to a successor, and may fail the write.
	beforePut atomic.Pointer[func(index.Record) error]
}

type meddled struct {
	index.Index
	device *device
}

func (m meddled) Put(ctx context.Context, b index.Bucket, r index.Record, generation uint64) (index.Result, error) {
	if before := m.device.beforePut.Load(); before != nil {
		if err := (*before)(r); err != nil {
			return index.Result{}, err
		}
	}
	return m.Index.Put(ctx, b, r, generation)
}

func (m meddled) Update(ctx context.Context, b index.Bucket, name index.Name, edit index.Edit) (index.Result, error) {
	return m.Index.Update(ctx, b, name, indextest.BeforePut(edit, func(r *index.Record) error {
		if before := m.device.beforePut.Load(); before != nil {
			return (*before)(*r)
		}
		return nil
	}))
}

// contents is a bucket's objects, by key.
type contents = map[string]string

func bucketOf(member, name string) index.Bucket {
	secret := new(indextest.Cooperative).Member(member)
	return index.Bucket{Owner: secret.Key(), Salt: seal.NewMember(secret).Salt(name)}
}

// used lists the only partitions that a town founds.
func used() []uint16 {
	partitions := []uint16{bucketOf("friend", "").Partition()}
	for _, name := range []string{"", "photos", "papers", "copy"} {
		partitions = append(partitions, bucketOf("owner", name).Partition())
	}
	return partitions
}

// inTown gives the owner the empty bucket "photos".
func inTown(t *testing.T, homes int, test func(*town)) { inAgingTown(t, homes, 0, test) }

func inAgingTown(t *testing.T, homes int, generation time.Duration, test func(*town)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		partitions := used()
		w := &town{t: t, blocks: objecttest.NewHosts(), holders: map[block.UploadID][]identity.Key{}}
		w.Cooperative = indextest.New(t, indextest.Options{
			Wrap:  func(e rpc.Endpoint) rpc.Endpoint { return tapped{e, w} },
			Homes: homes, Generation: generation, Hints: true, Delay: 20 * time.Millisecond,
			Founds: func(p uint16) bool { return slices.Contains(partitions, p) },
		})
		w.Bucket = bucketOf("owner", "photos")
		w.owner = w.device("owner")
		want(t, w.owner.CreateBucket(t.Context(), "photos"), nil)
		test(w)
	})
}

func (w *town) device(member string) *device {
	d := &device{t: w.t, client: w.Gateway(member)}
	d.roster = &hearing{Source: w.Roster, self: d.client.Key}
	go rescue.Follow(w.t.Context(), d.roster, d.client.Key, d.roster, func(err error) { w.t.Error(err) })
	w.start(d, w.t.TempDir())
	return d
}

// start runs a device's node, with nothing in its memory.
func (w *town) start(d *device, dir string) {
	objects := object.New(object.Config{
		Member: d.client.Member, Device: d.client.Key, Index: d.client.Client, Blocks: w.blocks.Blocks(),
		Eras: d.eras, Roster: d.roster, Successor: func(id roster.Hash) index.Index { return meddled{d.client.For(id), d} },
	})
	service := rescue.New(rescue.Config{
		Dir: dir, Objects: objects, Endpoint: tapped{d.client.Endpoint, w},
		Roster: d.roster, Signer: d.roster, Lacks: w.lacks,
		Inform:        func(_ context.Context, laptops []identity.Key) map[identity.Key]bool { return w.inform(d, laptops) },
		RecoveredFile: filepath.Join(dir, "recovered"),
	})
	d.Service, d.Store = service, service.For(object.Caller{})
	go service.CompareRosters(w.t.Context())
	w.t.Cleanup(func() { service.Close() })
}

func (w *town) restart(d *device) {
	want(w.t, d.Close(), nil)
	w.start(d, d.Dir)
}

// share returns the name that the guest has for the owner's bucket.
func (w *town) share(bucket string, guest *device) string {
	w.t.Helper()
	offer, err := w.owner.Objects.Share(w.t.Context(), bucket, guest.client.Member.Key(), true)
	want(w.t, err, nil)
	name, err := guest.Objects.Accept(w.t.Context(), offer)
	want(w.t, err, nil)
	return name
}

// leaveOut switches laptops off one at a time, so that the others go on without them.
func leaveOut(hosts ...*indextest.Host) {
	for _, h := range hosts {
		time.Sleep(time.Minute)
		h.Kill()
	}
	time.Sleep(time.Minute)
}

func each(hosts []*indextest.Host, do func(*indextest.Host)) {
	for _, h := range hosts {
		do(h)
	}
}

func want(t *testing.T, got, wanted error) {
	t.Helper()
	if !errors.Is(got, wanted) {
		t.Fatalf("got error %v, want %v", got, wanted)
	}
}

func (d *device) tryPut(bucket, key, text string) error {
	body := object.Body{Reader: strings.NewReader(text), Size: int64(len(text))}
	_, err := d.Put(d.t.Context(), bucket, key, object.Attributes{"x-amz-meta-of": key}, body)
	return err
}

func (d *device) put(bucket string, objects contents) {
	d.t.Helper()
	for key, text := range objects {
		want(d.t, d.tryPut(bucket, key, text), nil)
	}
}

func (d *device) get(bucket, key string) (string, error) {
	o, err := d.Stat(d.t.Context(), bucket, key)
	if err != nil {
		return "", err
	}
	var out bytes.Buffer
	err = o.WriteRange(d.t.Context(), &out, 0, o.Size)
	return out.String(), err
}

// all lists a bucket in pages, and reads every object.
func (d *device) all(bucket string) contents {
	d.t.Helper()
	got, last := contents{}, ""
	for q, more := (object.Query{Max: 700}), true; more; {
		page, err := d.List(d.t.Context(), bucket, q)
		want(d.t, err, nil)
		for _, o := range page.Objects {
			text, err := d.get(bucket, o.Key)
			if err != nil || o.Key <= last || o.Size != int64(len(text)) {
				d.t.Fatalf("%q of %d bytes is listed after %q, and reads %q, %v", o.Key, o.Size, last, text, err)
			}
			got[o.Key], last = text, o.Key
		}
		q.After, more = page.Next, page.Truncated
	}
	return got
}

func (d *device) holds(bucket string, wanted contents) {
	d.t.Helper()
	if got := d.all(bucket); !maps.Equal(got, wanted) {
		d.t.Fatalf("%s holds %.300q; want %.300q", bucket, got, wanted)
	}
}

// read returns the one bucket that is found.
func (d *device) read(q rescue.ReadRequest) rescue.Found {
	d.t.Helper()
	result, err := d.Read(d.t.Context(), q)
	if err != nil || len(result.Buckets) != 1 {
		d.t.Fatalf("found %+v, %v", result, err)
	}
	return result.Buckets[0]
}

func (w *town) revoke(d *device) { w.Dismiss(&indextest.Host{Key: d.client.Key}) }

func (w *town) running() (hosts []*indextest.Host) {
	return slices.DeleteFunc(slices.Clone(w.Hosts), func(h *indextest.Host) bool { return h.Server == nil })
}

// loseAfter has two laptops of five alone hear of some writes. They are then lost, and the other three come back.
func (w *town) loseAfter(writes func()) (lost []*indextest.Host) {
	leaveOut(w.Hosts[:3]...)
	writes()
	each(w.Hosts[3:], (*indextest.Host).Kill)
	each(w.Hosts[:3], (*indextest.Host).Start)
	time.Sleep(time.Minute)
	return w.Hosts[3:]
}

// lose has the first seats of the owner's photos, in an index, lose power together and for good. It admits new homes,
// so that most are left.
func (w *town) lose(in roster.Successor, count int) (lost []*indextest.Host) {
	time.Sleep(time.Minute)
	for _, h := range w.running() {
		if _, seated := h.SeatIn(in, w.Bucket.Partition()); seated && len(lost) < count {
			lost = append(lost, h)
		}
	}
	each(lost, (*indextest.Host).Kill)
	w.Grow(count)
	time.Sleep(time.Minute)
	return lost
}

// succeed starts a successor for those of the partitions that are stuck, or for all that are.
func (w *town) succeed(only ...uint16) roster.Successor {
	w.t.Helper()
	overview, err := stuck.Look(w.t.Context(), w.owner.client.Endpoint, w.Roster)
	want(w.t, err, nil)
	var partitions []uint16
	for _, c := range overview.DeadEnds() {
		if slices.Contains(only, c.Partition) || len(only) == 0 {
			partitions = append(partitions, c.Partition)
		}
	}
	if !slices.Contains(partitions, w.Bucket.Partition()) && len(only) == 0 {
		w.t.Fatal("the photos are not stuck")
	}
	return w.succeedAnyway(partitions...)
}

func (w *town) succeedAnyway(partitions ...uint16) roster.Successor {
	w.t.Helper()
	s := w.Roster.AddSuccessor(roster.PartitionsOf(partitions...), indextest.Keys(w.running())...)
	for _, p := range used() {
		w.Await(3*time.Minute, "the successor serves", func() bool { return !s.Covers(p) || w.Serves(s, p) })
	}
	return s
}

// comeBack starts lost laptops, and gives them the time to do whatever they would.
func (w *town) comeBack(lost []*indextest.Host) {
	each(lost, (*indextest.Host).Start)
	time.Sleep(10 * time.Minute)
}

// restore must finish. It takes silent laptops for lost.
func (d *device) restore(names ...string) rescue.Outcome {
	d.t.Helper()
	out, err := d.Restore(d.t.Context(), rescue.RestoreRequest{Anyway: true, LostForGood: true, Names: names})
	if err != nil || !out.Done {
		d.t.Fatalf("the restore has come to %+v, %v", out, err)
	}
	return out
}

func (d *device) lists(wanted ...string) {
	d.t.Helper()
	buckets, err := d.Buckets(d.t.Context())
	var names []string
	for _, b := range buckets {
		names = append(names, b.Name)
	}
	if err != nil || !slices.Equal(names, slices.Sorted(slices.Values(wanted))) {
		d.t.Fatalf("the buckets are %q, %v; want %q", names, err, wanted)
	}
}

func (d *device) stat(bucket, key string) object.Object {
	d.t.Helper()
	o, err := d.Stat(d.t.Context(), bucket, key)
	want(d.t, err, nil)
	return o
}

func (d *device) situation() rescue.Situation {
	d.t.Helper()
	overview, err := stuck.Look(d.t.Context(), d.client.Endpoint, d.roster)
	want(d.t, err, nil)
	now, err := d.Situation(d.t.Context(), overview)
	want(d.t, err, nil)
	return now
}

// lacks checks that the owner is told of these keys, and then treats them.
func (d *device) lacks(bucket string, treatment rescue.Treatment, keys ...string) {
	d.t.Helper()
	if now := d.situation(); !slices.Equal(now.Lacking, []string{bucket}) {
		d.t.Fatalf("the owner is told %+v", now)
	}
	lacks, err := d.Lacking(d.t.Context(), rescue.LackRequest{Treatment: treatment})
	if err != nil || len(lacks) != 1 || !slices.Equal(slices.Sorted(slices.Values(lacks[0].Examples)), keys) {
		d.t.Fatalf("the buckets lack %+v, %v; want %q", lacks, err, keys)
	}
	if now := d.situation(); len(now.Lacking)+len(now.Unchecked) > 0 {
		d.t.Fatalf("afterwards the owner is told %+v", now)
	}
}

// refuses checks that no request about the bucket gets an answer, which would be a wrong one.
func (d *device) refuses(bucket, key string) {
	d.t.Helper()
	ctx := d.t.Context()
	_, stat := d.Stat(ctx, bucket, key)
	_, absent := d.Stat(ctx, bucket, "never written")
	_, list := d.List(ctx, bucket, object.Query{Max: 10})
	for i, err := range []error{
		stat, absent, list, d.StatBucket(ctx, bucket), d.tryPut(bucket, "refused", ""), d.CreateBucket(ctx, bucket),
	} {
		if !errors.Is(err, object.ErrUnavailable) {
			d.t.Fatalf("request %d about %s gets %v", i, bucket, err)
		}
	}
}
