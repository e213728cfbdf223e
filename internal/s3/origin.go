package s3

import (
	"context"
	"errors"
	"hash/crc32"
	"time"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/s3/client"
	"keyroute.example/keyroute/internal/wake"
)

// tunnelRegion is the region for which a client signs if it reaches the gateway through a tunnel. A proxy says in a header
// that it is there, but nothing else shows a tunnel.
const tunnelRegion = "tunnel"

// originOf takes a request whose signature has been checked.
func (h *handler) originOf(r *request) (o object.Origin) {
	relay := client.Relay(r.x.Header())
	o.Gateway, o.Relayed = h.run, relay != "" || r.signer.Region == tunnelRegion
	if o.Relayed {
		o.Address = crc32.ChecksumIEEE([]byte(relay)) | 1
	}
	signedAhead := r.Header.Get("Authorization") == ""
	if signed := r.signer.SignedAt(); !signed.IsZero() {
		o.NotBefore = signed.Unix()
	} else if !signedAhead { // version 2 signs one of these headers
		for _, name := range []string{"Date", "X-Amz-Date"} {
			if date, given := dateIn(r.Header, name); given {
				o.NotBefore = date
			}
		}
	}
	o.Signed = o.NotBefore
	if signedAhead {
		o.Signed = max(o.Signed, h.auth.Now().Unix())
	}
	return o
}

// mustNotHaveWaited reports whether a write is refused if it may have lain in its socket while the node was paused or asleep.
// A relayed one may have been given up meanwhile. A PUT would be dated after an edit of its file, which a sync then never
// sends. The signature's date only spares the requests that are plainly new.
func (r *request) mustNotHaveWaited() bool {
	signedLongAgo := r.origin.NotBefore < time.Now().Add(-time.Second).Unix()
	return r.origin.Relayed || r.op == "PutObject" && signedLongAgo
}

// outwaitSignature holds a relayed write's refusal back for a second. A retry is then signed after the write that it met.
func outwaitSignature(ctx context.Context, err error) {
	if errors.Is(err, object.ErrSuperseded) {
		wake.After(ctx, time.Second)
	}
}
