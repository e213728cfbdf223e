package quorum

import (
	"errors"

	"keyroute.example/keyroute/internal/index/wire"
)

// Ungranted is an ErrDenied that a majority has put down to the bucket's policy. Only a new policy can end it.
type Ungranted wire.Ungranted

func (Ungranted) Unwrap() error { return ErrDenied }

func (u Ungranted) Error() string {
	if u.Gone {
		return ErrDenied.Error() + ", and has deleted the bucket"
	}
	return ErrDenied.Error()
}

// agreedRefusal is the last of the seats' refusals. It is an Ungranted only if a majority has given the same.
func agreedRefusal(refused []error, majority int) (last error) {
	same := map[Ungranted]int{}
	for _, err := range refused {
		last = err
		if u, ok := errors.AsType[Ungranted](err); ok {
			if same[u]++; same[u] >= majority {
				return u
			}
			last = ErrDenied
		}
	}
	return last
}
