package config

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/nodestate"
	"keyroute.example/keyroute/internal/safefile"
)

// backUp returns a function that puts a file back as it is now, with the date of that moment.
func backUp(t *testing.T, path string) (restore func()) {
	text, err := os.ReadFile(path)
	must(t, err)
	return func() { must(t, os.WriteFile(path, text, 0o600)) }
}

func editByHand(t *testing.T, path, from, to string) {
	text, err := os.ReadFile(path)
	must(t, errors.Join(err, os.WriteFile(path, bytes.Replace(text, []byte(from), []byte(to), 1), 0o600)))
}

// started has a node that has run with some settings.
func started(t *testing.T, edit func(*Config)) (dir, path string) {
	dir, settings := t.TempDir(), Default()
	edit(&settings)
	must(t, errors.Join(Save(dir, settings), nodestate.Begin(dir), AcceptSettings(dir)))
	return dir, filepath.Join(dir, File)
}

func loaded(t *testing.T, dir string) Config {
	t.Helper()
	c, err := Load(dir)
	must(t, err)
	return c
}

func TestEarlierSettingsThatOpenMoreWaitForTheirOwnersWord(t *testing.T) {
	for field, c := range map[string]struct{ wide, narrow func(*Config) }{
		"s3":                 {func(c *Config) { c.S3, c.S3TLS = ":7476", true }, func(c *Config) { c.S3 = "127.0.0.1:7476" }},
		"listen":             {func(*Config) {}, func(c *Config) { c.Listen = "192.0.2.7:7475" }},
		"spare":              {func(*Config) {}, func(c *Config) { c.Spare = new(0.0) }},
		"s3_tls":             {func(*Config) {}, func(c *Config) { c.S3TLS = true }},
		"s3_trusts_accounts": {func(c *Config) { c.S3TrustsAccounts = true }, func(c *Config) { c.S3TrustsAccounts = false }},
		"metered":            {func(*Config) {}, func(c *Config) { c.Metered = true }},
		"monthly_cap_gb":     {func(*Config) {}, func(c *Config) { c.MonthlyCapGB = 200 }},
		"uplink_mbit":        {func(*Config) {}, func(c *Config) { c.UplinkMbit = 2 }},
		"port_mapping":       {func(*Config) {}, func(c *Config) { c.PortMapping = false }},
		"lend_gb":            {func(c *Config) { c.LendGB = 50 }, func(c *Config) { c.LendGB = 0 }},
		"sleep":              {func(c *Config) { c.Sleep = SleepNever }, func(c *Config) { c.Sleep = "" }},
		"notice_command":     {func(c *Config) { c.NoticeCommand = []string{"mail"} }, func(c *Config) { c.NoticeCommand = nil }},
	} {
		for how, change := range map[string]func(dir string, c Config) error{
			"by command": Save,
			"by hand":    func(dir string, c Config) error { return errors.Join(writeJSON(dir, File, c), KeepSettings(dir)) },
		} {
			t.Run(field+" "+how, func(t *testing.T) {
				dir, path := started(t, c.wide)
				wide, narrow, restore := loaded(t, dir), loaded(t, dir), backUp(t, path)
				c.narrow(&narrow)
				must(t, change(dir, narrow))
				restore()
				for range 2 {
					if got := loaded(t, dir); !reflect.DeepEqual(got, narrow) {
						t.Fatalf("after the restore: %+v", got)
					}
					must(t, errors.Join(AcceptSettings(dir), KeepSettings(dir)))
				}
				if waiting := WaitingFiles(dir); len(waiting) != 1 || !slices.Equal(waiting[0].Widens, []string{field}) {
					t.Errorf("these wait: %+v", waiting)
				}
				must(t, errors.Join(Accept(dir, File), KeepSettings(dir)))
				if got := loaded(t, dir); !reflect.DeepEqual(got, wide) || len(WaitingFiles(dir)) > 0 {
					t.Errorf("after its owner's word: %+v", got)
				}
			})
		}
	}
}

func TestAnEditOfTheSettingsCountsWhateverItsDate(t *testing.T) {
	dir, path := started(t, func(c *Config) { c.Name, c.S3TLS = "first", true })
	for _, edit := range [][2]string{{"first", "second"}, {"second", "first"}, {`"s3_tls": true`, `"s3_tls": false`}} {
		editByHand(t, path, edit[0], edit[1])
		must(t, errors.Join(os.Chtimes(path, time.Time{}, time.Unix(1e9, 0)), KeepSettings(dir), AcceptSettings(dir)))
		if !bytes.Contains(encodeJSON(loaded(t, dir)), []byte(edit[1])) || len(WaitingFiles(dir)) > 0 {
			t.Errorf("%q does not count", edit)
		}
	}
}

// A restore writes config.json before it comes to kept/, and the node may look in between.
func TestAnotherDevicesSettingsDoNotCount(t *testing.T) {
	dir, path := started(t, func(c *Config) { c.Name = "new" })
	other, othersPath := started(t, func(c *Config) { c.Name = "old" })
	editByHand(t, path, "new", "mine")
	must(t, KeepSettings(dir))
	must(t, errors.Join(os.Rename(othersPath, path), KeepSettings(dir)))
	must(t, os.CopyFS(filepath.Join(dir, nodestate.Name), os.DirFS(filepath.Join(other, nodestate.Name))))
	if safefile.Birth(dir) == "" {
		t.Skip("this file system does not tell a folder from its copy")
	}
	for range 2 {
		if name := loaded(t, dir).Name; name != "mine" {
			t.Fatalf("the name is %q", name)
		}
		must(t, KeepSettings(dir))
	}
}

func TestSettingsFromABackupOfRelease06AreKnownByTheNoteThatComesWithThem(t *testing.T) {
	dir, path := started(t, func(c *Config) { c.Metered = true })
	old := encodeJSON(Default())
	note := nodestate.In(dir).Path(File + textsSuffix)
	must(t, os.Rename(note, note+"9"))
	must(t, os.WriteFile(note, encodeJSON(map[string]any{"text": old, "modified": time.Now()}), 0o600))
	if must(t, os.WriteFile(path, old, 0o600)); !loaded(t, dir).Metered {
		t.Error("they count")
	}
}

func TestAKeyThatWasNarrowedByHandIsNotWidenedByARestore(t *testing.T) {
	dir, wide := t.TempDir(), NewS3Key("frame")
	must(t, errors.Join(nodestate.Begin(dir), SaveS3Keys(dir, []S3Key{wide})))
	readOnly, narrow := wide, wide
	readOnly.ReadOnly, narrow.ReadOnly, narrow.Bucket = true, true, "photos"
	save := openKeys(t, dir)
	for _, key := range []S3Key{readOnly, narrow} {
		save(key)
		accepts(t, dir, key)
	}
	for _, earlier := range []S3Key{readOnly, wide} {
		save(earlier)
		accepts(t, dir, narrow)
	}
	if waiting := WaitingFiles(dir); len(waiting) != 1 || !slices.Equal(waiting[0].Widens, []string{wide.ID}) {
		t.Errorf("these wait: %+v", waiting)
	}
	must(t, Accept(dir, S3KeysFile))
	accepts(t, dir, wide)
}

func TestAKeyThatWasRemovedByHandIsNotRestored(t *testing.T) {
	dir, leaked := t.TempDir(), NewS3Key("leaked")
	path := filepath.Join(dir, S3KeysFile)
	must(t, errors.Join(nodestate.Begin(dir), SaveS3Keys(dir, []S3Key{leaked})))
	restore := backUp(t, path)
	editByHand(t, path, leaked.ID, "another")
	must(t, KeepS3Keys(dir))
	restore()
	for range 2 {
		if _, err := S3KeyLookup(dir, nil)(leaked.ID); !errors.Is(err, ErrNoKey) {
			t.Errorf("the removed key gives %v", err)
		}
		must(t, KeepS3Keys(dir))
	}
}

func TestANodeThatStartsFromACopyRefusesItsKeysUntilItsOwnerAgrees(t *testing.T) {
	dir, copied, key := t.TempDir(), t.TempDir(), NewS3Key("leaked")
	if safefile.Birth(dir) == "" {
		t.Skip("this file system does not tell a folder from its copy")
	}
	must(t, errors.Join(nodestate.Begin(dir), SaveS3Keys(dir, []S3Key{key})))
	time.Sleep(20 * time.Millisecond) // the times of files are coarse
	must(t, errors.Join(os.CopyFS(copied, os.DirFS(dir)), nodestate.Begin(copied), nodestate.Begin(copied)))
	lookup := S3KeyLookup(copied, nil)
	if _, err := lookup(key.ID); err == nil || errors.Is(err, ErrNoKey) {
		t.Fatalf("in the copy, the key gives %v", err)
	}
	t.Log("the owner deletes the file, and a restore takes it to the original")
	must(t, errors.Join(os.Rename(filepath.Join(copied, "copied.txt"), filepath.Join(dir, "copied.txt")), nodestate.Begin(dir)))
	for _, lookup := range []func(string) (S3Key, error){lookup, S3KeyLookup(dir, nil)} {
		_, err := lookup(key.ID)
		must(t, err)
	}
}

func accepts(t *testing.T, dir string, wanted ...S3Key) {
	t.Helper()
	for range 2 {
		if keys, err := S3Keys(dir); err != nil || !slices.Equal(keys, wanted) {
			t.Fatalf("the keys are %+v, %v; want %+v", keys, err, wanted)
		}
		must(t, KeepS3Keys(dir))
	}
}

// openKeys returns a function that saves other keys in the file as it is now, as an editor or a restore does.
func openKeys(t *testing.T, dir string) (save func(...S3Key)) {
	files, err := readS3KeyFiles(dir)
	must(t, err)
	return func(keys ...S3Key) {
		files.shown.Keys = keys
		must(t, writeJSON(dir, S3KeysFile, files.shown))
	}
}

func TestARemovedKeyNeverReturnsAndTheRestOfAnEditCounts(t *testing.T) {
	dir, a, b, c := t.TempDir(), NewS3Key("a"), NewS3Key("b"), NewS3Key("c")
	must(t, errors.Join(nodestate.Begin(dir), SaveS3Keys(dir, []S3Key{a, b})))
	save := openKeys(t, dir)
	save(b)
	accepts(t, dir, b)
	save(a, b) // a restore with today's date
	accepts(t, dir, b)
	save(a, c)
	accepts(t, dir, c)
}

// An editor empties the file, or moves it away, before it writes.
func TestARemovalCountsThoughTheNodeLooksWhileItIsBeingSaved(t *testing.T) {
	dir, leaked, other := t.TempDir(), NewS3Key("leaked"), NewS3Key("other")
	must(t, errors.Join(nodestate.Begin(dir), SaveS3Keys(dir, []S3Key{leaked, other})))
	files, err := readS3KeyFiles(dir)
	must(t, err)
	files.shown.Keys = []S3Key{other}
	editor, err := os.Create(filepath.Join(dir, S3KeysFile))
	must(t, err)
	accepts(t, dir, leaked, other)
	_, err = editor.Write(encodeJSON(files.shown))
	must(t, errors.Join(err, editor.Close()))
	accepts(t, dir, other)

	must(t, errors.Join(os.Remove(editor.Name()), KeepS3Keys(dir)))
	if files, err := readS3KeyFiles(dir); err != nil || !slices.Equal(files.shown.Keys, []S3Key{other}) {
		t.Errorf("a deleted list comes back as %+v, %v", files.shown, err)
	}
}

func TestARemovalCountsThoughACommandHasSavedTheFileMeanwhile(t *testing.T) {
	dir, a, b, c := t.TempDir(), NewS3Key("a"), NewS3Key("b"), NewS3Key("c")
	must(t, errors.Join(nodestate.Begin(dir), SaveS3Keys(dir, []S3Key{a, b})))
	save := openKeys(t, dir)
	must(t, SaveS3Keys(dir, []S3Key{b, c}))
	save(a, b) // a restore, which removes nothing
	accepts(t, dir, b, c)
	save(a)
	accepts(t, dir, c)
}

func TestLaterChoicesKeepWhatWasDoneInTheCopy(t *testing.T) {
	dir, path := started(t, func(*Config) {})
	leaked, dropped, later, fresh := NewS3Key("leaked"), NewS3Key("dropped"), NewS3Key("later"), NewS3Key("fresh")
	copied := t.TempDir()
	must(t, errors.Join(SaveS3Keys(dir, []S3Key{leaked, dropped}), os.CopyFS(copied, os.DirFS(dir))))
	editByHand(t, path, `"s3_tls": false`, `"s3_tls": true`)
	must(t, errors.Join(KeepSettings(dir), SaveS3Keys(dir, []S3Key{dropped, later})))
	choices, err := ChoicesIn(dir)
	must(t, errors.Join(err, nodestate.Begin(copied), SaveS3Keys(copied, []S3Key{leaked, fresh}), choices.PutBack(copied, Choices{})))
	accepts(t, copied, later, fresh)
	openKeys(t, copied)(later, fresh, leaked)
	accepts(t, copied, later, fresh)
	if !loaded(t, copied).S3TLS {
		t.Error("the later settings are not back")
	}
	editByHand(t, filepath.Join(copied, File), ":7475", ":7000")
	if must(t, choices.PutBack(copied, Choices{})); loaded(t, copied).Listen != ":7000" {
		t.Error("a new edit is undone")
	}
}

func TestLaterChoicesOpenNothingThatWasClosedInTheCopy(t *testing.T) {
	dir, _ := started(t, func(*Config) {})
	type phone struct {
		Name string
		Key  []byte
	}
	lost, bought := phone{"lost", []byte{1}}, phone{"bought", []byte{2}}
	wide := NewS3Key("frame")
	narrow := wide
	narrow.Bucket, narrow.ReadOnly = "photos", true
	before := Choices{Keys: []S3Key{wide}, Phones: codec.Marshal([]phone{lost})}
	later := Choices{Keys: []S3Key{wide}, Phones: codec.Marshal([]phone{lost, bought})}
	must(t, errors.Join(SaveS3Keys(dir, []S3Key{narrow}), nodestate.In(dir).Write(PhonesFile, codec.Marshal([]phone(nil)))))
	must(t, later.PutBack(dir, before))
	if got, err := nodestate.In(dir).Read(PhonesFile); err != nil || !bytes.Equal(got, codec.Marshal([]phone{bought})) {
		t.Errorf("the phones are %q, %v", got, err)
	}
	accepts(t, dir, narrow)
}

func TestTextsFromBeforeTheUpgradeWaitForTheirOwnersWord(t *testing.T) {
	dir, narrow := t.TempDir(), Default()
	narrow.Metered = true
	key, removed := NewS3Key("app"), NewS3Key("removed")
	readOnly := key
	readOnly.ReadOnly = true
	put := func(name string, v any) { must(t, os.WriteFile(filepath.Join(dir, name), encodeJSON(v), 0o600)) }
	// Release 0.6 has taken over two edits, and has noted only the last.
	list := s3KeyList{Format: format, Edition: "of 0.6", Keys: []S3Key{readOnly}}
	put(File, narrow)
	put(S3KeysFile, list)
	must(t, nodestate.Begin(dir, S3KeysFile))
	must(t, nodestate.In(dir).Write(File+textsSuffix, encodeJSON(texts{Text: encodeJSON(narrow)})))
	must(t, AcceptSettings(dir))

	list.Keys = []S3Key{key, removed}
	put(File, Default())
	put(S3KeysFile, list)
	accepts(t, dir, readOnly)
	if must(t, KeepSettings(dir)); !loaded(t, dir).Metered {
		t.Error("the settings count")
	}
	if must(t, Accept(dir, File)); loaded(t, dir).Metered {
		t.Error("their owner's word does not")
	}
}

func TestALaptopThatStartsFromACopyFollowsNoRelease(t *testing.T) {
	dir, _ := started(t, func(*Config) {})
	if safefile.Birth(dir) == "" {
		t.Skip("this file system does not tell a folder from its copy")
	}
	follows := func(dir string) bool {
		must(t, nodestate.Begin(dir))
		consent, _ := nodestate.In(dir).Read(nodestate.FollowingFile)
		return string(consent) == "true"
	}
	must(t, nodestate.In(dir).Write(nodestate.FollowingFile, []byte("true")))
	time.Sleep(20 * time.Millisecond) // the times of files are coarse
	copied := t.TempDir()
	if must(t, os.CopyFS(copied, os.DirFS(dir))); follows(copied) || !follows(dir) {
		t.Fatal("the copy follows, or the original does not")
	}
	if must(t, nodestate.In(copied).Write(nodestate.FollowingFile, []byte("true"))); !follows(copied) {
		t.Error("its keeper cannot agree again")
	}
}

func TestARestoreKeepsAKeyThatWasAddedByHandBeforeTheUpgrade(t *testing.T) {
	dir, a, b, c := t.TempDir(), NewS3Key("a"), NewS3Key("b"), NewS3Key("c")
	must(t, nodestate.Begin(dir))
	edited := s3KeyList{Format: format, Edition: "of 0.5", Keys: []S3Key{a, b}}
	must(t, errors.Join(nodestate.In(dir).Write(S3KeysFile, encodeJSON(edited)), writeJSON(dir, S3KeysFile, edited)))
	restore := openKeys(t, dir)
	must(t, SaveS3Keys(dir, []S3Key{a, b, c}))
	restore(a)
	accepts(t, dir, a, b, c)
}
