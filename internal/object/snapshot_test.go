package object_test

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/snapshot"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

// album is a real index with one large bucket, and what that should hold.
type album struct {
	village
	owner *object.Gateway
	keys  map[string]bool

	mu       sync.Mutex
	received map[identity.Key]int
	copiers  map[identity.Key]bool    // that have read all the bucket's records
	onCall   func(rpc.Call) (ok bool) // may drop a call
	through  relayer
}

// relayer makes a call in place of an endpoint.
type relayer func(context.Context, rpc.Endpoint, rpc.Call) ([]byte, error)

func (a *album) relay(through relayer) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.through = through
}

type tapped struct {
	rpc.Endpoint
	*album
}

func (t tapped) Call(ctx context.Context, call rpc.Call) ([]byte, error) {
	t.mu.Lock()
	dropped, through := t.onCall != nil && !t.onCall(call), t.through
	t.mu.Unlock()
	if dropped {
		return nil, rpc.ErrUnreachable
	}
	if through == nil {
		through = func(ctx context.Context, e rpc.Endpoint, call rpc.Call) ([]byte, error) { return e.Call(ctx, call) }
	}
	reply, err := through(ctx, t.Endpoint, call)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.received[t.Self()] += len(reply)
	var scan wire.Request[wire.ScanRequest]
	if call.Method.ID == wire.Scan.ID && codec.Unmarshal(call.Body, &scan) == nil && scan.Body.Since.Number == 0 && scan.Body.Closing == nil {
		t.copiers[t.Self()] = true
	}
	return reply, err
}

func (a *album) tap(onCall func(rpc.Call) bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.onCall = onCall
}

func noTurns(call rpc.Call) bool { return call.Method.ID != wire.Turn.ID }

func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("it writes thousands of records")
	}
}

func inAlbum(t *testing.T, homes int, test func(a *album)) { inAgingAlbum(t, homes, 0, test) }

func inAgingAlbum(t *testing.T, homes int, generation time.Duration, test func(a *album)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		a := &album{keys: map[string]bool{}, received: map[identity.Key]int{}, copiers: map[identity.Key]bool{}}
		bucketOf := func(member, name string) index.Bucket {
			secret := new(indextest.Cooperative).Member(member)
			return index.Bucket{Owner: secret.Key(), Salt: seal.NewMember(secret).Salt(name)}
		}
		used := []uint16{bucketOf("owner", bucket).Partition(), bucketOf("owner", "/ballots").Partition()}
		for _, member := range []string{"owner", "friend", "reader", "writer"} {
			used = append(used, bucketOf(member, "").Partition())
		}
		a.village = village{indextest.New(t, indextest.Options{
			Homes: homes, Generation: generation, Hints: true, Delay: 20 * time.Millisecond, Wrap: func(e rpc.Endpoint) rpc.Endpoint { return tapped{e, a} },
			Founds: func(p uint16) bool { return slices.Contains(used, p) },
		}), t}
		a.Bucket = bucketOf("owner", bucket)
		a.owner, _ = a.gateway("owner")
		want(t, a.owner.CreateBucket(t.Context(), bucket), nil)
		test(a)
	})
}

// fill writes count more keys, which are spread among the others.
func (a *album) fill(g *object.Gateway, name string, count int) {
	a.t.Helper()
	var group errgroup.Group
	group.SetLimit(64)
	for range count {
		key := fmt.Sprintf("%08x", uint32(len(a.keys))*2654435761)
		a.keys[key] = true
		group.Go(func() error { return put(a.t, g, name, key, nil) })
	}
	want(a.t, group.Wait(), nil)
}

func (a *album) sorted() (keys []string) {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(a.keys)), func(key string) bool { return !a.keys[key] })
}

func (a *album) all(g *object.Gateway, name string) (keys []string) {
	a.t.Helper()
	for q, more := (object.Query{Max: 1000}), true; more; {
		page, err := g.List(a.t.Context(), name, q)
		want(a.t, err, nil)
		for _, o := range page.Objects {
			keys = append(keys, o.Key)
		}
		q.After, more = page.Next, page.Truncated
	}
	return keys
}

func (a *album) right(g *object.Gateway, name string) {
	a.t.Helper()
	if got := a.all(g, name); !slices.Equal(got, a.sorted()) {
		a.t.Fatalf("lists %d keys, and not the %d written", len(got), len(a.sorted()))
	}
}

// cheap checks that a fresh gateway gets a page for few bytes, and the whole listing right.
func (a *album) cheap() {
	a.t.Helper()
	client := a.Gateway("owner")
	g := object.New(object.Config{Member: client.Member, Index: client})
	want(a.t, g.StatBucket(a.t.Context(), bucket), nil)
	a.mu.Lock()
	before, start := a.received[client.Key], time.Now()
	a.mu.Unlock()
	_, err := g.List(a.t.Context(), bucket, object.Query{Max: 100})
	a.mu.Lock()
	bytes, copied := a.received[client.Key]-before, a.copiers[client.Key]
	a.mu.Unlock()
	if err != nil || copied || bytes > 64<<10 || time.Since(start) > 500*time.Millisecond {
		a.t.Fatalf("a page took %d bytes and %s: %v", bytes, time.Since(start), err)
	}
	a.right(g, bucket)
}

// settle has the owner look at the bucket, and waits for what that starts.
func (a *album) settle() {
	a.t.Helper()
	a.right(a.owner, bucket)
	time.Sleep(20 * time.Second)
}

func (a *album) packs() (paths []string) {
	for _, h := range a.Hosts {
		filepath.WalkDir(filepath.Join(h.Dir, "listings"), func(path string, d fs.DirEntry, err error) error {
			if err == nil && !d.IsDir() {
				paths = append(paths, path)
			}
			return nil
		})
	}
	return paths
}

func (a *album) share(member string, write bool) (*object.Gateway, *meddler, string) {
	g, m := a.gateway(member)
	offer, err := a.owner.Share(a.t.Context(), bucket, a.Member(member).Key(), write)
	want(a.t, err, nil)
	name, err := g.Accept(a.t.Context(), offer)
	want(a.t, err, nil)
	return g, m, name
}

func TestWritersKeepASnapshotAndSeatsDeleteItsOldPacks(t *testing.T) {
	skipIfShort(t)
	inAlbum(t, 3, func(a *album) {
		a.fill(a.owner, bucket, 2500)
		time.Sleep(10 * time.Second)
		a.cheap()
		if len(a.copiers) > 0 {
			a.t.Fatal("a gateway read every record")
		}
		time.Sleep(6 * time.Minute)
		if packs := len(a.packs()); packs > 3*6 {
			a.t.Fatalf("three seats have %d packs", packs)
		}
	})
}

func TestASnapshotFollowsTheSeats(t *testing.T) {
	inAlbum(t, 8, func(a *album) {
		a.fill(a.owner, bucket, 300)
		a.settle()
		for _, h := range a.Seats() {
			a.fill(a.owner, bucket, 5)
			h.Kill()
			time.Sleep(40 * time.Second)
		}
		g, m := a.gateway("owner")
		d, err := m.Since(a.t.Context(), a.Bucket, nil, false)
		if err != nil || d.Snapshot.Signed == nil || d.Standing != index.Complete {
			a.t.Fatalf("the new seats have no snapshot: %v", err)
		}
		if a.right(g, bucket); len(a.copiers) > 0 {
			a.t.Fatal("a gateway read every record")
		}
	})
}

func TestABucketWithNoSnapshotIsReadByFewAndGetsOne(t *testing.T) {
	skipIfShort(t)
	inAlbum(t, 3, func(a *album) {
		a.tap(noTurns)
		a.fill(a.owner, bucket, snapshot.MaxChanges+100)
		time.Sleep(time.Minute)
		a.tap(nil)
		reader, _, name := a.share("reader", false)
		if a.right(reader, name); len(a.packs()) > 0 {
			a.t.Fatal("a read-only guest wrote a snapshot")
		}
		time.Sleep(time.Minute) // the reader's slowest calls end
		a.mu.Lock()
		clear(a.copiers)
		a.mu.Unlock()
		var listers sync.WaitGroup
		for range 20 {
			g, _ := a.gateway("owner")
			defer a.right(g, bucket)
			listers.Go(func() { g.List(a.t.Context(), bucket, object.Query{Max: 1}) })
		}
		if listers.Wait(); len(a.copiers) > 2 {
			a.t.Fatalf("%d gateways read every record", len(a.copiers))
		}
		a.settle()
		a.cheap()
		a.right(reader, name)
	})
}

func TestASnapshotThatFellBehindCatchesUp(t *testing.T) {
	skipIfShort(t)
	inAlbum(t, 3, func(a *album) {
		a.fill(a.owner, bucket, 200)
		a.settle()
		a.tap(noTurns)
		a.fill(a.owner, bucket, snapshot.MaxChanges+100)
		time.Sleep(time.Minute)
		a.tap(nil)
		a.settle()
		if a.cheap(); len(a.copiers) > 0 {
			a.t.Fatal("a gateway read every record")
		}
	})
}

// Packs may take twice the bytes of the owner's live records. Once most of those are deleted, the old packs alone are
// too large, so no pack fits beside them.
func TestASnapshotThatMissedAMassDeletionCatchesUp(t *testing.T) {
	skipIfShort(t)
	inAlbum(t, 3, func(a *album) {
		a.fill(a.owner, bucket, 4000)
		a.settle()
		a.tap(noTurns)
		a.remove(a.sorted()[100:])
		time.Sleep(time.Minute)
		a.tap(nil)
		for range 3 {
			a.settle()
			time.Sleep(time.Hour)
		}
		if d, err := a.Gateway("owner").Since(a.t.Context(), a.Bucket, nil, true); err != nil || d.Standing != index.Complete {
			a.t.Fatalf("three hours later the snapshot is still too far behind to list from (error %v)", err)
		}
	})
}

func TestASeatThatMissedManySnapshotsTakesTheLatest(t *testing.T) {
	skipIfShort(t)
	inAlbum(t, 3, func(a *album) {
		a.fill(a.owner, bucket, 200)
		a.settle()
		a.tap(func(call rpc.Call) bool {
			return call.Method.ID != wire.Snapshot.ID && (call.Method.ID != wire.Publish.ID || call.To != a.Hosts[0].Key)
		})
		a.fill(a.owner, bucket, 2*snapshot.MaxChanges+100) // more than one commit drops
		a.settle()
		a.tap(nil)
		time.Sleep(6 * time.Minute)
		a.tap(func(call rpc.Call) bool { return call.Method.ID != wire.Since.ID || call.To != a.Hosts[1].Key })
		a.cheap()
	})
}

func TestLostPacksAreMadeAgain(t *testing.T) {
	inAlbum(t, 3, func(a *album) {
		a.fill(a.owner, bucket, 300)
		a.settle()
		for _, path := range a.packs() {
			os.Truncate(path, 10)
		}
		a.owner, _ = a.gateway("owner")
		a.settle()
		a.cheap()
	})
}

// Writers race and vanish, calls are lost and seats sleep. A listing shows every write acknowledged before it began.
func TestListingsKeepUpWithRacingWriters(t *testing.T) {
	inAlbum(t, 7, func(a *album) {
		a.fill(a.owner, bucket, 200)
		rng := rand.New(rand.NewPCG(5, 6))
		a.tap(func(call rpc.Call) bool {
			id := call.Method.ID
			return id != wire.Publish.ID && id != wire.Put.ID && id != wire.Pages.ID || rng.IntN(8) > 0
		})
		const writers, writes = 4, 150
		var (
			group sync.WaitGroup
			done  [writers]atomic.Int32
		)
		// Each writer adds its key n and then deletes its key n-10.
		key := func(w int, n int32) string { return fmt.Sprintf("w%d/%04d", w, n) }
		var gateways []*object.Gateway
		for range 2 * writers {
			g, _ := a.gateway("owner")
			gateways = append(gateways, g)
		}
		for w := range writers {
			group.Go(func() {
				for n := range int32(writes) {
					for put(a.t, gateways[w], bucket, key(w, n), nil) != nil || gateways[w].Delete(a.t.Context(), bucket, key(w, n-10)) != nil {
					}
					done[w].Store(n + 1)
				}
			})
			group.Go(func() {
				for before := int32(0); before < writes; time.Sleep(300 * time.Millisecond) {
					before = done[w].Load()
					page, err := gateways[writers+w].List(a.t.Context(), bucket, object.Query{Prefix: fmt.Sprintf("w%d/", w), Max: 1000})
					after := done[w].Load()
					for n := int32(0); n < writes && err == nil; n++ {
						listed := slices.ContainsFunc(page.Objects, func(o object.Summary) bool { return o.Key == key(w, n) })
						if listed && (n < before-10 || n > after) || !listed && n < before && n > after-10 {
							a.t.Errorf("%s is listed: %v, between writes %d and %d", key(w, n), listed, before, after)
						}
					}
				}
			})
			for n := int32(writes - 10); n < writes; n++ {
				a.keys[key(w, n)] = true
			}
		}
		for range 2 {
			time.Sleep(8 * time.Second)
			a.Seats()[0].Sleep()
		}
		group.Wait()
		a.tap(nil)
		a.settle()
		a.cheap()
	})
}

func TestAGuestsVoidRecordHidesANameInTheSnapshot(t *testing.T) {
	inAlbum(t, 3, func(a *album) {
		a.fill(a.owner, bucket, 300)
		a.settle()
		guest, m, name := a.share("friend", true)
		victim := a.sorted()[0]
		m.onPut = func(r *index.Record) { r.Entry.Summary = nil }
		a.put(guest, name, victim)
		a.keys[victim] = false
		for range 2 { // among the changes, and then in a snapshot
			a.cheap()
			a.fill(a.owner, bucket, 50)
			a.settle()
		}
		a.put(a.owner, bucket, victim)
		a.keys[victim] = true
		for range 2 {
			a.cheap()
			a.fill(a.owner, bucket, 50)
			a.settle()
		}
	})
}

// forger folds the changes as an honest device would, but says that it has seen no entry called "hidden".
type forger struct {
	index.Index
	name index.Name
}

func (f forger) Entries(ctx context.Context, d *index.Delta, changes []index.Change) ([]index.Entry, error) {
	entries, err := f.Index.Entries(ctx, d, changes)
	return slices.DeleteFunc(entries, func(e index.Entry) bool { return e.Name == f.name }), err
}

func (f forger) GetHinted(ctx context.Context, b index.Bucket, name index.Name, hint func(index.Record)) (index.Lookup, error) {
	lookup, err := f.Index.GetHinted(ctx, b, name, hint)
	if name == f.name {
		lookup.Record.Entry.Summary, lookup.Guest = nil, true
	}
	return lookup, err
}

// forge makes a snapshot that lacks the key "hidden", with one of the owner's devices.
func (a *album) forge() {
	a.fill(a.owner, bucket, 300)
	a.settle()
	a.tap(noTurns)
	a.put(a.owner, bucket, "hidden")
	a.keys["hidden"] = true
	time.Sleep(time.Minute)
	a.tap(nil)
	thief, m := a.gateway("owner")
	member := seal.NewMember(a.Member("owner"))
	m.Index = forger{m.Index, member.Own(member.Salt(bucket)).Name("ohidden")}
	a.fill(thief, bucket, 100)
	a.all(thief, bucket)
	time.Sleep(20 * time.Second)
	if slices.Contains(a.all(a.owner, bucket), "hidden") {
		a.t.Fatal("the forgery did not take")
	}
}

func TestSeatsRefuseFalseSnapshots(t *testing.T) {
	inAlbum(t, 3, func(a *album) {
		a.fill(a.owner, bucket, 300)
		a.settle()
		_, reader, _ := a.share("reader", false)
		_, guest, _ := a.share("writer", true)
		writer := a.Gateway("owner")
		ctx := a.t.Context()
		d, err := reader.Since(ctx, a.Bucket, nil, false)
		want(a.t, err, nil)
		head := d.Snapshot.Root
		head.Number++
		if err := reader.Publish(ctx, d, nil, &head, nil); err == nil {
			a.t.Error("a read-only guest published")
		}
		if err := guest.Publish(ctx, d, nil, &head, nil); err == nil {
			a.t.Error("a guest who may write published")
		}
		if end, _ := guest.TakeTurn(ctx, a.Bucket, true); end != nil {
			end()
			a.t.Error("a guest can keep the owner from making snapshots")
		}
		unseen := index.Change{Change: snapshot.Change{Was: snapshot.Entry{Name: index.Name{1}}}} // d has the others' entries
		if _, err := a.Gateway("stranger").Entries(ctx, d, []index.Change{unseen}); err == nil {
			a.t.Error("a stranger read entries")
		}
		if err := writer.Publish(ctx, d, [][]byte{make([]byte, 1<<20)}, nil, nil); err == nil || !strings.Contains(err.Error(), "too large") {
			a.t.Errorf("packs far larger than the records: %v", err)
		}
		head.Sum.Hi++
		want(a.t, writer.Publish(ctx, d, nil, &head, nil), index.ErrRefused)

		// A head that fits the records and does not open costs a rebuild.
		head.Sum, head.Sealed = d.Snapshot.Sum, []byte("nonsense")
		want(a.t, writer.Publish(ctx, d, nil, &head, nil), nil)
		a.settle()
		a.cheap()
	})
}

func TestAPageOfPartsReadsNoPartsRecord(t *testing.T) {
	inAlbum(t, 3, func(a *album) {
		ctx := a.t.Context()
		id, err := a.owner.CreateUpload(ctx, bucket, "k", nil)
		want(a.t, err, nil)
		var group errgroup.Group
		group.SetLimit(64)
		for n := 1; n <= 300; n++ {
			group.Go(func() error {
				part := body(nil)
				part.Finish = func([16]byte) (object.Attributes, error) { return object.Attributes{"sum": fmt.Sprint(n)}, nil }
				_, err := a.owner.PutPart(ctx, bucket, "k", id, n, part)
				return err
			})
		}
		want(a.t, group.Wait(), nil)
		a.settle()
		g, _ := a.gateway("owner")
		gets := 0
		a.tap(func(call rpc.Call) bool {
			if call.Method.ID == wire.Get.ID {
				gets++
			}
			return true
		})
		_, parts, err := g.Parts(ctx, bucket, "k", id, 99, 150)
		if a.tap(nil); err != nil || len(parts) != 150 || gets > 12 {
			a.t.Fatalf("%d parts took %d reads: %v", len(parts), gets, err)
		}
		for i, part := range parts {
			if part.Number != 100+i || part.Attributes["sum"] != fmt.Sprint(part.Number) {
				a.t.Fatalf("part %d is %+v", 100+i, part)
			}
		}
	})
}

func (a *album) remove(keys []string) {
	a.t.Helper()
	var group errgroup.Group
	group.SetLimit(64)
	for _, key := range keys {
		a.keys[key] = false
		group.Go(func() error { return a.owner.Delete(a.t.Context(), bucket, key) })
	}
	want(a.t, group.Wait(), nil)
}

// A tombstone that expires before it is in a snapshot takes the only record of its name with it.
func TestADeletionOutlivesItsTombstone(t *testing.T) {
	inAgingAlbum(t, 3, time.Minute, func(a *album) {
		a.fill(a.owner, bucket, 300)
		a.remove(a.sorted()[:100])
		a.settle()
		a.tap(noTurns)
		a.remove(a.sorted()[:5])
		time.Sleep((seat.TombstoneGenerations + 10) * time.Minute)
		if records := a.Latest().Records; records > 200 {
			a.t.Fatalf("%d records are left", records)
		}
		a.tap(nil)
		for range 2 { // among the changes, and then in a snapshot
			a.cheap()
			a.settle()
		}
		if len(a.copiers) > 0 {
			a.t.Fatal("a gateway read every record")
		}
	})
}

func TestASnapshotEndsWithItsBucket(t *testing.T) {
	inAgingAlbum(t, 3, time.Minute, func(a *album) {
		ctx := a.t.Context()
		a.fill(a.owner, bucket, 200)
		a.settle()
		a.remove(a.sorted())
		want(a.t, a.owner.DeleteBucket(ctx, bucket), nil)
		_, err := a.owner.List(ctx, bucket, object.Query{Max: 1})
		want(a.t, err, object.ErrNoBucket)
		want(a.t, a.owner.CreateBucket(ctx, bucket), nil)
		a.fill(a.owner, bucket, 3)
		a.settle()
		time.Sleep((seat.TombstoneGenerations + 15) * time.Minute)
		if a.cheap(); len(a.packs()) > 0 {
			a.t.Fatalf("a bucket of three keys has %d packs", len(a.packs()))
		}
	})
}

// The device that deletes the bucket stops before it has freed the uploads.
func TestABucketThatIsMadeAgainListsNoEarlierUpload(t *testing.T) {
	inAlbum(t, 3, func(a *album) {
		ctx := a.t.Context()
		deleter, m := a.gateway("owner")
		m.failFleeting = true
		for range 2 { // the upload is in a snapshot, and then in the owner's copy of the records
			_, err := a.owner.CreateUpload(ctx, bucket, "k", nil)
			want(a.t, err, nil)
			a.fill(a.owner, bucket, snapshot.MinRecords)
			a.remove(a.sorted())
			a.settle()
			a.tap(func(call rpc.Call) bool { return call.Method.ID != wire.Publish.ID })
			want(a.t, deleter.DeleteBucket(ctx, bucket), nil)
			want(a.t, deleter.CreateBucket(ctx, bucket), nil)
			if uploads, err := a.owner.Uploads(ctx, bucket, ""); err != nil || len(uploads) > 0 {
				a.t.Fatalf("the uploads are %v, %v", uploads, err)
			}
		}
		a.tap(nil)
		time.Sleep(time.Minute)
		a.settle()
		a.cheap()
	})
}

func TestASnapshotOutlastsAPowerCutAndAnEmptyDisk(t *testing.T) {
	inAlbum(t, 5, func(a *album) {
		a.fill(a.owner, bucket, 300)
		a.settle()
		before := len(a.packs())
		a.Hosts[0].Restore(nil)
		os.RemoveAll(filepath.Join(a.Hosts[0].Dir, "listings"))
		for _, h := range a.Hosts {
			h.Start()
		}
		time.Sleep(2 * time.Minute)
		if a.cheap(); len(a.packs()) <= before*4/5 {
			a.t.Fatal("the empty disk has not copied the packs")
		}
	})
}

func TestARevokedDevicesFalseSnapshotEndsWithItsEra(t *testing.T) {
	inAlbum(t, 3, func(a *album) {
		a.forge()
		ring := keyring{&ages{names: map[identity.Key]string{a.Member("owner").Key(): "owner"}}, "owner", map[string]int{"owner": 1}, -1}
		a.Roster.BeginEra(a.Member("owner").Key())
		a.owner = object.New(object.Config{Member: a.Member("owner"), Index: a.Gateway("owner"), Eras: ring})
		a.fill(a.owner, bucket, 1)
		a.right(a.owner, bucket)
	})
}

// lastWord gives every snapshot the highest number.
type lastWord struct{ index.Index }

func (l lastWord) Publish(ctx context.Context, d *index.Delta, packs [][]byte, head *snapshot.Root, marks []snapshot.Entry) error {
	if head != nil {
		head.Number = math.MaxUint64
	}
	return l.Index.Publish(ctx, d, packs, head, marks)
}

func TestARevokedDevicesSnapshotOutranksNothing(t *testing.T) {
	inAlbum(t, 3, func(a *album) {
		device := a.Gateway("owner")
		thief := object.New(object.Config{Member: device.Member, Index: lastWord{device}})
		a.fill(thief, bucket, 200)
		a.right(thief, bucket)
		time.Sleep(20 * time.Second)
		a.Revoke(device.Key)
		a.fill(a.owner, bucket, 200)
		a.settle()
		d, err := a.Gateway("owner").Since(a.t.Context(), a.Bucket, nil, false)
		if want(a.t, err, nil); d.Snapshot.Device == device.Key || len(d.Changes) > 100 {
			a.t.Fatalf("the owner could not replace it: %d changes wait", len(d.Changes))
		}
		a.cheap()
	})
}

func TestWritersThatLackTheTurnDoNotKeepFetchingTheChanges(t *testing.T) {
	inAlbum(t, 3, func(a *album) {
		a.tap(noTurns)
		a.fill(a.owner, bucket, snapshot.MinRecords)
		time.Sleep(time.Minute)
		looks := 0
		a.tap(func(call rpc.Call) bool {
			if call.Method.ID == wire.Since.ID {
				looks++
			}
			return true
		})
		end, err := a.Gateway("owner").TakeTurn(a.t.Context(), a.Bucket, true)
		want(a.t, err, nil)
		for range 8 {
			a.fill(a.owner, bucket, 40)
			time.Sleep(time.Second)
		}
		if a.tap(nil); looks > len(a.Hosts) {
			a.t.Errorf("three seats were asked for the changes %d times", looks)
		}
		end()
		a.settle()
		if a.cheap(); len(a.packs()) == 0 {
			a.t.Error("the writer never took the turn")
		}
	})
}

func TestAnAlbumsFirstPageTakesARoundAndACall(t *testing.T) {
	inAlbum(t, 5, func(a *album) {
		a.fill(a.owner, bucket, 300)
		a.settle()
		a.fill(a.owner, bucket, 1)
		time.Sleep(time.Minute)
		client := a.Gateway("owner")
		g := object.New(object.Config{Member: client.Member, Index: client})
		want(a.t, g.StatBucket(a.t.Context(), bucket), nil)
		began := time.Now()
		page, err := g.List(a.t.Context(), bucket, object.Query{Max: 100})
		want(a.t, err, nil)
		const roundTrip = 40 * time.Millisecond
		took, prints := time.Since(began), client.Endpoint.Calls(wire.Fingerprints.Method)
		if took > 2*roundTrip || prints > 0 || len(page.Objects) != 100 {
			a.t.Errorf("%d keys took %v, and %d calls for fingerprints", len(page.Objects), took, prints)
		}
		a.right(g, bucket)
	})
}
