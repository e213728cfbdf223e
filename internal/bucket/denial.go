package bucket

import (
	"context"
	"errors"

	"keyroute.example/keyroute/internal/index"
)

// explainRefusal is explain for the error of a request's first call to the seats.
//
// A gateway remembers another member's bucket once it has used it, but another of this member's devices may since have
// taken it off their list. That can happen only while the seats deny this member. So after each denial the list decides
// between "forbidden" and "no such bucket", and all the devices give the same answer.
func (b *Bucket) explainRefusal(ctx context.Context, err error) error {
	if b.sharedAs == "" || !errors.Is(err, index.ErrDenied) {
		return Explain(err)
	}
	b.refused.Store(true)
	if errors.Is(b.loadShare(ctx), ErrNoBucket) || b.share.Load().Dismissed {
		return ErrNoBucket
	}
	if b.ownerHasGone() && !errors.As(err, new(index.Ungranted)) {
		return ErrOwnerGone
	}
	return Explain(err)
}
