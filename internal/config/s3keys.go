package config

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"

	"keyroute.example/keyroute/internal/nodestate"
	"keyroute.example/keyroute/internal/safefile"
)

// S3KeysFile holds the credentials that a gateway accepts.
const S3KeysFile = "s3-keys.json"

type s3KeyList struct {
	Format int `json:"format"`
	// Edition changes whenever a command saves the file, and stays when a person edits it. So a file with another
	// edition than the node's kept copy has come from a backup.
	Edition string  `json:"edition,omitempty"`
	Keys    []S3Key `json:"keys"`
}

// NewS3Key makes random credentials that open every bucket.
func NewS3Key(label string) S3Key {
	return S3Key{ID: "KR" + rand.Text()[:18], Secret: rand.Text() + rand.Text()[:14], Label: label}
}

// S3Keys reads the credentials that this device's gateway accepts. With no file there are none.
func S3Keys(dir string) ([]S3Key, error) {
	files, err := readS3KeyFiles(dir)
	return files.valid(), err
}

// s3KeyFiles are the list that people may edit, and the node's own copy. One that is missing is empty.
type s3KeyFiles struct {
	shown, kept s3KeyList
	// text is what shown was read from. An edit keeps the edition, so only texts tell a backup that was made before it.
	text      []byte
	isMissing bool
	texts     texts
	past      pastKeys
}

// valid lists the keys that count. A removal always does, even in an old copy of the file, and is never taken back.
func (f s3KeyFiles) valid() []S3Key {
	keys, had, has := f.shown.Keys, f.past.Ever, f.kept.Keys
	if f.restored() {
		keys, had, has = f.kept.Keys, f.past.Editions[f.shown.Edition], f.shown.Keys
	}
	keys = slices.DeleteFunc(slices.Clone(keys), func(key S3Key) bool {
		return slices.Contains(had, fingerprint(key)) && !slices.ContainsFunc(has, key.isSame)
	})
	for i, key := range keys {
		if present, isHeld := f.holdsBack(key); isHeld {
			keys[i] = present
		}
	}
	return keys
}

// holdsBack reports whether an earlier text would give a key wider terms than it has. It returns the key as it is.
func (f s3KeyFiles) holdsBack(key S3Key) (present S3Key, isHeld bool) {
	i := slices.IndexFunc(f.kept.Keys, key.isSame)
	if i < 0 {
		return present, false
	}
	return f.kept.Keys[i], key.opensMoreThan(f.kept.Keys[i]) && f.texts.hasSeen(f.text)
}

// restored reports whether the file is of another edition than the node's own copy.
func (f s3KeyFiles) restored() bool { return f.kept.Edition != "" && f.shown.Edition != f.kept.Edition }

func readS3KeyFiles(dir string) (files s3KeyFiles, err error) {
	files.text, err = os.ReadFile(filepath.Join(dir, S3KeysFile))
	files.isMissing = errors.Is(err, fs.ErrNotExist)
	if files.shown, err = decodeS3KeyList(filepath.Join(dir, S3KeysFile), files.text, err); err != nil {
		return s3KeyFiles{}, err
	}
	// This comes second, as it is written first: a copy that is older than the list would pass for the truth.
	if own := nodestate.In(dir); own.Begun() {
		if files.texts, err = readTexts(dir, S3KeysFile); err != nil {
			return s3KeyFiles{}, err
		}
		if files.past, err = readPastKeys(own); err != nil {
			return s3KeyFiles{}, err
		}
		data, err := own.Read(S3KeysFile)
		if files.kept, err = decodeS3KeyList(own.Path(S3KeysFile), data, err); err != nil {
			return s3KeyFiles{}, err
		}
	}
	return files, nil
}

// isBlank is true of a file that an editor has emptied, or a restore has made room for, and is about to write.
func isBlank(text []byte) bool { return len(bytes.Trim(text, "\x00")) == 0 }

func decodeS3KeyList(path string, data []byte, reading error) (list s3KeyList, err error) {
	if reading != nil && !errors.Is(reading, fs.ErrNotExist) {
		return list, reading
	}
	if isBlank(data) {
		return list, nil
	}
	if err = DecodeJSON(data, &list); err == nil {
		err = list.validate()
	}
	if err != nil {
		return s3KeyList{}, fmt.Errorf("%s: %w", path, err)
	}
	return list, nil
}

// SaveS3Keys replaces the credentials.
func SaveS3Keys(dir string, keys []S3Key) error {
	list := s3KeyList{Format: format, Keys: keys}
	if err := list.validate(); err != nil {
		return err
	}
	if own := nodestate.In(dir); own.Begun() {
		list.Edition = rand.Text()[:16]
		if err := keepList(own, list); err != nil {
			return err
		}
	}
	return writeJSON(dir, S3KeysFile, list)
}

// KeepS3Keys makes the list that people see agree with the node's own copy: it takes an edit over, and undoes a
// restore. It never replaces a file that is in the middle of being saved.
func KeepS3Keys(dir string) error {
	files, err := readS3KeyFiles(dir)
	own := nodestate.In(dir)
	if err != nil || !own.Begun() { // the gateway reports a list that it cannot read
		return nil
	}
	if reflect.DeepEqual(files.shown, files.kept) { // as on a laptop, which has neither
		return nil
	}
	return Edit(dir, func() error {
		files, err := readS3KeyFiles(dir)
		switch {
		case err != nil:
			return err
		case files.restored() && files.isMissing:
			err := safefile.Create(filepath.Join(dir, S3KeysFile), encodeJSON(files.kept), 0o600)
			if errors.Is(err, fs.ErrExist) {
				return nil
			}
			return err
		case isBlank(files.text):
			return nil
		case files.restored() && len(files.valid()) == len(files.kept.Keys):
			return writeJSON(dir, S3KeysFile, files.kept)
		case files.restored(), files.kept.Edition == "":
			return SaveS3Keys(dir, files.valid())
		}
		return files.takeEdit(dir)
	})
}

// takeEdit notes the texts first, so that no crash leaves narrow terms which an earlier text could widen.
func (f s3KeyFiles) takeEdit(dir string) error {
	edited := f.shown
	edited.Keys = f.valid()
	isHeld := func(key S3Key) bool {
		_, isHeld := f.holdsBack(key)
		return isHeld
	}
	if slices.ContainsFunc(f.shown.Keys, isHeld) {
		if err := setAside(dir, S3KeysFile, f.text); err != nil {
			return err
		}
	}
	if before := encodeJSON(f.kept); !bytes.Equal(before, f.text) {
		f.texts.see(before) // as a command or the node has saved it
	}
	unnoted := f.texts.write(dir, S3KeysFile) // which must not hold up a removal
	if err := keepList(nodestate.In(dir), edited); err != nil {
		return err
	}
	if !slices.Equal(edited.Keys, f.shown.Keys) {
		if err := writeJSON(dir, S3KeysFile, edited); err != nil {
			return err
		}
	}
	f.texts.see(f.text)
	return errors.Join(unnoted, f.texts.write(dir, S3KeysFile))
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

// ErrUnvouched means that no key counts yet in this run.
var ErrUnvouched = errors.New("since this node's start, the laptops have not told it whether any of its keys was removed. " +
	"If they are lost, or this lasts while they are on, check `keyroute key list` and run `keyroute accept keys`")

// S3KeyLookup finds credentials by ID. A key that is added or removed counts from the next request,
// at the cost of one stat each. While the file is malformed every key is refused, since the edit that
// broke it may have been meant to remove one. Any error but ErrNoKey means that the file could not be read, or
// may be an old copy, and the next lookup tries again. Report, if set, is told why, once for each spell.
func S3KeyLookup(dir string, report func(error)) func(id string) (S3Key, error) {
	var (
		path      = filepath.Join(dir, S3KeysFile)
		mu        sync.Mutex
		read      fs.FileInfo
		keys      []S3Key
		failing   bool
		mayBeCopy = true // only a start makes it one, so this never comes back
	)
	return func(id string) (S3Key, error) {
		info, err := os.Stat(path)
		if errors.Is(err, fs.ErrNotExist) {
			info, err = nil, nil // the node's own copy may be there
		}
		mu.Lock()
		defer mu.Unlock()
		if err == nil && mayBeCopy {
			err = nodestate.CheckOriginal(dir)
			mayBeCopy = err != nil
		}
		if err == nil && (info == nil || read == nil || !os.SameFile(read, info) ||
			!read.ModTime().Equal(info.ModTime()) || read.Size() != info.Size()) {
			read = info
			keys, err = S3Keys(dir)
		}
		_, unread := errors.AsType[*fs.PathError](err)
		unread = unread || errors.Is(err, nodestate.ErrCopy)
		if err != nil && !(unread && failing) && report != nil {
			report(err)
		}
		failing = unread
		if unread {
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
