package object_test

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/snapshot"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/seal"
)

// overtaken is the index of a gateway that is making a snapshot. Something happens just as it starts to read the
// records, and seats send no entries, so that it reads each record from a quorum.
type overtaken struct {
	index.Index
	happen    func()
	published func(packs [][]byte, marks []snapshot.Entry)
}

func (o overtaken) Entries(context.Context, *index.Delta, []index.Change) ([]index.Entry, error) {
	o.happen()
	return nil, nil
}

func (o overtaken) Changes(ctx context.Context, b index.Bucket, since *index.Cursor, apply func([]index.Entry) error) (index.Stamp, error) {
	o.happen()
	return o.Index.Changes(ctx, b, since, apply)
}

func (o overtaken) Publish(ctx context.Context, d *index.Delta, packs [][]byte, head *snapshot.Root, marks []snapshot.Entry) error {
	o.published(packs, marks)
	return o.Index.Publish(ctx, d, packs, head, marks)
}

// A listing has a small object's content key, so a former guest must not be able to open a later version's entry.
func TestASnapshotSealsNothingNewUnderARetiredKey(t *testing.T) {
	for name, records := range map[string]int{"fold": snapshot.MinRecords, "rebuild": snapshot.MaxChanges + 1} {
		t.Run(name, func(t *testing.T) {
			inAlbum(t, 3, func(a *album) {
				ctx, member, client := a.t.Context(), seal.NewMember(a.Member("owner")), a.Gateway("owner")
				secret := index.Name(member.Own(member.Salt(bucket)).Name("osecret"))
				a.share("friend", false)
				a.tap(noTurns)
				a.put(a.owner, bucket, "secret")
				a.fill(a.owner, bucket, records)
				time.Sleep(time.Minute)
				a.tap(nil)
				before, err := client.Get(ctx, a.Bucket, secret)
				want(a.t, err, nil)
				retired := before.Record.Entry.Summary[:5] // the format and the key's id

				var happened, published atomic.Bool
				writer := object.New(object.Config{Member: client.Member, Index: overtaken{
					Index: client,
					happen: func() {
						if !happened.Swap(true) {
							want(a.t, a.owner.Unshare(ctx, bucket, a.Member("friend").Key()), nil)
							a.put(a.owner, bucket, "secret")
						}
					},
					published: func(packs [][]byte, marks []snapshot.Entry) {
						holdsNew := name == "rebuild" || slices.ContainsFunc(marks, func(m snapshot.Entry) bool {
							return m.Name == secret && m.Stamp != before.Record.Entry.Stamp
						})
						if published.Store(true); holdsNew && slices.ContainsFunc(packs, func(p []byte) bool { return bytes.HasPrefix(p, retired) }) {
							a.t.Error("a version from after the revocation is sealed under the key from before it")
						}
					},
				}})
				for i := 0; !published.Load(); i++ { // one write in several starts the work, and no LIST competes with it
					a.put(writer, bucket, "nudge")
					if time.Sleep(10 * time.Second); i == 500 {
						a.t.Fatal("no snapshot was made")
					}
				}
				a.keys["secret"], a.keys["nudge"] = true, true
				if a.right(a.owner, bucket); !happened.Load() {
					a.t.Fatal("the records were never read")
				}
			})
		})
	}
}
