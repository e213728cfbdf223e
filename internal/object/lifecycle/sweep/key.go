package sweep

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/lifecycle"
)

// eraseBatch old versions are read and then erased together.
const eraseBatch = 32

var errNotDue = errors.New("no rule makes the object due")

// key is the work on one key.
type key struct {
	*pass
	name     string
	hashed   index.Name
	versions []object.ListedVersion // as they were listed, newest first
}

// mayBeDue reports whether the listing leaves anything for apply to look at.
func (k key) mayBeDue() bool {
	latest, rule := k.versions[0], k.rules.Current
	if latest.Marker {
		rule = k.rules.Marker
	}
	return rule(listed(latest, latest.Modified)).By(k.now) || len(k.oldCandidates()) > 0
}

func (k key) sweep(ctx context.Context) error {
	// A key that has been written since it was listed is left for the next pass.
	return ignoring(k.apply(ctx), errNotDue, object.ErrChanged, object.ErrNoKey, object.ErrNoVersion)
}

func (k key) apply(ctx context.Context) error {
	latest := k.versions[0]
	if !latest.Latest {
		return object.ErrChanged
	}
	left := len(k.versions)
	for batch := range slices.Chunk(k.oldCandidates(), eraseBatch) {
		erased, err := k.eraseOld(ctx, batch)
		if err != nil {
			return err
		}
		left -= erased
	}
	if !latest.Marker {
		return k.expire(ctx)
	}
	if left > 1 { // without the marker, a deleted object would be back
		return nil
	}
	return k.removeMarker(ctx)
}

// listed is a version as far as a listing knows it. It is due no later than the true subject.
func listed(v object.ListedVersion, since time.Time) lifecycle.Subject {
	return lifecycle.Subject{Key: v.Key, Size: v.Size, AnyTags: !v.Marker, Since: since}
}

// subject is a version that has been read, and whose days count from when it was made.
func (k key) subject(o object.Object) lifecycle.Subject {
	o.Taken = o.TakenBy(k.now)
	return o.Subject()
}

func (k key) read(ctx context.Context, at int) (lifecycle.Subject, error) {
	o, err := k.objects.StatVersion(ctx, k.bucket, k.name, k.id(at))
	if hidden, isMarker := errors.AsType[object.Hidden](err); isMarker {
		return lifecycle.Subject{Key: k.name, Since: hidden.Marker.Made()}, nil
	}
	if err != nil {
		return lifecycle.Subject{}, err
	}
	return k.subject(o), nil
}

func (k key) id(at int) string { return cmp.Or(k.versions[at].VersionID, "null") }

// expire deletes the current version, or hides it behind a marker.
func (k key) expire(ctx context.Context) error {
	latest := k.versions[0]
	if !k.rules.Current(listed(latest, latest.Modified)).By(k.now) {
		return nil
	}
	isDue := func(current *object.Object) error {
		if current == nil || !k.rules.Current(k.subject(*current)).By(k.now) {
			return errNotDue
		}
		return nil
	}
	o, err := k.objects.Stat(ctx, k.bucket, k.name) // which costs the seats less than a delete that is called off
	if err != nil {
		return err
	}
	if err := isDue(&o); err != nil {
		return err
	}
	if err := k.checkRules(ctx); err != nil {
		return err
	}
	// The condition is judged on the very record that the delete replaces, so it spares whatever is written meanwhile.
	_, err = k.objects.If(isDue).Remove(ctx, k.bucket, k.name)
	return err
}

// old is a version that is not current.
type old struct {
	at    int // in versions
	newer int // old versions before it. Markers do not count, so that they displace no contents.
}

func (k key) oldCandidates() (candidates []old) {
	newer := 0
	for at := 1; at < len(k.versions); at++ {
		v := k.versions[at]
		if k.rules.Noncurrent(listed(v, k.versions[at-1].Modified), newer).By(k.now) {
			candidates = append(candidates, old{at: at, newer: newer})
		}
		if !v.Marker {
			newer++
		}
	}
	slices.Reverse(candidates) // each is dated by the one that followed it, which must still be there
	return candidates
}

func (k key) eraseOld(ctx context.Context, candidates []old) (erased int, _ error) {
	var (
		ids, followers []string
		keep           int // how many newer old versions it takes for all of ids to be due
	)
	isDue := map[string]func(lifecycle.Subject) bool{}
	for _, c := range candidates {
		s, err := k.read(ctx, c.at)
		if err != nil {
			return 0, err
		}
		next, err := k.read(ctx, c.at-1)
		if err != nil {
			return 0, err
		}
		dueWith := func(s lifecycle.Subject, newer int) bool {
			s.Since = next.Since
			return k.rules.Noncurrent(s, newer).By(k.now)
		}
		if !dueWith(s, c.newer) {
			continue
		}
		fewest := sort.Search(c.newer, func(newer int) bool { return dueWith(s, newer) })
		keep = max(keep, fewest)
		ids = append(ids, k.id(c.at))
		followers = append(followers, k.id(c.at-1))
		isDue[k.id(c.at)] = func(s lifecycle.Subject) bool { return dueWith(s, fewest) }
	}
	stillDue := func(o *object.Object) error { // its tags may have changed. A marker, which is nil, has none.
		if o == nil {
			return nil
		}
		if due := isDue[cmp.Or(o.VersionID, object.NullVersion)]; due == nil || !due(k.subject(*o)) {
			return errNotDue
		}
		return nil
	}
	return k.erase(ctx, ids, object.Grounds{Others: append(followers, k.newestOld(keep)...), Each: stillDue})
}

// newestOld returns the ids of the newest old versions that are no markers.
func (k key) newestOld(count int) (ids []string) {
	for at := 1; len(ids) < count; at++ {
		if !k.versions[at].Marker {
			ids = append(ids, k.id(at))
		}
	}
	return ids
}

func (k key) removeMarker(ctx context.Context) error {
	marker := k.versions[0]
	if !k.rules.Marker(listed(marker, marker.Modified)).By(k.now) {
		return nil
	}
	s, err := k.read(ctx, 0)
	if err != nil || !k.rules.Marker(s).By(k.now) {
		return err
	}
	_, err = k.erase(ctx, []string{k.id(0)}, object.Grounds{})
	return err
}

// erase fails with object.ErrChanged if its grounds have gone, or if the key has another newest version by now. It
// passes over versions that are locked.
func (k key) erase(ctx context.Context, ids []string, on object.Grounds) (erased int, _ error) {
	if len(ids) == 0 {
		return 0, nil
	}
	if err := k.checkRules(ctx); err != nil {
		return 0, err
	}
	on.Latest = k.versions[0].Summary
	results, err := k.objects.Prune(ctx, k.bucket, k.name, on, ids)
	for _, result := range results {
		if result.Err == nil {
			erased++
		}
		if err == nil {
			err = ignoring(result.Err, object.ErrLocked)
		}
	}
	return erased, err
}
