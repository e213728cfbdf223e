package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/safefile"
)

// maxRefusedLinks bounds what the holder of an S3 key can leave on the disk.
const maxRefusedLinks = 10_000

// RefusedLinks are the presigned links that a gateway has refused for lasting too long. Each is an empty file,
// named by the link's expiry and a hash of it.
type RefusedLinks struct{ dir string }

// RefusedLinksIn gives those of the node in dir.
func RefusedLinksIn(dir string) *RefusedLinks {
	return &RefusedLinks{filepath.Join(dir, "refused-links")}
}

func (l RefusedLinks) path(expires int64, hash []byte) string {
	return filepath.Join(l.dir, fmt.Sprintf("%d-%x", expires, hash))
}

// Has reports whether a link was added.
func (l RefusedLinks) Has(expires int64, hash []byte) (bool, error) {
	_, err := os.Stat(l.path(expires, hash))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// Add records a link durably, and forgets those that expired a year before now. The clock may be wrong by less.
func (l RefusedLinks) Add(expires int64, hash []byte, now time.Time) error {
	if err := os.MkdirAll(l.dir, 0o700); err != nil {
		return err
	}
	links, err := os.ReadDir(l.dir)
	if err != nil {
		return err
	}
	kept := len(links)
	for _, link := range links {
		digits, _, _ := strings.Cut(link.Name(), "-")
		if ended, err := strconv.ParseInt(digits, 10, 64); err == nil && ended < now.AddDate(-1, 0, 0).Unix() && os.Remove(filepath.Join(l.dir, link.Name())) == nil {
			kept--
		}
	}
	if kept >= maxRefusedLinks {
		return errors.New("too many links have been refused")
	}
	return errors.Join(safefile.Write(l.path(expires, hash), nil, 0o600), safefile.SyncDir(filepath.Dir(l.dir)))
}
