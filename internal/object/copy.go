package object

// A copy gets its blocks in one of three ways.
//
//   - Inside a bucket it shares those of whole segments. Both records lie in one partition, whose seats keep an upload
//     for as long as any record names it.
//   - For another bucket, or for a stretch of a segment, the holders clone them as a new upload. That owes nothing to
//     the source, so collection, quota and restores treat it as they do a PUT. journal/copies-without-bytes.md has the alternatives.
//   - Anything else is read and sealed anew.

import (
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/format"
)

// Copy implements Store.
func (g *Gateway) Copy(
	ctx context.Context, source Object, bucketName, key string, attributes Attributes,
) (_ Summary, err error) {
	b, err := g.open(ctx, bucketName)
	if err != nil {
		return Summary{}, err
	}
	b, conclude := b.begin()
	defer conclude(&err)
	from, name := source.stored, format.KindObject+key
	keepsKeys, err := b.mayHoldKeysOf(ctx, from)
	if err != nil {
		return Summary{}, err
	}
	if ontoItself := keepsKeys && from.in.ID == b.ID && source.Key == key; ontoItself {
		b.g = g.basedOn(from.isStillThere)
		keepsKeys = !source.Unsigned // this is how a member has an object of an earlier release signed
	}
	if !keepsKeys {
		body, stop := source.Body(ctx, 0, source.Size)
		defer stop()
		// Its read may be refused. If its write could be too, it might use up a client's attempts.
		c, err := b.write(ctx, write{name: name, copies: true, attributes: attributes, body: body})
		return public(c.Summary, key), err
	}
	c := change{name: name, generation: from.Lookup.Generation, copies: true}
	c.content.Summary = from.Summary
	c.content.Summary.Label = format.Label{}
	c.content.Detail = format.Detail{Attributes: attributes, Segments: from.Detail.Segments}
	if from.in.ID != b.ID {
		err = b.cloneObject(ctx, from, &c)
	}
	if err != nil {
		return Summary{}, err
	}
	stored, err := b.commit(ctx, c)
	return public(stored.Summary, key), err
}

// isStillThere is the basis of a copy onto its own key, which must not bring back contents that have been replaced or
// deleted. The id by which the source was found, be it none or "null", must name the same version in the head.
func (source *found) isStillThere(ctx context.Context, d *draft) error {
	if d.record.Newer != nil {
		return d.record.Newer
	}
	now, err := d.named(ctx, source.asked)
	if err != nil && !errors.Is(err, ErrNoKey) && !errors.Is(err, ErrNoVersion) {
		return err
	}
	if err != nil || now.ID() != source.ID() || !now.Repeats(source.Content) {
		return ErrChanged
	}
	return nil
}

// mayHoldKeysOf reports whether a copy in this bucket may have the same content keys as its source.
//
// Such a key opens only the bytes that were copied, and either bucket's guests may come to learn it. They must not be
// able to forge the other object. So its chunks must be signed, and by a secret that no guest can have kept.
// A bucket that has guests already gives and takes no clones, as its objects lie in other volumes than a private one's.
func (b *objects) mayHoldKeysOf(ctx context.Context, source *found) (bool, error) {
	if source.loose {
		return false, nil
	}
	if source.in.ID == b.ID {
		return true, nil
	}
	if !b.g.drew(source.Detail.Segments) {
		return false, nil
	}
	private, err := source.in.PrivateAt(ctx, source.Record)
	if err != nil || !private || !b.IsOwn() {
		return false, err
	}
	err = b.CheckWritable(ctx)
	return err == nil && b.SeemsPrivate(), err
}

// cloneObject gives a change blocks of its own, in place of those of its source.
func (b *objects) cloneObject(ctx context.Context, source *found, c *change) (err error) {
	if err := b.checkAsked(ctx, c.content.Detail.Attributes); err != nil {
		return err
	}
	var extents []format.Extent
	for _, s := range source.Detail.Segments {
		extents = append(extents, s.Extent())
	}
	c.began = time.Now().Add(-b.g.Caller.Place.Age())
	c.generation = b.Generation()
	c.content.Summary.Guest = 0
	c.content.Detail.Segments, err = b.clone(ctx, source.in.ID.Partition(), extents, c.generation)
	c.content.Detail.Segments = b.vouched(c.content.Detail.Segments)
	return err
}

// CopyPart implements Store.
func (g *Gateway) CopyPart(
	ctx context.Context, bucketName, key, id string, number int, source Range,
) (_ Part, copied bool, err error) {
	if number < 1 || number > MaxParts {
		return Part{}, false, ErrInvalidPart
	}
	b, _, err := g.openUpload(ctx, bucketName, id)
	if err != nil {
		return Part{}, false, err
	}
	b, conclude := b.begin()
	defer conclude(&err)
	extent, isExtent := source.Of.stored.ExtentAt(source.Offset, source.Length)
	if !isExtent || source.Of.Unsigned { // only its own ETag vouches for an unsigned object's blocks
		return Part{}, false, nil
	}
	if !extent.Whole && !source.Of.stored.trustsSigners() { // it may be carried, and only its signatures are checked then
		return Part{}, false, nil
	}
	// A part takes no binding along. So one without hashes needs the owner's word, which covers only its own uploads.
	canBeVouched := b.IsOwn() && g.drew([]format.Segment{extent.Segment})
	if !extent.IsHashed() && !canBeVouched && b.StoresHashes() {
		return Part{}, false, nil
	}
	keepsKeys, err := b.mayHoldKeysOf(ctx, source.Of.stored)
	if err != nil || !keepsKeys {
		return Part{}, false, err
	}
	upload, slot, err := b.reservePart(ctx, key, id, number)
	if err != nil {
		return Part{}, false, err
	}
	c, generation, err := upload.takeOver(ctx, source, extent)
	if err == nil && slot.Age() > freshVersion {
		_, slot, err = b.reservePart(ctx, key, id, number)
	}
	if err != nil {
		return Part{}, false, err
	}
	c, err = b.commitPart(ctx, change{name: partName(id, number), content: c, generation: generation, slot: slot, copies: true})
	if err != nil {
		return Part{}, false, err
	}
	return partOf(c), true, nil
}

// reservePart also checks that the part's upload is still open.
func (b *objects) reservePart(ctx context.Context, key, id string, number int) (*found, *bucket.Slot, error) {
	var upload *found
	var checking errgroup.Group
	checking.Go(func() (err error) {
		upload, err = b.stillOpen(ctx, uploadName(id, key))
		return err
	})
	slot, err := b.Reserve(ctx, partName(id, number))
	err = cmp.Or(checking.Wait(), err)
	return upload, slot, err
}

// takeOver makes the content of one of an upload's parts, whose source is an extent.
func (upload *found) takeOver(
	ctx context.Context, source Range, extent format.Extent,
) (c format.Content, generation uint64, err error) {
	b, from := upload.in, source.Of.stored
	c.Detail.Attributes, err = source.Checksums(upload.Detail.Attributes)
	if err != nil {
		return c, 0, err
	}
	c.Summary = format.Summary{Size: extent.Size, MD5: extent.MD5}
	if extent.MD5 == [16]byte{} { // the part's ETag must be that of its bytes
		sum := md5.New()
		if err := source.Of.WriteRange(ctx, sum, source.Offset, source.Length); err != nil {
			return c, 0, err
		}
		c.Summary.MD5 = [16]byte(sum.Sum(nil))
	}
	if extent.Whole && from.in.ID == b.ID {
		c.Summary.Guest = from.Summary.Guest
		c.Detail.Segments = []format.Segment{extent.Segment}
		return c, from.Lookup.Generation, nil
	}
	if !b.IsOwn() {
		c.Summary.Guest = format.TagOf(b.g.member)
	}
	generation = upload.Lookup.Generation
	c.Detail.Segments, err = b.clone(ctx, from.in.ID.Partition(), []format.Extent{extent}, generation)
	return c, generation, err
}
