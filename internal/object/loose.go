package object

import (
	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
)

// Loose makes an Object of a version that no quorum has named, as package rescue finds them. Nothing need keep its
// blocks alive, so a Copy of it moves the bytes.
func (g *Gateway) Loose(in index.Bucket, key string, c format.Content) Object {
	f := &found{Record: &bucket.Record{Content: c}, in: &objects{Bucket: g.Unnamed(in), g: g}, loose: true}
	return f.object(key)
}
