//go:build !linux && !darwin && !windows

package admit

import "errors"

// delivery cannot tell, so writes from other machines are refused.
func delivery(uintptr) (open, acknowledged bool, err error) {
	return false, false, errors.ErrUnsupported
}
