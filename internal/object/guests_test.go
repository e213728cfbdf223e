package object_test

import (
	"context"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/snapshot"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/rpc"
)

// helping returns a new gateway that asks owners for snapshots, and is asked.
func (a *album) helping(member string) *object.Gateway {
	device := a.Gateway(member)
	g := object.New(object.Config{Member: device.Member, Index: device})
	g.HelpGuests(device.Endpoint, a.Roster)
	return g
}

func (a *album) standing() *index.Delta {
	a.t.Helper()
	d, err := a.Gateway("owner").Since(a.t.Context(), a.Bucket, nil, false)
	want(a.t, err, nil)
	return d
}

func (a *album) nobodyCopied() {
	a.t.Helper()
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.copiers) > 0 {
		a.t.Fatal("a gateway read every record")
	}
}

// The seats hold a guest's snapshot that lacks a key, as they could under 0.4, or if they lie.
func TestNobodyBelievesAGuestsSnapshot(t *testing.T) {
	inAlbum(t, 3, func(a *album) {
		a.share("friend", true)
		a.forge()
		head := a.standing().Snapshot.Root
		head.Number++
		head.Device = a.Gateway("friend").Key
		forged := snapshot.Sign(a.Member("friend"), a.Bucket.ID(), head)
		for _, h := range a.Hosts {
			want(a.t, h.Server.Store.Update(a.Bucket.Partition(), func(tx *store.Tx) error {
				if !tx.SetSnapshot(a.Bucket, forged, nil) {
					a.t.Error("the forgery does not fit")
				}
				return nil
			}), nil)
		}
		for member, write := range map[string]bool{"reader": false, "writer": true} {
			g, _, name := a.share(member, write)
			a.right(g, name)
		}
		a.settle()
		a.cheap()
	})
}

func TestAGuestsWritesCostTheOwnerOnlyThoseChanges(t *testing.T) {
	skipIfShort(t)
	inAlbum(t, 3, func(a *album) {
		a.fill(a.owner, bucket, 4200)
		a.settle()
		guest, _, name := a.share("friend", true)
		a.fill(guest, name, 100)
		a.right(guest, name)
		time.Sleep(20 * time.Second)
		a.cheap()
		a.nobodyCopied()
	})
}

func TestTheOwnersDeviceAddsWhatGuestsWrite(t *testing.T) {
	inAlbum(t, 3, func(a *album) {
		_, _, name := a.share("friend", true)
		a.helping("owner") // which has never opened the bucket
		guest := a.helping("friend")
		for range 2 { // the first snapshot, and a later one
			a.fill(guest, name, 300)
			a.right(guest, name)
			time.Sleep(20 * time.Second)
			if d := a.standing(); d.Snapshot.Writer != a.Bucket.Owner || len(d.Changes) >= 64 {
				a.t.Fatalf("%d changes wait", len(d.Changes))
			}
		}
		a.cheap()
		a.nobodyCopied()
	})
}

// A guest writes more than one answer holds, while the owner is away.
func TestGuestsListALargeBucketFromItsBacklog(t *testing.T) {
	skipIfShort(t)
	inAlbum(t, 3, func(a *album) {
		a.fill(a.owner, bucket, 300)
		a.settle()
		guest, _, name := a.share("friend", true)
		reader, _, _ := a.share("reader", false)
		for _, key := range a.sorted()[:20] {
			a.keys[key] = false
			want(a.t, guest.Delete(a.t.Context(), name, key), nil)
		}
		a.fill(guest, name, snapshot.MaxChanges+100)
		a.right(reader, name)

		// One seat misses a write, and another then leaves it out of its changes.
		a.tap(func(call rpc.Call) bool {
			return call.Method.ID != wire.Survey.ID && (call.Method.ID != wire.Put.ID || call.To != a.Hosts[0].Key)
		})
		a.put(guest, name, "last")
		a.keys["last"] = true
		a.right(reader, name)
		a.nobodyCopied()
		if d := a.standing(); d.Standing != index.Behind {
			a.t.Fatal("the snapshot has not fallen behind")
		}
		a.relay(func(ctx context.Context, e rpc.Endpoint, call rpc.Call) ([]byte, error) {
			body, err := e.Call(ctx, call)
			var reply wire.Reply[wire.ScanReply]
			if call.Method.ID != wire.Scan.ID || call.To != a.Hosts[1].Key || err != nil || codec.Unmarshal(body, &reply) != nil {
				return body, err
			}
			reply.Body.Entries, reply.Body.Prints, reply.Body.Hash = nil, nil, snapshot.Hash{}
			return codec.Marshal(reply), nil
		})
		a.right(reader, name)
		fresh, _ := a.gateway("reader")
		a.right(fresh, name)
		a.nobodyCopied()
	})
}
