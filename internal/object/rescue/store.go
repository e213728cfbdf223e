package rescue

import (
	"cmp"
	"context"
	"fmt"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/lifecycle"
)

var errReadOnly = fmt.Errorf("%w: this bucket shows found records, and is read-only. restic needs --no-lock",
	object.ErrDenied)

// For returns the member's buckets, and beside them the views of found records. ListBuckets leaves those out, as they
// are on this device alone.
func (s *Service) For(c object.Caller) object.Store {
	objects := s.Objects.As(c)
	return store{Store: objects, objects: objects, service: s}
}

type store struct {
	object.Store
	objects *object.Gateway // the same
	service *Service
}

func (s store) If(condition object.Condition) object.Store {
	s.Store = s.Store.If(condition)
	return s
}

// writable fails for a view.
func (s store) writable(bucket string) error {
	v, err := s.service.viewNamed(bucket)
	if v != nil {
		return errReadOnly
	}
	return err
}

func (s store) CreateBucket(ctx context.Context, name string) error {
	if v, err := s.service.viewNamed(name); v != nil || err != nil {
		return cmp.Or(err, object.ErrBucketExists)
	}
	return s.Store.CreateBucket(ctx, name)
}

func (s store) StatBucket(ctx context.Context, name string) error {
	if v, err := s.service.viewNamed(name); v != nil || err != nil {
		return err
	}
	return s.Store.StatBucket(ctx, name)
}

func (s store) Setting(ctx context.Context, bucket, name string) (string, error) {
	if v, err := s.service.viewNamed(bucket); v != nil || err != nil {
		return "", err
	}
	return s.Store.Setting(ctx, bucket, name)
}

func (s store) Expiry(ctx context.Context, bucket string) func(object.Object) lifecycle.Due {
	if s.writable(bucket) != nil {
		return object.NeverDue
	}
	return s.Store.Expiry(ctx, bucket)
}

func (s store) Uploads(ctx context.Context, bucket, prefix string) ([]object.Upload, error) {
	if v, err := s.service.viewNamed(bucket); v != nil || err != nil {
		return nil, err
	}
	return s.Store.Uploads(ctx, bucket, prefix)
}

func (s store) Stat(ctx context.Context, bucket, key string) (object.Object, error) {
	v, err := s.service.viewNamed(bucket)
	switch {
	case err != nil:
		return object.Object{}, err
	case v != nil:
		return v.stat(s.objects, key)
	}
	return s.Store.Stat(ctx, bucket, key)
}

func (s store) Open(ctx context.Context, bucket, key string,
	wanted func(object.Object) (offset, length int64)) (object.Object, error) {
	v, err := s.service.viewNamed(bucket)
	switch {
	case err != nil:
		return object.Object{}, err
	case v != nil:
		return v.stat(s.objects, key)
	}
	return s.Store.Open(ctx, bucket, key, wanted)
}

func (s store) List(ctx context.Context, bucket string, query object.Query) (object.Page, error) {
	v, err := s.service.viewNamed(bucket)
	switch {
	case err != nil:
		return object.Page{}, err
	case v != nil:
		return v.list(ctx, query)
	}
	return s.Store.List(ctx, bucket, query)
}

func (s store) DeleteBucket(ctx context.Context, name string) error {
	if err := s.writable(name); err != nil {
		return err
	}
	return s.Store.DeleteBucket(ctx, name)
}

func (s store) Configure(ctx context.Context, bucket, name, value string) error {
	if err := s.writable(bucket); err != nil {
		return err
	}
	return s.Store.Configure(ctx, bucket, name, value)
}

func (s store) Put(ctx context.Context, bucket, key string, attributes object.Attributes,
	body object.Body) (object.Summary, error) {
	if err := s.writable(bucket); err != nil {
		return object.Summary{}, err
	}
	return s.Store.Put(ctx, bucket, key, attributes, body)
}

func (s store) Copy(ctx context.Context, source object.Object, bucket, key string,
	attributes object.Attributes) (object.Summary, error) {
	if err := s.writable(bucket); err != nil {
		return object.Summary{}, err
	}
	return s.Store.Copy(ctx, source, bucket, key, attributes)
}

func (s store) Delete(ctx context.Context, bucket, key string) error {
	if err := s.writable(bucket); err != nil {
		return err
	}
	return s.Store.Delete(ctx, bucket, key)
}

func (s store) CreateUpload(ctx context.Context, bucket, key string, attributes object.Attributes) (string, error) {
	if err := s.writable(bucket); err != nil {
		return "", err
	}
	return s.Store.CreateUpload(ctx, bucket, key, attributes)
}
