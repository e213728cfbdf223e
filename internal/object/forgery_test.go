package object_test

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"testing"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/object"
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
