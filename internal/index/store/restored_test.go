package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/index/lineage"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/safefile"
)

const seated = 7 // a partition with an epoch, and no records

func hold(t *testing.T, s *Store, epoch uint64) {
	t.Helper()
	config := seat.Config{Partition: seated, Epoch: epoch, Generation: 2, Seats: []seat.Seat{{Key: [32]byte{1}, Boot: s.config.Boot}}}
	state := seat.State{Chain: seat.Chain{{Config: config}}, Config: config}
	if err := s.Update(seated, func(tx *Tx) error { tx.SetState(state); return nil }); err != nil {
		t.Fatal(err)
	}
}

// rot spoils every copy of one record, so that the file must be mended.
func rot(t *testing.T, s *Store) {
	data, err := os.ReadFile(s.path())
	file, err2 := os.OpenFile(s.path(), os.O_RDWR, 0)
	if err := errors.Join(err, err2); err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	for at := range data {
		if string(data[at:min(at+len(rotting), len(data))]) == rotting {
			flipBit(file, int64(at))
		}
	}
}

const rotting = "this will rot"

func stock(t *testing.T, s *Store) {
	doomed := item(1, record.Name{1}, 1)
	doomed.Body = []byte(rotting)
	if err := merge(s, doomed); err != nil {
		t.Fatal(err)
	}
}

func TestABackupThatMustBeRewrittenIsSeenToBeOne(t *testing.T) {
	overwrite := func(s *Store, backup []byte) error { return os.WriteFile(s.path(), backup, 0o600) }
	reboot := func(s *Store) error { return lineage.Erase(s.config.Memory, s.config.Dir) }
	afresh := func(s *Store, backup []byte) error {
		if safefile.Birth(s.path()) == "" {
			return errors.ErrUnsupported
		}
		for was := safefile.Birth(s.path()); safefile.Birth(s.path()) == was; { // until the system's coarse clock has moved
			if err := errors.Join(os.RemoveAll(s.config.Dir), os.Mkdir(s.config.Dir, 0o700), overwrite(s, backup)); err != nil {
				return err
			}
		}
		return nil
	}
	for name, c := range map[string]struct {
		older             byte // or else it is damaged
		restore           func(*Store, []byte) error
		rebooted, certain bool
	}{
		"format 1, over the file":           {older: 1, restore: overwrite, rebooted: true},
		"format 2, over the file":           {older: 2, restore: overwrite, rebooted: true},
		"format 2, in a new directory":      {older: 2, restore: afresh},
		"damaged, over the file":            {restore: overwrite, certain: true},
		"damaged, in a new directory":       {restore: afresh, rebooted: true},
		"damaged, and not restored":         {},
		"damaged, rebooted, and not either": {rebooted: true},
	} {
		t.Run(name, func(t *testing.T) {
			config := Config{Dir: filepath.Join(t.TempDir(), "index"), Memory: t.TempDir(), Boot: 1}
			s := open(t, config)
			stock(t, s)
			hold(t, s, 1)
			if c.older > 0 {
				s.Close()
				writeOlder(t, s, c.older)
			}
			backup, err := os.ReadFile(s.path())
			if c.older > 0 {
				config.Boot++
				if s = open(t, config); s.Status(seated).Blank {
					t.Fatal("an upgrade is taken for a restore")
				}
			}
			hold(t, s, 2)
			s.Close()
			if c.restore != nil {
				err = errors.Join(err, c.restore(s, backup))
			}
			if c.rebooted {
				err = errors.Join(err, reboot(s))
			}
			if errors.Is(err, errors.ErrUnsupported) {
				t.Skip("this system does not say when a file was made")
			} else if err != nil {
				t.Fatal(err)
			}
			if c.older == 0 {
				rot(t, s)
			}
			config.Boot++
			s = open(t, config)
			suspected := false
			err = s.View(0, func(tx *Tx) error { suspected = tx.Suspected()[seated] > 0; return nil })
			blank := s.Status(seated).Blank
			if s.Close(); err != nil || !s.rewritten || blank != (c.restore != nil) || suspected != (blank && !c.certain) {
				t.Errorf("rewritten: %v, blank: %v, only suspected: %v; %v", s.rewritten, blank, suspected, err)
			}
		})
	}
}

func TestARunThatMendsItsFileKeepsItsNote(t *testing.T) {
	for name, restored := range map[string]bool{"the next run is its heir": false, "a backup from before is seen": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				config := Config{Dir: t.TempDir(), Memory: t.TempDir(), Boot: 1}
				s := open(t, config)
				stock(t, s)
				for range 20 { // more commits than mending takes
					hold(t, s, 1)
				}
				backup, _ := os.ReadFile(s.path())
				rot(t, s)
				if err := s.Scrub(t.Context()); !errors.Is(err, ErrDamaged) {
					t.Fatal(err)
				}
				time.Sleep(2 * mendGap)
				hold(t, s, 2)
				if s.Close(); restored {
					if err := os.WriteFile(s.path(), backup, 0o600); err != nil {
						t.Fatal(err)
					}
				}
				config.Boot++
				s = open(t, config)
				defer s.Close()
				if blank := s.Status(seated).Blank; s.Lineage().Has(1) == restored || blank != restored {
					t.Errorf("its lineage is %v; blank: %v", s.Lineage(), blank)
				}
			})
		})
	}
}

func TestARunThatOpensItsFileLateKeepsANote(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := Config{Dir: filepath.Join(t.TempDir(), "index"), Memory: t.TempDir(), Boot: 1}
		if err := os.WriteFile(config.Dir, nil, 0o600); err != nil {
			t.Fatal(err)
		}
		s := open(t, config)
		synctest.Wait() // for its second attempt, which follows at once
		if err := os.Remove(config.Dir); err != nil || s.Failure() == nil {
			t.Fatal("it has opened;", err)
		}
		time.Sleep(2 * mendGap)
		hold(t, s, 1)
		s.Close()
		config.Boot++
		s = open(t, config)
		defer s.Close()
		if !s.Lineage().Has(1) {
			t.Errorf("its lineage is %v", s.Lineage())
		}
	})
}

func TestAStartThatCannotOpenTheFileLeavesTheNote(t *testing.T) {
	for _, restored := range []bool{true, false} {
		config := Config{Dir: t.TempDir(), Memory: t.TempDir(), Boot: 1}
		s := open(t, config)
		hold(t, s, 1)
		backup, _ := os.ReadFile(s.path())
		hold(t, s, 2)
		s.Close()
		if restored {
			if err := os.WriteFile(s.path(), backup, 0o600); err != nil {
				t.Fatal(err)
			}
		}
		if err := errors.Join(os.Rename(config.Dir, config.Dir+"+"), os.WriteFile(config.Dir, nil, 0o600)); err != nil {
			t.Fatal(err)
		}
		config.Boot++
		if s = open(t, config); s.Failure() == nil {
			t.Fatal("it has opened")
		}
		s.Close()
		if err := errors.Join(os.Remove(config.Dir), os.Rename(config.Dir+"+", config.Dir)); err != nil {
			t.Fatal(err)
		}
		config.Boot++
		s = open(t, config)
		if blank := s.Status(seated).Blank; blank != restored || s.Lineage().Has(1) == restored {
			t.Errorf("restored: %v; blank: %v, and its lineage is %v", restored, blank, s.Lineage())
		}
		s.Close()
	}
}

func TestARunThatOpensItsFileLateShowsWhatTheNoteDoes(t *testing.T) {
	for _, befalls := range []string{"nothing", "a restore", "a reboot"} {
		t.Run(befalls, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				config := Config{Dir: t.TempDir(), Memory: t.TempDir(), Boot: 1}
				s := open(t, config)
				hold(t, s, 1)
				backup, err := os.ReadFile(s.path())
				hold(t, s, 2)
				s.Close()
				switch befalls {
				case "a restore":
					err = errors.Join(err, os.WriteFile(s.path(), backup, 0o600))
				case "a reboot":
					err = errors.Join(err, lineage.Erase(config.Memory, config.Dir))
				}
				if err := errors.Join(err, os.Rename(config.Dir, config.Dir+"+"), os.WriteFile(config.Dir, nil, 0o600)); err != nil {
					t.Fatal(err)
				}
				config.Boot++
				s = open(t, config)
				synctest.Wait() // for its second attempt, which follows at once
				if err := errors.Join(os.Remove(config.Dir), os.Rename(config.Dir+"+", config.Dir)); err != nil || s.Failure() == nil {
					t.Fatal("it has opened;", err)
				}
				time.Sleep(2 * mendGap)
				for _, run := range []string{"the late run", "the next"} {
					if blank := s.Status(seated).Blank; s.Failure() != nil || blank != (befalls == "a restore") || s.Lineage().Has(1) != (befalls == "nothing") {
						t.Errorf("%s has the lineage %v; blank: %v; %v", run, s.Lineage(), blank, s.Failure())
					}
					s.Close()
					config.Boot++
					s = open(t, config)
				}
				s.Close()
			})
		})
	}
}
