package files

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/object"
)

func digestOf(content string) []byte {
	digest := newDigest()
	digest.Write([]byte(content))
	return digest.sum()
}

func TestBytesThatDifferFromTheirDigestAreNotStored(t *testing.T) {
	h := newHome(t)
	for _, size := range []int{1, digestChunk, object.MinPartSize + 1, 2 * object.MinPartSize} {
		content := strings.Repeat("a", size)
		for _, sent := range []string{"b" + content[1:], content[1:] + "b"} {
			upload := uploadOf("film", sent)
			upload.Digest = digestOf(content)
			_, err := h.store(t.Context(), upload, object.MinPartSize)
			h.want(err, ErrAltered)
			_, err = h.Stat(t.Context(), upload.Path)
			h.want(err, object.ErrNoKey)
		}
	}
}

func TestATryAfterOneThatWasStoredIsNoClashAndNoWrite(t *testing.T) {
	h := newHome(t)
	for _, size := range []int{0, 1, object.MinPartSize, object.MinPartSize + 1, 2 * object.MinPartSize} {
		key, content := strings.Repeat("k", 1+size%97), strings.Repeat("a", size)
		try := func(content string) (File, error) {
			upload := uploadOf(key, content)
			upload.Replace, upload.Digest = false, digestOf(content)
			return h.store(t.Context(), upload, object.MinPartSize)
		}
		first, err := try(content)
		h.want(err, nil)
		first.Already = true
		if again, err := try(content); err != nil || again != first {
			t.Errorf("with %d bytes, %+v is followed by %+v, %v", size, first, again, err)
		}
		_, err = try(content[min(size, 1):] + "b")
		h.want(err, ErrTaken)
	}
}

func TestAFileOnDiskThatIsSavedAgainIsNotStored(t *testing.T) {
	h := newHome(t)
	const size = 8 << 20
	path := filepath.Join(realTempDir(t), "thesis")
	for _, newSize := range []int{size, size + 1, 100} {
		h.want(os.WriteFile(path, bytes.Repeat([]byte("1"), size), 0o600), nil)
		saved := false
		_, err := h.StoreFromDisk(t.Context(), Upload{Path: Path{"mine", "thesis"}}, path, func(int64) {
			if !saved {
				saved = os.WriteFile(path, bytes.Repeat([]byte("2"), newSize), 0o600) == nil
			}
		})
		h.want(err, ErrAltered)
	}
}

func TestNeitherTheNodesKeysNorTheWholeHomeAreAdded(t *testing.T) {
	h := newHome(t)
	home, err := os.UserHomeDir()
	h.want(err, nil)
	for _, path := range []string{h.Dir, home, "relative", filepath.Join(h.Dir, "absent")} {
		if _, err := h.ListDisk(t.Context(), path); err == nil {
			t.Errorf("%s is listed", path)
		}
	}
	if _, err := h.OpenOnDisk(realTempDir(t)); !errors.Is(err, errNoFile) {
		t.Errorf("a folder opens as a file: %v", err)
	}
}

func TestNothingInANodesDirectoryIsListedReadOrStored(t *testing.T) {
	h, other := newHome(t), t.TempDir()
	h.want(config.Save(other, config.Default()), nil)
	for _, dir := range []string{h.Dir, other} {
		inner, link := filepath.Join(dir, "kept", "1"), filepath.Join(t.TempDir(), "photos")
		h.want(os.MkdirAll(inner, 0o700), nil)
		h.want(os.WriteFile(filepath.Join(inner, "member.key"), []byte("secret"), 0o600), nil)
		ways := []string{inner}
		if os.Symlink(inner, link) == nil { // Windows may not allow it
			ways = append(ways, link)
		}
		for _, folder := range ways {
			key := filepath.Join(folder, "member.key")
			_, listing := h.ListDisk(t.Context(), folder)
			file, reading := h.OpenOnDisk(key)
			if reading == nil {
				file.Close()
			}
			_, storing := h.StoreFromDisk(t.Context(), Upload{Path: Path{"mine", "key"}}, key, func(int64) {})
			if listing == nil || reading == nil || storing == nil {
				t.Errorf("%s: listing %v, reading %v, storing %v", folder, listing, reading, storing)
			}
		}
	}
}

// realTempDir has no link in its path, like that of a DiskEntry.
func realTempDir(t *testing.T) string {
	dir, err := filepath.EvalSymlinks(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestAFileThatAnotherProgramHasStoredInPartsIsNotSentAgain(t *testing.T) {
	h := newHome(t)
	content := strings.Repeat("a", object.MinPartSize+1)
	_, err := h.store(t.Context(), uploadOf("film", content), object.MinPartSize)
	h.want(err, nil)
	again := uploadOf("film", content)
	again.Replace = false
	if file, err := h.Store(t.Context(), again); err != nil || !file.Already {
		t.Errorf("%+v, %v", file, err)
	}
}
