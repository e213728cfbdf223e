package object

import (
	"context"
	"fmt"
	"strings"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/wake"
)

// Configured is one of a bucket's settings, with who set it.
type Configured struct {
	Text string
	By   Author // zero for a guest
	// Taken is when the seats took it, in Unix milliseconds. It tells two settings of the same text apart.
	Taken int64
}

// Setting implements Store.
func (g *Gateway) Setting(ctx context.Context, bucketName, name string) (string, error) {
	s, err := g.Configured(ctx, bucketName, name)
	return s.Text, err
}

// Configured is the zero value until the setting is set.
func (g *Gateway) Configured(ctx context.Context, bucketName, name string) (Configured, error) {
	b, err := g.find(ctx, bucketName) // any web page can cause this
	if err != nil {
		return Configured{}, err
	}
	s, _, err := b.setting(ctx, name)
	return s, err
}

// find is open for a caller that must not push the member's buckets out of memory.
func (g *Gateway) find(ctx context.Context, name string) (*objects, error) {
	b, err := g.FindBucket(ctx, name)
	return &objects{Bucket: b, g: g}, err
}

// setting also returns the stamp of the policy.
func (b *objects) setting(ctx context.Context, name string) (s Configured, policy index.Stamp, err error) {
	f, err := b.Read(ctx, format.KindSetting+name)
	if err != nil {
		return s, policy, err
	}
	if f.Live && mayConfigure(name, f.Lookup.Guest) {
		s.Text, s.Taken = f.Detail.Attributes[name], f.Lookup.Record.Taken
	}
	if f.Live && !f.Lookup.Guest {
		s.By = Author{Member: b.ID.Owner, Device: f.Lookup.Record.By, AccessKey: f.Detail.AccessKey}
	}
	return s, f.Lookup.Policy, nil
}

// mayConfigure keeps lifecycle rules to the owner, whose devices would go on with a guest's after its access had ended.
func mayConfigure(name string, guest bool) bool { return !guest || name != RulesSetting }

// Configure implements Store.
func (g *Gateway) Configure(ctx context.Context, bucketName, name, value string) (err error) {
	b, err := g.open(ctx, bucketName)
	if err != nil {
		return err
	}
	b, conclude := b.begin()
	defer conclude(&err)
	if !mayConfigure(name, !b.IsOwn()) {
		return fmt.Errorf("%w: only the bucket's owner can change this", ErrDenied)
	}
	if value == "" {
		_, err = b.commit(ctx, change{name: format.KindSetting + name, content: format.Content{Deleted: true}})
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
