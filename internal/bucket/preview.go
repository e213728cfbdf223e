package bucket

import "context"

// Preview fails unless this member could accept an offer, and has not. It reports whether they could then write.
func (set *Set) Preview(ctx context.Context, offer Offer) (write bool, _ error) {
	if offer.Bucket.Owner == set.member.Key() {
		return false, ErrBucketExists
	}
	_, earlier, err := set.guestsName(ctx, offer)
	if err != nil {
		return false, err
	}
	if earlier.Live {
		return false, ErrBucketExists
	}
	b := set.use(new(state))
	b.identify(offer.Bucket, offer.Successor)
	p, _, err := b.bestLink(ctx, offer.Link, nil)
	if err != nil {
		return false, err
	}
	return b.writes(p), nil
}
