package object_test

import (
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

// A sick seat is replaced at once, which can cut off any step of a deletion. The deletion then starts again, but it
// must not first wait the two seconds that others leave to its closing.
func TestADeletionThatASickSeatCutsOffDoesNotWaitForItself(t *testing.T) {
	t.Parallel()
	const hop = oneWay / 2 // a round then takes 60 ms, as in the reference workloads
	remove := func(sickFrom time.Duration) (took time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			v := village{indextest.New(t, indextest.Options{Homes: 7, Hints: true, Partitions: partitions(), Delay: hop}), t}
			owner, meddler := v.gateway("owner")
			want(t, owner.CreateBucket(t.Context(), bucket), nil)
			member := seal.NewMember(v.Member("owner"))
			v.Bucket = index.Bucket{Owner: member.Key(), Salt: member.Salt(bucket)}
			time.Sleep(5 * time.Second)
			victim, near := v.Seats()[1], v.Seats()[0]
			v.Net.SetDelayFunc(func(from, to identity.Key) time.Duration {
				if from == meddler.Index.(*indextest.Gateway).Key && to != near.Key { // so that a record can reach one seat before the freeze, and no other
					return 3 * hop
				}
				return hop
			})
			defer time.AfterFunc(time.Second+sickFrom, func() { victim.SetFull(true); victim.Server.SetSick(true) }).Stop()
			time.Sleep(time.Second)
			began := time.Now()
			want(t, owner.DeleteBucket(t.Context(), bucket), nil)
			took = time.Since(began)
		})
		return took
	}
	usual := remove(time.Hour)
	for from := -10 * hop; from < usual/2; from += hop {
		if took := remove(from); took >= usual+2*time.Second {
			t.Errorf("with a seat sick from %v it took %v, and %v without", from, took, usual)
		}
	}
}
