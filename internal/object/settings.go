package object

import (
	"context"
	"strings"
)

// kindSetting starts the name of a record that holds one of a bucket's settings.
const kindSetting = "s"

// Setting implements Store.
func (g *Gateway) Setting(ctx context.Context, bucket, name string) (string, error) {
	b, err := g.open(ctx, bucket)
	if err != nil {
		return "", err
	}
	f, err := b.read(ctx, kindSetting+name)
	if err != nil || !f.live {
		return "", err
	}
	return f.detail.Attributes[name], nil
}

// Configure implements Store.
func (g *Gateway) Configure(ctx context.Context, bucket, name, value string) error {
	b, err := g.open(ctx, bucket)
	if err != nil {
		return err
	}
	if value == "" {
		return b.erase(ctx, kindSetting+name)
	}
	_, err = b.write(ctx, write{name: kindSetting + name, attributes: Attributes{name: value}, body: Body{Reader: strings.NewReader("")}})
	return err
}
