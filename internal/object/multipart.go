package object

import (
	"cmp"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/object/format"
)

// A multipart upload and its parts are records in the bucket, so any gateway can carry it on and its
// blocks are safe from collection however long it takes.

const uploadIDLength = 2 * len(block.UploadID{})

func uploadName(id, key string) string { return format.KindUpload + id + key }

func partName(id string, number int) string {
	return fmt.Sprintf("%s%s%05d", format.KindPart, id, number)
}

// splitName undoes uploadName or partName.
func splitName(name string) (id, rest string) {
	name = name[len(format.KindUpload):]
	cut := min(len(name), uploadIDLength)
	return name[:cut], name[cut:]
}

func partOf(c format.Content) Part {
	_, digits := splitName(c.Summary.Name)
	number, _ := strconv.Atoi(digits) // zero if malformed, which no request names
	s := public(c.Summary, "")
	return Part{Number: number, Size: s.Size, ETag: s.ETag, Modified: s.Modified, Attributes: c.Detail.Attributes}
}

func uploadOf(c format.Content) Upload {
	id, key := splitName(c.Summary.Name)
	return Upload{Key: key, ID: id, Started: c.Summary.Time(), Attributes: c.Detail.Attributes}
}

// openUpload checks the form of an upload's id, which doubles as the affinity of its blocks.
func (g *Gateway) openUpload(ctx context.Context, bucket, id string) (*bucket, block.UploadID, error) {
	raw, err := hex.DecodeString(id)
	if err != nil || len(id) != uploadIDLength {
		return nil, block.UploadID{}, ErrNoUpload
	}
	b, err := g.open(ctx, bucket)
	return b, block.UploadID(raw), err
}

// CreateUpload starts a multipart upload.
func (g *Gateway) CreateUpload(ctx context.Context, bucket, key string, attributes Attributes) (string, error) {
	b, err := g.open(ctx, bucket)
	if err != nil {
		return "", err
	}
	raw := block.NewUploadID(g.Device)
	id := hex.EncodeToString(raw[:])
	b.hasUploads.Store(true)
	return id, b.store(ctx, uploadName(id, key), format.Content{Detail: format.Detail{Attributes: attributes}})
}

// PutPart stores or replaces one part.
func (g *Gateway) PutPart(ctx context.Context, bucket, key, id string, number int, body Body) (Part, error) {
	if number < 1 || number > MaxParts {
		return Part{}, ErrInvalidPart
	}
	b, affinity, err := g.openUpload(ctx, bucket, id)
	if err != nil {
		return Part{}, err
	}
	c, err := b.write(ctx, write{name: partName(id, number), upload: uploadName(id, key), affinity: affinity, body: body})
	if err != nil {
		return Part{}, err
	}
	return partOf(c), nil
}

// CopyPart stores a range of another object as a part. It moves the bytes, as the part's ETag is their MD5.
func (g *Gateway) CopyPart(ctx context.Context, source Object, offset, length int64, bucket, key, id string, number int) (Part, error) {
	body, stop := source.body(ctx, offset, length)
	defer stop()
	return g.PutPart(ctx, bucket, key, id, number, body)
}

// Uploads lists the unfinished uploads.
func (g *Gateway) Uploads(ctx context.Context, bucket, prefix string) ([]Upload, error) {
	b, err := g.open(ctx, bucket)
	if err != nil {
		return nil, err
	}
	entries, err := b.under(ctx, format.KindUpload)
	var uploads []Upload
	for _, entry := range entries {
		if u := uploadOf(format.Content{Summary: entry}); strings.HasPrefix(u.Key, prefix) {
			uploads = append(uploads, u)
		}
	}
	slices.SortStableFunc(uploads, func(a, b Upload) int {
		return cmp.Or(strings.Compare(a.Key, b.Key), a.Started.Compare(b.Started))
	})
	return uploads, err
}

// CompleteUpload commits the object, which takes over the parts' blocks, and then ends the upload.
func (g *Gateway) CompleteUpload(ctx context.Context, bucket, key, id string, parts []Part, finish func(Upload, []Part) (Attributes, error)) (Summary, error) {
	b, _, err := g.openUpload(ctx, bucket, id)
	if err != nil {
		return Summary{}, err
	}
	wanted, request := []string{uploadName(id, key)}, sha256.New()
	for i, part := range parts {
		if i > 0 && part.Number <= parts[i-1].Number {
			return Summary{}, ErrPartOrder
		}
		wanted = append(wanted, partName(id, part.Number))
		fmt.Fprintf(request, "%d %q\n", part.Number, part.ETag)
	}
	done := format.Completion{Parts: [32]byte(request.Sum(nil))}
	records, err := b.readAll(ctx, wanted...)
	if err != nil {
		return Summary{}, err
	}
	upload := records[0]
	c, stored, generation, err := join(parts, records[1:])
	if errors.Is(err, ErrInvalidPart) && upload.live {
		// An earlier attempt at this call may have finished and removed the parts since.
		if again, err := b.read(ctx, uploadName(id, key)); err == nil {
			upload = again
		}
	}
	if earlier := upload.Detail.Completed; earlier != nil && earlier.Parts == done.Parts {
		return public(earlier.Result, key), nil
	}
	if !upload.live {
		return Summary{}, ErrNoUpload
	}
	var more Attributes
	if err == nil && finish != nil {
		more, err = finish(uploadOf(upload.Content), stored)
	}
	if err != nil {
		return Summary{}, err
	}
	c.Detail.Attributes = merged(upload.Detail.Attributes, more)
	if done.Result, err = b.storeNaming(ctx, format.KindObject+key, c, generation); err != nil {
		return Summary{}, err
	}
	if err := b.store(ctx, uploadName(id, key), format.Content{Deleted: true, Detail: format.Detail{Completed: &done}}); err != nil {
		return Summary{}, unsettled(err)
	}
	go b.dropParts(detached(ctx), id)
	return public(done.Result, key), nil
}

// join checks the stored parts against the request, and makes one object of them. It also returns the
// oldest generation in which they were seen.
func join(wanted []Part, records []*found) (c format.Content, parts []Part, generation uint64, err error) {
	if len(records) == 0 || len(records) > MaxParts {
		return c, nil, 0, ErrInvalidPart
	}
	sums := md5.New()
	generation = records[0].lookup.Generation
	for i, record := range records {
		part := partOf(record.Content)
		if !record.live || part.ETag != wanted[i].ETag || len(record.Detail.Segments) != 1 {
			return c, nil, 0, fmt.Errorf("%w: part %d", ErrInvalidPart, wanted[i].Number)
		}
		if part.Size < MinPartSize && i < len(records)-1 {
			return c, nil, 0, fmt.Errorf("%w: part %d", ErrPartTooSmall, part.Number)
		}
		parts = append(parts, part)
		sums.Write(record.Summary.MD5[:])
		c.Summary.Size += part.Size
		c.Detail.Segments = append(c.Detail.Segments, record.Detail.Segments[0])
		generation = min(generation, record.lookup.Generation)
	}
	c.Summary.MD5, c.Summary.Parts = [16]byte(sums.Sum(nil)), uint16(len(parts))
	return c, parts, generation, nil
}

// AbortUpload ends an upload and frees its parts.
func (g *Gateway) AbortUpload(ctx context.Context, bucket, key, id string) error {
	b, _, err := g.openUpload(ctx, bucket, id)
	if err != nil {
		return err
	}
	upload, err := b.read(ctx, uploadName(id, key))
	if err != nil {
		return err
	}
	if !upload.live {
		return ErrNoUpload
	}
	if err := b.erase(ctx, uploadName(id, key)); err != nil {
		return err
	}
	go b.dropParts(detached(ctx), id)
	return nil
}

func names(entries []format.Summary) []string {
	result := make([]string, len(entries))
	for i, entry := range entries {
		result[i] = entry.Name
	}
	return result
}
