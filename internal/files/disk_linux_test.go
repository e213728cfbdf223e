package files

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestAFolderThatIsSwappedForALinkIsNotFollowed(t *testing.T) {
	h := newHome(t)
	for _, swapped := range []string{"album", "album/day"} {
		top, private := realTempDir(t), realTempDir(t)
		for _, in := range []string{top, private} {
			h.want(os.MkdirAll(filepath.Join(in, "album/day"), 0o700), nil)
			h.want(os.WriteFile(filepath.Join(in, "album/day/photo"), []byte(in), 0o600), nil)
		}
		album, err := h.ListDisk(t.Context(), filepath.Join(top, "album"))
		h.want(err, nil)
		day, err := h.ListSubfolder(t.Context(), album.Entries[0].Path)
		h.want(err, nil)

		h.want(os.RemoveAll(filepath.Join(top, swapped)), nil)
		h.want(os.Symlink(filepath.Join(private, swapped), filepath.Join(top, swapped)), nil)
		_, err = h.ListSubfolder(t.Context(), album.Entries[0].Path)
		h.want(err, ErrBadRequest)
		_, err = h.StoreFromDisk(t.Context(), Upload{Path: Path{"mine", "photo"}}, day.Entries[0].Path, func(int64) {})
		h.want(err, ErrBadRequest)

		chosen, err := h.ListDisk(t.Context(), album.Entries[0].Path) // the member may choose a link
		h.want(err, nil)
		_, err = h.StoreFromDisk(t.Context(), Upload{Path: Path{"mine", swapped}}, chosen.Entries[0].Path, func(int64) {})
		h.want(err, nil)
	}
}

func TestAHardLinkIsNotStored(t *testing.T) {
	h := newHome(t)
	key, photo := filepath.Join(h.Dir, "a.key"), filepath.Join(realTempDir(t), "photo")
	h.want(os.WriteFile(key, []byte("secret"), 0o600), nil)
	h.want(os.Link(key, photo), nil)
	_, err := h.StoreFromDisk(t.Context(), Upload{Path: Path{"mine", "photo"}}, photo, func(int64) {})
	h.want(err, errHardLink)
}

func TestAFileThatIsSavedAndSavedBackIsNotStored(t *testing.T) {
	h := newHome(t)
	path, content := filepath.Join(realTempDir(t), "thesis"), bytes.Repeat([]byte("1"), 8<<20)
	h.want(os.WriteFile(path, content, 0o600), nil)
	was, err := os.Stat(path)
	h.want(err, nil)
	_, err = h.StoreFromDisk(t.Context(), Upload{Path: Path{"mine", "thesis"}}, path, func(int64) {
		h.want(os.WriteFile(path, content, 0o600), nil)
		h.want(os.Chtimes(path, was.ModTime(), was.ModTime()), nil)
	})
	h.want(err, ErrAltered)
}
