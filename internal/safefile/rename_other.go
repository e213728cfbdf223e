//go:build !linux && !darwin && !windows

package safefile

import "errors"

func renameExclusively(string, string) error { return errors.ErrUnsupported }
