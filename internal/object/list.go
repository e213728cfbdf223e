package object

import (
	"cmp"
	"context"

	"keyroute.example/keyroute/internal/bucket/format"
)

// List returns a page that reflects every write acknowledged before the call.
func (g *Gateway) List(ctx context.Context, name string, query Query) (Page, error) {
	b, err := g.open(ctx, name)
	if err != nil {
		return Page{}, err
	}
	listed, err := b.Page(ctx, query)
	if err != nil {
		return Page{}, err
	}
	if b.IsOwn() { // the owner's sweep finds out, and a crowd of guests would only repeat it
		b.HasUploads.Store(true)
	}
	g.folders.noteListed(b.ID, listed.Objects)
	page := Page{Prefixes: listed.Prefixes, Truncated: listed.Truncated, Next: listed.Next, Inside: listed.Inside}
	for _, s := range listed.Objects {
		page.Objects = append(page.Objects, b.listed(s, s.Name[len(format.KindObject):]))
	}
	return page, nil
}

// Sample implements Store.
func (g *Gateway) Sample(ctx context.Context, name string) (objects []Summary, weight float64, err error) {
	b, err := g.open(ctx, name)
	if err != nil {
		return nil, 0, err
	}
	sample, weight, err := b.Sample(ctx)
	if err != nil {
		return nil, 0, err
	}
	for _, s := range sample {
		objects = append(objects, b.listed(s, s.Name[len(format.KindObject):]))
	}
	return objects, weight, nil
}

// listed is what a listing says of an object or a version.
func (b *objects) listed(s format.Summary, key string) Summary {
	o := public(s, key)
	o.Others = cmp.Or(s.Guest, format.TagOf(b.ID.Owner)) != format.TagOf(b.g.member)
	return o
}
