package sweep

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
)

// obeys reports whether this device carries a bucket's rules out.
//
// A rule deletes on behalf of whoever set it, and must stop when they are shut out. Only one device knows whether an S3
// key still exists, so only that device acts. Once it is revoked, the seats refuse its deletes. Rules that an undo or a
// restore has put back name no key, and rest too: they may have been a thief's.
func (s *Sweeper) obeys(bucket string, rules object.Configured) bool {
	setHere := rules.By.Device == index.TagOf(s.objects.Device)
	return rules.Text != "" && setHere && s.mayWrite(rules.By.AccessKey, bucket)
}

// Ignored is a bucket that has rules which this device does not carry out. Another device may.
type Ignored struct {
	Bucket string
	SetBy  object.Author
}

// Ignored looks at the member's own buckets. One that cannot be read does not hide the others.
func (s *Sweeper) Ignored(ctx context.Context) ([]Ignored, error) {
	names, err := s.objects.OwnNames(ctx)
	if err != nil {
		return nil, err
	}
	ignored := make([]Ignored, len(names))
	var reading errgroup.Group
	reading.SetLimit(width)
	for i, name := range names {
		reading.Go(func() error {
			rules, err := s.objects.Configured(ctx, name, object.RulesSetting)
			if rules.Text != "" && !s.obeys(name, rules) {
				ignored[i] = Ignored{Bucket: name, SetBy: rules.By}
			}
			return ignoring(err, object.ErrNoBucket)
		})
	}
	err = reading.Wait()
	return slices.DeleteFunc(ignored, func(i Ignored) bool { return i.Bucket == "" }), err
}
