package store

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"keyroute.example/keyroute/internal/index/record"
)

// cramped returns a store's file in format 2, and a directory in which it cannot be rewritten. As a full disk has no
// room for the new file, this one's path has none for its name.
func cramped(t *testing.T) (config Config, all [sampledPartitions][]record.Item, file []byte) {
	s := open(t, Config{Dir: t.TempDir(), Boot: 1})
	all = sample(t, s, 100)
	s.Close()
	writeOlder(t, s, 2)
	const length = syscall.PathMax - len(FileName) - 2
	dir := t.TempDir()
	for length-len(dir) > 250 {
		dir = filepath.Join(dir, strings.Repeat("d", 200))
	}
	dir = filepath.Join(dir, strings.Repeat("d", length-len(dir)-1))
	file, err := os.ReadFile(s.path())
	if err := errors.Join(err, os.MkdirAll(dir, 0o700), os.WriteFile(filepath.Join(dir, FileName), file, 0o600)); err != nil {
		t.Fatal(err)
	}
	return Config{Dir: dir, Boot: 1}, all, file
}

func TestAnEarlierFileServesUntilThereIsRoomToRewriteIt(t *testing.T) {
	config, all, _ := cramped(t)
	for run := range 4 {
		if run == 2 {
			roomy := filepath.Join(t.TempDir(), "index")
			if err := os.Rename(config.Dir, roomy); err != nil {
				t.Fatal(err)
			}
			config.Dir = roomy
		}
		config.Boot++
		s := open(t, config)
		all[1][run].Stamp.Counter++
		if err := errors.Join(merge(s, all[1][run]), s.Scrub(t.Context())); err != nil || expectWholeOrBlank(t, s, all) != sampledPartitions {
			t.Fatalf("run %d: %v", run, err)
		}
		if s.Close(); s.rewritten != (run == 2) {
			t.Errorf("run %d: rewritten: %v", run, s.rewritten)
		}
	}
}

func TestRotInAnEarlierFileGivesNoWrongAnswer(t *testing.T) {
	config, all, good := cramped(t)
	noticed := 0
	for seed := range uint64(150) {
		os.WriteFile(filepath.Join(config.Dir, FileName), good, 0o600)
		s, random := open(t, config), rand.New(rand.NewPCG(seed, 0))
		if seed%2 == 0 {
			flip(t, s.path(), random, 2*os.Getpagesize(), 5)
		} else { // the layouts of some pages
			file, _ := os.OpenFile(s.path(), os.O_RDWR, 0)
			for range 5 {
				flipBit(file, int64((2+random.IntN(100))*os.Getpagesize()+8+random.IntN(40)))
			}
			file.Close()
		}
		if expectWholeOrBlank(t, s, all) < sampledPartitions {
			noticed++
		}
		s.Close()
	}
	if noticed < 50 {
		t.Errorf("only %d files were found rotten", noticed)
	}
}
