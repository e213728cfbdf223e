package lifecycle

import (
	"fmt"
)

func (r Rule) check() error {
	switch {
	case r.Transition != nil || r.NoncurrentVersionTransition != nil:
		return ErrUnsupported
	case r.Status != "Enabled" && r.Status != "Disabled":
		return fmt.Errorf("%w: a Status is Enabled or Disabled", ErrMalformed)
	case count(r.Prefix != nil, r.Filter != nil) != 1:
		return fmt.Errorf("%w: a rule has either a Filter or a Prefix, which may be empty", ErrMalformed)
	case count(r.Expiration != nil, r.Noncurrent != nil, r.Abort != nil) == 0:
		return fmt.Errorf("%w: it does nothing", ErrConflict)
	}
	c := r.conditions()
	onlyByName := count(len(c.Tags) > 0, c.LargerThan != nil, c.SmallerThan != nil) == 0
	if !onlyByName && (r.Abort != nil || r.Expiration.removesMarkers()) {
		return fmt.Errorf("%w: unfinished uploads and delete markers cannot be picked by tag or size", ErrConflict)
	}
	for _, check := range []func() error{r.Filter.check, c.check, r.Expiration.check, r.Noncurrent.check, r.Abort.check} {
		if err := check(); err != nil {
			return err
		}
	}
	return nil
}

func (f *filter) check() error {
	if f != nil && len(f.Tags)+count(f.And != nil, f.Prefix != nil, f.LargerThan != nil, f.SmallerThan != nil) > 1 {
		return fmt.Errorf("%w: a Filter with several conditions has them all in one And", ErrMalformed)
	}
	return nil
}

func (c conditions) check() error {
	keys := map[string]bool{}
	for _, t := range c.Tags {
		if value(t.Key) == "" || keys[*t.Key] {
			return fmt.Errorf("%w: each of its tags needs a Key of its own", ErrConflict)
		}
		keys[*t.Key] = true
	}
	least := value(c.LargerThan)
	if least < 0 || (c.SmallerThan != nil && *c.SmallerThan <= least) {
		return fmt.Errorf("%w: its sizes are negative, or in the wrong order", ErrValue)
	}
	return nil
}

func (e *expiration) check() error {
	switch {
	case e == nil:
		return nil
	case *e == expiration{}, count(e.Date != nil, e.Days != nil, e.removesMarkers()) > 1:
		return fmt.Errorf("%w: an Expiration has one of Days, Date and ExpiredObjectDeleteMarker", ErrMalformed)
	case e.Date != nil && !e.Date.Truncate(day).Equal(*e.Date):
		return fmt.Errorf("%w: a Date must be at midnight UTC", ErrValue)
	case e.Date != nil && e.Date.Unix() <= 0: // what a program sends for a date that it has not set
		return fmt.Errorf("%w: a Date must be after the start of 1970", ErrValue)
	}
	return positive("Days", e.Days)
}

func (e *expiration) removesMarkers() bool { return e != nil && value(e.Marker) }

func (n *noncurrent) check() error {
	if n == nil {
		return nil
	}
	if *n == (noncurrent{}) {
		return fmt.Errorf("%w: a NoncurrentVersionExpiration is empty", ErrMalformed)
	}
	if err := positive("NoncurrentDays", n.Days); err != nil {
		return err
	}
	return positive("NewerNoncurrentVersions", n.Keep)
}

func (a *abort) check() error {
	if a == nil {
		return nil
	}
	return positive("DaysAfterInitiation", new(value(a.Days)))
}

func positive(name string, number *int32) error {
	if number != nil && *number <= 0 {
		return fmt.Errorf("%w: %s must be 1 or more", ErrValue, name)
	}
	return nil
}

func count(conditions ...bool) (holding int) {
	for _, holds := range conditions {
		if holds {
			holding++
		}
	}
	return holding
}
