package object_test

import (
	"bytes"
	"maps"
	"testing"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/mesh/identity"
)

// An altered program keeps the secret that has signed its upload's chunks.
func TestAFormerGuestCannotChangeWhatTheyUploaded(t *testing.T) {
	if knownbug.Open(t, "guest-forges-own-upload", `reads as "fake"`) {
		return
	}
	hosts, owner, _ := pair(t)
	friend, kept := identity.Generate(), identity.Generate()
	guest, name := invite(t, hosts, owner, friend, true)
	want(t, put(t, guest, name, "k", []byte("true")), nil)
	o, err := guest.Stat(t.Context(), name, "k")
	want(t, err, nil)
	s := o.Segments()[0]
	s.Signer = kept.Key()
	plant := func(plain string) {
		hosts.Tamper(func(_ records, held blocks) {
			for _, data := range held {
				cipher, first := s.Cipher(0)
				copy(data, plain)
				cipher.Seal(kept, first, data)
			}
		})
	}
	plant("true")
	want(t, o.StoreSegments(t.Context(), []format.Segment{s}), nil)
	holds(t, owner, bucket, "k", []byte("true"))

	want(t, owner.Unshare(t.Context(), bucket, friend.Key()), nil)
	plant("fake")
	refusesToRead(t, owner, bucket, "k")
}

func TestADownloadThatLacksItsLastBlockFailsBeforeItsFirstByte(t *testing.T) {
	if knownbug.Open(t, "lid-closes-on-a-download", `it broke off after \d+ bytes`) {
		return
	}
	const last = 20 // further than a read goes ahead
	hosts, owner, _ := pair(t)
	want(t, put(t, owner, bucket, "k", random(1, last*format.PlainBlock+1)), nil)
	hosts.Tamper(func(_ records, held blocks) {
		maps.DeleteFunc(held, func(id block.ID, _ []byte) bool { return id.Seq == last })
	})
	var out bytes.Buffer
	o := statK(t, owner)
	if err := o.WriteRange(t.Context(), &out, 0, o.Size); out.Len() > 0 {
		t.Errorf("it broke off after %d bytes: %v", out.Len(), err)
	}
}
