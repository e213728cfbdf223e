package quorum

import "fmt"

// ErrObjected is the ErrNoQuorum of a bucket whose seats have lost a version that a device has seen.
var ErrObjected = fmt.Errorf("%w (its laptops have lost changes, as when disks are put back from images)", ErrNoQuorum)

// objection returns why the bucket is refused, if a seat has said that a device objects.
func (r *run[Q, A]) objection() error {
	for _, key := range r.current.Keys() {
		if c := r.contact(key); c.unready && c.objector != nil {
			return fmt.Errorf("%w. Device %s has seen them. To accept the older contents, stop that device, delete marks.cbor in its "+
				"directory, and start it", ErrObjected, c.objector.Short())
		}
	}
	return nil
}
