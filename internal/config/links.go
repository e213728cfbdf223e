package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// RefusedLinks are the presigned links that release 0.4 refused for lasting too long. Each is an empty file,
// named by the link's expiry and a hash of it.
type RefusedLinks struct{ dir string }

// RefusedLinksIn gives those of the node in dir.
func RefusedLinksIn(dir string) *RefusedLinks {
	return &RefusedLinks{filepath.Join(dir, "refused-links")}
}

// Has reports whether a link is one of them.
func (l RefusedLinks) Has(expires int64, hash []byte) (bool, error) {
	_, err := os.Stat(filepath.Join(l.dir, fmt.Sprintf("%d-%x", expires, hash)))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}
