package object

import (
	"context"
	"fmt"
	"strings"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object/format"
	"keyroute.example/keyroute/internal/wake"
)

// Setting implements Store.
func (g *Gateway) Setting(ctx context.Context, bucketName, name string) (string, error) {
	b, err := g.find(ctx, bucketName) // any web page can cause this
	if err != nil {
		return "", err
	}
	value, _, err := b.setting(ctx, name)
	return value, err
}

// find is open for a caller that must not push the member's buckets out of memory.
func (g *Gateway) find(ctx context.Context, name string) (*objects, error) {
	b, err := g.FindBucket(ctx, name)
	return &objects{Bucket: b, g: g}, err
}

// setting also returns the stamp of the policy.
func (b *objects) setting(ctx context.Context, name string) (value string, policy index.Stamp, err error) {
	f, err := b.Read(ctx, format.KindSetting+name)
	if err != nil {
		return "", policy, err
	}
	if f.Live && mayConfigure(name, f.Lookup.Guest) {
		value = f.Detail.Attributes[name]
	}
	return value, f.Lookup.Policy, nil
}

// mayConfigure keeps lifecycle rules to the owner, whose devices would go on with a guest's after its access had ended.
func mayConfigure(name string, guest bool) bool { return !guest || name != RulesSetting }

// Configure implements Store.
func (g *Gateway) Configure(ctx context.Context, bucketName, name, value string) error {
	b, err := g.open(ctx, bucketName)
	if err != nil {
		return err
	}
	if !mayConfigure(name, !b.IsOwn()) {
		return fmt.Errorf("%w: only the bucket's owner can change this", ErrDenied)
	}
	if value == "" {
		err = b.Erase(ctx, format.KindSetting+name)
	} else {
		empty := Body{Reader: strings.NewReader("")}
		_, err = b.write(ctx, write{name: format.KindSetting + name, attributes: Attributes{name: value}, body: empty})
	}
	if err == nil && name == RulesSetting {
		_, err = g.AnnounceRules(ctx, bucketName)
		wake.Signal(g.ruled)
	}
	return err
}
