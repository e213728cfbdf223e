package object

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"time"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
)

// NullVersion is the ID of what is stored while a bucket's versioning is off or suspended.
const NullVersion = "null"

// Errors that have to do with versions and locks.
var (
	ErrNoVersion   = errors.New("the version does not exist")
	ErrBadVersion  = errors.New("the version id is malformed")
	ErrNoLocking   = errors.New("the bucket does not have object lock enabled")
	ErrLocked      = index.ErrLocked
	ErrLockTooLong = index.ErrLockTooLong
	ErrBucketState = bucket.ErrBucketState
)

// Hidden is the ErrNoKey of a version that is a delete marker.
type Hidden struct{ Marker Summary }

func (Hidden) Error() string { return ErrNoKey.Error() }

func (Hidden) Unwrap() error { return ErrNoKey }

// What a bucket's policy says of versions.
type (
	Versioning       = bucket.Versioning
	VersioningStatus = bucket.VersioningStatus
	DefaultRetention = bucket.DefaultRetention
)

// The statuses of a bucket.
const (
	Unversioned = bucket.Unversioned
	Enabled     = bucket.Enabled
	Suspended   = bucket.Suspended
)

// Versions is the part of a Store that deals with versions and locks. An empty id means the current version.
type Versions interface {
	Versioning(ctx context.Context, bucket string) (Versioning, error)
	SetVersioning(ctx context.Context, bucket string, status VersioningStatus) error
	// SetLocking switches object lock on for good, and sets or removes the default retention.
	SetLocking(ctx context.Context, bucket string, retention DefaultRetention) error
	CreateLockedBucket(ctx context.Context, name string) error

	// StatVersion is Stat for any version. It fails with Hidden for a delete marker.
	StatVersion(ctx context.Context, bucket, key, id string) (Object, error)
	// Remove is Delete, and returns the delete marker if it has made one.
	Remove(ctx context.Context, bucket, key string) (Summary, error)
	// DeleteVersions has one result for each id. To delete one that is absent succeeds. With bypass, the bucket's
	// owner overrides governance. Changes to one key take turns, so this is much faster than a call for each id.
	DeleteVersions(ctx context.Context, bucket, key string, ids []string, bypass bool) ([]Deleted, error)
	// Prune is DeleteVersions with no bypass. It fails with ErrChanged if its grounds no longer hold, or if it would
	// make an older version current.
	Prune(ctx context.Context, bucket, key string, on Grounds, ids []string) ([]Deleted, error)
	ListVersions(ctx context.Context, bucket string, query VersionQuery) (VersionPage, error)

	SetRetention(ctx context.Context, bucket, key, id string, mode LockMode, until time.Time, bypass bool) error
	SetHold(ctx context.Context, bucket, key, id string, on bool) error
	// SetTags replaces a version's TagsAttribute, in any bucket and in spite of any lock. It keeps the version's date.
	SetTags(ctx context.Context, bucket, key, id, tags string) (Summary, error)
}

// TagsAttribute is the one attribute of a version that can change.
const TagsAttribute = format.TagsAttribute

// SetVersioning implements Versions.
func (g *Gateway) SetVersioning(ctx context.Context, bucketName string, status VersioningStatus) error {
	b, err := g.open(ctx, bucketName)
	if err != nil {
		return err
	}
	return b.ChangeVersioning(ctx, func(v *Versioning) { v.Status = status })
}

// StatVersion implements Versions. It finds a version in two rounds, however many versions the key has.
func (g *Gateway) StatVersion(ctx context.Context, bucketName, key, id string) (Object, error) {
	if id == "" {
		return g.Stat(ctx, bucketName, key)
	}
	b, err := g.open(ctx, bucketName)
	if err != nil {
		return Object{}, err
	}
	record, err := b.read(ctx, format.KindObject+key)
	for err == nil {
		o, absent := record.version(ctx, key, id)
		if id != NullVersion || !errors.Is(absent, ErrNoVersion) {
			return o, absent
		}
		// A write may have replaced "null" between the two rounds. The new one is current, so its head is enough.
		was := record.Summary.Label.NullID()
		record, err = b.read(ctx, format.KindObject+key)
		if err == nil && record.Summary.Label.NullID() == was {
			return Object{}, absent
		}
	}
	return Object{}, err
}

// version is StatVersion's second round, for an object's record.
func (record *found) version(ctx context.Context, key, id string) (Object, error) {
	b, head := record.in, headOf(record.Record)
	wanted, err := parseID(id, head)
	if err != nil {
		return Object{}, err
	}
	version, err := b.lookUp(ctx, head, wanted)
	if err != nil {
		return Object{}, err
	}
	if version.Deleted {
		return Object{}, cmp.Or(record.Newer, ErrNoVersion)
	}
	if record.Live && !record.IsVersioned() && record.HasContentsOf(version) { // it has no version id to show
		return (&found{Record: record.Record, in: b, asked: id}).current(key)
	}
	f := &found{Record: &bucket.Record{Content: version, Lookup: record.Lookup, Live: true}, in: b, asked: id}
	f.Summary.Label.Null = head.Null
	return f.current(key)
}

// current returns the object in a record, unless that is absent or hidden.
func (f *found) current(key string) (Object, error) {
	if !f.Live {
		return Object{}, cmp.Or(f.Newer, ErrNoKey)
	}
	o := f.object(key)
	if o.Marker {
		return Object{}, Hidden{o.Summary}
	}
	return o, nil
}

// headOf takes an object's record apart.
func headOf(record *bucket.Record) format.Head {
	c := record.Content
	c.Deleted = !record.Live
	c.Detail.Taken = cmp.Or(c.Detail.Taken, record.Lookup.Record.Taken)
	return format.HeadOf(c)
}

// lookUp returns a version, which is Deleted if there is none. head must have been read first: a change leaves the
// head only once it has been filed, so it is then found in one place or the other.
func (b *objects) lookUp(ctx context.Context, head format.Head, id format.VersionID) (format.Content, error) {
	version, outvoted, err := b.weigh(ctx, head, id)
	if change := head.Change(id); change != nil { // its writer may have stopped, and the head's tombstone will expire
		go func() { _ = b.fileOnce(ctx, head.Key, *change) }() // if it fails, the next reader or writer tries
	}
	if err != nil || !outvoted {
		return version, err
	}
	// The change may be a true one whose writer has stopped. Only the seats can tell, by taking it or refusing it.
	head.Changes = []format.Change{*head.Change(id)}
	_, err = b.fileChanges(ctx, head)
	if errors.Is(bucket.Cause(err), ErrDenied) || LacksRoom(err) {
		return version, nil
	}
	if err == nil {
		version, _, err = b.weigh(ctx, head, id)
	}
	return version, err
}

// weigh takes the head's word on a version, unless the version's own record is locked. Any writer can forge a head,
// and none can forge that. It also reports whether it has so passed over a change.
func (b *objects) weigh(
	ctx context.Context, head format.Head, id format.VersionID,
) (version format.Content, outvoted bool, _ error) {
	name := format.VersionName(head.Key, id)
	filed, err := b.Read(ctx, name)
	if err != nil {
		return version, false, err
	}
	change := head.Change(id)
	switch {
	case filed.Live && !filed.Detail.Lock.IsZero():
		return format.AsVersion(head.Key, filed.Content), change != nil && !isFiled(*change, filed), nil
	case head.IsCurrent(id) && mayLag(head):
		return caughtUp(head.Current, filed), false, nil
	case head.IsCurrent(id):
		return head.Current, false, nil
	case change != nil:
		return format.AsVersion(head.Key, change.Content), false, nil
	case filed.Live:
		return format.AsVersion(head.Key, filed.Content), false, nil
	}
	version = format.Gone(head.Key, id)
	version.Detail.Lock = filed.Lookup.Record.Lock // of a record that does not open
	return version, false, filed.Newer
}

// parseID reads a version's id as clients give it.
func parseID(id string, head format.Head) (format.VersionID, error) {
	if id == NullVersion {
		return head.NullID(), nil
	}
	raw, err := hex.DecodeString(id)
	if err != nil || len(raw) != len(format.VersionID{}) {
		return format.VersionID{}, ErrBadVersion
	}
	return format.VersionID(raw), nil
}

// publicID reverses parseID. It is empty for a record that was written without versioning.
func publicID(s format.Summary) string {
	switch {
	case !(format.Content{Summary: s}).IsVersioned():
		return ""
	case s.Label.ID == s.Label.NullID():
		return NullVersion
	}
	return hex.EncodeToString(s.Label.ID[:])
}
