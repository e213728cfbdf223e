package object_test

import (
	"maps"
	"testing"

	"keyroute.example/keyroute/internal/block"
	buckets "keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/roster/rostertest"
)

// The thief holds era 0. Its seat copies the policy of era 1, and puts it back in era 2 with a grant to an accomplice.
func TestAPolicyThatClaimsAPastEraBringsOutNoneOfItsKeys(t *testing.T) {
	a := newAges(t)
	ann, mallory, ctx := a.device("ann"), a.device("mallory"), t.Context()
	want(t, ann.CreateBucket(ctx, bucket), nil)
	_, id := a.share(ann, a.device("bob"), rostertest.Key("bob"))
	a.revoke("ann")
	a.confirm(ann)
	want(t, put(t, ann, bucket, "secret", []byte{1}), nil)
	a.revoke("ann")
	a.Tamper(func(records map[index.Bucket]map[index.Name]index.Record, _ map[block.ID][]byte) {
		planted := records[id][index.PolicyName]
		planted.Grants = []index.Grant{{Member: rostertest.Key("mallory")}}
		planted.Entry.Stamp.Counter++
		records[id][index.PolicyName] = planted
	})
	_, err := ann.Grants(ctx, bucket)
	want(t, err, nil)
	shared, err := mallory.Accept(ctx, buckets.Offer{Bucket: id, Name: bucket})
	want(t, err, nil)
	cannotRead(t, mallory, shared, "secret")
}

func TestGuestsReadOnWhileAPolicyOfAPastEraIsRewritten(t *testing.T) {
	a := newAges(t)
	ann, bob := a.device("ann"), a.device("bob")
	want(t, ann.CreateBucket(t.Context(), bucket), nil)
	a.revoke("ann")
	shared, _ := a.share(ann, bob, rostertest.Key("bob"))
	want(t, put(t, bob, shared, "bob's", []byte{1}), nil)
	a.revoke("ann")
	_, err := ann.Grants(t.Context(), bucket)
	want(t, err, nil)
	holds(t, bob, shared, "bob's", []byte{1})
}

func TestADeviceThatSleptThroughARevocationWritesNothingUnderTheStolenKey(t *testing.T) {
	a := newAges(t)
	ann, sleeper := a.device("ann"), a.gateway(keyring{a, "ann", maps.Clone(a.eras), -1})
	want(t, ann.CreateBucket(t.Context(), bucket), nil)
	a.revoke("ann")
	want(t, ann.RenewShared(t.Context()), nil)
	want(t, put(t, sleeper, bucket, "later", []byte{1}), object.ErrUnavailable)
}
