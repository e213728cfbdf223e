package files

import (
	"archive/zip"
	"compress/flate"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/object"
)

// mostListings bounds how often a zip catches up with a folder that keeps changing.
const mostListings = 8

var errFolderChanged = fmt.Errorf("%w: the folder changed while it was being downloaded", object.ErrChanged)

// zip writes a folder as an archive, or only what was chosen in it.
func (s *Service) zip(ctx context.Context, out *answer, folder Path, chosen []string) error {
	return s.do(ctx, func(ctx context.Context, r request) error {
		insistent := r.caller
		insistent.Retry = true
		z := &zipping{
			request: r, insistent: s.Stores.For(insistent), folder: folder, keys: chosen, out: out, names: newNames(),
			archive: zip.NewWriter(taker{out, r.place}), added: map[string]string{}, missed: map[string]bool{},
		}
		if len(chosen) == 0 {
			z.keys = []string{folder.Key}
		}
		z.archive.RegisterCompressor(zip.Deflate, framer())
		if err := z.addAll(ctx); err != nil {
			return err
		}
		if !z.hasAll(chosen) {
			return errFolderChanged
		}
		return z.archive.Close()
	})
}

// framer compresses nothing, as the archive only crosses this machine. But an entry's size comes after its bytes, so a
// program that unpacks a stream needs deflate's frames to find where they end.
func framer() zip.Compressor {
	frames, _ := flate.NewWriter(nil, flate.NoCompression) // fails only for another level
	return func(to io.Writer) (io.WriteCloser, error) {
		frames.Reset(to)
		return unbuffered{frames}, nil
	}
}

// unbuffered lets an answer begin as soon as a file's first bytes are in hand.
type unbuffered struct{ *flate.Writer }

func (u unbuffered) Write(p []byte) (int, error) {
	n, err := u.Writer.Write(p)
	if err != nil {
		return n, err
	}
	return n, u.Flush()
}

// zipping is an archive on its way out.
type zipping struct {
	request
	insistent object.Store // which overload does not refuse
	folder    Path
	keys      []string // of the files and folders in it that the archive gets
	out       *answer
	archive   *zip.Writer
	names     names
	added     map[string]string // the ETags of its files, by key
	missed    map[string]bool   // the ETags of files that had gone when their turn came
}

// addAll lists the folder until the archive lacks nothing. A renamed file looks deleted, or moves to a page that has
// been listed already, and only another listing shows its new name.
func (z *zipping) addAll(ctx context.Context) error {
	for listing := range mostListings {
		var listed, lacking, gone int
		err := walkAll(ctx, z.list, z.folder.Bucket, z.keys, func(o object.Summary) error {
			listed++
			if _, has := z.added[o.Key]; has && !z.mayBeRenamed(o) {
				return nil
			}
			lacking++
			err := z.add(ctx, o.Key)
			if z.added[o.Key] != o.ETag {
				z.missed[o.ETag] = true
			}
			if errors.Is(err, object.ErrNoKey) {
				gone++
				return nil
			}
			return err
		})
		switch {
		case err != nil:
			return err
		case listed == 0 && listing > 0: // the folder itself was renamed or deleted
			return errFolderChanged
		case listed == 0 && z.keys[0] != "":
			return object.ErrNoKey
		case lacking == 0, listing > 0 && gone == 0 && listed < pageSize:
			return nil
		}
	}
	return errFolderChanged
}

// hasAll reports whether the archive has each of the files, and something of each of the folders.
func (z *zipping) hasAll(keys []string) bool {
	added := slices.Sorted(maps.Keys(z.added))
	return !slices.ContainsFunc(keys, func(key string) bool {
		at, has := slices.BinarySearch(added, key)
		hasPart := Path{Key: key}.IsFolder() && at < len(added) && strings.HasPrefix(added[at], key)
		return !has && !hasPart
	})
}

// mayBeRenamed reports whether a name in the archive has since been given to a file that the archive missed.
func (z *zipping) mayBeRenamed(o object.Summary) bool {
	return z.added[o.Key] != o.ETag && z.missed[o.ETag]
}

// try takes a step. An archive cannot be resumed, so once it has begun, waiting is better than breaking it off.
func (z *zipping) try(ctx context.Context, step func(object.Store) error) error {
	if !z.out.begun {
		if err := step(z.Store); !z.out.begun || !mayPass(err) {
			return err
		}
	}
	return patiently(ctx, func() error { return step(z.insistent) })
}

func (z *zipping) list(ctx context.Context, bucket string, query object.Query) (page object.Page, err error) {
	err = z.try(ctx, func(store object.Store) error {
		page, err = store.List(ctx, bucket, query)
		return err
	})
	z.place.Moved()
	return page, err
}

func (z *zipping) add(ctx context.Context, key string) error {
	var o object.Object
	err := z.try(ctx, func(store object.Store) (err error) {
		o, err = store.Stat(ctx, z.folder.Bucket, key)
		return err
	})
	z.place.Moved()
	if err != nil {
		return err
	}
	z.added[key] = o.ETag
	name := z.names.ofFile
	if strings.HasSuffix(key, "/") && o.Size == 0 {
		name = z.names.ofFolder
	}
	wanted := z.folder.Name() + "/" + key[len(z.folder.Key):]
	header := headerDated(name(wanted), dateOf(o.Summary))
	if header.Name != wanted {
		header.Comment = strings.ToValidUTF8(wanted, "\ufffd")
	}
	entry, err := z.archive.CreateHeader(header)
	if err != nil || o.Size == 0 {
		return err
	}
	sent := &counter{Writer: entry}
	return z.try(ctx, func(object.Store) error { return o.WriteRange(ctx, sent, sent.bytes, o.Size-sent.bytes) })
}

// headerDated gives an entry two dates. Windows reads the old kind, which is local time from 1980 to 2107. Package zip
// would let any other year wrap around there.
func headerDated(name string, date time.Time) *zip.FileHeader {
	header := &zip.FileHeader{Name: name, Method: zip.Deflate, Modified: date.Local()}
	switch year := header.Modified.Year(); {
	case year > 2105: // the new kind has 32 bits
		header.Modified = time.Date(2105, time.December, 31, 0, 0, 0, 0, time.Local)
	case year < 1980:
		const firstOf1980, unixTime = 1<<5 | 1, "UT\x05\x00\x01"
		header.Modified = time.Time{}
		header.ModifiedDate = firstOf1980 //nolint:staticcheck // Modified cannot say it
		header.Extra = binary.LittleEndian.AppendUint32([]byte(unixTime), uint32(max(date.Unix(), 0)))
	}
	return header
}

type counter struct {
	io.Writer
	bytes int64
}

func (c *counter) Write(p []byte) (int, error) {
	n, err := c.Writer.Write(p)
	c.bytes += int64(n)
	return n, err
}
