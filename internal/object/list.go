package object

import (
	"cmp"
	"context"

	"keyroute.example/keyroute/internal/object/format"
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
	page := Page{Prefixes: listed.Prefixes, Truncated: listed.Truncated, Next: listed.Next}
	for _, s := range listed.Objects {
		o := public(s, s.Name[len(format.KindObject):])
		o.Others = cmp.Or(s.Guest, format.TagOf(b.ID.Owner)) != format.TagOf(g.member)
		page.Objects = append(page.Objects, o)
	}
	return page, nil
}
