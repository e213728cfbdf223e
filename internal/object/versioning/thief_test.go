package versioning

import (
	"time"

	"encoding/hex"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object/undo"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/seal"
)

// thief is a stolen device with an altered program. It has the member's key, and writes whatever it likes.
type thief struct {
	street
	device
	keys *seal.Bucket
}

func (s street) thief() thief {
	d := s.device("owner", nil)
	b, err := d.OpenBucket(s.t.Context(), bucket)
	s.must(err)
	return thief{s, d, b.OwnKeys()}
}

func versionName(key, id string) string {
	raw, _ := hex.DecodeString(id)
	return format.VersionName(key, format.VersionID(raw))
}

// rewrite replaces a record by what edit makes of it.
func (th thief) rewrite(name string, edit func(*index.Record)) error {
	ctx, hash := th.t.Context(), format.Hash(th.keys.NameKey(), name)
	held, err := th.seats.Get(ctx, th.Bucket, hash)
	th.must(err)
	reserved, err := th.seats.Reserve(ctx, th.Bucket, hash)
	th.must(err)
	was := held.Record
	r := index.Record{Entry: was.Entry, Detail: was.Detail, Uploads: was.Uploads, Protection: was.Protection}
	r.Entry.Name, r.Entry.Stamp = hash, reserved.Stamp
	edit(&r)
	_, err = th.seats.Put(ctx, th.Bucket, r, reserved.Generation)
	return err
}

// write seals a record as a gateway would.
func (th thief) write(c format.Content) error {
	ctx := th.t.Context()
	reserved, err := th.seats.Reserve(ctx, th.Bucket, format.Hash(th.keys.NameKey(), c.Summary.Name))
	th.must(err)
	r, err := format.Seal(th.keys, seal.KeyID{}, reserved.Stamp, c)
	th.must(err)
	_, err = th.seats.Put(ctx, th.Bucket, r, reserved.Generation)
	return err
}

func (th thief) delete(name string) error {
	return th.write(format.Content{Summary: format.Summary{Name: name}, Deleted: true})
}

// deleteBucket does not look whether it is empty.
func (th thief) deleteBucket() {
	next := func(r index.Reservation) (index.Record, uint64, error) {
		floor, _ := index.NextFloor(0, r.Stamp)
		entry := index.Entry{Stamp: r.Stamp, Deleted: true}
		return index.Record{Entry: entry, Detail: []byte{0xa1, 1, 1}, Floor: floor}, r.Generation, nil
	}
	_, err := th.seats.Update(th.t.Context(), th.Bucket, index.PolicyName, index.Edit{Next: next})
	th.must(err)
}

// forget is `keyroute history forget`.
func (s street) forget() {
	through, err := s.owner.seats.Cut(s.t.Context(), s.Bucket)
	s.must(err)
	leave := index.SignForget(rostertest.RecoveryOf(s.Bucket.Owner), s.Bucket.ID(), through)
	s.must(s.owner.seats.DropPast(s.t.Context(), s.Bucket, leave))
	time.Sleep(30 * time.Second)
}

// uploadOf is that of the key's current version.
func (s street) uploadOf(key string) [16]byte {
	o, err := s.owner.Stat(s.t.Context(), bucket, key)
	s.must(err)
	return o.Locations()[0].Block.Upload
}

func (s street) collects(upload [16]byte, want bool) {
	s.t.Helper()
	asked := []index.Upload{{ID: upload, Generation: 1}}
	garbage, err := s.Collector().Poll(s.t.Context(), s.Bucket.Partition(), asked)
	if err != nil || (len(garbage.Unopposed) > 0) != want {
		s.t.Fatalf("%d uploads are garbage, %v", len(garbage.Unopposed), err)
	}
}

func (s street) undoer() undo.Undoer {
	return undo.Undoer{Objects: s.owner.Gateway, Seek: s.blocks.Seek}
}
