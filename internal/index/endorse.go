package index

// In a strict epoch, two seats endorse a record before it is put. record/endorsement.go says why.

import (
	"context"
	"slices"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/quorum"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/successor"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
)

// termsOf is what the seats of an epoch sign for a body.
func (c *Client) termsOf(bucket Bucket, epoch uint64, body []byte) (terms record.Terms, err error) {
	terms = record.Terms{Successor: successor.Of(c.roster.Current()).ID, Epoch: epoch, Bucket: bucket.ID()}
	terms.Outline, err = record.OutlineOf(body)
	return terms, err
}

// endorse gives a signed draft an endorsement of the certificate's epoch, if it needs one. request is that of its put.
func (c *Client) endorse(ctx context.Context, d *draft, request wire.PutRequest) error {
	cert := request.Cert
	if !cert.Strict || d.endorsedIn == cert.Epoch {
		return nil
	}
	terms, err := c.termsOf(d.bucket, cert.Epoch, d.body)
	if err != nil {
		return err
	}
	request.Body = codec.Marshal(terms.Outline)
	result, err := quorum.Round[wire.PutRequest, identity.Signature]{
		Method: wire.Endorse, Partition: d.bucket.Partition(), Body: request, Write: true, Few: record.Endorsers,
		Valid: func(from identity.Key, epoch uint64, signature identity.Signature) bool {
			return epoch == cert.Epoch && terms.SignedBy(from, signature)
		},
	}.Run(ctx, c.directory)
	if err != nil {
		return err
	}
	body, err := c.endorsed(d.item(), cert.Epoch, result.Answers)
	if err == nil {
		d.body, d.endorsedIn = body, cert.Epoch
	}
	return err
}

// endorsed returns the item's body with the first of the seats' signatures in it.
func (c *Client) endorsed(item record.Item, epoch uint64, answers []quorum.Answer[identity.Signature]) ([]byte, error) {
	endorsement := record.Endorsement{Epoch: epoch}
	for i, a := range answers[:record.Endorsers] {
		endorsement.By[i], endorsement.Signatures[i] = record.TagOf(a.Seat), a.Body
	}
	item, err := record.Endorsed(c.countersigner(), *c.member, item, endorsement)
	if err != nil {
		return nil, err
	}
	c.remember(item)
	return item.Body, nil
}

// endorseBatch has the places' records endorsed, and leaves no body in those that are not.
func (c *Client) endorseBatch(ctx context.Context, places []*batchPlace) {
	q, terms := places[0].batch.request(), map[int]record.Terms{}
	for _, p := range places {
		if t, err := c.termsOf(q.Bucket, q.Epoch, p.body); err == nil { // one that goes alone has no body
			terms[p.at], q.Bodies[p.at] = t, codec.Marshal(t.Outline)
		}
	}
	type answer = quorum.Answer[[]identity.Signature]
	endorsersOf := func(at int, answers []answer) (endorsers []quorum.Answer[identity.Signature]) {
		for _, a := range answers {
			if a.Body[at] != (identity.Signature{}) {
				endorsers = append(endorsers, quorum.Answer[identity.Signature]{Seat: a.Seat, Body: a.Body[at]})
			}
		}
		return endorsers
	}
	result, err := quorum.Round[wire.PutBatchRequest, []identity.Signature]{
		Method: wire.EndorseBatch, Partition: q.Bucket.Partition(), Body: q, Write: true, Few: record.Endorsers,
		Valid: func(from identity.Key, epoch uint64, signatures []identity.Signature) bool {
			for at, signature := range signatures {
				if signature != (identity.Signature{}) && !terms[at].SignedBy(from, signature) {
					return false
				}
			}
			return epoch == q.Epoch && len(signatures) == len(q.Claims)
		},
		// One seat that endorses nothing must not send every record off alone.
		Enough: func(answers []answer) bool {
			lacks := func(p *batchPlace) bool { return len(endorsersOf(p.at, answers)) == record.Endorsers-1 }
			return len(answers) > record.Endorsers || len(places[0].batch.Config.Seats) <= seat.Fewest || !slices.ContainsFunc(places, lacks)
		},
	}.Run(ctx, c.directory)
	for _, p := range places {
		item := record.Item{Key: record.Key{Bucket: q.Bucket.ID(), Name: p.name}, Stamp: q.Claims[p.at].Stamp, Body: p.body}
		p.body = nil
		if endorsers := endorsersOf(p.at, result.Answers); err == nil && len(endorsers) >= record.Endorsers {
			p.body, _ = c.endorsed(item, q.Epoch, endorsers) // without a body it goes alone, and fails there
		}
		p.endorsed, p.err = p.body != nil, err
	}
}
