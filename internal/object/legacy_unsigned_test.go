package object_test

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/objecttest"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

func statK(t *testing.T, g *object.Gateway) object.Object {
	t.Helper()
	o, err := g.Stat(t.Context(), bucket, "k")
	want(t, err, nil)
	return o
}

func putInParts(t *testing.T, g *object.Gateway, contents [][]byte) {
	t.Helper()
	id, err := g.CreateUpload(t.Context(), bucket, "k", nil)
	want(t, err, nil)
	parts := make([]object.Part, len(contents))
	for i, content := range contents {
		part := object.Body{Reader: bytes.NewReader(content), Size: int64(len(content))}
		parts[i], err = g.PutPart(t.Context(), bucket, "k", id, i+1, part)
		want(t, err, nil)
	}
	noAttributes := func(object.Upload, []object.Part) (object.Attributes, error) { return nil, nil }
	_, err = g.CompleteUpload(t.Context(), bucket, "k", id, parts, noAttributes)
	want(t, err, nil)
}

// putUnsigned stores the object "k" as release 0.4 did, and returns its first segment.
func putUnsigned(t *testing.T, hosts *objecttest.Hosts, owner *object.Gateway, parts ...[]byte) format.Segment {
	t.Helper()
	if len(parts) == 1 {
		want(t, put(t, owner, bucket, "k", parts[0]), nil)
	} else {
		putInParts(t, owner, parts)
	}
	o := statK(t, owner)
	old := slices.Clone(o.Segments())
	for i, s := range old {
		old[i].Digests = format.Digests{}
		var sealed []byte
		for number, plain := range slices.Collect(slices.Chunk(parts[i], seal.PlainChunk)) {
			sealed = append(sealed, encrypt(s.Key, number, plain)...)
		}
		hosts.Tamper(func(_ records, held blocks) {
			for id := range held {
				if id.Upload == s.Upload {
					held[id] = slices.Collect(slices.Chunk(sealed, block.FullSize))[id.Seq]
				}
			}
		})
	}
	want(t, o.StoreSegments(t.Context(), old), nil)
	return old[0]
}

// forgeBlock alters the first chunk of one block.
func forgeBlock(hosts *objecttest.Hosts, s format.Segment, seq uint32) {
	hosts.Tamper(func(_ records, held blocks) {
		for id, data := range held {
			if id.Upload == s.Upload && id.Seq == seq {
				copy(data, encrypt(s.Key, int(seq)*format.ChunksPerBlock, make([]byte, seal.PlainChunk)))
			}
		}
	})
}

func TestAGuestCannotForgeAnObjectOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	hosts, owner, _ := pair(t)
	putUnsigned(t, hosts, owner, []byte("true"))
	guest, name := invite(t, hosts, owner, identity.Generate(), false)
	holds(t, guest, name, "k", []byte("true"))
	forge(hosts, segmentOf(t, guest, name, "k").Key, "fake")
	refusesToRead(t, owner, bucket, "k")
}

func TestForgedBytesEndNoWholeReadAndReachNoCopy(t *testing.T) {
	t.Parallel()
	first := random(1, object.MinPartSize)
	for name, parts := range map[string][][]byte{
		"one PUT":            {first[:2*format.PlainBlock]},
		"two parts":          {first, []byte("end")},
		"an empty last part": {first, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			hosts, owner, _ := pair(t)
			want(t, owner.CreateBucket(t.Context(), "private"), nil)
			old := putUnsigned(t, hosts, owner, parts...)
			holds(t, owner, bucket, "k", slices.Concat(parts...))
			forgeBlock(hosts, old, 0)
			source := statK(t, owner)
			for _, into := range []string{bucket, "private"} {
				_, err := owner.Copy(t.Context(), source, into, "k", nil)
				want(t, err, object.ErrUnavailable)
			}
			_, err := owner.Copy(t.Context(), source, bucket, "moved", nil)
			want(t, err, nil)
			for _, key := range []string{"k", "moved"} {
				o, err := owner.Stat(t.Context(), bucket, key)
				want(t, err, nil)
				var out bytes.Buffer
				want(t, o.WriteRange(t.Context(), &out, 0, o.Size), object.ErrUnavailable)
				if int64(out.Len()) == o.Size {
					t.Errorf("all of %s went out", key)
				}
			}
		})
	}
}

func TestACopiedRangeOfAnUnsignedObjectIsProven(t *testing.T) {
	t.Parallel()
	hosts, owner, other := pair(t)
	content := random(1, object.MinPartSize+3)
	old := putUnsigned(t, hosts, owner, content[:object.MinPartSize], content[object.MinPartSize:])
	copied := func(g *object.Gateway, offset, length int64) ([]byte, error) {
		read, stop := statK(t, g).Body(t.Context(), offset, length)
		defer stop()
		return io.ReadAll(read.Reader)
	}
	for _, r := range [][2]int64{{0, 1}, {7, format.PlainBlock}, {0, object.MinPartSize}, {object.MinPartSize - 1, 4}} {
		got, err := copied(owner, r[0], r[1])
		want(t, err, nil)
		if !bytes.Equal(got, content[r[0]:][:r[1]]) {
			t.Errorf("the range %v differs", r)
		}
	}
	forgeBlock(hosts, old, 1)
	for _, g := range []*object.Gateway{owner, other} { // only the first has read the true bytes
		_, err := copied(g, format.PlainBlock, 10)
		want(t, err, object.ErrUnavailable)
	}
	_, err := copied(owner, 0, 10) // which would fail if it read the whole again
	want(t, err, nil)

	id, err := owner.CreateUpload(t.Context(), bucket, "copy", nil)
	want(t, err, nil)
	part := object.Range{Of: statK(t, owner), Length: object.MinPartSize}
	part.Checksums = func(object.Attributes) (object.Attributes, error) { return nil, nil }
	_, shared, err := owner.CopyPart(t.Context(), bucket, "copy", id, 1, part)
	if shared || err != nil {
		t.Errorf("a part has taken the blocks over: %t, %v", shared, err)
	}
}

func TestNoByteOfAForgedRangeIsServed(t *testing.T) {
	t.Parallel()
	hosts, owner, other := pair(t)
	old := putUnsigned(t, hosts, owner, random(1, 3*format.PlainBlock))
	want(t, statK(t, owner).WriteRange(t.Context(), io.Discard, 0, 1), nil)
	forgeBlock(hosts, old, 1)
	for _, g := range []*object.Gateway{owner, other, other} { // only the first has read the true bytes
		var out bytes.Buffer
		want(t, statK(t, g).WriteRange(t.Context(), &out, format.PlainBlock, 10), object.ErrUnavailable)
		if out.Len() > 0 {
			t.Errorf("%d bytes went out", out.Len())
		}
	}
}

// heldBlocks gives only some of an object's blocks.
type heldBlocks struct {
	block.Blocks
	gives func(seq uint32) bool
}

func (h heldBlocks) Read(ctx context.Context, read block.Read) ([]byte, error) {
	if !h.gives(read.Block.Seq) {
		return nil, context.DeadlineExceeded
	}
	return h.Blocks.Read(ctx, read)
}

// A client may time out long before a large object has been read.
func TestTheProofOfARangeGoesOnWhereItWasCutOff(t *testing.T) {
	t.Parallel()
	hosts, owner, _ := pair(t)
	const last = 20 // further than a read goes ahead
	content := random(1, last*format.PlainBlock+1)
	putUnsigned(t, hosts, owner, content)
	var withheld atomic.Uint32
	withheld.Store(last)
	owner.Blocks = heldBlocks{owner.Blocks, func(seq uint32) bool { return seq != withheld.Load() }}
	var out bytes.Buffer
	if statK(t, owner).WriteRange(t.Context(), &out, 2*format.PlainBlock, 10) == nil {
		t.Error("a range was served without the rest")
	}
	withheld.Store(0)
	want(t, statK(t, owner).WriteRange(t.Context(), &out, 2*format.PlainBlock, 10), nil)
	if !bytes.Equal(out.Bytes(), content[2*format.PlainBlock:][:10]) {
		t.Error("the range differs")
	}
}

func TestACopyOntoItselfSignsAnUnsignedObject(t *testing.T) {
	t.Parallel()
	hosts, owner, _ := pair(t)
	old := putUnsigned(t, hosts, owner, []byte("true"))
	source := statK(t, owner)
	_, err := owner.Copy(t.Context(), source, bucket, "k", nil)
	want(t, err, nil)
	signed := statK(t, owner)
	if signed.Unsigned || signed.Segments()[0].Key == old.Key || signed.ETag != source.ETag {
		t.Error("the object was not sealed anew, or has another ETag")
	}
	holds(t, owner, bucket, "k", []byte("true"))

	want(t, put(t, owner, bucket, "k", []byte("newer")), nil)
	_, err = owner.Copy(t.Context(), source, bucket, "k", nil)
	want(t, err, object.ErrChanged)
	holds(t, owner, bucket, "k", []byte("newer"))
}

func TestUnsignedChunksAreReadButNotCloned(t *testing.T) {
	t.Parallel()
	hosts, owner, _ := pair(t)
	content := random(1, format.PlainBlock+40_000)
	old := putUnsigned(t, hosts, owner, content)
	o, err := owner.Stat(t.Context(), bucket, "k")
	want(t, err, nil)
	for _, from := range []int64{0, 1, seal.PlainChunk, format.PlainBlock - 1, o.Size - 1} {
		var out bytes.Buffer
		want(t, o.WriteRange(t.Context(), &out, from, o.Size-from), nil)
		if !bytes.Equal(out.Bytes(), content[from:]) {
			t.Errorf("the bytes from %d differ", from)
		}
	}
	copied := copyToPrivate(t, owner)
	if copied.Key == old.Key || copied.IsUnsigned() {
		t.Error("the copy was not sealed anew")
	}
	holds(t, owner, "private", "k", content)
}

func TestRangesThatWaitForOneProofFailTogether(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		hosts, owner, _ := pair(t)
		putUnsigned(t, hosts, owner, random(1, format.PlainBlock))
		owner.Blocks = heldBlocks{owner.Blocks, func(uint32) bool {
			time.Sleep(12 * time.Second)
			return false
		}}
		began := time.Now()
		var ranges sync.WaitGroup
		for offset := range int64(10) {
			ranges.Go(func() { want(t, statK(t, owner).WriteRange(t.Context(), io.Discard, offset, 1), object.ErrUnavailable) })
		}
		ranges.Wait()
		if took := time.Since(began); took > 15*time.Second {
			t.Errorf("the last failed after %v", took)
		}
	})
}
