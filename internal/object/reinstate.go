package object

// An undo or a rescue brings versions back under the IDs, dates and locks that they had.

import (
	"cmp"
	"context"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object/format"
)

// reinstate adds a version to those of its object, or puts it back as it was. One that is locked gets only its
// tags back.
func (d *draft) reinstate(ctx context.Context, version format.Content) error {
	present, err := d.find(ctx, version.ID())
	if err != nil {
		return err
	}
	if !present.Detail.Lock.IsZero() && !present.HasContentsOf(version) {
		version.Summary.Label.ID = version.ID().Beside()
		return d.reinstate(ctx, format.AsVersion(d.Key, version))
	}
	// All that was stored without versioning has the zero ID, so that may be another's by now.
	taken := version.ID() == format.VersionID{} && !present.HasContentsOf(version)
	stays := !present.Deleted && (taken || !present.Detail.Lock.IsZero() || present.Repeats(version))
	if stays && d.IsCurrent(version.ID()) && !d.Filed && present.Detail.Lock.IsZero() {
		return nil
	}
	if stays {
		d.place(present)
		tags := version.Detail.Attributes[TagsAttribute]
		if !taken && present.Detail.Attributes[TagsAttribute] != tags {
			present.Detail.Attributes = present.Detail.Attributes.WithTags(tags)
			d.insist(present)
		}
		return nil
	}
	if version.ID() == (format.VersionID{}) && d.Null == nil {
		d.Null = new(format.VersionID)
	}
	version.Detail.Taken = d.slot.Promised.UnixMilli()
	d.place(version)
	d.insist(version)
	return nil
}

// adopt switches on what a version needs of its bucket. A thief may have switched that off.
func (b *objects) adopt(ctx context.Context, version format.Content) error {
	locked := !version.Detail.Lock.IsZero()
	suits := func() bool {
		v := b.VersioningAtHand()
		return v.Status != Unversioned && (v.Locking || !locked)
	}
	if suits() {
		return nil
	}
	endTurn, err := b.g.turns.take(ctx, b.ID, "") // which is no key
	if err != nil {
		return err
	}
	defer endTurn()
	if suits() {
		return nil
	}
	return b.ChangeVersioning(ctx, func(v *Versioning) {
		v.Locking = v.Locking || locked
		if v.Locking || v.Status == Unversioned {
			v.Status = Enabled
		}
	})
}

// Reinstate stores a version that package rescue has found in another bucket. It moves the bytes.
func (g *Gateway) Reinstate(ctx context.Context, from index.Bucket, version format.Content, bucketName string) error {
	b, err := g.open(ctx, bucketName)
	if err != nil {
		return err
	}
	if err := b.adopt(ctx, version); err != nil {
		return err
	}
	key, _ := format.KeyOf(version.Summary.Name)
	reinstating := *g
	reinstating.reinstated = &version
	_, err = reinstating.Copy(ctx, g.Loose(from, key, version), bucketName, key, version.Detail.Attributes)
	return err
}

// HasHad reports whether a bucket has a version, or still knows that it has been deleted.
func (g *Gateway) HasHad(ctx context.Context, bucketName string, version format.Content) (bool, error) {
	key, _ := format.KeyOf(version.Summary.Name)
	record, _, err := g.Record(ctx, bucketName, format.KindObject+key)
	if err != nil {
		return false, err
	}
	head := format.HeadOf(record)
	if head.IsCurrent(version.ID()) || head.Change(version.ID()) != nil {
		return true, nil
	}
	_, stamp, err := g.Record(ctx, bucketName, version.Summary.Name)
	return !stamp.IsZero(), err
}

// Predates reports whether an object's record has an older S3 version than another of its records.
func (v Version) Predates(other Version) bool { return v.stored.ID().Compare(other.stored.ID()) < 0 }

// putVersionBack is putBack in a bucket with versioning. It deletes no version. So what was current, and has since
// been covered by others, becomes current again as a copy.
func (p *Past) putVersionBack(ctx context.Context, v Version, remove bool) (began time.Time, err error) {
	was := format.AsVersion(v.Key, v.stored.Content)
	step := func(edit func(*draft) error) error {
		_, err := p.in.editHead(ctx, v.Key, nil, func(d *draft) error {
			if began.IsZero() {
				began = d.slot.Promised
			}
			d.generation = min(d.generation, v.Generation) // in which the seats still kept its blocks
			return edit(d)
		})
		return err
	}
	var versions []format.Content
	if !remove {
		versions = v.stored.Versions()
	}
	for _, version := range versions {
		if err := p.in.adopt(ctx, version); err != nil {
			return began, err
		}
		err := step(func(d *draft) error {
			d.Null = cmp.Or(d.Null, v.stored.Summary.Label.Null)
			return d.reinstate(ctx, version)
		})
		if err != nil {
			return began, err
		}
	}
	if v.Filed {
		return began, nil
	}
	if remove || was.Summary.IsMarker() {
		was = format.Content{Deleted: true}
	}
	err = step(func(d *draft) error { return d.cover(was) })
	return began, err
}

// cover adds a copy of content, or a marker for a deletion, unless the object reads so already.
func (d *draft) cover(content format.Content) error {
	hidden := d.Current.Deleted || d.Current.Summary.IsMarker()
	if hidden && content.Deleted || !hidden && d.Current.Repeats(content) {
		return errNothingToDo
	}
	return d.addContent(d.slot.Dated(content), index.Lock{})
}

// addFound is add for content that has been copied from a found version.
func (d *draft) addFound(ctx context.Context, content format.Content, was *format.Content) error {
	present, err := d.find(ctx, was.ID())
	if err != nil || !present.Deleted { // a version may be found both in its head and in its own record
		return cmp.Or(err, errNothingToDo)
	}
	content.Summary.Label, content.Summary.Modified = was.Summary.Label, was.Summary.Modified
	content.Detail.Lock = d.timed(was.Detail.Lock, d.earliest()) // its uptime was another partition's
	return d.reinstate(ctx, format.AsVersion(d.Key, content))
}
