package config

// People edit config.json and s3-keys.json, and a restored backup replaces them. Dates cannot tell the two apart, as
// many restores give files today's. But a restore brings back, byte for byte, a text that a node has had before. So the
// node notes each text that it sees. One that returns, and would open more than is open now, waits for its owner's word.
// Releases up to 0.6 noted no texts. So on a node that they have run, every text that opens more waits.

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"keyroute.example/keyroute/internal/nodestate"
	"keyroute.example/keyroute/internal/safefile"
)

const (
	// restoredSuffix ends the name of a file that has been set aside, and waits for its owner's word.
	restoredSuffix = ".restored"
	// textsSuffix ends the name of the kept note on a file's texts.
	textsSuffix = "-accepted"
	// SetUpFile is left by a node's set-up. A member's device deletes it once it has heard from the laptops.
	// Until then it lists the successors that the device has left for.
	SetUpFile = "just-set-up"
	// maxEdits and maxSums bound that note.
	maxEdits, maxSums = 8, 10_000
)

// texts is what a node knows of one of those files.
type texts struct {
	// Text was the file at the last start or command.
	Text []byte `json:"text"`
	// Edits have followed it. One may yet prove to be another device's, whose notes a restore writes after the file.
	Edits [][]byte `json:"edits,omitempty"`
	// Sums are of all that it has seen.
	Sums []string `json:"sums,omitempty"`
	// Whole says that the Sums go back to the node's set-up. Otherwise any text may be one that it had before its upgrade.
	Whole bool `json:"whole,omitempty"`
	// Started says that a release which notes sums has started the node, or set it up.
	Started bool `json:"started,omitempty"`

	foreign []string // the sums of the texts of other nodes, whose folders a restore has brought here
}

func sumOf(text []byte) string { return fmt.Sprintf("%.12x", sha256.Sum256(text)) }

// decodeTexts gives nothing for a note that is damaged. The file itself then counts.
func decodeTexts(note []byte) (t texts) {
	if json.Unmarshal(note, &t) != nil {
		return texts{}
	}
	t.see(t.Text) // release 0.6 noted no sums
	return t
}

func readTexts(dir, name string) (texts, error) {
	own := nodestate.In(dir)
	note, err := own.Read(name + textsSuffix)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return texts{}, err
	}
	t := decodeTexts(note)
	earlier, others := own.Strays(name + textsSuffix)
	for _, note := range earlier {
		t.add(decodeTexts(note).Sums...)
	}
	for _, note := range others {
		t.foreign = append(t.foreign, decodeTexts(note).Sums...)
	}
	return t, nil
}

func (t *texts) see(text []byte) {
	if len(text) > 0 {
		t.add(sumOf(text))
	}
}

func (t *texts) add(sums ...string) {
	for _, sum := range sums {
		if !slices.Contains(t.Sums, sum) {
			t.Sums = append(t.Sums, sum)
		}
	}
	t.Sums = t.Sums[max(0, len(t.Sums)-maxSums):]
}

func (t texts) hasSeen(text []byte) bool { return slices.Contains(t.Sums, sumOf(text)) }

func (t texts) isForeign(text []byte) bool {
	return !bytes.Equal(text, t.Text) && slices.Contains(t.foreign, sumOf(text))
}

// present is the last text that has counted, and is nil if none has.
func (t texts) present() []byte {
	for _, edit := range slices.Backward(t.Edits) {
		if !t.isForeign(edit) {
			return edit
		}
	}
	return t.Text
}

// write does nothing while the node has no folder of its own.
func (t texts) write(dir, name string) error {
	if own := nodestate.In(dir); own.Begun() {
		return own.Write(name+textsSuffix, encodeJSON(t))
	}
	return nil
}

// settle makes a text the one that counts, whatever has been seen before.
func (t texts) settle(dir, name string, text []byte) error {
	if bytes.Equal(t.Text, text) && len(t.Edits) == 0 {
		return nil
	}
	t.Text, t.Edits = text, nil
	t.see(text)
	return t.write(dir, name)
}

// holdsBack reports whether a text of config.json must wait for its owner's word.
func (t texts) holdsBack(shown []byte) bool {
	present := t.present()
	switch {
	case present == nil, bytes.Equal(shown, present):
		return false
	case t.isForeign(shown):
		return true
	}
	return (t.hasSeen(shown) || !t.Whole) && len(widenedBy(present, shown)) > 0
}

func readSettings(dir string) (shown []byte, t texts, err error) {
	if shown, err = os.ReadFile(filepath.Join(dir, File)); err == nil {
		t, err = readTexts(dir, File)
	}
	return shown, t, err
}

// settingsText is config.json, or its last text if that file is held back.
func settingsText(dir string) ([]byte, error) {
	shown, t, err := readSettings(dir)
	if err == nil && t.holdsBack(shown) {
		return t.present(), nil
	}
	return shown, err
}

// AcceptSettings notes the settings with which a node starts. The caller holds one of the directory's locks.
func AcceptSettings(dir string) error {
	shown, t, err := readSettings(dir)
	if err != nil {
		return err
	}
	if !t.Started {
		if err := t.begin(dir); err != nil {
			return err
		}
	}
	if t.holdsBack(shown) {
		return nil
	}
	return t.settle(dir, File, shown)
}

// begin is for the first such start. An upgraded node's keys get a new edition, which no earlier text of theirs has.
func (t *texts) begin(dir string) error {
	t.Started = true
	t.Whole = t.Text == nil && exists(dir, SetUpFile)
	if keys, err := S3Keys(dir); !t.Whole && err == nil && len(keys) > 0 {
		if err := SaveS3Keys(dir, keys); err != nil {
			return err
		}
	}
	return t.write(dir, File)
}

// saveSettings notes the text first, so that it never looks like one that has returned.
func saveSettings(dir string, text []byte) error {
	if t, err := readTexts(dir, File); err == nil {
		if before, err := os.ReadFile(filepath.Join(dir, File)); err == nil {
			t.see(before)
		}
		if err := t.settle(dir, File, text); err != nil && t.holdsBack(text) {
			return err // any other counts all the same, as an edit does
		}
	}
	return writeText(dir, File, text)
}

// KeepSettings notes an edit of config.json. It sets a text that is held back aside, so that the next edit starts from
// the settings that count.
func KeepSettings(dir string) error {
	isNews := func(shown []byte, t texts) bool {
		_, invalid := Parse(Default(), shown) // as while it is being saved
		return t.present() != nil && !bytes.Equal(shown, t.present()) && (invalid == nil || t.holdsBack(shown))
	}
	if shown, t, err := readSettings(dir); err != nil || !isNews(shown, t) {
		return err
	}
	return Edit(dir, func() error {
		shown, t, err := readSettings(dir)
		if err != nil || !isNews(shown, t) {
			return err
		}
		if t.holdsBack(shown) {
			if err := setAside(dir, File, shown); err != nil {
				return err
			}
			return writeText(dir, File, t.present())
		}
		t.Edits = append(t.Edits[max(0, len(t.Edits)+1-maxEdits):], shown)
		t.see(shown)
		return t.write(dir, File)
	})
}

func setAside(dir, name string, text []byte) error {
	return safefile.Write(filepath.Join(dir, name+restoredSuffix), text, 0o600)
}

// Waiting is a file that has been set aside.
type Waiting struct {
	Name   string   // File or S3KeysFile
	Widens []string // the settings, or the keys, that would open more than now
	path   string
}

// Advice says what its owner can do.
func (w Waiting) Advice() string {
	what := "An earlier " + w.Name + ", or another device's, was put in place"
	if len(w.Widens) > 0 {
		what = fmt.Sprintf("An earlier %s was put back, which would widen %q", w.Name, w.Widens)
	}
	return fmt.Sprintf("%s. A restore does that, so the node has kept its own. If you meant it, run `keyroute accept %s`. "+
		"Otherwise delete %s.", what, w.Name, w.path)
}

// WaitingFiles lists those that wait for their owner's word.
func WaitingFiles(dir string) (all []Waiting) {
	if aside, err := os.ReadFile(filepath.Join(dir, File+restoredSuffix)); err == nil {
		present, _ := settingsText(dir) // Load says what is wrong with it
		all = append(all, Waiting{File, widenedBy(present, aside), filepath.Join(dir, File+restoredSuffix)})
	}
	if _, widened, err := keysIfAccepted(dir); err == nil {
		all = append(all, Waiting{S3KeysFile, widened, filepath.Join(dir, S3KeysFile+restoredSuffix)})
	}
	return all
}

// Accept is the owner's word that a file which has been set aside is to count. It brings no removed S3 key back.
func Accept(dir, name string) error {
	aside := filepath.Join(dir, name+restoredSuffix)
	if !exists(dir, name+restoredSuffix) {
		return fmt.Errorf("no %s waits in %s", name, dir)
	}
	return Edit(dir, func() error {
		accept := acceptSettings
		if name == S3KeysFile {
			accept = acceptKeys
		}
		if err := accept(dir); err != nil {
			return err
		}
		return os.Remove(aside)
	})
}

func acceptSettings(dir string) error {
	path := filepath.Join(dir, File+restoredSuffix)
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if _, err := Parse(Default(), text); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return saveSettings(dir, text)
}

func acceptKeys(dir string) error {
	keys, _, err := keysIfAccepted(dir)
	if err != nil {
		return err
	}
	return SaveS3Keys(dir, keys)
}

// keysIfAccepted gives the present keys the terms that they have in the file that has been set aside.
func keysIfAccepted(dir string) (keys []S3Key, widened []string, _ error) {
	path := filepath.Join(dir, S3KeysFile+restoredSuffix)
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, nil, err
	}
	aside, err := decodeS3KeyList(path, text, nil)
	if err != nil {
		return nil, nil, err
	}
	keys, err = S3Keys(dir)
	for i, key := range keys {
		if j := slices.IndexFunc(aside.Keys, key.isSame); j >= 0 && aside.Keys[j].opensMoreThan(key) {
			keys[i].Bucket, keys[i].ReadOnly = aside.Keys[j].Bucket, aside.Keys[j].ReadOnly
			widened = append(widened, key.ID)
		}
	}
	return keys, widened, err
}
