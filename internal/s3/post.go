package s3

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"slices"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/s3/auth"
	"keyroute.example/keyroute/internal/s3/form"
	"keyroute.example/keyroute/internal/s3/refusal"
)

// postObject is in no routing table, as its key and its signature are in its body.
var postObject = operation{name: "PostObject", method: http.MethodPost, level: onBucket, run: (*request).postObject}

// formSignature are the fields that look like headers, but belong to a form's signature.
var formSignature = []string{"x-amz-algorithm", "x-amz-credential", "x-amz-signature"}

func (r *request) isForm() bool {
	onlyBucket := r.bucket != "" && r.key == "" && len(r.query) == 0
	return r.Method == http.MethodPost && onlyBucket && form.Boundary(r.Header.Get("Content-Type")) != ""
}

// acceptForm checks a form as far as its file. Its fields then take the place of the request's headers, which nobody
// has signed, and it goes on as a PUT would.
func (h *handler) acceptForm(r *request) (_ *operation, err error) {
	// A header that asks for a lock or sets a condition must not be dropped in silence.
	if err = checkHeaders(r.Header, &operation{method: r.Method}); err != nil {
		return nil, err
	}
	if r.ContentLength < 0 {
		return nil, refusal.NoLength
	}
	r.form, err = form.Open(r.x.Body(), form.Boundary(r.Header.Get("Content-Type")))
	if err != nil {
		return nil, err
	}
	r.signer, err = h.auth.VerifyForm(r.form)
	if err != nil {
		return nil, err
	}
	r.key = r.form.Fields["key"]
	if r.key == "" {
		return nil, form.Missing("key")
	}
	if err = r.form.Check(r.bucket, h.auth.Now(), r.ContentLength); err != nil {
		return nil, err
	}
	described := *r.Request
	described.Header, err = headerOfForm(r.form)
	if err != nil {
		return nil, err
	}
	r.Request = &described
	return &postObject, r.check(&postObject)
}

func headerOfForm(f *form.Form) (http.Header, error) {
	header := http.Header{}
	for field, value := range f.Fields {
		switch {
		case slices.Contains(formSignature, field):
		case field == "acl":
			header.Add("X-Amz-Acl", value)
		case field == "tagging" && value != "":
			text, err := tagsInDocument([]byte(value), maxObjectTags)
			if err != nil {
				return nil, err
			}
			header.Add("X-Amz-Tagging", text)
		default:
			header.Add(field, value)
		}
	}
	return header, nil
}

func (r *request) postObject(ctx context.Context) error {
	p := &payload{source: r.form, size: -1}
	if err := p.chooseMD5(r); err != nil {
		return err
	}
	if err := p.chooseChecksum(r); err != nil {
		return err
	}
	stored, err := r.storeObject(ctx, p, object.Body{Reader: p, Size: r.form.Most(), AtMost: true, Finish: p.finish})
	if err != nil {
		return err
	}
	if next := r.pageAfterForm(stored); next != "" {
		r.w.Header().Set("Location", next)
		return r.bare(http.StatusSeeOther, nil)
	}
	r.w.Header().Set("Location", r.location())
	switch r.form.Fields["success_action_status"] {
	case "200":
		return r.bare(http.StatusOK, nil)
	case "201":
		d := newBareDocument("PostResponse")
		d.text("Location", r.location())
		r.nameObject(d, false)
		d.etag(stored.ETag)
		r.send(http.StatusCreated, d)
		return nil
	}
	return r.noContent(nil)
}

// pageAfterForm is where the form sends the browser next. As on S3, what is no web address is ignored.
func (r *request) pageAfterForm(stored object.Summary) string {
	page, err := url.Parse(cmp.Or(r.form.Fields["success_action_redirect"], r.form.Fields["redirect"]))
	if err != nil || (page.Scheme != "http" && page.Scheme != "https") {
		return ""
	}
	if page.RawQuery != "" {
		page.RawQuery += "&"
	}
	page.RawQuery += "bucket=" + escaped(r.bucket) + "&key=" + escaped(r.key) + "&etag=" + escaped(`"`+stored.ETag+`"`)
	return page.String()
}

func escaped(text string) string { return string(auth.AppendEscaped(nil, text, false)) }
