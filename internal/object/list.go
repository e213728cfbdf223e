package object

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object/format"
	"keyroute.example/keyroute/internal/object/listing"
)

// List returns a page that reflects every write acknowledged before the call.
func (g *Gateway) List(ctx context.Context, name string, query Query) (Page, error) {
	b, err := g.open(ctx, name)
	if err != nil {
		return Page{}, err
	}
	listed, err := b.listing.Page(ctx, query)
	if err != nil {
		return Page{}, b.explainListing(ctx, err)
	}
	if b.ownKeys != nil { // the owner's sweep finds out, and a crowd of guests would only repeat it
		b.hasUploads.Store(true)
	}
	page := Page{Prefixes: listed.Prefixes, Truncated: listed.Truncated, Next: listed.Next}
	for _, s := range listed.Objects {
		o := public(s, s.Name[len(format.KindObject):])
		o.Others = cmp.Or(s.Guest, format.TagOf(b.id.Owner)) != format.TagOf(g.member.Key())
		page.Objects = append(page.Objects, o)
	}
	return page, nil
}

// under returns all live records whose names have a prefix.
func (b *bucket) under(ctx context.Context, prefix string) ([]format.Summary, error) {
	return b.first(ctx, prefix, "", 1<<30)
}

// first is listing.Bucket.First.
func (b *bucket) first(ctx context.Context, prefix, after string, most int) ([]format.Summary, error) {
	records, err := b.listing.First(ctx, prefix, after, most)
	if len(records) > 0 && (strings.HasPrefix(prefix, format.KindUpload) || strings.HasPrefix(prefix, format.KindPart)) {
		b.hasUploads.Store(true)
	}
	return records, b.explainListing(ctx, err)
}

// explainListing is explainRefusal, but passes on the errors of source, which have their meaning already.
func (b *bucket) explainListing(ctx context.Context, err error) error {
	if errors.Is(err, ErrNoBucket) || errors.Is(err, ErrDenied) || errors.Is(err, ErrUnavailable) {
		return err
	}
	return b.explainRefusal(ctx, err)
}

// source is a listing.Source.
type source struct{ *bucket }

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
	return listing.Record{Stamp: f.stamp(), Summary: f.Summary, Live: f.live}, nil
}
