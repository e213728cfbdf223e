package object_test

import (
	"fmt"
	"testing"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/object/objecttest"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

type storedPolicy struct {
	Format int          `cbor:"1,keyasint"`
	KeyIDs []seal.KeyID `cbor:"2,keyasint,omitempty"`
	Ring   *seal.Ring   `cbor:"6,keyasint,omitempty"`
}

// addHistory gives a policy further grants and keys, without the time that making them would take.
func addHistory(t *testing.T, hosts *objecttest.Hosts, id index.Bucket, grants, keys int) {
	hosts.Tamper(func(records map[index.Bucket]map[index.Name]index.Record, _ map[block.ID][]byte) {
		r, d := records[id][index.PolicyName], storedPolicy{}
		want(t, codec.Unmarshal(r.Detail, &d), nil)
		for range grants {
			r.Grants = append(r.Grants, index.Grant{Member: identity.Generate().Key()})
		}
		for range keys {
			d.KeyIDs = append(d.KeyIDs, seal.NewKeyID(0))
		}
		r.Detail = codec.Marshal(d)
		records[id][index.PolicyName] = r
	})
}

func TestARevocationIsPossibleAfterAnyHistory(t *testing.T) {
	for _, c := range []struct {
		grants, keys int
		mayShare     bool
	}{{997, 60, true}, {0, 29_000, true}, {997, 31_000, false}} {
		t.Run(fmt.Sprint(c.grants, " grants, ", c.keys, " keys"), func(t *testing.T) {
			t.Parallel()
			hosts, member, stays, goes := objecttest.NewHosts(), identity.Generate(), identity.Generate(), identity.Generate()
			owner, ctx := hosts.Gateway(member), t.Context()
			want(t, owner.CreateBucket(ctx, bucket), nil)
			offer, err := owner.Share(ctx, bucket, stays.Key(), true)
			want(t, err, nil)
			want(t, put(t, owner, bucket, "first", nil), nil)
			for range 2 {
				_, err = owner.Share(ctx, bucket, goes.Key(), true)
				want(t, err, nil)
				want(t, owner.Unshare(ctx, bucket, goes.Key()), nil)
			}
			want(t, put(t, owner, bucket, "early", nil), nil)
			_, err = owner.Share(ctx, bucket, goes.Key(), true)
			want(t, err, nil)
			addHistory(t, hosts, offer.Bucket, c.grants, c.keys)

			owner = hosts.Gateway(member)
			owner.Index = hooked{owner.Index, func(r *index.Record, _ bool) error {
				if r == nil || r.Entry.Name != index.PolicyName {
					return nil
				}
				_, err := record.Sign(member, offer.Bucket, *r, 1, nil)
				return err
			}}
			want(t, owner.Unshare(ctx, bucket, goes.Key()), nil)
			want(t, put(t, owner, bucket, "late", nil), nil)

			guest := hosts.Gateway(stays)
			name, err := guest.Accept(ctx, offer)
			want(t, err, nil)
			want(t, put(t, guest, name, "the guest's", nil), nil)
			for _, key := range []string{"first", "early", "late", "the guest's"} {
				if _, err := get(t, guest, name, key); err != nil {
					t.Errorf("%s: %v", key, err)
				}
			}
			if _, err := owner.Share(ctx, bucket, goes.Key(), false); (err == nil) != c.mayShare {
				t.Errorf("a further grant: %v", err)
			}
		})
	}
}
