package object_test

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/objecttest"
	"keyroute.example/keyroute/mesh/identity"
)

// undated has records as release 0.4 wrote them, ten generations ago.
type undated struct{ index.Index }

func (u undated) GetHinted(ctx context.Context, b index.Bucket, n index.Name, _ func(index.Record)) (index.Lookup, error) {
	lookup, err := u.Get(ctx, b, n)
	lookup.Record.Taken = 0
	lookup.Age = 10
	return lookup, err
}

func TestAnObjectThatTheSeatsDidNotDateIsAsYoungAsItsGenerationsAllow(t *testing.T) {
	t.Parallel()
	g := objecttest.New(t)
	g.Index = undated{g.Index}
	want(t, g.CreateBucket(t.Context(), "box"), nil)
	_, err := g.Put(t.Context(), "box", "k", nil, object.Body{Reader: strings.NewReader("")})
	want(t, err, nil)
	o, err := g.Stat(t.Context(), "box", "k")
	want(t, err, nil)
	now := time.Now()
	if age := now.Sub(o.TakenBy(now)); age != 8*24*time.Hour {
		t.Fatalf("its age is %v", age)
	}
}

// silentPolicy never answers a read of the policy.
type silentPolicy struct{ index.Index }

func (silentPolicy) Get(ctx context.Context, _ index.Bucket, _ index.Name) (index.Lookup, error) {
	<-ctx.Done()
	return index.Lookup{}, ctx.Err()
}

func TestAReadWaitsOnlyASecondToLearnOfRules(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		hosts, member := objecttest.NewHosts(), identity.Generate()
		want(t, hosts.Gateway(member).CreateBucket(t.Context(), "box"), nil)
		g := hosts.Gateway(member)
		g.Index = silentPolicy{g.Index}
		began := time.Now()
		g.Expiry(t.Context(), "box")(object.Object{})
		if waited := time.Since(began); waited > time.Second {
			t.Fatalf("it waited %v", waited)
		}
	})
}
