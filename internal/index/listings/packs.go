package listings

import (
	"encoding/hex"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/snapshot"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// retiredLife lets a listing finish with a snapshot that has just been replaced.
	retiredLife = 30 * time.Second
	// unclaimedLife lets a gateway on a slow line send the rest of a large bucket's first snapshot.
	unclaimedLife = 2 * time.Hour
)

var errNoRoom = errors.New("the bucket's listing is too large for its records")

// packs keeps each pack in a file, in a directory for its bucket, so that bulk bytes stay out of the store's commits.
type packs struct {
	dir string

	mu     sync.Mutex
	doomed map[string]time.Time // by path: when a file that no snapshot names is deleted
}

func newPacks(dir string) *packs { return &packs{dir: dir, doomed: map[string]time.Time{}} }

func (p *packs) dirOf(bucket record.Bucket) string {
	return filepath.Join(p.dir, bucket.Owner.String(), hex.EncodeToString(bucket.Salt[:]))
}

func (p *packs) path(bucket record.Bucket, pack snapshot.Hash) string {
	return filepath.Join(p.dirOf(bucket), hex.EncodeToString(pack[:]))
}

// prepare makes the bucket's directory, by which sweeps find its snapshot.
func (p *packs) prepare(bucket record.Bucket) error { return os.MkdirAll(p.dirOf(bucket), 0o700) }

func (p *packs) buckets() (buckets []record.Bucket) {
	dirs, _ := fs.Glob(os.DirFS(p.dir), "*/*") // the pattern is well formed
	for _, dir := range dirs {
		owner, err := identity.ParseKey(path.Dir(dir))
		if salt, _ := hex.DecodeString(path.Base(dir)); err == nil && len(salt) == len(record.Bucket{}.Salt) {
			buckets = append(buckets, record.Bucket{Owner: owner, Salt: [16]byte(salt)})
		}
	}
	return buckets
}

// write stores packs, if those of the bucket's owner then take no more than room bytes.
func (p *packs) write(bucket record.Bucket, room int64, packs ...[]byte) error {
	if len(packs) == 0 {
		return nil
	}
	for _, pack := range packs {
		if room -= int64(len(pack)); len(pack) > snapshot.MaxPack {
			return errInvalid
		}
	}
	if p.size(bucket) > room {
		if p.expire(time.Now().Add(retiredLife)); p.size(bucket) > room {
			return errNoRoom
		}
	}
	if err := p.prepare(bucket); err != nil {
		return err
	}
	for _, pack := range packs {
		file := p.path(bucket, snapshot.HashOf(pack))
		p.mu.Lock()
		delete(p.doomed, file)
		p.mu.Unlock()
		if err := safefile.Write(file, pack, 0o600); err != nil {
			return err
		}
	}
	return nil
}

// size is that of the packs of all the buckets of this one's owner. A small file counts as the disk block that it takes.
func (p *packs) size(bucket record.Bucket) (bytes int64) {
	_ = filepath.WalkDir(filepath.Dir(p.dirOf(bucket)), func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				bytes += max(info.Size(), 4<<10)
			}
		}
		return nil // files come and go meanwhile
	})
	return bytes
}

func (p *packs) read(bucket record.Bucket, spans []snapshot.Span) (data []byte, err error) {
	files := map[snapshot.Hash]*os.File{}
	for _, span := range spans {
		f := files[span.Pack]
		if f == nil {
			if f, err = os.Open(p.path(bucket, span.Pack)); err != nil {
				return nil, err
			}
			defer f.Close()
			files[span.Pack] = f
		}
		start := len(data)
		data = append(data, make([]byte, span.Length)...)
		if _, err := f.ReadAt(data[start:], int64(span.Offset)); err != nil {
			return nil, err
		}
	}
	return data, nil
}

// whole returns a pack, or nil. It deletes one that has rotted, which is then copied again.
func (p *packs) whole(bucket record.Bucket, pack snapshot.Hash) []byte {
	data, err := os.ReadFile(p.path(bucket, pack))
	if err == nil && snapshot.HashOf(data) == pack {
		return data
	}
	_ = os.Remove(p.path(bucket, pack)) // it may be absent
	return nil
}

func (p *packs) lacking(bucket record.Bucket, packs []snapshot.Hash) []snapshot.Hash {
	return slices.DeleteFunc(slices.Clone(packs), func(pack snapshot.Hash) bool {
		_, err := os.Stat(p.path(bucket, pack))
		return err == nil
	})
}

// retire notes that a snapshot with the packs in kept has replaced one with those in old.
func (p *packs) retire(bucket record.Bucket, old, kept []snapshot.Hash) {
	p.mu.Lock()
	for _, pack := range old {
		p.doomed[p.path(bucket, pack)] = time.Now().Add(retiredLife)
	}
	for _, pack := range kept {
		delete(p.doomed, p.path(bucket, pack))
	}
	p.mu.Unlock()
	p.expire(time.Now())
}

// sweep dooms the bucket's files that are not among kept, such as those of a gateway that vanished.
func (p *packs) sweep(bucket record.Bucket, kept []snapshot.Hash) {
	entries, _ := os.ReadDir(p.dirOf(bucket))
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, entry := range entries {
		if file := filepath.Join(p.dirOf(bucket), entry.Name()); p.doomed[file].IsZero() {
			p.doomed[file] = time.Now().Add(unclaimedLife)
		}
	}
	for _, pack := range kept {
		delete(p.doomed, p.path(bucket, pack))
	}
}

// expire deletes the files that are doomed by the given time. A sweep finds again any that it cannot.
func (p *packs) expire(by time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.doomed, func(file string, at time.Time) bool {
		if !at.After(by) {
			_ = os.Remove(file)
		}
		return !at.After(by)
	})
}
