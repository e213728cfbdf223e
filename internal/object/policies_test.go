package object_test

import (
	"maps"
	"slices"
	"testing"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/roster/rostertest"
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

// The thief's policy claims an era that has not come. Only the buckets on the member's list are mended.
func TestANameThatAThiefHasSpoiltCanBeUsedAfterTheRevocation(t *testing.T) {
	if knownbug.Open(t, "spoilt-name", `the name stays unusable`) {
		return
	}
	a := newAges(t)
	ann, invented := a.device("ann"), maps.Clone(a.eras)
	invented["ann"] = 1000
	want(t, a.gateway(keyring{a, "ann", invented, -1}).CreateBucket(t.Context(), bucket), nil)
	a.unlist(ann)
	a.revoke("ann")
	a.confirm(ann)
	made := ann.CreateBucket(t.Context(), bucket)
	if err := put(t, ann, bucket, "a", []byte{1}); err != nil {
		t.Fatalf("the name stays unusable: %v, and then %v", made, err)
	}
}

// The member's attempt to make the bucket puts its name on their list.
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

// It begins with what a rescue by release 0.4 could leave: a bucket in use, whose entry was removed and has expired.
func TestABucketThatOnlyAGuestHasWrittenToIsListed(t *testing.T) {
	if knownbug.Open(t, "guest-write-unlisted", `the buckets are \[\]`) {
		return
	}
	a := newAges(t)
	ann, bob := a.device("ann"), a.device("bob")
	want(t, ann.CreateBucket(t.Context(), bucket), nil)
	shared, _ := a.share(ann, bob, rostertest.Key("bob"))
	a.unlist(ann)
	want(t, put(t, bob, shared, "a", []byte{1}), nil)
	ann = a.device("ann")
	holds(t, ann, bucket, "a", []byte{1})
	if listed, err := ann.Buckets(t.Context()); err != nil || len(listed) != 1 {
		t.Fatalf("the buckets are %v, %v", listed, err)
	}
}
