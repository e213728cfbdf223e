package files

import (
	"archive/zip"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"strings"

	"keyroute.example/keyroute/internal/object"
)

// mostListings bounds how often a zip catches up with a folder that keeps changing.
const mostListings = 8

var errFolderChanged = fmt.Errorf("%w: the folder changed while it was being downloaded", object.ErrChanged)

// zip writes a folder as an archive. It compresses nothing, as the archive only crosses this machine.
func (s *Service) zip(ctx context.Context, out *answer, folder Path) error {
	return s.do(ctx, func(ctx context.Context, r request) error {
		insistent := r.caller
		insistent.Retry = true
		z := &zipping{
			request: r, insistent: s.Stores.For(insistent), folder: folder, out: out,
			archive: zip.NewWriter(taker{out, r.place}), added: map[string]string{}, missed: map[string]bool{},
			names: names{folders: map[string]string{"": ""}, taken: map[string]bool{}},
		}
		if err := z.addAll(ctx); err != nil {
			return err
		}
		return z.archive.Close()
	})
}

// zipping is an archive on its way out.
type zipping struct {
	request
	insistent object.Store // which overload does not refuse
	folder    Path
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
		err := walk(ctx, z.list, z.folder, func(o object.Summary) error {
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
		case listed == 0 && z.folder.Key != "":
			return object.ErrNoKey
		case lacking == 0, listing > 0 && gone == 0 && listed < pageSize:
			return nil
		}
	}
	return errFolderChanged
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
	header := &zip.FileHeader{Name: name(z.folder.Name() + "/" + key[len(z.folder.Key):]), Modified: o.Modified}
	entry, err := z.archive.CreateHeader(header)
	if err != nil || o.Size == 0 {
		return err
	}
	sent := &counter{Writer: entry}
	return z.try(ctx, func(object.Store) error { return o.WriteRange(ctx, sent, sent.bytes, o.Size-sent.bytes) })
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

// names gives each file and folder of an archive a path of its own.
type names struct {
	folders map[string]string // by their keys
	taken   map[string]bool
}

func (n names) ofFolder(key string) string {
	if _, named := n.folders[key]; !named {
		n.folders[key] = n.ofFile(strings.TrimSuffix(key, "/")) + "/"
	}
	return n.folders[key]
}

func (n names) ofFile(key string) string {
	folder, last := path.Split(key)
	wanted := n.ofFolder(folder) + confined(last)
	name, extension := wanted, path.Ext(wanted)
	for number := 2; n.taken[name]; number++ {
		name = fmt.Sprintf("%s (%d)%s", strings.TrimSuffix(wanted, extension), number, extension)
	}
	n.taken[name] = true
	return name
}

// confined keeps a part of a guest's key from unpacking outside its folder. A percent sign is listed before a dot or a
// backslash, so a file that really has the resulting name comes first, and keeps it.
func confined(name string) string {
	if name == "" {
		return "%2F"
	}
	if strings.Trim(name, ". ") == "" {
		return strings.NewReplacer(".", "%2E", " ", "%20").Replace(name)
	}
	return strings.ReplaceAll(name, `\`, "%5C")
}
