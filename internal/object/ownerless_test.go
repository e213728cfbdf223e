package object_test

import (
	"fmt"
	"testing"
	"time"

	buckets "keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/objecttest"
	"keyroute.example/keyroute/internal/seal"
)

func TestAGuestReadsButNeitherWritesNorPaysOnceTheOwnerHasGone(t *testing.T) {
	inStreet(t, func(s street, owner *object.Gateway) {
		ctx := s.t.Context()
		guest, _, shared := s.guest(owner)
		guest.Blocks, guest.Roster = objecttest.NewHosts().Blocks(), s.Roster
		want(s.t, put(s.t, guest, shared, "scan", []byte("the guest's")), nil)
		o, err := guest.Stat(ctx, shared, "scan")
		want(s.t, err, nil)
		b, err := owner.OpenBucket(ctx, bucket)
		want(s.t, err, nil)
		upload := [16]byte(o.Locations()[0].Block.Upload)
		holder := s.Collector()
		isCharged := func(wanted bool) {
			s.t.Helper()
			time.Sleep(time.Minute)
			named, err := holder.Named(ctx, b.ID.Partition(), [][16]byte{upload})
			if err != nil || named[upload] != wanted {
				s.t.Fatalf("the upload takes quota: %v, %v", named[upload], err)
			}
		}
		isCharged(true)

		s.Expel("owner")
		holds(s.t, guest, shared, "scan", []byte("the guest's"))
		want(s.t, put(s.t, guest, shared, "more", nil), object.ErrDenied)
		want(s.t, guest.Delete(ctx, shared, "scan"), object.ErrDenied)
		listed, err := guest.Buckets(ctx)
		if err != nil || len(listed) != 1 || !listed[0].OwnerGone || listed[0].Rights != "read" {
			s.t.Fatalf("%+v, %v", listed, err)
		}
		isCharged(false)

		s.gateway("owner") // which makes the owner a member again
		isCharged(true)
		want(s.t, guest.Delete(ctx, shared, "scan"), nil)
	})
}

// Otherwise whoever leaves could name another member's uploads, which would then lose their spare copies and parity.
func TestAnUploadThatALiveBucketNamesTooStaysNamedWhenAnOwnerGoes(t *testing.T) {
	inStreet(t, func(s street, owner *object.Gateway) {
		ctx := s.t.Context()
		guest, _, _ := s.guest(owner)
		guest.Blocks = objecttest.NewHosts().Blocks()
		doomed, err := owner.OpenBucket(ctx, bucket)
		want(s.t, err, nil)
		friend, neighbour := seal.NewMember(s.Member("friend")), ""
		for i := 0; neighbour == ""; i++ {
			name := fmt.Sprint("own", i)
			if (index.Bucket{Owner: friend.Key(), Salt: friend.Salt(name)}).Partition() == doomed.ID.Partition() {
				neighbour = name
			}
		}
		want(s.t, guest.CreateBucket(ctx, neighbour), nil)
		want(s.t, put(s.t, guest, neighbour, "scan", []byte("the guest's own")), nil)
		own, err := guest.OpenBucket(ctx, neighbour)
		want(s.t, err, nil)
		scan, err := own.Read(ctx, format.KindObject+"scan")
		want(s.t, err, nil)
		for _, key := range []string{"first", "second"} {
			_, err = doomed.Commit(ctx, buckets.Write{Name: format.KindObject + key, Edit: buckets.AsItIs(scan.Content)})
			want(s.t, err, nil)
		}
		s.Expel("owner")

		uploads, holder := scan.Lookup.Record.Uploads, s.Collector()
		isNamed := func(wanted bool) {
			s.t.Helper()
			time.Sleep(time.Minute)
			named, err := holder.Named(ctx, doomed.ID.Partition(), uploads)
			if err != nil || named[uploads[0]] != wanted {
				s.t.Fatalf("the upload is named: %v, %v", named[uploads[0]], err)
			}
		}
		isNamed(true)
		want(s.t, guest.Delete(ctx, neighbour, "scan"), nil)
		isNamed(false)
	})
}

// The seat that lacks a record must get it, although nobody may write there any more.
func TestAGuestReadsWhatOnlySomeSeatsHadWhenTheOwnerWent(t *testing.T) {
	inStreet(t, func(s street, owner *object.Gateway) {
		guest, _, shared := s.guest(owner)
		seats := s.Seats()
		seats[0].Sleep()
		s.put(owner, bucket, "last")
		s.put(guest, shared, "mine")
		s.Expel("owner")
		seats[1].Sleep()
		seats[0].Wake()
		s.has(guest, shared, "last", nil)
		s.has(guest, shared, "mine", nil)
	})
}
