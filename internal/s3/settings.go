package s3

import (
	"bytes"
	"context"
	"encoding/xml"
	"net/http"
	"slices"
	"strings"

	"keyroute.example/keyroute/internal/s3/auth"
	"keyroute.example/keyroute/internal/s3/refusal"
)

// Every bucket is private, with no policy, website or log. Clients ask in passing, and get what S3 answers for such
// a bucket.

const notPublic = "<IsPublic>false</IsPublic>"

// constant is a setting with one value, to which a client may also set it.
type constant struct {
	root   string
	within string   // the element around the leaves, if any
	leaves []string // elements
	text   string   // of each
}

var (
	publicAccess = constant{
		root:   "PublicAccessBlockConfiguration",
		leaves: []string{"BlockPublicAcls", "IgnorePublicAcls", "BlockPublicPolicy", "RestrictPublicBuckets"},
		text:   "true",
	}
	ownership = constant{
		root: "OwnershipControls", within: "Rule", leaves: []string{"ObjectOwnership"}, text: "BucketOwnerEnforced",
	}
	payment = constant{root: "RequestPaymentConfiguration", leaves: []string{"Payer"}, text: "BucketOwner"}
)

func (c constant) get(r *request, ctx context.Context) error {
	var markup string
	for _, leaf := range c.leaves {
		markup += "<" + leaf + ">" + c.text + "</" + leaf + ">"
	}
	if c.within != "" {
		markup = "<" + c.within + ">" + markup + "</" + c.within + ">"
	}
	return fixed(c.root, markup)(r, ctx)
}

// element is any XML.
type element struct {
	XMLName  xml.Name
	Text     string    `xml:",chardata"`
	Children []element `xml:",any"`
}

func (c constant) put(r *request, ctx context.Context) error {
	var asked element
	if err := r.decodeDocument(&asked, true); err != nil {
		return err
	}
	if asked.XMLName.Local != c.root {
		return refusal.MalformedXML.Because("the body is not a %s", c.root)
	}
	if c.differsFrom(asked) {
		return refusal.NotImplemented.Because("every bucket has %s for %s", c.text, strings.Join(c.leaves, ", "))
	}
	return r.bare(http.StatusOK, r.statTarget(ctx))
}

func (c constant) differsFrom(e element) bool {
	if len(e.Children) > 0 {
		return slices.ContainsFunc(e.Children, c.differsFrom)
	}
	return !slices.Contains(c.leaves, e.XMLName.Local) || !strings.EqualFold(strings.TrimSpace(e.Text), c.text)
}

// reset answers a request to give a setting its default, which it has anyway.
func (r *request) reset(ctx context.Context) error { return r.noContent(r.statTarget(ctx)) }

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
	_, err := r.statVersion(ctx)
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
	case unmarshal(body, &policy) != nil:
		return refusal.New(400, "MalformedACLError", "the body is not an AccessControlPolicy")
	case len(policy.Grants) != 1 || policy.Grants[0].ID != ownerID || policy.Grants[0].Permission != "FULL_CONTROL":
		return refusal.NotImplemented.Because("the only ACL is private; " +
			"`keyroute bucket share` gives other members access")
	}
	return r.bare(http.StatusOK, r.statTarget(ctx))
}
