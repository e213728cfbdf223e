package object_test

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/hex"
	"io"
	"slices"
	"sort"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc/rpctest"
	"keyroute.example/keyroute/mesh/identity"
)

func leaveHashesOut(s *format.Segment) { s.Hashes = nil }

// collision is the two messages with one MD5 that Wang and Yu published.
func collision(t *testing.T) (one, other []byte) {
	one, err := hex.DecodeString("d131dd02c5e6eec4693d9a0698aff95c2fcab58712467eab4004583eb8fb7f89" +
		"55ad340609f4b30283e488832571415a085125e8f7cdc99fd91dbdf280373c5b" +
		"d8823e3156348f5bae6dacd436c919c6dd53e2b487da03fd02396306d248cda0" +
		"e99f33420f577ee8ce54b67080a80d1ec69821bcb6a8839396f9652b6ff72a70")
	want(t, err, nil)
	other = bytes.Clone(one)
	for _, i := range []int{19, 45, 59, 83, 109, 123} {
		other[i] ^= 0x80
	}
	if md5.Sum(one) != md5.Sum(other) {
		t.Fatal("they do not collide")
	}
	return one, other
}

func TestAGuestCannotLeaveTheHashesOutInAnOlderBucket(t *testing.T) {
	t.Parallel()
	for _, uploadedAt := range []level.Level{level.Checks, level.Fourth} {
		c := newCheat(t, level.Checks)
		c.roster.SetLevel(uploadedAt)
		c.upload([]byte("true"), leaveHashesOut)
		c.roster.SetLevel(level.Fourth)
		want(t, c.owner.Unshare(t.Context(), bucket, c.guestsKey), nil)
		c.plant([]byte("fake"))
		refusesToRead(t, c.owner, bucket, "k")
		refusesToRead(t, c.reader, c.readersName, "k")
		if c.owner.BindShared(t.Context()) == nil {
			t.Error("the forged bytes were bound")
		}
		c.plant([]byte("true"))
		holds(t, c.owner, bucket, "k", []byte("true"))
		holds(t, c.reader, c.readersName, "k", []byte("true"))
	}
}

func TestBytesThatAnyoneHasReadAreNotSwappedForOthersWithTheirMD5(t *testing.T) {
	t.Parallel()
	one, other := collision(t)
	c := newCheat(t, level.Checks)
	c.upload(one, leaveHashesOut)
	c.roster.SetLevel(level.Fourth)
	_, err := readRange(t, c.reader, c.readersName, 0, len(one))
	want(t, err, object.ErrUnavailable)
	holds(t, c.owner, bucket, "k", one)
	c.plant(other)
	refusesToRead(t, c.owner, bucket, "k")
	refusesToRead(t, c.reader, c.readersName, "k")
}

func TestAGuestWhoTakesTheBindingOffALockedVersionGetsNoOtherBytesBound(t *testing.T) {
	t.Parallel()
	one, other := collision(t)
	c, ctx := newCheat(t, level.Checks), t.Context()
	c.upload(one, leaveHashesOut)
	want(t, c.owner.SetVersioning(ctx, bucket, object.Enabled), nil)
	want(t, c.owner.SetLocking(ctx, bucket, object.DefaultRetention{}), nil)
	want(t, c.owner.SetHold(ctx, bucket, "k", "", true), nil)
	c.roster.SetLevel(level.Fourth)
	want(t, c.owner.BindShared(ctx), nil)
	_, err := c.guest.SetTags(ctx, c.name, "k", "", "honest=yes")
	want(t, err, nil)
	holds(t, c.reader, c.readersName, "k", one)

	want(t, c.guest.Unbind(ctx, c.name, "k"), nil)
	c.plant(other)
	refusesToRead(t, c.owner, bucket, "k")
	refusesToRead(t, c.reader, c.readersName, "k")
	c.plant(one)
	holds(t, c.owner, bucket, "k", one)
}

// remembering has a history, which is the records that it has been given.
type remembering struct {
	index.Index
	kept *[]index.Version
}

func (r remembering) History(_ context.Context, _ index.Bucket, _ index.HistoryQuery, visit func([]index.Version) error) error {
	return visit(*r.kept)
}

func TestNeitherTheHistoryNorAnUndoGivesOtherBytesWithTheSameMD5(t *testing.T) {
	t.Parallel()
	one, other := collision(t)
	for _, wasBound := range []bool{true, false} {
		c, ctx := newCheat(t, level.Checks), t.Context()
		owner := c.owner
		past, err := owner.Past(ctx, bucket)
		want(t, err, nil)
		keep := func() {
			o, err := owner.Stat(ctx, bucket, "k")
			want(t, err, nil)
			c.history = append(c.history, index.Version{Record: o.Sealed()})
		}
		readOldest := func() (got bytes.Buffer, err error) {
			err = past.Walk(ctx, index.HistoryQuery{}, func(versions []object.Version) error {
				return versions[0].WriteRange(ctx, &got, 0, versions[0].Size)
			})
			return got, err
		}
		c.upload(one, leaveHashesOut)
		keep()
		c.roster.SetLevel(level.Fourth)
		if wasBound {
			holds(t, owner, bucket, "k", one)
			keep()
			want(t, c.guest.Unbind(ctx, c.name, "k"), nil) // as an undo would
		} else if got, err := readOldest(); !bytes.Equal(got.Bytes(), one) {
			t.Fatalf("the history has %x: %v", got.Bytes(), err)
		}

		c.plant(other)
		refusesToRead(t, owner, bucket, "k")
		if got, err := readOldest(); err == nil || got.Len() > 0 {
			t.Errorf("it was bound: %v. The history has %x: %v", wasBound, got.Bytes(), err)
		}
		c.plant(one)
		holds(t, owner, bucket, "k", one)
	}
}

func TestAVersionThatARescueFindsIsHeldAgainstItsETag(t *testing.T) {
	t.Parallel()
	c := newCheat(t, level.Checks)
	c.upload([]byte("true"), leaveHashesOut)
	o, err := c.owner.Stat(t.Context(), bucket, "k")
	want(t, err, nil)
	loose := o.Loosened()
	want(t, loose.WriteRange(t.Context(), io.Discard, 1, 2), nil)
	c.plant([]byte("fake"))
	for _, offset := range []int64{0, 1} {
		var got bytes.Buffer
		if err := loose.WriteRange(t.Context(), &got, offset, 4-offset); err == nil || got.Len() > 0 {
			t.Errorf("it reads as %q: %v", got.Bytes(), err)
		}
	}
}

func TestAnOwnersDeviceBindsEveryVersionByItselfAndChangesNoneOfThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, ctx := newCheat(t, level.Checks), t.Context()
		contents := [][]byte{random(1, 9), random(2, 2*format.PlainBlock), random(3, format.Stretch+1), random(4, 7)}
		want(t, put(t, c.guest, c.name, "k", contents[0]), nil)
		want(t, c.owner.SetVersioning(ctx, bucket, object.Enabled), nil)
		want(t, c.owner.SetLocking(ctx, bucket, object.DefaultRetention{}), nil)
		want(t, put(t, c.owner, bucket, "k", contents[1]), nil)
		want(t, put(t, c.guest, c.name, "k", contents[2]), nil)
		want(t, c.owner.SetHold(ctx, bucket, "k", "", true), nil)
		want(t, put(t, c.owner, bucket, "k", contents[3]), nil)
		list := func() []object.ListedVersion {
			page, err := c.owner.ListVersions(ctx, bucket, object.VersionQuery{Query: object.Query{Max: 9}})
			want(t, err, nil)
			return page.Versions
		}
		before := list()
		go c.owner.Run(ctx)
		time.Sleep(time.Hour)
		c.roster.SetLevel(level.Fourth)
		time.Sleep(time.Hour)

		if after := list(); !slices.Equal(before, after) || len(after) != len(contents) {
			t.Fatalf("the versions were %v, and are %v", before, after)
		}
		for i, listed := range before {
			o, err := c.reader.StatVersion(ctx, c.readersName, "k", listed.VersionID)
			want(t, err, nil)
			var got bytes.Buffer
			err = o.WriteRange(ctx, &got, 0, o.Size)
			if err != nil || !bytes.Equal(got.Bytes(), contents[len(contents)-1-i]) || o.Lock.Hold != (i == 1) {
				t.Errorf("version %d has %d bytes and the lock %v: %v", i, got.Len(), o.Lock, err)
			}
		}
		if left, err := c.owner.Unbound(ctx); len(left) > 0 || err != nil {
			t.Errorf("it would go through %v again: %v", left, err)
		}
	})
}

func TestAGuestWhoWaitsHasTheOwnersDeviceGoThroughTheBucketAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, network := newCheat(t, level.Checks), rpctest.New()
		defer network.Close()
		var devices []roster.Device
		for i, g := range []*object.Gateway{c.owner, c.reader} {
			device := roster.Device{Key: identity.Key{byte(i + 1)}, Member: g.Member.Key()}
			devices = append(devices, device)
			g.HelpGuests(network.Add(device.Key, nil), c.roster)
		}
		c.roster.Set(devices...)
		c.roster.SetLevel(level.Fourth)
		go c.owner.Run(t.Context())
		time.Sleep(time.Hour)

		c.upload([]byte("true"), leaveHashesOut)
		time.Sleep(time.Hour)
		_, err := readRange(t, c.reader, c.readersName, 0, 4)
		want(t, err, object.ErrUnavailable)
		time.Sleep(time.Second)
		holds(t, c.reader, c.readersName, "k", []byte("true"))
	})
}

func TestGuestsWaitForNobodyWhereNoGuestHasEverWritten(t *testing.T) {
	t.Parallel()
	c, data := newCheat(t, level.Checks), random(1, 9)
	want(t, c.owner.CreateBucket(t.Context(), "album"), nil)
	want(t, put(t, c.owner, "album", "k", data), nil)
	friend := identity.Generate()
	offer, err := c.owner.Share(t.Context(), "album", friend.Key(), false)
	want(t, err, nil)
	config := c.hosts.Config(friend)
	config.Roster = c.roster
	guest := object.New(config)
	name, err := guest.Accept(t.Context(), offer)
	want(t, err, nil)
	c.roster.SetLevel(level.Fourth)
	holds(t, guest, name, "k", data)
}

func TestAnOwnersCopyInPartsHasTheBytesThatItsSourceWasBoundTo(t *testing.T) {
	t.Parallel()
	one, other := collision(t)
	c, ctx := newCheat(t, level.Checks), t.Context()
	c.upload(one, leaveHashesOut)
	c.roster.SetLevel(level.Fourth)
	want(t, c.owner.BindShared(ctx), nil)
	source, err := c.owner.Stat(ctx, bucket, "k")
	want(t, err, nil)

	id, err := c.owner.CreateUpload(ctx, bucket, "copy", nil)
	want(t, err, nil)
	whole := object.Range{Of: source, Length: source.Size}
	whole.Checksums = func(object.Attributes) (object.Attributes, error) { return nil, nil }
	part, shared, err := c.owner.CopyPart(ctx, bucket, "copy", id, 1, whole)
	want(t, err, nil)
	if !shared {
		body, stop := source.Body(ctx, 0, source.Size)
		defer stop()
		part, err = c.owner.PutPart(ctx, bucket, "copy", id, 1, body)
		want(t, err, nil)
	}
	_, err = c.owner.CompleteUpload(ctx, bucket, "copy", id, []object.Part{part}, nil)
	want(t, err, nil)

	c.plant(other)
	holds(t, c.reader, c.readersName, "copy", one) // with no further binding
	holds(t, c.owner, bucket, "copy", one)
}

// So it is with nearly 10,000 parts that each lie in many volumes.
func TestItsOwnerReadsAnObjectWhoseRecordHasNoRoomForABinding(t *testing.T) {
	t.Parallel()
	one, other := collision(t)
	c := newCheat(t, level.Checks)
	c.upload(one, func(s *format.Segment) {
		leaveHashesOut(s)
		runs := append(s.Volumes, slices.Repeat([]format.VolumeRun{{First: 1 << 30}}, index.MaxRecord/7)...)
		overflowing := sort.Search(len(runs), func(n int) bool {
			s.Volumes = runs[:n]
			_, fits := format.Detail{Segments: []format.Segment{*s}}.Fitted()
			return !fits
		})
		s.Volumes = runs[:overflowing-1]
	})
	c.roster.SetLevel(level.Fourth)
	holds(t, c.owner, bucket, "k", one)
	c.plant(other)
	refusesToRead(t, c.owner, bucket, "k")
	refusesToRead(t, c.reader, c.readersName, "k")
}
