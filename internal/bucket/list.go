package bucket

import (
	"context"
	"errors"
	"strings"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/bucket/listing"
	"keyroute.example/keyroute/internal/index"
)

// Page returns part of a listing of objects, which reflects every write acknowledged before the call.
func (b *Bucket) Page(ctx context.Context, query listing.Query) (listing.Page, error) {
	page, err := b.listing.Page(ctx, query, b.set.Caller.Place)
	if err != nil {
		return listing.Page{}, b.explainListing(ctx, err)
	}
	return page, nil
}

// Sample is listing.Bucket.Sample.
func (b *Bucket) Sample(ctx context.Context) ([]format.Summary, float64, error) {
	objects, weight, err := b.listing.Sample(ctx)
	if err != nil {
		return nil, 0, b.explainListing(ctx, err)
	}
	return objects, weight, nil
}

// ChangeMark is listing.Bucket.ChangeMark.
func (b *Bucket) ChangeMark(ctx context.Context) (string, error) {
	mark, err := b.listing.ChangeMark(ctx)
	if err != nil {
		return "", b.explainListing(ctx, err)
	}
	return mark, nil
}

// Listed is listing.Bucket.Listed.
func (b *Bucket) Listed(name string) format.Content { return b.listing.Listed(name) }

// Guessed is listing.Bucket.Guessed.
func (b *Bucket) Guessed(s format.Summary, atOnce bool) { b.listing.Guessed(s, atOnce) }

// Under returns all live records whose names have a prefix.
func (b *Bucket) Under(ctx context.Context, prefix string) ([]format.Summary, error) {
	return b.First(ctx, prefix, "", 1<<30)
}

// First is listing.Bucket.First.
func (b *Bucket) First(ctx context.Context, prefix, after string, most int) ([]format.Summary, error) {
	records, err := b.listing.First(ctx, prefix, after, most, b.set.Caller.Place)
	if len(records) > 0 && (strings.HasPrefix(prefix, format.KindUpload) ||
		strings.HasPrefix(prefix, format.KindPart)) {
		b.HasUploads.Store(true)
	}
	return records, b.explainListing(ctx, err)
}

// explainListing is explainRefusal, but passes on the errors of source, which have their meaning already.
func (b *Bucket) explainListing(ctx context.Context, err error) error {
	if errors.Is(err, ErrNoBucket) || errors.Is(err, ErrDenied) || errors.Is(err, ErrUnavailable) {
		return err
	}
	return b.explainRefusal(ctx, err)
}

// source is a listing.Source.
type source struct{ *Bucket }

func (b source) Prefetch(ctx context.Context) (wait func()) { return b.prefetchPolicy(ctx) }

func (b source) Access(ctx context.Context, stamp index.Stamp) (listing.Access, error) {
	p, err := b.named(ctx, stamp)
	if err != nil {
		return listing.Access{}, err
	}
	return listing.Access{
		Keys: p.keys, KeyID: p.keyID(), Floor: p.floor, Owner: b.ownKeys != nil,
		Keeper: b.ownKeys != nil && b.writes(p) && b.sealsSafely(p) == nil,
	}, nil
}

func (b source) Read(ctx context.Context, name index.Name) (listing.Record, error) {
	f, err := b.fetch(ctx, name, nil)
	if err != nil {
		return listing.Record{}, err
	}
	return listing.Record{Stamp: f.Stamp(), Summary: f.Summary, Live: f.Live}, b.UnlessJunk(f.Newer)
}
