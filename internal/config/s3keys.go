package config

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
)

// S3KeysFile holds the credentials that a gateway accepts.
const S3KeysFile = "s3-keys.json"

type s3KeyList struct {
	Format int     `json:"format"`
	Keys   []S3Key `json:"keys"`
}

// NewS3Key makes random credentials that open every bucket.
func NewS3Key(label string) S3Key {
	return S3Key{ID: "KR" + rand.Text()[:18], Secret: rand.Text() + rand.Text()[:14], Label: label}
}

// S3Keys reads the credentials that this device's gateway accepts. With no file there are none.
func S3Keys(dir string) ([]S3Key, error) {
	path := filepath.Join(dir, S3KeysFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var list s3KeyList
	if err = DecodeJSON(data, &list); err == nil {
		err = list.validate()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return list.Keys, nil
}

// SaveS3Keys replaces the credentials.
func SaveS3Keys(dir string, keys []S3Key) error {
	list := s3KeyList{format, keys}
	if err := list.validate(); err != nil {
		return err
	}
	return writeJSON(dir, S3KeysFile, list)
}

func (l s3KeyList) validate() error {
	if l.Format != format {
		return fmt.Errorf(`"format" is %d, but this Keyroute reads format %d`, l.Format, format)
	}
	seen := map[string]bool{}
	for i, k := range l.Keys {
		if k.ID == "" || k.Secret == "" || seen[k.ID] {
			return fmt.Errorf(`S3 key %d needs a "secret", and an "id" that no other key has`, i+1)
		}
		seen[k.ID] = true
	}
	return nil
}

// ErrNoKey means that a gateway accepts no key with that ID.
var ErrNoKey = errors.New("no such S3 key")

// S3KeyLookup finds credentials by ID. A key that is added or removed counts from the next request,
// at the cost of one stat each. While the file is malformed every key is refused, since the edit that
// broke it may have been meant to remove one. Any error but ErrNoKey means that the file could not be read,
// and the next lookup tries again. Report, if set, is told why, once for each spell.
func S3KeyLookup(dir string, report func(error)) func(id string) (S3Key, error) {
	var (
		path    = filepath.Join(dir, S3KeysFile)
		mu      sync.Mutex
		read    fs.FileInfo
		keys    []S3Key
		failing bool
	)
	return func(id string) (S3Key, error) {
		info, err := os.Stat(path)
		if errors.Is(err, fs.ErrNotExist) {
			return S3Key{}, ErrNoKey
		}
		mu.Lock()
		defer mu.Unlock()
		if err == nil && (read == nil || !os.SameFile(read, info) || !read.ModTime().Equal(info.ModTime()) || read.Size() != info.Size()) {
			read = info
			keys, err = S3Keys(dir)
		}
		_, unread := errors.AsType[*fs.PathError](err)
		if err != nil && !(unread && failing) && report != nil {
			report(err)
		}
		if failing = unread; unread {
			read = nil
			return S3Key{}, err
		}
		i := slices.IndexFunc(keys, func(k S3Key) bool { return k.ID == id })
		if i < 0 {
			return S3Key{}, ErrNoKey
		}
		return keys[i], nil
	}
}
