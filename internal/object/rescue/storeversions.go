package rescue

// A view looks like a bucket that has never had versioning.

import (
	"context"
	"time"

	"keyroute.example/keyroute/internal/object"
)

func (s store) Versioning(ctx context.Context, bucket string) (object.Versioning, error) {
	if v, err := s.service.viewNamed(bucket); v != nil || err != nil {
		return object.Versioning{}, err
	}
	return s.Store.Versioning(ctx, bucket)
}

func (s store) StatVersion(ctx context.Context, bucket, key, id string) (object.Object, error) {
	v, err := s.service.viewNamed(bucket)
	switch {
	case err != nil:
		return object.Object{}, err
	case v == nil:
		return s.Store.StatVersion(ctx, bucket, key, id)
	case id != "" && id != object.NullVersion:
		return object.Object{}, object.ErrNoVersion
	}
	return v.stat(s.objects, key)
}

func (s store) ListVersions(ctx context.Context, bucket string, q object.VersionQuery) (object.VersionPage, error) {
	v, err := s.service.viewNamed(bucket)
	if err != nil {
		return object.VersionPage{}, err
	}
	if v == nil {
		return s.Store.ListVersions(ctx, bucket, q)
	}
	listed, err := v.list(ctx, q.Query)
	page := object.VersionPage{Prefixes: listed.Prefixes, Truncated: listed.Truncated, Next: listed.Next}
	for _, o := range listed.Objects {
		o.VersionID = object.NullVersion
		page.Versions = append(page.Versions, object.ListedVersion{Summary: o, Latest: true})
	}
	return page, err
}

func (s store) CreateLockedBucket(ctx context.Context, name string) error {
	if err := s.writable(name); err != nil {
		return err
	}
	return s.Store.CreateLockedBucket(ctx, name)
}

func (s store) SetVersioning(ctx context.Context, bucket string, status object.VersioningStatus) error {
	if err := s.writable(bucket); err != nil {
		return err
	}
	return s.Store.SetVersioning(ctx, bucket, status)
}

func (s store) SetLocking(ctx context.Context, bucket string, retention object.DefaultRetention) error {
	if err := s.writable(bucket); err != nil {
		return err
	}
	return s.Store.SetLocking(ctx, bucket, retention)
}

func (s store) Remove(ctx context.Context, bucket, key string) (object.Summary, error) {
	if err := s.writable(bucket); err != nil {
		return object.Summary{}, err
	}
	return s.Store.Remove(ctx, bucket, key)
}

func (s store) DeleteVersions(ctx context.Context, bucket, key string, ids []string,
	bypass bool) ([]object.Deleted, error) {
	if err := s.writable(bucket); err != nil {
		return nil, err
	}
	return s.Store.DeleteVersions(ctx, bucket, key, ids, bypass)
}

func (s store) SetRetention(ctx context.Context, bucket, key, id string, mode object.LockMode, until time.Time,
	bypass bool) error {
	if err := s.writable(bucket); err != nil {
		return err
	}
	return s.Store.SetRetention(ctx, bucket, key, id, mode, until, bypass)
}

func (s store) SetHold(ctx context.Context, bucket, key, id string, on bool) error {
	if err := s.writable(bucket); err != nil {
		return err
	}
	return s.Store.SetHold(ctx, bucket, key, id, on)
}

func (s store) SetTags(ctx context.Context, bucket, key, id, tags string) (object.Summary, error) {
	if err := s.writable(bucket); err != nil {
		return object.Summary{}, err
	}
	return s.Store.SetTags(ctx, bucket, key, id, tags)
}
