package files

import (
	"context"
	"fmt"
	"maps"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/consent"
	"keyroute.example/keyroute/internal/object"
)

// rename deletes a file only once it is stored under its new name, so an interruption loses nothing. Whoever deletes
// that copy meanwhile stores the original again, which makes the delete fail: see package bucket.
func (s *Service) rename(ctx context.Context, r request, o object.Object, to Path) error {
	renamer := r.caller
	renamer.AccessKey = bucket.ByRenaming + s.accessKey
	copier := renamer
	copier.Renames = o.AsOriginal()
	isUntouched := func(current object.Object) bool { return current.AsOriginal() == o.AsOriginal() }
	// The lid may have been closed since the file was read, and the copy must not bring back what was deleted meanwhile.
	// A condition is asked after the write's reservation, which the seats honour only for two minutes.
	mayCopy := func(there *object.Object) error {
		current, err := r.Stat(ctx, to.Bucket, o.Key)
		if err != nil {
			return err
		}
		if !isUntouched(current) {
			return consent.ErrChanged
		}
		return freeOr(o)(there)
	}
	if _, err := s.Stores.For(copier).If(mayCopy).Copy(ctx, o, to.Bucket, to.Key, dated(o)); err != nil {
		return err
	}
	return deleteIf(ctx, s.Stores.For(renamer), Path{to.Bucket, o.Key}, isUntouched)
}

// dated is a file's attributes, for a copy. One that has no date of its own goes by when it was stored, and so would its copy.
func dated(o object.Object) object.Attributes {
	attributes := object.Attributes{}
	attributes.SetOwnDate(o.Modified)
	maps.Copy(attributes, o.Attributes)
	return attributes
}

// freeOr lets a write replace only a file with the same contents, such as an interrupted renaming leaves.
func freeOr(same object.Object) object.Condition {
	return func(there *object.Object) error {
		if there != nil && there.ETag != same.ETag {
			return fmt.Errorf("%w: %s", ErrTaken, there.Key)
		}
		return nil
	}
}
