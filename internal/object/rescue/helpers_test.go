package rescue_test

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/objecttest"
	"keyroute.example/keyroute/internal/object/rescue"
	"keyroute.example/keyroute/internal/seal"
)

// town is a cooperative with a real index on a virtual clock. Its blocks are in memory, and outlast every laptop.
type town struct {
	*indextest.Cooperative
	t      *testing.T
	blocks *objecttest.Hosts
	owner  *device
}

// device is one of a member's, as their S3 clients and commands see it.
type device struct {
	object.Store
	*rescue.Service
	t      *testing.T
	client *indextest.Gateway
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
		w := &town{t: t, blocks: objecttest.NewHosts(), Cooperative: indextest.New(t, indextest.Options{
			Homes: homes, Generation: generation, Hints: true, Delay: 20 * time.Millisecond,
			Founds: func(p uint16) bool { return slices.Contains(partitions, p) },
		})}
		w.Bucket = bucketOf("owner", "photos")
		w.owner = w.device("owner")
		want(t, w.owner.CreateBucket(t.Context(), "photos"), nil)
		test(w)
	})
}

func (w *town) device(member string) *device {
	d := &device{t: w.t, client: w.Gateway(member)}
	w.start(d, w.t.TempDir())
	return d
}

// start runs a device's node, with nothing in its memory.
func (w *town) start(d *device, dir string) {
	objects := object.New(object.Config{
		Member: d.client.Member, Device: d.client.Key, Index: d.client.Client, Blocks: w.blocks.Blocks(),
	})
	service := rescue.New(rescue.Config{Dir: dir, Objects: objects, Endpoint: d.client.Endpoint, Roster: w.Roster})
	d.Service, d.Store = service, service.For(object.Caller{})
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
