package object

import (
	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
)

// Loose makes an Object of a version that no quorum has named, as package rescue finds them. Nothing need keep its
// blocks alive, so a Copy of it moves the bytes.
func (g *Gateway) Loose(in index.Bucket, key string, c format.Content) Object {
	f := &found{Record: &bucket.Record{Content: c}, in: &objects{Bucket: g.Unnamed(in), g: g}, loose: true}
	return f.object(key)
}

// trace is all that it takes to read a version, for as long as its blocks are kept.
type trace struct {
	In      index.Bucket   `cbor:"1,keyasint"`
	Summary format.Summary `cbor:"2,keyasint"`
	Detail  format.Detail  `cbor:"3,keyasint"`
}

// Trace describes a version that Stat returned, for Retrace. It holds the version's keys.
func (o Object) Trace() []byte {
	return codec.Marshal(trace{o.stored.in.ID, o.stored.Summary, o.stored.Detail})
}

// Retrace makes a Loose object of a Trace.
func (g *Gateway) Retrace(key string, traced []byte) (Object, error) {
	var t trace
	if err := codec.Unmarshal(traced, &t); err != nil {
		return Object{}, err
	}
	return g.Loose(t.In, key, format.Content{Summary: t.Summary, Detail: t.Detail}), nil
}
