package clerk

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/roster/statement"
)

// laptops is three that are stopped.
type laptops struct {
	*testing.T
	store *ledger.Store
	dirs  []string
}

func withLaptops(t *testing.T, test func(laptops)) {
	synctest.Test(t, func(t *testing.T) {
		signer, l := rostertest.NewSigner(3, 3), laptops{T: t, dirs: []string{t.TempDir(), t.TempDir(), t.TempDir()}}
		var err error
		l.store, err = ledger.Create(t.TempDir(), signer.Cooperative, signer.Charter)
		l.must(err)
		defer l.store.Close()
		test(l)
	})
}

func (l laptops) must(err error) {
	if l.Helper(); err != nil {
		l.Fatal(err)
	}
}

// run runs them for a time, with a week of two hours.
func (l laptops) run(d time.Duration) {
	ctx, cancel := context.WithTimeout(l.Context(), d+time.Second)
	defer cancel()
	for i, dir := range l.dirs {
		secret := rostertest.Secret(fmt.Sprintf("m%d-host", i))
		go Run(ctx, Config{Dir: dir, Week: 2 * time.Hour, Secret: secret, Store: l.store, Network: &line{}, Log: slog.New(slog.DiscardHandler)})
	}
	<-ctx.Done()
	synctest.Wait()
}

func (l laptops) rot(path, from, to string) {
	l.Helper()
	data, _ := os.ReadFile(path)
	if !bytes.Contains(data, []byte(from)) {
		l.Fatalf("%s has %q", path, data)
	}
	l.must(os.WriteFile(path, bytes.Replace(data, []byte(from), []byte(to), 1), 0o600))
}

func TestARottenDigitDoesNotEndAWeek(t *testing.T) {
	withLaptops(t, func(l laptops) {
		l.run(30 * time.Minute)
		for _, dir := range l.dirs {
			l.rot(filepath.Join(dir, fileName), ":1800", ":9800")
		}
		if l.run(time.Hour); l.store.State().Week() != 0 {
			l.Error("the week ended early")
		}
	})
}

func TestAWeekThatAnEarlierReleaseBeganGoesOn(t *testing.T) {
	withLaptops(t, func(l laptops) {
		for _, dir := range l.dirs {
			l.must(os.WriteFile(filepath.Join(dir, fileName), []byte(`{"format":1,"week":0,"ran_ns":3600000000000}`), 0o600))
		}
		if l.run(time.Hour); l.store.State().Week() != 1 {
			l.Error("the week began again")
		}
	})
}

func TestARottenWishIsNotSigned(t *testing.T) {
	withLaptops(t, func(l laptops) {
		secret := rostertest.Secret("m0-host")
		l.must(Wish{Capacity: 30e9}.Sign(l.dirs[0], func() error {
			return l.store.Add(statement.NewTerms(l.store.State().Cooperative(), secret, 1, 30e9, false))
		}))
		l.rot(filepath.Join(l.dirs[0], wishFile), ":30", ":10")
		l.run(5 * time.Minute)
		if d, _ := l.store.State().Device(secret.Key()); d.Capacity != 30e9 {
			l.Errorf("it now gives %d", d.Capacity)
		}
	})
}
