//go:build !linux && !darwin && !windows

package notice

import (
	"context"
	"errors"

	"keyroute.example/keyroute/internal/status"
)

func showOnDesktop(context.Context, status.Need) error { return errors.ErrUnsupported }
