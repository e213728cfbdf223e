package object

// The seats keep each record that is replaced or deleted. This file opens those, and writes them back. Package undo
// decides which.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// ErrBeforeRestore refuses a time that a bucket's history does not reach.
var ErrBeforeRestore = errors.New("the bucket's history begins after that time, with its restore. " +
	"`keyroute rescue read` shows the older versions that laptops still have")

var errGuestsPast = fmt.Errorf("%w: only a bucket's owner can see its history, or undo changes in it", ErrDenied)

// Author is who made a write. The seats vouch for the member and the device. The key is on that device's word.
type Author struct {
	Member    identity.Key `json:"member"`
	Device    index.Tag    `json:"device"`               // zero if it was written before release 0.5
	AccessKey string       `json:"access_key,omitempty"` // empty if no S3 request made it
}

// Version is one write of an object, or of one of a bucket's settings.
type Version struct {
	index.Version
	Object     // its Key is empty if the version is Unreadable
	Author     Author
	Setting    bool
	Filed      bool // it is of an S3 version's own record, and not of its object's
	Part       bool // of an upload; see Past.WithParts
	Tile       bool // likewise
	Unreadable bool // it does not open, so its writer was hostile or had keys that this device lacks
	// Dated is the time that the seats gave it. That is later than Taken if Precede has moved it.
	Dated    time.Time
	Leftover bool // it is current, but ended with a deletion of its bucket
}

// Taken is when the seats took the write. It is the start of 1970 for one from before release 0.5.
func (v Version) Taken() time.Time { return time.UnixMilli(v.Record.Taken) }

// Precede moves the write to just before the one that has replaced it, if the seats' clocks have dated it no earlier.
// So the times of one name's writes are in the order of those writes, and each names one place in its history.
func (v *Version) Precede(later time.Time) {
	if v.Record.Taken != 0 && !v.Taken().Before(later) {
		v.Record.Taken = later.UnixMilli() - 1
	}
}

// Dissent is how much later than the seats its writer says that it made the write. It is zero if they nearly agree.
func (v Version) Dissent() time.Duration { return time.Duration(v.Record.Dissent) * time.Millisecond }

// Deleted reports whether the write was a deletion.
func (v Version) Deleted() bool { return v.Record.Entry.Deleted }

// Stands reports whether the version is current, and a read would not take it for a deletion.
func (v Version) Stands() bool {
	if !v.Current || v.Leftover || bucket.IsBlank(v.Record) || v.Unreadable && v.Filed {
		return false
	}
	return v.Unreadable || !v.Deleted()
}

// Repeats reports whether two readable versions have the same blocks and metadata.
func (v Version) Repeats(other Version) bool {
	return v.stored.Repeats(other.stored.Content)
}

// IsFiledToo reports whether the current S3 version in an object's record also has a record of its own.
func (v Version) IsFiledToo() bool { return v.stored.Detail.Filed }

// Continues reports whether the write left an earlier one's S3 version in place, and changed at most its tags or its
// lock.
func (v Version) Continues(earlier Version) bool {
	if v.Unreadable || earlier.Unreadable || v.Deleted() {
		return false
	}
	a, b := v.stored, earlier.stored
	return a.ID() == b.ID() && a.HasContentsOf(b.Content) && v.Modified.Equal(earlier.Modified) &&
		maps.Equal(v.Attributes.WithTags(""), earlier.Attributes.WithTags(""))
}

// Spares reports whether a live record still had the S3 version that the write replaced.
func (v Version) Spares(earlier Version) bool {
	if v.Unreadable || earlier.Unreadable || !v.stored.IsVersioned() {
		return false
	}
	was := earlier.stored
	isSame := func(c format.Content) bool { return c.ID() == was.ID() && c.HasContentsOf(was.Content) }
	return was.Detail.Filed || slices.ContainsFunc(v.stored.Versions(), isSame)
}

// Hides reports whether the write left its name with nothing to read: it is a deletion, or an object's delete marker.
func (v Version) Hides() bool { return v.Deleted() || v.Marker && !v.Filed }

// Made is when an S3 version was first stored, on its writer's word. Its own record can be much later.
func (v Version) Made() time.Time { return v.Summary.Taken }

// Content is the S3 version in a readable record. In an object's record, that is the current one.
func (v Version) Content() format.Content { return format.AsVersion(v.Key, v.stored.Content) }

// Head takes a readable record of an object apart.
func (v Version) Head() format.Head { return format.HeadOf(v.stored.Content) }

// Past is the history of one of the member's own buckets, which may have been deleted.
type Past struct {
	Exists    bool
	WithParts bool // has Walk include tiles, and the parts of multipart uploads
	in        *objects
	life      bucket.Life
}

// Past fails with ErrNoBucket if the member never had the bucket.
func (g *Gateway) Past(ctx context.Context, name string) (*Past, error) {
	if bucket.IsShared(name) {
		return nil, errGuestsPast
	}
	if err := g.HasNewestKey(); err != nil { // or sound records would seem to be a thief's
		return nil, err
	}
	b, err := g.As(Caller{Undoes: true, Batches: true}).open(ctx, name)
	if err != nil {
		return nil, err
	}
	life, exists, err := b.LatestLife(ctx)
	if err != nil {
		return nil, err
	}
	return &Past{Exists: exists, in: b, life: life}, nil
}

// BucketsWithPast lists the member's own buckets, with those that were deleted lately.
func (g *Gateway) BucketsWithPast(ctx context.Context) ([]string, error) {
	names := map[string]bool{}
	err := g.EachLife(ctx, func(l bucket.Life, _ bucket.Entered) { names[l.Bucket] = true })
	return slices.Sorted(maps.Keys(names)), err
}

// FloorBefore is the floor of the latest life of the bucket that began before a time. It fails if a restore of the bucket
// has ended since, as what that wrote would then seem to be new.
func (p *Past) FloorBefore(ctx context.Context, t time.Time) (floor uint64, _ error) {
	var before, since, openedSince bool
	err := p.in.g.EachLife(ctx, func(l bucket.Life, entered bucket.Entered) {
		switch {
		case l != p.in.Life(l.Floor):
		case entered.Taken.Before(t):
			before = true
			floor = max(floor, l.Floor)
		default:
			since = true
			openedSince = openedSince || entered.EndsRestore
		}
	})
	if err == nil && (since && !before || openedSince) && p.life.Successor != (roster.Hash{}) {
		return 0, ErrBeforeRestore
	}
	return floor, err
}

// Ousted returns a test for whether an author has lost the right to write: a device that has been revoked, or a former guest.
func (p *Past) Ousted() func(Author) bool {
	if p.in.g.Roster == nil {
		return func(Author) bool { return false }
	}
	view, admitted := p.in.g.Roster.Current(), map[index.Tag]bool{}
	for _, device := range slices.Concat(view.Gateways(), view.Hosts()) {
		admitted[index.TagOf(device.Key)] = true
	}
	return func(a Author) bool { return !admitted[a.Device] || !p.in.LetsWrite(a.Member) }
}

// HasOldBucket reports whether the bucket has been restored, and its owner has not let go of the one that it replaced.
func (p *Past) HasOldBucket() bool {
	if p.life.Successor == (roster.Hash{}) {
		return false
	}
	return !slices.Contains(p.in.g.Roster.Current().LetGo(p.in.ID.Owner), p.life.Successor)
}

// Versioned reports whether the bucket has versioning, or had when it was deleted.
func (p *Past) Versioned() bool { return p.in.VersioningAtHand().Status != Unversioned }

// Versioning is the bucket's, as far as this device has heard.
func (p *Past) Versioning() Versioning { return p.in.VersioningAtHand() }

// Object is a version whose blocks can be sought.
func (p *Past) Object(key string, c format.Content) Object { return p.in.g.Loose(p.in.ID, key, c) }

// NameOfVersion is how the index knows an S3 version's own record.
func (p *Past) NameOfVersion(key string, id format.VersionID) index.Name {
	return format.Hash(p.in.OwnKeys().NameKey(), format.VersionName(key, id))
}

// NameOf is how the index knows an object.
func (p *Past) NameOf(key string) index.Name { return p.in.OwnKeys().Name(format.KindObject + key) }

// NameOfSetting is how the index knows one of the bucket's settings.
func (p *Past) NameOfSetting(name string) index.Name {
	return p.in.OwnKeys().Name(format.KindSetting + name)
}

// Walk is index.Past.History for objects and settings. It returns an error from visit as it is.
func (p *Past) Walk(ctx context.Context, query index.HistoryQuery, visit func([]Version) error) error {
	var refusal error
	err := p.in.Index().History(ctx, p.in.ID, query, func(page []index.Version) error {
		var versions []Version
		for _, sealed := range page {
			if v, wanted := p.open(sealed); wanted {
				versions = append(versions, v)
			}
		}
		refusal = visit(versions)
		return refusal
	})
	if refusal != nil {
		return refusal
	}
	return bucket.Explain(err)
}

// open leaves out the records of multipart uploads.
func (p *Past) open(sealed index.Version) (v Version, wanted bool) {
	v = Version{Version: sealed, Author: Author{Member: sealed.Writer, Device: sealed.Record.By}}
	v.Dated = v.Taken()
	v.Leftover = sealed.Current && sealed.Record.Ended(p.life.Floor)
	c, err := format.Open(p.in.OwnKeys(), sealed.Record)
	if err != nil {
		v.Unreadable, v.Filed = true, sealed.Record.Entry.Name.IsLockable()
		return v, true
	}
	v.Filed = format.IsVersion(c.Summary.Name)
	key, isObject := format.KeyOf(c.Summary.Name)
	if !isObject {
		key, v.Setting = strings.CutPrefix(c.Summary.Name, format.KindSetting)
	}
	lookup := index.Lookup{Record: sealed.Record, Generation: sealed.Generation}
	f := &found{Record: &bucket.Record{Content: c, Lookup: lookup}, in: p.in}
	v.Object = f.object(key)
	v.Author.AccessKey = c.Detail.AccessKey
	v.Part = strings.HasPrefix(c.Summary.Name, format.KindPart)
	v.Tile = strings.HasPrefix(c.Summary.Name, format.KindTile)
	return v, isObject || v.Setting || (v.Part || v.Tile) && p.WithParts
}

// Skew is index.Past.Skew.
func (p *Past) Skew(ctx context.Context) (index.Skew, error) {
	skew, err := p.in.Index().Skew(ctx, p.in.ID)
	return skew, bucket.Explain(err)
}

// Catalog checks the member's list of buckets, for the bucket's present life.
func (p *Past) Catalog(ctx context.Context) (*bucket.CatalogCheck, error) {
	return p.in.g.CheckCatalog(ctx, p.life)
}

// Revive makes the bucket again if it has been deleted, and lists it if it is not listed. It is shared with nobody then.
func (p *Past) Revive(ctx context.Context) error {
	err := p.in.g.CreateBucketWith(ctx, p.life.Bucket, p.in.VersioningAtHand())
	if errors.Is(err, ErrBucketExists) {
		return nil
	}
	return err
}

// ID is that of the bucket, which leave to drop its past must name.
func (p *Past) ID() index.BucketID { return p.in.ID.ID() }

// Cut is index.Past.Cut.
func (p *Past) Cut(ctx context.Context) (index.Since, error) {
	since, err := p.in.Index().Cut(ctx, p.in.ID)
	return since, bucket.Explain(err)
}

// ErrOldBucket refuses to forget what would stay readable.
var ErrOldBucket = errors.New("this bucket has been restored, and the old one keeps all that it held until you let go of it. " +
	"Nothing was forgotten. Add --let-go, or first run `keyroute rescue let-go`")

// Drop is index.Past.DropPast. The bucket that a restore has replaced has no quorum that could drop anything.
func (p *Past) Drop(ctx context.Context, leave index.Forget) error {
	if p.HasOldBucket() {
		return ErrOldBucket
	}
	return bucket.Explain(p.in.Index().DropPast(ctx, p.in.ID, leave))
}

// Dropped is index.Past.Dropped.
func (p *Past) Dropped(ctx context.Context) (index.Since, error) {
	through, err := p.in.Index().Dropped(ctx, p.in.ID)
	return through, bucket.Explain(err)
}
