package s3

import (
	"context"
	"errors"
	"time"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/s3/client"
	"keyroute.example/keyroute/internal/wake"
)

// tunnelRegion is the region for which a client signs if it reaches the gateway through a tunnel. A proxy says in a header
// that it is there, but nothing else shows a tunnel.
const tunnelRegion = "tunnel"

// originOf takes a request whose signature has been checked.
func originOf(r *request) *object.Origin {
	o := &object.Origin{Signed: r.signer.SignedAt()}
	o.Relayed = client.Relay(r.x.Header()) != "" || r.signer.Region == tunnelRegion
	if o.Signed.IsZero() && r.Header.Get("Authorization") != "" { // version 2 signs one of these headers
		for _, name := range []string{"Date", "X-Amz-Date"} {
			if date, given := dateIn(r.Header, name); given {
				o.Signed = time.Unix(date, 0)
			}
		}
	}
	return o
}

// mayBeOvertaken reports whether the request is a relayed plain write of a whole object. See object.Store.Arrive.
func (r *request) mayBeOvertaken() bool {
	replaces := r.op == "PutObject" || r.op == "CopyObject" || r.op == "DeleteObject" || r.op == "PostObject"
	return r.origin.Relayed && replaces && r.query["versionId"] == "" && len(r.conditionHeaders()) == 0
}

// mustNotHaveWaited reports whether a write is refused if it may have lain in its socket while the node was paused or asleep.
// A relayed one may have been given up meanwhile. A PUT would be dated after an edit of its file, which a sync then never
// sends. The signature's date only spares the requests that are plainly new.
func (r *request) mustNotHaveWaited() bool {
	signedLongAgo := r.origin.Signed.Unix() < time.Now().Add(-time.Second).Unix()
	return r.origin.Relayed || r.op == "PutObject" && signedLongAgo
}

// outwaitSignature holds a relayed write's refusal back for a second. A retry is then signed after the write that it met.
func outwaitSignature(ctx context.Context, err error) {
	if errors.Is(err, object.ErrSuperseded) {
		wake.After(ctx, time.Second)
	}
}
