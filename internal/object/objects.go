package object

import (
	"cmp"
	"context"
	"encoding/hex"
	"io"
	"strconv"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/stripe"
	"keyroute.example/keyroute/internal/bucket/format"
)

// Stat finds the current version of an object.
func (g *Gateway) Stat(ctx context.Context, bucketName, key string) (Object, error) {
	b, err := g.open(ctx, bucketName)
	if err != nil {
		return Object{}, err
	}
	f, err := b.read(ctx, format.KindObject+key)
	if err != nil {
		return Object{}, err
	}
	return f.latest(ctx, key)
}

func (f *found) object(key string) Object {
	o := Object{Summary: public(f.Summary, key), Attributes: f.Detail.Attributes, WriteRange: f.writeRange, stored: f}
	if f.Summary.Earlier != 0 {
		o.Earlier = time.UnixMilli(f.Summary.Earlier).UTC()
	}
	o.Taken = time.UnixMilli(cmp.Or(f.Detail.Taken, f.Lookup.Record.Taken)).UTC()
	o.OwnDate = dateOrZero(f.Detail.Attributes.OwnDate())
	o.Lock = publicLock(f.Detail.Lock)
	o.Unsigned = f.isUnsigned()
	o.SharesDate = f.Summary.EarlierDate != 0
	if f.Summary.Parts > 0 {
		for _, s := range f.Detail.Segments {
			o.PartSizes = append(o.PartSizes, s.Size)
		}
	}
	return o
}

// Put stores an object.
func (g *Gateway) Put(ctx context.Context, bucketName, key string, attributes Attributes, body Body) (_ Summary, err error) {
	b, err := g.open(ctx, bucketName)
	if err != nil {
		return Summary{}, err
	}
	b, conclude := b.begin()
	defer conclude(&err)
	c, err := b.write(ctx, write{name: format.KindObject + key, refusable: true, attributes: attributes, body: body})
	return public(c.Summary, key), err
}

// Delete removes an object.
func (g *Gateway) Delete(ctx context.Context, bucketName, key string) error {
	_, err := g.Remove(ctx, bucketName, key)
	return err
}

// Body streams a range of the object as the content of a write.
func (o Object) Body(ctx context.Context, offset, length int64) (body Body, stop func()) {
	r, stop := piped(ctx, func(ctx context.Context, w io.Writer) error { return o.WriteRange(ctx, w, offset, length) })
	return Body{Reader: r, Size: length}, stop
}

// piped returns what a function writes.
func piped(ctx context.Context, write func(context.Context, io.Writer) error) (_ io.Reader, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	r, w := io.Pipe()
	go func() { w.CloseWithError(write(ctx, w)) }()
	return r, func() { cancel(); r.CloseWithError(context.Canceled) }
}

// Location is where one block of an object is.
type Location struct {
	Block  block.ID
	Volume block.Volume
	Size   int // of the ciphertext
}

// Locations lists the blocks of an object that Stat returned. Those of a stripe are its slices.
func (o Object) Locations() (locations []Location) {
	for read := range o.stored.wholeReads() {
		locations = append(locations, locationsOf(read)...)
	}
	return locations
}

func locationsOf(read block.Read) (locations []Location) {
	if !read.Block.IsStripe() {
		return []Location{{read.Block, read.Volume, read.BlockSize}}
	}
	s := stripe.Of(read)
	for i := range s.Slices() {
		locations = append(locations, Location{s.Slice(i).ID, s.Slice(i).Volume, s.SliceSize(i)})
	}
	return locations
}

// Version is the counter and tie-break of an object that Stat returned.
func (o Object) Version() (counter, tie uint64) {
	v := o.stored.Stamp()
	return v.Counter, v.Tie
}

// AsOriginal is for the Caller that renames an object which Stat has returned.
func (o Object) AsOriginal() format.Original {
	return format.Original{Name: o.stored.Lookup.Record.Entry.Name, Stamp: o.stored.Stamp()}
}

func public(s format.Summary, key string) Summary {
	etag := hex.EncodeToString(s.MD5[:])
	if s.Parts > 0 {
		etag += "-" + strconv.Itoa(int(s.Parts))
	}
	return Summary{
		Key: key, Size: s.Size, ETag: etag, Modified: s.Time(), VersionID: publicID(s), Marker: s.IsMarker(),
		OwnDate: dateOrZero(s.OwnDate),
	}
}

// dateOrZero takes a file's own date. A guest's summary may claim any, even one that JSON cannot spell.
func dateOrZero(seconds int64) time.Time {
	if !format.IsOwnDate(seconds) {
		return time.Time{}
	}
	return time.Unix(seconds, 0).UTC()
}
