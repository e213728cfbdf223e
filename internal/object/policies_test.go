package object_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	buckets "keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

// unlist drops the member's whole list of buckets.
func (a *ages) unlist(g *object.Gateway) {
	a.Tamper(func(records map[index.Bucket]map[index.Name]index.Record, _ map[block.ID][]byte) {
		delete(records, g.Catalog().ID)
	})
}

// Keys and grants share a policy's room. Repeated grants stand in for the keys of 30,000 changes.
func TestAGuestsRevokedDeviceReadsNothingLaterUnderAFullPolicy(t *testing.T) {
	a := newAges(t)
	ann, bob := a.device("ann"), a.device("bob")
	want(t, ann.CreateBucket(t.Context(), bucket), nil)
	shared, id := a.share(ann, bob, rostertest.Key("bob"))
	a.Tamper(func(records map[index.Bucket]map[index.Name]index.Record, _ map[block.ID][]byte) {
		full := records[id][index.PolicyName]
		full.Grants = slices.Repeat(full.Grants, 30_000)
		records[id][index.PolicyName] = full
	})
	thief := a.revoke("bob")
	ann = a.device("ann")
	want(t, ann.RenewShared(t.Context()), nil)
	if put(t, ann, bucket, "later", []byte{1}) == nil {
		cannotRead(t, thief, shared, "later")
	}
}

// The thief's policy claims an era that has not come, under a name that no rekeying will find.
func TestANameThatAThiefHasSpoiltCanBeUsedAfterTheRevocation(t *testing.T) {
	inAlbum(t, 3, func(a *album) {
		const unused = "/ballots" // whose partition is founded
		member := a.Member("owner")
		inEra := func(era int) *object.Gateway {
			ring := keyring{&ages{names: map[identity.Key]string{member.Key(): "owner"}}, "owner", map[string]int{"owner": era}, -1}
			return object.New(object.Config{Member: member, Index: a.Gateway("owner"), Eras: ring})
		}
		id, thief := buckets.BucketIn(seal.NewMember(member), unused, roster.Hash{}), a.Gateway("owner")
		reserved, err := thief.Reserve(a.t.Context(), id, index.PolicyName)
		want(a.t, err, nil)
		spoilt := index.Record{
			Entry:  index.Entry{Name: index.PolicyName, Stamp: reserved.Stamp},
			Detail: codec.Marshal(map[int]int{1: 1, 10: 1000}),
		}
		_, _ = thief.Put(a.t.Context(), id, spoilt, reserved.Generation)

		a.Revoke(thief.Key)
		time.AfterFunc(3*time.Second, func() { a.Roster.BeginEra(member.Key()) }) // the seats hear of it late
		want(a.t, inEra(1).CreateBucket(a.t.Context(), unused), nil)
	})
}

func TestANameWhosePolicyAThiefHasStuffedCanBeUsedAfterTheRevocation(t *testing.T) {
	many := make([]seal.KeyID, index.MaxRecord/len(codec.Marshal(seal.NewKeyID(0))))
	for i := range many {
		many[i] = seal.NewKeyID(0)
	}
	for _, deleted := range []bool{false, true} {
		a := newAges(t)
		ann := a.device("ann")
		want(t, ann.CreateBucket(t.Context(), bucket), nil)
		id := buckets.BucketIn(seal.NewMember(rostertest.Secret("ann")), bucket, roster.Hash{})
		a.Tamper(func(held records, _ blocks) {
			spoilt := held[id][index.PolicyName]
			spoilt.Detail, spoilt.Entry.Deleted = codec.Marshal(map[int]any{1: 1, 2: many}), deleted
			spoilt.Entry.Stamp.Counter++
			held[id][index.PolicyName] = spoilt
		})
		a.unlist(ann)
		a.revoke("ann")
		ann = a.device("ann")
		a.confirm(ann)
		made := ann.CreateBucket(t.Context(), bucket)
		if err := put(t, ann, bucket, "a", []byte{1}); err != nil {
			t.Fatalf("the name stays unusable: %v, and then %v", made, err)
		}
		a.Tamper(func(held records, _ blocks) {
			_, err := record.Sign(rostertest.Secret("ann"), id, held[id][index.PolicyName], 1, nil)
			want(t, err, nil) // real seats would take it
		})
	}
}

// Seats of 0.6 took such a policy. The member's attempt to make the bucket puts its name on their list.
func TestASpoiltNameCanBeUsedAfterAnotherRekey(t *testing.T) {
	for _, deleted := range []bool{false, true} {
		a := newAges(t)
		ann, invented := a.device("ann"), maps.Clone(a.eras)
		invented["ann"] = 1000
		thief := a.gateway(keyring{a, "ann", invented, -1})
		want(t, thief.CreateBucket(t.Context(), bucket), nil)
		if deleted {
			want(t, thief.DeleteBucket(t.Context(), bucket), nil)
		}
		a.unlist(ann)
		a.revoke("ann")
		a.confirm(ann)
		if ann.CreateBucket(t.Context(), bucket) == nil {
			t.Fatal("the name is not spoilt")
		}
		a.revoke("ann")
		a.confirm(ann)
		if deleted {
			want(t, ann.CreateBucket(t.Context(), bucket), nil)
		}
		want(t, put(t, ann, bucket, "a", []byte{1}), nil)
	}
}
