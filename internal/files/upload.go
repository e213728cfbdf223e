package files

import (
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"mime"
	"path"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/admit"
	"keyroute.example/keyroute/internal/object"
)

const (
	// partSize is where a file is cut if it is too large for one write.
	partSize = 1 << 30
	// abortWait bounds the tidying after a failure. An upload that outlasts it expires by itself.
	abortWait = 30 * time.Second
)

// Upload is a file on its way in. With a folder's path and no bytes, it makes that folder.
type Upload struct {
	Path
	Body    io.Reader
	Size    int64
	Date    time.Time // the file's own, or zero
	Digest  []byte    // of the file as it was first read; nil only if Body cannot change
	Replace bool      // whatever is there
	Over    string    // otherwise the ETag of the one file that it may replace
}

// Taken is ErrTaken for an upload. It names the version that the member may agree to replace.
type Taken struct {
	ETag  string
	there *object.Object
}

func (Taken) Error() string { return ErrTaken.Error() }
func (Taken) Unwrap() error { return ErrTaken }

// partSize is where the program that stored the file has cut it. Its ETag depends on that.
func (t Taken) partSize() int64 {
	if len(t.there.PartSizes) > 0 {
		return max(t.there.PartSizes[0], object.MinPartSize) // only a last part is smaller
	}
	return max(t.there.Size, 1)
}

// Store stores the whole file, or nothing of it.
//
// A file that is there with the very same contents is no clash. It may be this upload's own, from a try whose answer
// was lost. If it is somebody else's, the member has all that they asked for.
func (s *Service) Store(ctx context.Context, u Upload) (File, error) {
	return s.store(ctx, u, partSize)
}

func (s *Service) store(ctx context.Context, u Upload, partSize int64) (File, error) {
	if err := checkNewKey(u.Key); err != nil {
		return File{}, err
	}
	if u.Size < 0 || u.Size > partSize*object.MaxParts {
		return File{}, fmt.Errorf("%w: a file's size must be known, and under 10 TB", ErrBadRequest)
	}
	kind := cmp.Or(mediaOf(u.Key), mime.TypeByExtension(path.Ext(u.Key)), anyBytes)
	attributes := object.Attributes{"content-type": kind}
	attributes.SetOwnDate(u.Date)
	etag := &chunked{newHash: md5.New, size: partSize}
	u.Body = &exclusive{from: io.TeeReader(&checked{from: u.Body, left: u.Size, want: u.Digest, digest: newDigest()}, etag)}
	stored, err := queued(ctx, s, u.Size, func(ctx context.Context, r request) (object.Summary, error) {
		if !u.Replace {
			if err := r.check(ctx, u.Path, u.mayReplace); err != nil {
				if taken, clashes := errors.AsType[Taken](err); clashes { // nothing has been read yet
					etag.size = taken.partSize()
				}
				return object.Summary{}, err
			}
			r.Store = r.If(u.mayReplace) // that check spares the line, but another writer may still come first
		}
		if u.Size > partSize {
			return r.putInParts(ctx, u, attributes, partSize)
		}
		return r.Put(ctx, u.Bucket, u.Key, attributes, r.body(u.Body, u.Size))
	})
	taken, clashes := errors.AsType[Taken](err)
	if !clashes || taken.there.Size != u.Size {
		if date := attributes.OwnDate(); date != 0 && err == nil {
			stored.OwnDate = time.Unix(date, 0).UTC()
		}
		return fileOf(stored), err
	}
	if _, err := io.Copy(io.Discard, u.Body); err != nil {
		return File{}, err
	}
	if etag.asETag(len(taken.there.PartSizes) > 0) == taken.ETag {
		same := fileOf(taken.there.Summary)
		same.Already = true
		return same, nil
	}
	return File{}, err
}

// exclusive lets one read at a time. A write that has failed may not have stopped reading yet.
type exclusive struct {
	mu   sync.Mutex
	from io.Reader
}

func (e *exclusive) Read(p []byte) (int, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.from.Read(p)
}

func (u Upload) mayReplace(current *object.Object) error {
	if current != nil && current.ETag != u.Over {
		return Taken{ETag: current.ETag, there: current}
	}
	return nil
}

func (r request) putInParts(
	ctx context.Context, u Upload, attributes object.Attributes, partSize int64,
) (stored object.Summary, err error) {
	id, err := r.CreateUpload(ctx, u.Bucket, u.Key, attributes)
	if err != nil {
		return stored, err
	}
	defer func() {
		if err != nil {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortWait)
			defer cancel()
			_ = r.AbortUpload(ctx, u.Bucket, u.Key, id)
		}
	}()
	var parts []object.Part
	for left := u.Size; left > 0; left -= partSize {
		part, err := r.PutPart(ctx, u.Bucket, u.Key, id, len(parts)+1, r.body(u.Body, min(left, partSize)))
		if err != nil {
			return stored, err
		}
		parts = append(parts, part)
	}
	completed, err := r.CompleteUpload(ctx, u.Bucket, u.Key, id, parts, nil)
	return completed.Summary, err
}

func (r request) body(from io.Reader, size int64) object.Body {
	return object.Body{Reader: &sender{Reader: io.LimitReader(from, size), place: r.place}, Size: size}
}

// sender reads from the browser. The time that this takes is not held against the laptops.
type sender struct {
	io.Reader
	place *admit.Request
}

func (s *sender) Read(p []byte) (int, error) {
	s.place.Pause()
	defer s.place.Resume()
	return s.Reader.Read(p)
}
