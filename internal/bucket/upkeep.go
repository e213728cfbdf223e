package bucket

// Only an owner's devices keep a bucket's snapshot. They would not notice what guests write, so guests tell them.

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// snapshotDue says that a bucket of the receiver's member has changes to add to its snapshot. It is only a hint.
var snapshotDue = rpc.Typed[index.Bucket, struct{}]{Method: rpc.Method{
	ID: 160, Name: "object.snapshotdue", Access: rpc.Members, ReadOnly: true, MaxRequest: 256,
}}

// bindingDue says that a guest waits for an object in that bucket to be bound.
var bindingDue = rpc.Typed[index.Bucket, struct{}]{Method: rpc.Method{
	ID: 163, Name: "object.bindingdue", Access: rpc.Members, ReadOnly: true, MaxRequest: 256, Level: level.Fourth,
}}

const (
	// Any member can send that hint, so it makes a gateway read its catalog only once in searchEvery, after a burst.
	searchEvery, searchBurst = 10 * time.Second, 4
	searchLimit              = time.Minute
)

// guests is how a gateway reaches those of other members.
type guests struct {
	endpoint rpc.Endpoint
	members  roster.Source
}

// HelpGuests has the gateway ask others for snapshots, bindings and the keys of gates, and answer those who ask it. It
// must come before any request. Without it, guests only wait longer.
func (set *Set) HelpGuests(endpoint rpc.Endpoint, members roster.Source) {
	set.guests = guests{endpoint, members}
	handGateKey.Handle(endpoint, set.handOver)
	tellOwner := func(hint rpc.Typed[index.Bucket, struct{}], id index.Bucket) {
		for _, device := range members.Current().Gateways() {
			if device.Member == id.Owner {
				hint.Notify(endpoint, device.Key, id)
			}
		}
	}
	set.lists.AskOwnersBy(func(id index.Bucket) { tellOwner(snapshotDue, id) })
	set.bindings.tellOwner = func(id index.Bucket) { tellOwner(bindingDue, id) }
	bindingDue.Handle(endpoint, func(_ context.Context, from identity.Key, id index.Bucket) (none struct{}, _ error) {
		if guest, isMember := members.Current().Device(from); isMember && id.Owner == set.member.Key() {
			set.bindings.ask(guest.Member, id)
		}
		return none, nil
	})
	searches := rate.NewLimiter(rate.Every(searchEvery), searchBurst)
	snapshotDue.Handle(endpoint, func(_ context.Context, _ identity.Key, id index.Bucket) (none struct{}, _ error) {
		if id.Owner == set.member.Key() && !set.tidyIfOpen(id) && searches.Allow() {
			go set.tidyListed(id)
		}
		return none, nil
	})
}

func (set *Set) tidyIfOpen(id index.Bucket) bool {
	for _, b := range set.buckets.Values() {
		if b.ID == id {
			b.listing.Tidy()
			return true
		}
	}
	return false
}

// tidyListed looks in the catalog for a bucket that this device has not used since it started.
func (set *Set) tidyListed(id index.Bucket) {
	ctx, cancel := context.WithTimeout(context.Background(), searchLimit)
	defer cancel()
	entries, err := set.Catalog().Under(ctx, format.KindBucket)
	if err != nil {
		set.Log.Debug("could not find the bucket that a guest has written to", "error", err)
	}
	for _, entry := range entries {
		name := bucketOf(entry.Name)
		if IsShared(name) {
			continue
		}
		b, err := set.FindBucket(ctx, name)
		if err == nil && b.ID == id {
			set.buckets.ContainsOrAdd(name, b.state)
			set.tidyIfOpen(id)
			return
		}
	}
}
