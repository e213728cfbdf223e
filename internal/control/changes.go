package control

import (
	"context"
	"slices"

	"keyroute.example/keyroute/internal/node"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/undo"
)

// largeChanges may lack some unless it is complete.
type largeChanges struct {
	Found    []undo.MassChange `json:"found"`
	Complete bool              `json:"complete"`
}

var (
	_ = postAt("/v1/changes", Files, findLargeChanges)
	// A stolen phone must not be able to silence the warning of what it has done.
	_ = post("/v1/changes/meant", Everything, withObjects(noteMeant))
)

// findLargeChanges looks afresh. A phone is not warned of its own changes, but the member's computers are.
func findLargeChanges(ctx context.Context, site Site, _ None) (largeChanges, error) {
	if site.Node.Gateway == nil {
		return largeChanges{}, errNoGateway
	}
	found, complete := site.Node.Status.LargeChanges(ctx)
	who := site.authors()
	for i, c := range found {
		found[i].By = who(c.Author)
	}
	own := site.Node.AuthorWith(site.accessKey())
	found = slices.DeleteFunc(found, func(c undo.MassChange) bool { return c.Author == own })
	return largeChanges{Found: found, Complete: complete}, nil
}

func noteMeant(_ context.Context, n *node.Node, _ *object.Gateway, change undo.Meant) (None, error) {
	return None{}, n.NoteMeant(change)
}

// accessKey stands for the S3 key in the history of what a request writes. It names the phone that sent it, if one did.
func (site Site) accessKey() string {
	if site.server == nil || site.server.phone == "" {
		return ""
	}
	return undo.ByPhone + site.server.phone
}

// authors says who made a write, in words that are true where they are read.
func (site Site) authors() func(object.Author) string {
	if site.accessKey() != "" {
		return site.Node.Status.AuthorsForPhone()
	}
	return site.Node.Status.Authors()
}
