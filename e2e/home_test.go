//go:build unix

package e2e

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/config"
)

// backup is the regular files of a node's directory, by their paths in it.
type backup map[string][]byte

func (m *machine) copyFiles() backup {
	files := backup{}
	coop.Must(m.t, fs.WalkDir(os.DirFS(m.dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		if data, err := os.ReadFile(filepath.Join(m.dir, name)); err == nil { // or the node has just renamed it
			files[name] = data
		}
		return nil
	}))
	return files
}

// restorers are the ways in which backup programs put files back.
var restorers = map[string]func(path string, data []byte) error{
	"in place": func(path string, data []byte) error { return os.WriteFile(path, data, 0o600) },
	"as new files": func(path string, data []byte) error {
		if err := os.WriteFile(path+".partial", data, 0o600); err != nil {
			return err
		}
		return os.Rename(path+".partial", path)
	},
}

func (m *machine) restoreFiles(files backup, write func(string, []byte) error) {
	for name, data := range files {
		path := filepath.Join(m.dir, name)
		coop.Must(m.t, os.MkdirAll(filepath.Dir(path), 0o700))
		coop.Must(m.t, write(path, data))
	}
}

func TestARestoredBackupChangesNoIdentityKeyOrRoster(t *testing.T) {
	v := town(t, 3, 3, time.Hour)
	old := v.people[0]
	old.store("photos", "beach", []byte("sand"))
	backups := []backup{old.copyFiles()}
	old.kill()

	laptop := v.machine("new-laptop")
	laptop.setUp("recover", "--phrase-file", old.phrase, "--s3", "127.0.0.1:0", v.laptops[0].run("ticket"))
	laptop.start()
	laptop.sees("admitted (this one)", "device", "list")
	laptop.run("key", "add", "leaked", "--all-buckets")
	backups = append(backups, laptop.copyFiles())
	laptop.run("key", "remove", "leaked")
	laptop.run("key", "add", "editor", "--all-buckets")
	laptop.run("device", "revoke", old.name, "--yes", "--phrase-file", old.phrase)
	laptop.holds("photos", "beach", []byte("sand"))

	state := func() string { return laptop.run("device", "list") + laptop.run("key", "list") }
	want, client := state(), laptop.s3()
	contains(t, want, "revoked", "editor")
	check := func(when string) {
		t.Helper()
		if got := state(); got != want {
			t.Fatalf("%s:\n%s\nwant:\n%s", when, got, want)
		}
	}
	for how, write := range restorers {
		for _, files := range backups {
			laptop.restoreFiles(files, write)
			check("after a restore " + how)
			_, err := client.ListBuckets(t.Context(), nil)
			coop.Must(t, err)
			laptop.sees("keyroute-invitation", "ticket") // which needs the running node
		}
	}

	// As `rclone sync` does, this one also deletes what the backup lacks.
	laptop.restoreFiles(backups[0], restorers["as new files"])
	for name := range laptop.copyFiles() {
		if _, there := backups[0][name]; !there && strings.HasPrefix(name, "kept/") {
			coop.Must(t, os.RemoveAll(filepath.Join(laptop.dir, filepath.Dir(name))))
		}
	}
	laptop.sees(strings.TrimSpace(strings.Split(want, "NAME")[0]), "device", "list")
	laptop.sees("editor", "key", "list")
	check("after a restore that deletes")

	laptop.kill()
	laptop.restoreFiles(backups[0], restorers["in place"])
	check("after a restore while the node is stopped")
	laptop.set(map[string]any{"listen": "127.0.0.1:0", "s3": "127.0.0.1:0", "peers": []string{v.laptops[0].endpoint()}})
	laptop.start()
	check("after a restart")
	coop.Eventually(t, time.Minute, func() error { return laptop.put("photos", "dunes", nil) })
	shown, err := os.ReadFile(filepath.Join(laptop.dir, config.S3KeysFile))
	coop.Must(t, err)
	contains(t, string(shown), "editor")
}

func TestARestartStraightAfterARestoreThatDeletesKeepsTheNode(t *testing.T) {
	v := town(t, 3, 3, time.Hour)
	device := v.people[0]
	want := device.run("device", "list") + device.run("key", "list")
	anothers := v.people[1].copyFiles()
	// The node's own check may fall between the restore and the stop, but hardly three times.
	for range 3 {
		own, err := filepath.Glob(filepath.Join(device.dir, "kept", "*"))
		coop.Must(t, err)
		for _, folder := range own {
			coop.Must(t, os.Rename(folder, filepath.Join(t.TempDir(), "deleted")))
		}
		device.restoreFiles(anothers, restorers["as new files"])
		device.node.End(syscall.SIGTERM)
		if got := device.run("device", "list") + device.run("key", "list"); got != want {
			t.Fatalf("got:\n%s\nwant:\n%s", got, want)
		}
		device.start()
	}
}
