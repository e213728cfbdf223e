package object

import (
	"cmp"
	"context"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object/lifecycle"
	"keyroute.example/keyroute/internal/object/tags"
)

// RulesSetting names the setting that holds a bucket's lifecycle rules.
const RulesSetting = "lifecycle"

const (
	// rememberedRules is for how many buckets the rules stay in memory.
	rememberedRules = 32
	// expiryPatience is how long an answer waits to learn when its object expires.
	expiryPatience = time.Second
)

// rulesID names one text of one bucket's rules.
type rulesID struct {
	bucket index.Bucket
	mark   bucket.RulesMark
}

// AnnounceRules returns an own bucket's rules, and sees to it that the policy has their mark. It lacks that after a
// change that was cut short, an undo or a restore.
func (g *Gateway) AnnounceRules(ctx context.Context, bucketName string) (Configured, error) {
	b, err := g.find(ctx, bucketName)
	if err != nil {
		return Configured{}, err
	}
	rules, policy, err := b.setting(ctx, RulesSetting)
	if err != nil {
		return Configured{}, err
	}
	wanted, hashErr := b.MarkOf(ctx, rules.Text)
	present, err := b.Marked(ctx, policy)
	if err = cmp.Or(hashErr, err); err != nil || present == wanted {
		return rules, err
	}
	return rules, b.Mark(ctx, wanted)
}

// RulesChanged is signalled when rules have been set through this gateway.
func (g *Gateway) RulesChanged() <-chan struct{} { return g.ruled }

// Expiry implements Store.
func (g *Gateway) Expiry(ctx context.Context, bucketName string) func(Object) lifecycle.Due {
	b, err := g.open(ctx, bucketName)
	if err != nil {
		return NeverDue
	}
	ctx, cancel := context.WithCancel(ctx)
	fetched := func() {}
	if b.IsOwn() { // a guest's read fetches the policy anyway
		fetched = b.PrefetchPolicy(ctx)
	}
	return func(o Object) lifecycle.Due {
		defer cancel()
		defer time.AfterFunc(expiryPatience, cancel).Stop()
		fetched()
		var policy index.Stamp // a write has just made sure of the one in memory
		if o.stored != nil {
			policy = o.stored.Lookup.Policy
		}
		return b.announced(ctx, policy).Current(o.Subject())
	}
}

// NeverDue is the Expiry of a bucket that has no rules.
func NeverDue(Object) lifecycle.Due { return lifecycle.Due{} }

// announced returns the rules that the policy has the mark of, or none if they cannot be had.
func (b *objects) announced(ctx context.Context, policy index.Stamp) lifecycle.Config {
	mark, _ := b.Marked(ctx, policy)
	if mark == 0 {
		return lifecycle.Config{}
	}
	if rules, known := b.g.knownRules.Get(rulesID{b.ID, mark}); known {
		return rules
	}
	stored, _, _ := b.setting(ctx, RulesSetting)
	rules, _ := lifecycle.Parse(stored.Text)
	if read, err := b.MarkOf(ctx, stored.Text); err == nil {
		b.g.knownRules.Add(rulesID{b.ID, read}, rules)
	}
	return rules
}

// Made is the later of the times that its writer and the seats give a version. So one slow clock ages nothing.
func (s Summary) Made() time.Time {
	if s.Taken.After(s.Modified) {
		return s.Taken
	}
	return s.Modified
}

// Subject is the version as lifecycle rules see it while it is current.
func (o Object) Subject() lifecycle.Subject {
	s := lifecycle.Subject{Key: o.Key, Size: o.Size, Since: o.Made()}
	if text := o.Attributes[TagsAttribute]; text != "" {
		s.Tags, _ = tags.Decode(text) // malformed ones match no rule
	}
	return s
}

// TakenBy is when the seats took a version that has been read. They dated none before release 0.5. For such a one, it
// is the latest time that the generations since then allow.
func (o Object) TakenBy(now time.Time) time.Time {
	if o.Taken.Unix() > 0 {
		return o.Taken
	}
	return o.stored.takenBy(now)
}

func (f *found) takenBy(now time.Time) time.Time {
	if taken := f.Lookup.Record.Taken; taken != 0 {
		return time.UnixMilli(taken)
	}
	whole := max(f.Lookup.Age, partGenerations) - partGenerations
	return now.Add(-time.Duration(whole) * f.in.g.Generation)
}

// UploadTakenBy is TakenBy for the start of an unfinished upload.
func (g *Gateway) UploadTakenBy(ctx context.Context, bucketName string, u Upload, now time.Time) (time.Time, error) {
	b, err := g.open(ctx, bucketName)
	if err != nil {
		return now, err
	}
	f, err := b.read(ctx, uploadName(u.ID, u.Key))
	if err != nil || !f.Live {
		return now, cmp.Or(err, ErrNoUpload)
	}
	return f.takenBy(now), nil
}

// AgreedTime is a time that has come by this device's clock, and by those of most of a bucket's seats that answer.
func (g *Gateway) AgreedTime(ctx context.Context, bucketName string) (time.Time, error) {
	b, err := g.open(ctx, bucketName)
	if err != nil {
		return time.Time{}, err
	}
	s, err := b.Reserve(ctx, format.KindSetting) // seats sign their time with a promise, and nothing has this name
	if err != nil {
		return time.Time{}, err
	}
	return slices.MinFunc([]time.Time{s.Promised, g.Now()}, time.Time.Compare), nil
}
