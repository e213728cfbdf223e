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
	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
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
func (g *Gateway) openUpload(ctx context.Context, bucketName, id string) (*objects, block.UploadID, error) {
	raw, err := hex.DecodeString(id)
	if err != nil || len(id) != uploadIDLength {
		return nil, block.UploadID{}, ErrNoUpload
	}
	b, err := g.open(ctx, bucketName)
	return b, block.UploadID(raw), err
}

// CreateUpload starts a multipart upload.
func (g *Gateway) CreateUpload(ctx context.Context, bucketName, key string, attributes Attributes) (_ string, err error) {
	b, err := g.open(ctx, bucketName)
	if err != nil {
		return "", err
	}
	b, conclude := b.begin()
	defer conclude(&err)
	if err := b.checkAsked(ctx, attributes); err != nil {
		return "", err
	}
	write, err := b.writeID(fmt.Sprintf("upload %q %q", key, attributes))
	if err != nil {
		return "", err
	}
	raw := block.NewAffinity()
	if write != nil { // so that each attempt begins the same upload
		hash, err := b.Hash(ctx, "upload "+write.Name)
		if err != nil {
			return "", err
		}
		raw = block.UploadID(hash)
	}
	id := hex.EncodeToString(raw[:])
	b.HasUploads.Store(true)
	begin := func(s *bucket.Slot, _ *bucket.Record) (format.Content, uint64, error) {
		return s.Dated(format.Content{Detail: format.Detail{Attributes: attributes}}), s.Generation, nil
	}
	// Seats keep no history of an upload's record. But only an earlier attempt can have used the name.
	w := bucket.Write{Name: uploadName(id, key), ID: write, Blind: true, Expect: bucket.Still(index.Stamp{}, false), Edit: begin}
	if _, err = b.Commit(ctx, w); err != nil && !errors.Is(err, ErrChanged) {
		return "", err
	}
	return id, nil
}

// PutPart stores or replaces one part.
func (g *Gateway) PutPart(ctx context.Context, bucketName, key, id string, number int, body Body) (_ Part, err error) {
	if number < 1 || number > MaxParts {
		return Part{}, ErrInvalidPart
	}
	b, affinity, err := g.openUpload(ctx, bucketName, id)
	if err != nil {
		return Part{}, err
	}
	b, conclude := b.begin()
	defer conclude(&err)
	c, err := b.write(ctx, write{name: partName(id, number), upload: uploadName(id, key), affinity: affinity, body: body, copies: body.Copied})
	if err != nil {
		return Part{}, err
	}
	return partOf(c), nil
}

// commitPart stores a part under its slot.
func (b *objects) commitPart(ctx context.Context, c change) (format.Content, error) {
	id, err := b.writeOf(c)
	if err != nil {
		return format.Content{}, err
	}
	dated := func(s *bucket.Slot, _ *bucket.Record) (format.Content, uint64, error) {
		return s.Dated(c.content), c.generation, nil
	}
	w := bucket.Write{Name: c.name, ID: id, Blind: true, Slot: c.slot, Edit: dated}
	if id.WasSent() {
		after, _ := id.Sent()
		w.Expect = c.followsNoPart(after)
	}
	result, err := b.Commit(ctx, w)
	if errors.Is(err, errUnshown) {
		err = bucket.Unknown{Cause: err}
	}
	if err != nil {
		return format.Content{}, err
	}
	return b.storedBy(ctx, result, c)
}

// followsNoPart is for a repeat, whose earlier attempts lie above a stamp. Seats keep no part that has been replaced. So
// other bytes above that stamp may have replaced an earlier attempt, and must stay.
func (c change) followsNoPart(after index.Stamp) bucket.Expectation {
	return func(_ *bucket.Slot, current *bucket.Record) error {
		hasOtherBytes := current.Live && current.Summary.MD5 != c.content.Summary.MD5
		if hasOtherBytes && current.Stamp().Counter > after.Counter {
			return errUnshown
		}
		return nil
	}
}

// Uploads lists the unfinished uploads.
func (g *Gateway) Uploads(ctx context.Context, bucketName, prefix string) ([]Upload, error) {
	b, err := g.open(ctx, bucketName)
	if err != nil {
		return nil, err
	}
	entries, err := b.Under(ctx, format.KindUpload)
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

// Completed is what an upload has become. Each repeat of its Complete gets the same.
type Completed struct {
	Summary
	Attributes Attributes // without the checksums of its parts. Releases up to 0.5 kept none.
}

// CompleteUpload makes an object that takes over the parts' blocks, unless the upload ends in another way first.
func (g *Gateway) CompleteUpload(ctx context.Context, bucketName, key, id string, parts []Part, finish func(Upload, []Part) (Attributes, error)) (_ Completed, err error) {
	b, _, err := g.openUpload(ctx, bucketName, id)
	if err != nil {
		return Completed{}, err
	}
	b, conclude := b.begin()
	defer conclude(&err)
	wanted, request := []string{uploadName(id, key)}, sha256.New()
	for i, part := range parts {
		if i > 0 && part.Number <= parts[i-1].Number {
			return Completed{}, ErrPartOrder
		}
		wanted = append(wanted, partName(id, part.Number))
		fmt.Fprintf(request, "%d %q\n", part.Number, part.ETag)
	}
	asked := [32]byte(request.Sum(nil))
	records, err := b.readAll(ctx, wanted...)
	if err != nil {
		return Completed{}, err
	}
	upload := records[0]
	if err := b.WritableAt(ctx, upload.Record); err != nil {
		return Completed{}, err
	}
	made, err := b.join(ctx, parts, records[1:])
	if upload.Live {
		// An earlier attempt at this call may have finished and removed the parts since.
		again, err := b.read(ctx, uploadName(id, key))
		if err != nil {
			return Completed{}, err
		}
		upload = again
	}
	var done *format.Completion
	if !upload.Live {
		done, err = upload.repeated(ctx, asked)
	} else if err == nil {
		done, err = upload.complete(ctx, asked, made, finish)
	} else {
		done, err = upload.completedEarlier(ctx, asked, err)
	}
	if err == nil && (done == nil || done.Parts != asked) {
		err = ErrNoUpload
	}
	if isEndingsWord(err) {
		return Completed{}, Refusal{Cause: err}
	}
	if err != nil {
		return Completed{}, err
	}
	return Completed{Summary: public(done.Result, key), Attributes: done.Attributes}, nil
}

// isEndingsWord reports whether a Complete is refused for a reason that is given only once the upload's ending has ruled
// out every Complete with the same parts.
func isEndingsWord(err error) bool {
	reasons := []error{ErrNoUpload, ErrInvalidPart, ErrPartTooSmall}
	return errors.As(err, new(unmet)) || slices.ContainsFunc(reasons, func(r error) bool { return errors.Is(err, r) })
}

// joined is an object that is made of parts.
type joined struct {
	format.Content
	parts      []Part
	generation uint64 // the oldest in which they were seen
	age        uint64 // of the youngest, in generations
}

// join checks the stored parts against the request, and makes one object of them.
func (b *objects) join(ctx context.Context, wanted []Part, records []*found) (*joined, error) {
	if len(records) == 0 || len(records) > MaxParts {
		return nil, ErrInvalidPart
	}
	j, sums := &joined{generation: records[0].Lookup.Generation, age: records[0].Lookup.Age}, md5.New()
	for i, record := range records {
		part := partOf(record.Content)
		if !record.Live || part.ETag != wanted[i].ETag || len(record.Detail.Segments) != 1 {
			return nil, fmt.Errorf("%w: part %d", ErrInvalidPart, wanted[i].Number)
		}
		if part.Size < MinPartSize && i < len(records)-1 {
			return nil, fmt.Errorf("%w: part %d", ErrPartTooSmall, part.Number)
		}
		j.parts = append(j.parts, part)
		sums.Write(record.Summary.MD5[:])
		j.Summary.Size += part.Size
		segment := record.Detail.Segments[0]
		segment.MD5 = record.Summary.MD5
		j.Detail.Segments = append(j.Detail.Segments, segment)
		j.age = min(j.age, record.Lookup.Age)
		j.generation = min(j.generation, record.Lookup.Generation)
	}
	j.Detail.Segments = b.vouched(format.Trimmed(j.Detail.Segments))
	if err := b.checkBound(ctx, j.Detail.Segments); errors.Is(err, errUnbound) {
		return nil, fmt.Errorf("%w: a part that was copied from an older bucket can be joined only by the bucket's owner, "+
			"and only with the owner's other parts", ErrInvalidPart)
	} else if err != nil {
		return nil, err
	}
	j.Summary.Guest = records[0].Summary.Guest
	j.Summary.MD5, j.Summary.Parts = [16]byte(sums.Sum(nil)), uint16(len(j.parts))
	return j, nil
}

// AbortUpload ends an upload and frees its parts.
func (g *Gateway) AbortUpload(ctx context.Context, bucketName, key, id string) (err error) {
	b, _, err := g.openUpload(ctx, bucketName, id)
	if err != nil {
		return err
	}
	b, conclude := b.begin()
	defer conclude(&err)
	return b.abort(ctx, uploadName(id, key))
}

func names(entries []format.Summary) []string {
	result := make([]string, len(entries))
	for i, entry := range entries {
		result[i] = entry.Name
	}
	return result
}
