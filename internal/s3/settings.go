package s3

import (
	"bytes"
	"context"
	"encoding/xml"
	"net/http"

	"keyroute.example/keyroute/internal/s3/auth"
	"keyroute.example/keyroute/internal/s3/refusal"
)

// Every bucket is private and unversioned, with no policy, tags or rules. Clients ask in passing, and get
// what S3 answers for such a bucket.

// getLocation says that the bucket is wherever the client thinks it is.
func (r *request) getLocation(ctx context.Context) error {
	var region []byte
	if r.signer.Region != defaultRegion {
		region = auth.AppendEscaped(nil, r.signer.Region, false)
	}
	return fixed("LocationConstraint", string(region))(r, ctx)
}

const privateACL = ownerElement + "<AccessControlList><Grant>" +
	`<Grantee xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:type="CanonicalUser">` + ownerFields +
	"</Grantee><Permission>FULL_CONTROL</Permission></Grant></AccessControlList>"

// fixed answers with a setting that every bucket or object has.
func fixed(root, markup string) func(*request, context.Context) error {
	return func(r *request, ctx context.Context) error {
		if err := r.statTarget(ctx); err != nil {
			return err
		}
		d := newDocument(root)
		d.raw(markup)
		return r.ok(d)
	}
}

// unset answers for a setting that no bucket has.
func unset(code string) func(*request, context.Context) error {
	return func(r *request, ctx context.Context) error {
		if err := r.statTarget(ctx); err != nil {
			return err
		}
		return refusal.New(404, code, "the bucket has no such setting")
	}
}

func (r *request) statTarget(ctx context.Context) error {
	if r.key == "" {
		return r.store.StatBucket(ctx, r.bucket)
	}
	_, err := r.store.Stat(ctx, r.bucket, r.key)
	return err
}

// putACL accepts the one ACL that is so anyway. checkHeaders has refused any other in a header.
func (r *request) putACL(ctx context.Context) error {
	body, err := r.readDocument(true)
	if err != nil {
		return err
	}
	var policy struct {
		XMLName xml.Name `xml:"AccessControlPolicy"`
		Grants  []struct {
			ID         string `xml:"Grantee>ID"`
			Permission string
		} `xml:"AccessControlList>Grant"`
	}
	switch {
	case len(bytes.TrimSpace(body)) == 0:
	case xml.Unmarshal(body, &policy) != nil:
		return refusal.New(400, "MalformedACLError", "the body is not an AccessControlPolicy")
	case len(policy.Grants) != 1 || policy.Grants[0].ID != ownerID || policy.Grants[0].Permission != "FULL_CONTROL":
		return refusal.NotImplemented.Because("the only ACL is private; `keyroute bucket share` gives other members access")
	}
	return r.bare(http.StatusOK, r.statTarget(ctx))
}
