package bucket

import (
	"context"
	"errors"
	"fmt"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/seal"
)

// Errors with a meaning in S3. They are returned wrapped, with the cause in the message.
var (
	ErrNoBucket     = errors.New("the bucket does not exist")
	ErrBucketExists = errors.New("you already have a bucket of this name")
	ErrNotEmpty     = errors.New("the bucket is not empty")
	ErrChanged      = errors.New("the object has changed since it was read")
	ErrConflict     = errors.New("the write met another")
	ErrDenied       = errors.New("access denied")
	ErrNoSpace      = errors.New("no space")
	ErrUnavailable  = errors.New("unavailable")
	ErrOverloaded   = errors.New("overloaded")
)

// Explain gives an error from a lower layer its meaning in S3.
func Explain(err error) error {
	for _, meaning := range []struct{ cause, kind error }{
		{index.ErrDenied, ErrDenied},
		{index.ErrInDoubt, ErrConflict},
		{index.ErrDeleted, ErrNoBucket},
		{seal.ErrUnknownKey, ErrDenied},
		{index.ErrQuota, ErrNoSpace},
		{block.ErrFull, ErrNoSpace},
		{block.ErrQuota, ErrNoSpace},
		{block.ErrBusy, ErrOverloaded},
	} {
		if errors.Is(err, meaning.cause) {
			return fmt.Errorf("%w: %w", meaning.kind, err)
		}
	}
	if err == nil || errors.Is(err, context.Canceled) || errors.Is(err, ErrUnavailable) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrUnavailable, err)
}
