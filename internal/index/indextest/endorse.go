package indextest

import (
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/mesh/identity"
)

// Endorse returns a member's record as the first two seats would endorse it, had it passed their checks.
func (c *Cooperative) Endorse(member identity.Secret, item record.Item) record.Item {
	c.t.Helper()
	outline, err := record.OutlineOf(item.Body)
	if err != nil {
		c.t.Fatal(err)
	}
	terms := record.Terms{Epoch: c.Latest().Epoch, Bucket: item.Key.Bucket, Outline: outline}
	endorsement := record.Endorsement{Epoch: terms.Epoch}
	for i, h := range c.Seats()[:record.Endorsers] {
		endorsement.By[i], endorsement.Signatures[i] = record.TagOf(h.Key), terms.Sign(h.Secret)
	}
	if item, err = record.Endorsed(nil, member, item, endorsement); err != nil {
		c.t.Fatal(err)
	}
	return item
}
