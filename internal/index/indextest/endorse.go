package indextest

import (
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/mesh/identity"
)

// Endorse returns a member's record as the first two seats would endorse it, had it passed their checks.
func (c *Cooperative) Endorse(member identity.Secret, item record.Item) record.Item {
	c.t.Helper()
	outline, err := record.OutlineOf(item.Body)
	if err != nil {
		c.t.Fatal(err)
	}
	var epoch seat.Config
	for _, h := range c.Hosts {
		if h.Server == nil {
			continue
		}
		if known := h.Server.Store.Status(item.Key.Bucket.Partition()).Config; known.Epoch > epoch.Epoch {
			epoch = known
		}
	}
	terms := record.Terms{Epoch: epoch.Epoch, Bucket: item.Key.Bucket, Outline: outline}
	endorsement := record.Endorsement{Epoch: epoch.Epoch}
	for i, key := range epoch.Keys()[:record.Endorsers] {
		endorsement.By[i], endorsement.Signatures[i] = record.TagOf(key), terms.Sign(c.Host(key).Secret)
	}
	if item, err = record.Endorsed(nil, member, item, endorsement); err != nil {
		c.t.Fatal(err)
	}
	return item
}
