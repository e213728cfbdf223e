package object

import (
	"context"
	"strings"

	"keyroute.example/keyroute/internal/object/format"
)

// Setting implements Store.
func (g *Gateway) Setting(ctx context.Context, bucketName, name string) (string, error) {
	b, err := g.FindBucket(ctx, bucketName) // any web page can cause this, and must not push the member's buckets out of memory
	if err != nil {
		return "", err
	}
	f, err := b.Read(ctx, format.KindSetting+name)
	if err != nil || !f.Live {
		return "", err
	}
	return f.Detail.Attributes[name], nil
}

// Configure implements Store.
func (g *Gateway) Configure(ctx context.Context, bucketName, name, value string) error {
	b, err := g.open(ctx, bucketName)
	if err != nil {
		return err
	}
	if value == "" {
		return b.Erase(ctx, format.KindSetting+name)
	}
	_, err = b.write(ctx, write{name: format.KindSetting + name, attributes: Attributes{name: value}, body: Body{Reader: strings.NewReader("")}})
	return err
}
