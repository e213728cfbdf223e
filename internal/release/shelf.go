package release

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"

	"keyroute.example/keyroute/internal/safefile"
)

// ErrWrongHash refuses bytes that are not those that their hash names.
var ErrWrongHash = errors.New("its contents do not match its hash")

// Shelf is the folder programs/ of a node's directory. Each release has a folder there, named by its hash. That holds
// the manifest and the pieces, each compressed and named by its own hash, and the program once it is put together.
type Shelf struct{ dir string }

// ShelfOf is the shelf of a node's directory.
func ShelfOf(nodeDir string) Shelf { return Shelf{filepath.Join(nodeDir, "programs")} }

func (s Shelf) piecePath(release, piece Hash) string {
	return filepath.Join(s.dir, release.String(), piece.String())
}

func (s Shelf) programPath(release Hash) string {
	path := filepath.Join(s.dir, release.String(), "keyroute")
	if runtime.GOOS == "windows" {
		return path + ".exe"
	}
	return path
}

// makeFolder makes the names of the shelf and of a folder on it outlast a power cut.
func (s Shelf) makeFolder(folder string) error {
	if _, err := os.Stat(folder); err == nil {
		return nil
	}
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return err
	}
	return errors.Join(safefile.SyncDir(s.dir), safefile.SyncDir(s.nodeDir()))
}

func pack(piece []byte) []byte {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, _ = w.Write(piece) // a buffer takes everything
	_ = w.Close()
	return packed.Bytes()
}

func unpack(packed []byte, want Hash) ([]byte, error) {
	r, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil, ErrWrongHash
	}
	piece, err := io.ReadAll(io.LimitReader(r, PieceSize+1))
	if err != nil || sha256.Sum256(piece) != want {
		return nil, ErrWrongHash
	}
	return piece, nil
}

// Put stores a compressed piece or manifest, if it matches its hash.
func (s Shelf) Put(release, piece Hash, packed []byte) error {
	if _, err := unpack(packed, piece); err != nil {
		return err
	}
	if err := s.makeFolder(filepath.Join(s.dir, release.String())); err != nil {
		return err
	}
	return safefile.Write(s.piecePath(release, piece), packed, 0o600)
}

// Packed returns a piece as Put takes it.
func (s Shelf) Packed(release, piece Hash) ([]byte, error) {
	packed, _, err := s.read(release, piece)
	return packed, err
}

// read deletes a piece that has rotted, so that it is fetched again.
func (s Shelf) read(release, piece Hash) (packed, plain []byte, err error) {
	packed, err = os.ReadFile(s.piecePath(release, piece))
	if err != nil {
		return nil, nil, err
	}
	plain, err = unpack(packed, piece)
	if err != nil {
		return nil, nil, errors.Join(err, safefile.Remove(s.piecePath(release, piece)))
	}
	return packed, plain, nil
}

// Lacks lists those of some pieces that are not here.
func (s Shelf) Lacks(release Hash, pieces []Hash) []Hash {
	return slices.DeleteFunc(slices.Clone(pieces), func(piece Hash) bool {
		_, err := os.Stat(s.piecePath(release, piece))
		return err == nil
	})
}

// Import copies a bundle here, which must be the given release.
func (s Shelf) Import(b Bundle, id ID) error {
	put := func(data []byte) error {
		for piece := range slices.Chunk(data, PieceSize) {
			if err := s.Put(id.Hash, sha256.Sum256(piece), pack(piece)); err != nil {
				return err
			}
		}
		return nil
	}
	m, err := b.read(put)
	if err != nil {
		return err
	}
	if m.ID() != id {
		return fmt.Errorf("%s has just changed", b)
	}
	return put(m.encode())
}

// Manifest reads a release's. It refuses one of another version, or a vote could pass an old release off as a new one.
func (s Shelf) Manifest(id ID) (Manifest, error) {
	_, text, err := s.read(id.Hash, id.Hash)
	if err != nil {
		return Manifest{}, err
	}
	m, err := parseManifest(text)
	if err == nil && m.Version != id.Version {
		err = fmt.Errorf("the hash that the members voted for is that of %s", m.Version)
	}
	return m, err
}

// Assemble puts this system's program together, and returns its path.
func (s Shelf) Assemble(id ID) (string, error) {
	if path, err := s.Program(id); err == nil {
		return path, nil
	}
	m, err := s.Manifest(id)
	if err != nil {
		return "", err
	}
	if len(m.Programs[System]) == 0 {
		return "", errors.New("it has no program for " + System)
	}
	var program []byte
	for _, hash := range m.Programs[System] {
		_, piece, err := s.read(id.Hash, hash)
		if err != nil {
			return "", err
		}
		program = append(program, piece...)
	}
	return s.programPath(id.Hash), safefile.Write(s.programPath(id.Hash), program, 0o700)
}

// Program returns the path of a program that has been put together, once it has checked all of it.
func (s Shelf) Program(id ID) (string, error) {
	m, err := s.Manifest(id)
	if err != nil {
		return "", err
	}
	program, err := os.Open(s.programPath(id.Hash))
	if err != nil {
		return "", err
	}
	defer program.Close()
	pieces, err := hashPieces(program)
	if err != nil {
		return "", err
	}
	if len(pieces) == 0 || !slices.Equal(pieces, m.Programs[System]) {
		return "", ErrWrongHash
	}
	// A copy may have lost the right to run, or be on a disk that runs nothing.
	if _, err := exec.LookPath(s.programPath(id.Hash)); err != nil {
		return "", err
	}
	return s.programPath(id.Hash), nil
}

// Prune deletes the releases from before a version. What cannot be deleted now is left for the next time.
func (s Shelf) Prune(before Version) {
	folders, _ := os.ReadDir(s.dir) // most nodes have no shelf
	for _, folder := range folders {
		var release Hash
		if release.UnmarshalText([]byte(folder.Name())) != nil {
			continue
		}
		_, text, _ := s.read(release, release)
		m, err := parseManifest(text)
		// The program goes first. Windows keeps one that is running, and the manifest must then stay too.
		if err == nil && before.After(m.Version) && safefile.Remove(s.programPath(release)) == nil {
			_ = safefile.Remove(filepath.Join(s.dir, folder.Name()))
		}
	}
}
