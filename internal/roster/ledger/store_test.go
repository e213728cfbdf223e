package ledger

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/logfile"
	"keyroute.example/keyroute/internal/roster/statement"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// stored saves w's statements one at a time, so that the file also holds some that have been dropped.
func (w *world) stored(t *testing.T) (dir string, store *Store) {
	dir = t.TempDir()
	store, err := Create(dir, w.cooperative, w.charter)
	must(t, err)
	t.Cleanup(store.Close)
	must(t, errors.Join(store.Add(w.all[:4]...), store.Add(w.all...)))
	return dir, store
}

func busyWorld(t *testing.T) *world {
	w := newWorld(t, 5, 3)
	w.admit("ann", trio)
	w.weeks(3, trio)
	w.add(w.claim("ann", "ann-pc", ""), w.revoke("m4", "m4-pc"))
	return w
}

func (s *Store) everything(t *testing.T) (encoded [][]byte) {
	for _, r := range s.State().records {
		one, err := s.Read(r.head().id)
		must(t, err)
		encoded = append(encoded, one)
	}
	return encoded
}

func TestStoreReopens(t *testing.T) {
	w := busyWorld(t)
	dir, _ := w.stored(t)
	log, err := os.OpenFile(filepath.Join(dir, logfile.Name), os.O_APPEND|os.O_WRONLY, 0)
	must(t, err)
	_, err = log.WriteString("the start of a change that a crash cut off")
	must(t, errors.Join(err, log.Close()))
	store, mended, err := Mend(dir)
	if err != nil || mended || outcome(store.State()) != outcome(w.State) || store.State().digest != w.digest {
		t.Fatalf("reopened differently: %v", err)
	}
	store.Close()
	if _, err := Create(dir, roster.Hash{1}, nil); err == nil {
		t.Error("another cooperative took the directory")
	}
	if _, err := Create(t.TempDir(), roster.Hash{1}, w.charter); err == nil {
		t.Error("a charter passed under another's hash")
	}
}

func TestTheFileShedsWhatWasDropped(t *testing.T) {
	w := newWorld(t, 40, 40)
	dir := t.TempDir()
	store, err := Create(dir, w.cooperative, w.charter)
	must(t, err)
	defer store.Close()
	for sequence := range uint64(statement.MaxTerms) {
		var terms []statement.Statement
		for i := range 40 {
			terms = append(terms, statement.NewTerms(w.cooperative, secret(fmt.Sprintf("m%d-host", i)), sequence+1, gb, false))
		}
		must(t, store.Add(terms...))
	}
	again, err := Open(dir)
	must(t, err)
	defer again.Close()
	if len(store.everything(t)) != 40 || again.file.Frames() > slackFrames+200 || again.State().digest != store.State().digest {
		t.Errorf("the file holds %d statements", again.file.Frames())
	}
}

func TestADamagedRosterAdmitsNobodyUntilAPeerFillsItIn(t *testing.T) {
	w := busyWorld(t)
	peerDir, peer := w.stored(t)
	good, err := os.ReadFile(filepath.Join(peerDir, logfile.Name))
	must(t, err)
	random := rand.New(rand.NewPCG(1, 2))
	for trial := range 60 {
		dir, data := t.TempDir(), append([]byte(nil), good...)
		must(t, os.CopyFS(dir, os.DirFS(peerDir)))
		switch path := filepath.Join(dir, logfile.Name); trial % 6 {
		case 0:
			must(t, os.WriteFile(path, data[:random.IntN(len(data))], 0o600))
		case 1:
			must(t, os.WriteFile(path, make([]byte, len(data)), 0o600))
		case 2:
			must(t, os.Remove(path))
		case 3: // provisioned, and never started
			data = logfile.Founding(w.charter)
			data[36+random.IntN(len(data)-36)] ^= 4
			must(t, errors.Join(os.WriteFile(path, data, 0o600), os.Remove(filepath.Join(dir, "cooperative"))))
		default:
			for range 1 + trial%5 {
				data[random.IntN(len(data)>>(trial%7))] ^= 1 << random.IntN(8)
			}
			must(t, os.WriteFile(path, data, 0o600))
		}
		store, mended, err := Mend(dir)
		if err != nil || !mended || store.State().Known() || len(store.State().Hosts()) > 0 {
			t.Fatalf("trial %d: mended %v, %v", trial, mended, err)
		}
		charter, anchor := peer.State().Origin()
		must(t, store.Adopt(charter, anchor, peer.everything(t)))
		store.Close()
		if store, err = Open(dir); err != nil || outcome(store.State()) != outcome(w.State) {
			t.Fatalf("trial %d: %v", trial, err)
		}
		store.Close()
	}
}

func TestUnknownFieldsAndKindsDoNoHarm(t *testing.T) {
	w := busyWorld(t)
	_, store := w.stored(t)
	m := w.admission("bob")
	body := codec.Marshal(map[int]any{1: key("m0-pc"), 2: key("m0"), 3: map[int]any{1: m.ID(), 9: "new"}, 30: "newer"})
	later := codec.Marshal(statement.Statement{Signed: &statement.Signed{Body: body, Sig: secret("m0-pc").Sign("keyroute roster act v1", append(w.cooperative[:], body...))}})
	must(t, store.Merge([][]byte{codec.Marshal(statement.Statement{Motion: m}), codec.Marshal(map[int]any{40: "a new kind"}), later}))
	must(t, store.Save())
	if passedOn, _ := store.Read(statement.HashOf("signed", body)); string(passedOn) != string(later) || store.State().Open()[0].Votes != 1 {
		t.Error("a ballot with a field from a later version should count, and be passed on whole")
	}
}
