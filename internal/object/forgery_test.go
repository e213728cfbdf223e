package object_test

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"slices"
	"testing"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/format"
	"keyroute.example/keyroute/internal/object/objecttest"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

// encrypt makes all of a chunk that a content key can, which is all that release 0.4 stored.
func encrypt(key seal.Key, number int, plain []byte) []byte {
	permutation, _ := aes.NewCipher(key[:])
	aead, _ := cipher.NewGCM(permutation)
	return aead.Seal(nil, binary.BigEndian.AppendUint64(make([]byte, 4), uint64(number)), plain, nil)
}

func segmentOf(t *testing.T, g *object.Gateway, bucket, key string) format.Segment {
	t.Helper()
	o, err := g.Stat(t.Context(), bucket, key)
	want(t, err, nil)
	return o.Segments()[0]
}

// forge alters the first chunk of every block.
func forge(hosts *objecttest.Hosts, key seal.Key, plain string) {
	hosts.Tamper(func(_ records, held blocks) {
		for _, data := range held {
			copy(data, encrypt(key, 0, []byte(plain)))
		}
	})
}

func refusesToRead(t *testing.T, g *object.Gateway, bucket, key string) {
	t.Helper()
	o, err := g.Open(t.Context(), bucket, key, whole)
	want(t, err, nil)
	var out bytes.Buffer
	err = o.WriteRange(t.Context(), &out, 0, o.Size)
	if err == nil || out.Len() > 0 {
		t.Errorf("%s/%s reads as %q, with the error %v", bucket, key, out.String(), err)
	}
}

func invite(t *testing.T, hosts *objecttest.Hosts, owner *object.Gateway, guest identity.Secret, write bool) (
	g *object.Gateway, name string,
) {
	offer, err := owner.Share(t.Context(), bucket, guest.Key(), write)
	want(t, err, nil)
	g = hosts.Gateway(guest)
	name, err = g.Accept(t.Context(), offer)
	want(t, err, nil)
	return g, name
}

func copyToPrivate(t *testing.T, owner *object.Gateway) format.Segment {
	t.Helper()
	want(t, owner.CreateBucket(t.Context(), "private"), nil)
	source, err := owner.Stat(t.Context(), bucket, "k")
	want(t, err, nil)
	_, err = owner.Copy(t.Context(), source, "private", "k", nil)
	want(t, err, nil)
	return segmentOf(t, owner, "private", "k")
}

func TestAGuestCanForgeNeitherAnObjectNorItsClone(t *testing.T) {
	t.Parallel()
	hosts, owner, _ := pair(t)
	want(t, put(t, owner, bucket, "k", []byte("true")), nil)
	clone := copyToPrivate(t, owner)
	guest, name := invite(t, hosts, owner, identity.Generate(), false)
	learnt := segmentOf(t, guest, name, "k").Key
	if clone.Key != learnt {
		t.Fatal("the copy is no clone")
	}
	forge(hosts, learnt, "fake")
	refusesToRead(t, owner, bucket, "k")
	refusesToRead(t, owner, "private", "k")
}

func TestABlockThatAListingLocatedIsCheckedToo(t *testing.T) {
	inAlbum(t, 3, func(a *album) {
		t, hosts := a.t, objecttest.NewHosts()
		lister, _ := a.gateway("owner")
		a.owner.Blocks, lister.Blocks = hosts.Blocks(), hosts.Blocks()
		want(t, put(t, a.owner, bucket, "k", []byte("true")), nil)
		a.keys["k"] = true
		a.settle()
		a.right(lister, bucket)
		forge(hosts, segmentOf(t, a.owner, bucket, "k").Key, "fake")
		refusesToRead(t, lister, bucket, "k")
	})
}

func TestWhatAFormerGuestSignedIsNotCloned(t *testing.T) {
	t.Parallel()
	hosts, owner, _ := pair(t)
	friend := identity.Generate()
	guest, name := invite(t, hosts, owner, friend, true)
	want(t, put(t, guest, name, "k", []byte("true")), nil)
	want(t, owner.Unshare(t.Context(), bucket, friend.Key()), nil)
	source, copied := segmentOf(t, owner, bucket, "k"), copyToPrivate(t, owner)
	if copied.Key == source.Key || copied.Signer == source.Signer {
		t.Error("the copy has a key that the guest drew")
	}
	holds(t, owner, "private", "k", []byte("true"))
}

// putUnsigned stores an object as release 0.4 did.
func putUnsigned(t *testing.T, hosts *objecttest.Hosts, owner *object.Gateway, content []byte) format.Segment {
	t.Helper()
	want(t, put(t, owner, bucket, "k", content), nil)
	old := segmentOf(t, owner, bucket, "k")
	old.Digests = format.Digests{}
	var sealed []byte
	for number, plain := range slices.Collect(slices.Chunk(content, seal.PlainChunk)) {
		sealed = append(sealed, encrypt(old.Key, number, plain)...)
	}
	hosts.Tamper(func(_ records, held blocks) {
		for id := range held {
			held[id] = slices.Collect(slices.Chunk(sealed, block.FullSize))[id.Seq]
		}
	})
	want(t, owner.StoreSegment(t.Context(), bucket, "k", old), nil)
	return old
}

func TestAGuestCannotForgeAnObjectOfAnEarlierRelease(t *testing.T) {
	if knownbug.Open(t, "unsigned-objects", `reads as "fake"`) {
		return
	}
	hosts, owner, _ := pair(t)
	putUnsigned(t, hosts, owner, []byte("true"))
	guest, name := invite(t, hosts, owner, identity.Generate(), false)
	forge(hosts, segmentOf(t, guest, name, "k").Key, "fake")
	refusesToRead(t, owner, bucket, "k")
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
