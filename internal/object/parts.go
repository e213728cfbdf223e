package object

import (
	"context"
	"fmt"

	"keyroute.example/keyroute/internal/codec"
)

// Parts lists some of the parts stored so far.
func (g *Gateway) Parts(ctx context.Context, bucket, key, id string, after, most int) (Upload, []Part, error) {
	b, _, err := g.openUpload(ctx, bucket, id)
	if err != nil {
		return Upload{}, nil, err
	}
	entries, err := b.first(ctx, kindPart+id, partName(id, after)[len(kindPart+id):], most)
	if err != nil {
		return Upload{}, nil, err
	}
	// The upload is read last, so that parts which were removed with it are never shown as missing.
	wanted := []string{uploadName(id, key)}
	for _, entry := range entries {
		if entry.notes == nil { // stored by an earlier release
			wanted = append(wanted, entry.Name)
		}
	}
	records, err := b.readAll(ctx, wanted...)
	if err != nil {
		return Upload{}, nil, err
	}
	upload, records := records[0], records[1:]
	if !upload.live {
		return Upload{}, nil, ErrNoUpload
	}
	parts := make([]Part, len(entries))
	for i, entry := range entries {
		c := content{summary: entry}
		if entry.notes == nil {
			if records[0].live {
				c = records[0].content
			}
			records = records[1:]
		} else if err := codec.Unmarshal(entry.notes, &c.detail.Attributes); err != nil {
			return Upload{}, nil, explain(fmt.Errorf("malformed part: %w", err))
		}
		parts[i] = c.part()
	}
	return upload.upload(), parts, nil
}
