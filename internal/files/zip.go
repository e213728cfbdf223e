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

// zip writes a folder as an archive. It compresses nothing, as the archive only crosses this machine.
func (s *Service) zip(ctx context.Context, out *answer, folder Path) error {
	return s.do(ctx, func(ctx context.Context, r request) error {
		insistent := r.caller
		insistent.Retry = true
		z := &zipping{
			request: r, insistent: s.Stores.For(insistent), folder: folder, out: out, archive: zip.NewWriter(out),
			names: names{folders: map[string]string{"": ""}, taken: map[string]bool{}},
		}
		err := walk(ctx, z.list, folder, func(listed object.Summary) error { return z.add(ctx, listed.Key) })
		if err != nil {
			return err
		}
		if len(z.names.taken) == 0 && folder.Key != "" {
			return object.ErrNoKey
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
	return page, err
}

func (z *zipping) add(ctx context.Context, key string) error {
	var o object.Object
	err := z.try(ctx, func(store object.Store) (err error) {
		o, err = store.Stat(ctx, z.folder.Bucket, key)
		return err
	})
	if errors.Is(err, object.ErrNoKey) { // it has been deleted since it was listed
		return nil
	}
	if err != nil {
		return err
	}
	name := z.names.ofFile
	if strings.HasSuffix(key, "/") && o.Size == 0 {
		name = z.names.ofFolder
	}
	header := &zip.FileHeader{Name: name(z.folder.Name() + "/" + key[len(z.folder.Key):]), Modified: o.Modified}
	entry, err := z.archive.CreateHeader(header)
	if err != nil || o.Size == 0 {
		return err
	}
	sent := &counter{Writer: taker{entry, z.place}}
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
