package rescue_test

import (
	"os"
	"path/filepath"
	"testing"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/rescue"
)

func (d *device) backUp() map[string][]byte {
	entries, err := os.ReadDir(d.Dir)
	want(d.t, err, nil)
	files := map[string][]byte{}
	for _, entry := range entries {
		files[entry.Name()], err = os.ReadFile(filepath.Join(d.Dir, entry.Name()))
		want(d.t, err, nil)
	}
	return files
}

func TestARestoredHomeFolderLeavesFoundRecordsAlone(t *testing.T) {
	inTown(t, 5, func(w *town) {
		w.owner.put("photos", contents{"a": "old"})
		d := w.device("owner")
		w.owner.read(rescue.ReadRequest{})
		d.read(rescue.ReadRequest{})
		backups := []map[string][]byte{w.owner.backUp(), d.backUp()}
		stored := contents{"a": "new", "b": "added"}
		w.owner.put("photos", stored)
		shown := d.read(rescue.ReadRequest{}).Shown
		for _, files := range backups {
			for name, data := range files {
				want(w.t, os.WriteFile(filepath.Join(d.Dir, name), data, 0o600), nil)
			}
			d.holds(shown, stored)
			w.restart(d)
			d.holds(shown, stored)
		}
	})
}

func TestAFileOfFoundRecordsThatIsCutShortGivesAnError(t *testing.T) {
	inTown(t, 5, func(w *town) {
		d := w.owner
		d.put("photos", contents{"a": "text"})
		shown := d.read(rescue.ReadRequest{}).Shown
		for name := range d.backUp() {
			if os.Truncate(filepath.Join(d.Dir, name), int64(2*os.Getpagesize())) != nil {
				w.t.Skip("this system protects mapped files")
			}
		}
		_, err := d.get(shown, "a")
		want(w.t, err, object.ErrUnavailable)
		w.restart(d)
		_, err = d.get(shown, "a")
		want(w.t, err, object.ErrUnavailable)

		want(w.t, d.Forget(), nil)
		d.holds(d.read(rescue.ReadRequest{}).Shown, contents{"a": "text"})
	})
}
