package object

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"time"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
)

// LockMode says who can end a retention early.
type LockMode = index.LockMode

// The modes.
const (
	NoRetention = index.NoRetention
	Governance  = index.Governance
	Compliance  = index.Compliance
)

// Lock keeps a version from being deleted.
type Lock struct {
	Mode  LockMode
	Until time.Time // zero with NoRetention
	Hold  bool
}

// stored rounds the time up.
func (l Lock) stored() index.Lock {
	lock := index.Lock{Mode: l.Mode, Hold: l.Hold}
	if l.Mode != NoRetention {
		lock.Until = l.Until.Add(time.Millisecond - 1).UnixMilli()
	}
	return lock
}

func publicLock(stored index.Lock) Lock {
	lock := Lock{Mode: stored.Mode, Hold: stored.Hold}
	if stored.Mode != NoRetention {
		lock.Until = time.UnixMilli(stored.Until).UTC()
	}
	return lock
}

// lockAttribute carries a request for a lock until the version is made. No header has a space in its name.
const lockAttribute = "object lock"

// WithLock returns attributes that ask Put, Copy or CreateUpload for a lock.
func WithLock(attributes Attributes, lock Lock) Attributes {
	if lock.stored().IsZero() {
		return attributes
	}
	return merged(attributes, Attributes{lockAttribute: string(codec.Marshal(lock.stored()))})
}

// askedLock reverses WithLock.
func askedLock(attributes Attributes) (lock index.Lock) {
	_ = codec.Unmarshal([]byte(attributes[lockAttribute]), &lock) // most writes ask for none
	return lock
}

// withoutLock moves the lock that a change asks for out of its attributes.
func (c change) withoutLock() change {
	if _, asks := c.content.Detail.Attributes[lockAttribute]; asks {
		c.lock = askedLock(c.content.Detail.Attributes)
		c.content.Detail.Attributes = maps.Clone(c.content.Detail.Attributes)
		delete(c.content.Detail.Attributes, lockAttribute)
	}
	return c
}

// checkAsked refuses a lock before any bytes are stored for it. The commit checks again, by the seats' clocks.
func (b *objects) checkAsked(ctx context.Context, attributes Attributes) error {
	asked := askedLock(attributes)
	if asked.IsZero() {
		return nil
	}
	if !b.VersioningAtHand().Locking {
		if err := b.CheckWritable(ctx); err != nil {
			return err
		}
	}
	if !b.VersioningAtHand().Locking {
		return ErrNoLocking
	}
	return b.CheckLock(asked, b.g.Now())
}

// lockOfNew is the lock of a new version. A default retention runs from the later of two clocks, so that one which is
// wrong cannot shorten it.
func (d *draft) lockOfNew(asked index.Lock) (index.Lock, error) {
	versioning := d.slot.Versioning()
	if !versioning.Locking && !asked.IsZero() {
		return index.Lock{}, ErrNoLocking
	}
	lock, from := asked, d.slot.Earliest()
	if asked.Mode == NoRetention {
		from = max(d.slot.Promised.UnixMilli(), d.in.g.Now().UnixMilli())
		lock = versioning.Default.From(time.UnixMilli(from))
		lock.Hold = asked.Hold
	}
	if !lock.IsZero() {
		lock.ID = rand.Uint64()
	}
	return d.slot.Timed(lock, from), d.in.CheckLock(lock, d.slot.Taken)
}

// CreateLockedBucket implements Versions.
func (g *Gateway) CreateLockedBucket(ctx context.Context, name string) error {
	return g.CreateBucketWith(ctx, name, Versioning{Status: Enabled, Locking: true})
}

// SetLocking implements Versions.
func (g *Gateway) SetLocking(ctx context.Context, bucketName string, retention DefaultRetention) error {
	b, err := g.open(ctx, bucketName)
	if err != nil {
		return err
	}
	if err := b.CheckLock(retention.From(g.Now()), g.Now()); err != nil {
		return err
	}
	return b.ChangeVersioning(ctx, func(v *Versioning) { v.Locking, v.Default = true, retention })
}

// SetRetention implements Versions.
func (g *Gateway) SetRetention(
	ctx context.Context, bucketName, key, id string, mode LockMode, until time.Time, bypass bool,
) error {
	asked := fmt.Sprint("retain ", mode, until.UnixMilli(), bypass)
	return g.changeLock(ctx, bucketName, key, id, asked, func(d *draft, version format.Content) (format.Content, error) {
		was := version.Detail.Lock
		waived := bypass && d.in.IsOwn()
		if was.Retains(d.slot.Slowest) && mode != was.Mode && !waived { // seats would let governance become compliance
			return version, ErrLocked
		}
		lock := Lock{Mode: mode, Until: until, Hold: was.Hold}.stored()
		if err := d.in.CheckLock(lock, d.slot.Taken); err != nil {
			return version, err
		}
		lock = d.slot.Timed(lock, d.slot.Earliest())
		binds := was.Mode == Compliance || !waived
		now := d.slot.Slowest
		if binds && now.MillisTo(was.Due) > now.MillisTo(lock.Due) {
			lock.Due = was.Due // the uptime has fallen behind the date, which must not have a later date refused
		}
		return d.relock(version, lock, bypass)
	})
}

// SetHold implements Versions. Only the bucket's owner can end a hold.
func (g *Gateway) SetHold(ctx context.Context, bucketName, key, id string, on bool) error {
	asked := fmt.Sprint("hold ", on)
	return g.changeLock(ctx, bucketName, key, id, asked, func(d *draft, version format.Content) (format.Content, error) {
		lock := version.Detail.Lock
		lock.Hold, d.receipt.AddsNoLock = on, !on
		return d.relock(version, lock, true)
	})
}

// versionEdit returns what a version is to become.
type versionEdit func(d *draft, version format.Content) (format.Content, error)

func (g *Gateway) changeLock(ctx context.Context, bucketName, key, id, asked string, edit versionEdit) error {
	_, err := g.changeVersion(ctx, bucketName, key, id, asked, func(d *draft, version format.Content) (format.Content, error) {
		// A thief can switch locking off in the policy, and the owner must still be able to end a hold.
		if !d.slot.Versioning().Locking && version.Detail.Lock.IsZero() {
			return version, ErrNoLocking
		}
		return edit(d, version)
	})
	return err
}

// relock gives a version another lock, if the seats will allow that. Only the bucket's owner can override a lock.
func (d *draft) relock(version format.Content, lock index.Lock, override bool) (format.Content, error) {
	was, owner := version.Detail.Lock, d.in.IsOwn()
	if !was.Yields(lock, d.slot.Slowest, override && owner) {
		return version, ErrLocked
	}
	if now := d.slot.Slowest; was.Mode != NoRetention && !was.Retains(now) && was.Exceeds(lock, now) {
		d.outlived = append(d.outlived, version.ID())
	}
	switch {
	case lock.IsZero():
		lock = index.Lock{}
	case owner || was.IsZero():
		lock.ID = rand.Uint64()
	default:
		lock.ID = was.ID
	}
	version.Detail.Lock = lock
	if owner && !was.IsZero() {
		version.Waiver = d.in.Waive(version.Summary.Name, was, lock)
	}
	return version, nil
}

// SetTags implements Versions.
func (g *Gateway) SetTags(ctx context.Context, bucketName, key, id, tags string) (Summary, error) {
	return g.changeVersion(ctx, bucketName, key, id, "tag "+tags, func(d *draft, version format.Content) (format.Content, error) {
		d.receipt.AddsNoLock = true
		version.Detail.Attributes = version.Detail.Attributes.WithTags(tags)
		return version, nil
	})
}

// changeVersion edits a version that is no delete marker. asked describes the edit.
func (g *Gateway) changeVersion(
	ctx context.Context, bucketName, key, id, asked string, edit versionEdit,
) (_ Summary, err error) {
	b, err := g.open(ctx, bucketName)
	if err != nil {
		return Summary{}, err
	}
	b, conclude := b.begin()
	defer conclude(&err)
	write, err := b.writeID(fmt.Sprintf("%q %q %q", key, id, asked))
	if err != nil {
		return Summary{}, err
	}
	if err := b.recallDirect(ctx, key, id, write); err != nil {
		return Summary{}, err
	}
	var changed Summary
	result, err := b.editHead(ctx, key, write, func(d *draft) error {
		version, err := d.named(ctx, id)
		if err != nil {
			return err
		}
		changed = d.public(version)
		if changed.Marker {
			return Hidden{changed}
		}
		edited, err := edit(d, version)
		if err != nil {
			return err
		}
		d.amend(version, edited)
		return nil
	})
	if err != nil || !result.Repeated {
		return changed, err
	}
	return changedEarlier(result, key, id)
}

// amend puts an edited version in the place of the one that find has returned.
func (d *draft) amend(version, edited format.Content) {
	hasLock := !version.Detail.Lock.IsZero() || !edited.Detail.Lock.IsZero()
	if d.IsCurrent(version.ID()) && !d.Filed && !hasLock {
		d.Current = edited
		return
	}
	d.insist(edited)
}

// changedEarlier describes the version that an earlier attempt has edited.
func changedEarlier(result bucket.Result, key, given string) (Summary, error) {
	if !result.HasContent() {
		return Summary{}, errUnshown
	}
	head := format.HeadOf(result.Content)
	id, err := parseID(given, head)
	if given == "" || err == nil && head.IsCurrent(id) {
		return public(result.Content.Summary, key), nil
	}
	version, said := head.Word(id)
	if !said {
		return Summary{}, errUnshown
	}
	version.Summary.Label.Null = head.Null
	return public(version.Summary, key), nil
}

// named is find for an id as clients give it. The version must exist.
func (d *draft) named(ctx context.Context, given string) (format.Content, error) {
	if given == "" && d.Current.Deleted {
		return format.Content{}, ErrNoKey
	}
	if given == "" {
		return d.find(ctx, d.Current.ID())
	}
	id, err := parseID(given, d.Head)
	if err != nil {
		return format.Content{}, err
	}
	version, err := d.find(ctx, id)
	if err == nil && version.Deleted {
		return version, ErrNoVersion
	}
	return version, err
}

// public describes one of the object's versions.
func (d *draft) public(version format.Content) Summary {
	if d.IsCurrent(version.ID()) {
		return public(d.record.Summary, d.Key)
	}
	version.Summary.Label.Null = d.Null
	return public(version.Summary, d.Key)
}
