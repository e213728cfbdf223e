package object

import (
	"context"
	"fmt"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/codec"
)

// Parts lists some of the parts stored so far.
func (g *Gateway) Parts(ctx context.Context, bucketName, key, id string, after, most int) (Upload, []Part, error) {
	b, _, err := g.openUpload(ctx, bucketName, id)
	if err != nil {
		return Upload{}, nil, err
	}
	entries, err := b.First(ctx, format.KindPart+id, partName(id, after)[len(format.KindPart+id):], most)
	if err != nil {
		return Upload{}, nil, err
	}
	// The upload is read last, so that parts which were removed with it are never shown as missing.
	wanted := []string{uploadName(id, key)}
	for _, entry := range entries {
		if entry.Notes == nil { // stored by an earlier release
			wanted = append(wanted, entry.Name)
		}
	}
	records, err := b.readAll(ctx, wanted...)
	if err != nil {
		return Upload{}, nil, err
	}
	upload, records := records[0], records[1:]
	if !upload.Live {
		return Upload{}, nil, ErrNoUpload
	}
	parts := make([]Part, len(entries))
	for i, entry := range entries {
		c := format.Content{Summary: entry}
		if entry.Notes == nil {
			if records[0].Live {
				c = records[0].Content
			}
			records = records[1:]
		} else if err := codec.Unmarshal(entry.Notes, &c.Detail.Attributes); err != nil {
			return Upload{}, nil, bucket.Explain(fmt.Errorf("malformed part: %w", err))
		}
		parts[i] = partOf(c)
	}
	return uploadOf(upload.Content), parts, nil
}
