//go:build !linux && !darwin && !windows

package lid

import (
	"context"
	"errors"
)

func onMains(context.Context) bool { return true }

func take(context.Context, Hold) (Hold, func(), error) { return None, func() {}, errors.ErrUnsupported }
