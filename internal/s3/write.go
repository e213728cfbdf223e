package s3

import (
	"context"
	"net/http"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/s3/checksum"
)

func (r *request) putObject(ctx context.Context) error {
	p, body, err := r.openContent()
	if err != nil {
		return err
	}
	_, err = r.storeObject(ctx, p, body)
	return r.bare(http.StatusOK, err)
}

// storeObject stores the object that the request's headers describe, and sets those of the answer.
func (r *request) storeObject(ctx context.Context, p *payload, body object.Body) (object.Summary, error) {
	attributes, err := r.newAttributes()
	if err != nil {
		return object.Summary{}, err
	}
	stored, err := r.store.Put(ctx, r.bucket, r.key, attributes, body)
	if err != nil {
		return object.Summary{}, err
	}
	r.acknowledge(p, stored.ETag)
	r.aboutNew(ctx, r.w.Header(), stored, attributes)
	if p.algorithm != nil {
		r.w.Header().Set(typeAttribute, checksum.FullObject)
	}
	return stored, nil
}

// newAttributes returns what the request's headers say of a new object.
func (r *request) newAttributes() (object.Attributes, error) {
	attributes, err := readAttributes(r.Header)
	if err != nil {
		return nil, err
	}
	return r.withLock(attributes)
}

// aboutNew says which version a write has made, and when that expires.
func (r *request) aboutNew(ctx context.Context, header http.Header, made object.Summary, with object.Attributes) {
	nameNewVersion(header, made)
	setExpiry(header, r.store.Expiry(ctx, r.bucket)(object.Object{Summary: made, Attributes: with}))
}

func (r *request) noContent(err error) error { return r.bare(http.StatusNoContent, err) }

// bare answers with a status and no body, unless there is an error.
func (r *request) bare(status int, err error) error {
	if err == nil {
		r.w.Header().Set("Content-Length", "0") // or a flush would make the answer chunked
		r.w.WriteHeader(status)
	}
	return err
}
