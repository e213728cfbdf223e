package config

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/nodestate"
	"keyroute.example/keyroute/mesh/identity"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestSettingsRoundTrip(t *testing.T) {
	dir, want := filepath.Join(t.TempDir(), "new"), Default()
	if _, err := Load(dir); !errors.Is(err, fs.ErrNotExist) {
		t.Fatal(err)
	}
	want.Name, want.Peers, want.Punch = "Zoë's", []string{"[::1]:7"}, false
	must(t, Save(dir, want))
	if got, err := Load(dir); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("%+v, %v", got, err)
	}
}

func TestFilesAsEditorsSaveThem(t *testing.T) {
	for _, text := range []string{"\ufeff{\r\n\"degree\": 7}\r\n", "\xff\xfe" + strings.Join(strings.Split(`{"degree":7}`, ""), "\x00") + "\x00"} {
		if c, err := Parse(Default(), []byte(text)); err != nil || c.Degree != 7 || c.Timers != Default().Timers {
			t.Errorf("%q: %+v, %v", text, c, err)
		}
	}
}

func TestMistakesAreNamed(t *testing.T) {
	for text, want := range map[string]string{
		"":                                "empty",
		`{"name": "a"`:                    "ends too early",
		"{\n\"name\": \"a\",\n}":          "line 3",
		`{"cache": 5}`:                    `unknown field "cache"`,
		"{\n\"punch\": \"yes\"}":          `line 2: "punch" must be true or false`,
		`{"timers": {"scrub": "30d"}}`:    `"30d" is not a duration`,
		`{"clock_offset": ""}`:            `"clock_offset": "" is not a duration`,
		`{"scrub": "72h"}`:                "in the right { }",
		`[]`:                              "the file must be an object",
		`{"timers": {"scrub": 30}}`:       "a duration in quotes",
		`{"timers": {"scrub": "0s"}}`:     "longer than zero",
		`{} {}`:                           "more text follows",
		`{"format": 2}`:                   "reads format 1",
		`{"control": ":8080"}`:            "on this device alone",
		`{"control": "192.0.2.1:8080"}`:   "on this device alone",
		`{"s3": "0.0.0.0:7476"}`:          "s3_tls",
		`{"peers": ["192.0.2.1"]}`:        "hosts and ports",
		"{\"name\": \"Zo\xeb\"}":          "UTF-8",
		"{\"degree\": 1,\n\"degree\": 2}": `line 2: "degree" is set twice`,
	} {
		if _, err := Parse(Default(), []byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: %v, want %q", text, err, want)
		}
	}
}

func TestSecretsArePrivateAndNeverReplaced(t *testing.T) {
	dir, secret := t.TempDir(), identity.Generate()
	must(t, SaveMemberSecret(dir, secret))
	if SaveMemberSecret(dir, identity.Generate()) == nil {
		t.Error("a key was replaced")
	}
	if got, err := MemberSecret(dir); err != nil || got.Key() != secret.Key() {
		t.Error(got, err)
	}
	path := filepath.Join(dir, MemberFile)
	if info, _ := os.Stat(path); runtime.GOOS != "windows" && info.Mode().Perm() != 0o600 {
		t.Error(info.Mode())
	}
	must(t, os.WriteFile(path, []byte(secretPrefix+strings.Repeat("0", 64)+secret.Key().String()), 0o600))
	if _, err := MemberSecret(dir); err == nil || !strings.Contains(err.Error(), "damaged") {
		t.Errorf("a changed seed: %v", err)
	}
}

func TestS3KeysCountFromTheNextLookup(t *testing.T) {
	var reported error
	dir, first, second := t.TempDir(), NewS3Key("a"), NewS3Key("b")
	lookup := S3KeyLookup(dir, func(err error) { reported = err })
	has := func(k S3Key) bool { got, err := lookup(k.ID); return err == nil && got == k }
	for _, keys := range [][2]S3Key{{first, second}, {second, first}} {
		must(t, SaveS3Keys(dir, keys[:1]))
		if !has(keys[0]) || has(keys[1]) {
			t.Errorf("only %s should open", keys[0].Label)
		}
	}
	must(t, os.WriteFile(filepath.Join(dir, S3KeysFile), []byte("{"), 0o600))
	if has(second) || reported == nil {
		t.Error("a broken file must refuse, and say why")
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(`{"peers": ["a:1"], "timers": {"scrub": "1h"}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if c, err := Parse(Default(), data); err == nil && !isLoopback(c.Control) {
			t.Errorf("accepted %q", c.Control)
		}
	})
}

func TestSettingsThatTheMeshRefusesAreNotSaved(t *testing.T) {
	for _, setting := range []string{`"uplink_mbit": 0.1`, `"uplink_mbit": 1e-9`, `"uplink_mbit": 1e300`, `"degree": 97`, `"cache_mb": 9000000000000`} {
		name, _, _ := strings.Cut(setting, ":")
		if _, err := Parse(Default(), []byte("{"+setting+"}")); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("%s: %v", setting, err)
		}
	}
	_, err := Parse(Default(), []byte(`{"uplink_mbit": 0.2, "degree": 96}`))
	must(t, err)
}

func TestAChangeCanMendASettingButNotSpoilOne(t *testing.T) {
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, File), []byte(`{"uplink_mbit": 0.1}`), 0o600))
	_, err := Change(dir, func(c *Config) { c.UplinkMbit = 1 })
	must(t, err)
	_, refused := Change(dir, func(c *Config) { c.UplinkMbit = 0.1 })
	if c, err := Load(dir); refused == nil || err != nil || c.UplinkMbit != 1 {
		t.Errorf("%v; then %v, %v", refused, c.UplinkMbit, err)
	}
}

func TestAnEditOfTheS3KeysCountsAndARestoreDoesNot(t *testing.T) {
	dir := t.TempDir()
	path, first, second := filepath.Join(dir, S3KeysFile), NewS3Key("first"), NewS3Key("second")
	must(t, SaveS3Keys(dir, []S3Key{first}))
	beforeTheFirstStart, err := os.ReadFile(path)
	must(t, errors.Join(err, nodestate.Begin(dir), KeepS3Keys(dir)))
	earlier, err := os.ReadFile(path)
	must(t, errors.Join(err, SaveS3Keys(dir, []S3Key{second})))
	present, err := os.ReadFile(path)
	must(t, errors.Join(err, os.WriteFile(path, bytes.Replace(present, []byte(second.Secret), []byte("edited"), 1), 0o600)))
	must(t, KeepS3Keys(dir))

	lookup := S3KeyLookup(dir, nil)
	for _, restored := range [][]byte{beforeTheFirstStart, earlier, nil, make([]byte, 100)} {
		must(t, os.WriteFile(path, restored, 0o600))
		if key, err := lookup(second.ID); key.Secret != "edited" {
			t.Errorf("after a restore of %q, the present key is %v, %v", restored, key, err)
		}
		if _, err := lookup(first.ID); !errors.Is(err, ErrNoKey) {
			t.Errorf("after a restore of %q, the removed key gives %v", restored, err)
		}
	}
}
