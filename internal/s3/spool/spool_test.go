package spool

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestAFileHidesItsBytesAndReturnsNoOthers(t *testing.T) {
	content := bytes.Repeat([]byte("dear diary "), 1000)
	for name, c := range map[string]struct {
		spoil func([]byte) []byte
		want  error
	}{
		"sound":   {func(b []byte) []byte { return b }, nil},
		"flipped": {func(b []byte) []byte { b[5]++; return b }, errDamaged},
		"cut":     {func(b []byte) []byte { return b[:100] }, errDamaged},
	} {
		f, ok := In(t.TempDir()).Create(int64(len(content)))
		if !ok {
			t.Skip("the disk is nearly full")
		}
		_, err := f.Write(content)
		stored, _ := os.ReadFile(f.file.Name())
		if err != nil || len(stored) != len(content) || bytes.Contains(stored, []byte("diary")) {
			t.Fatalf("it holds %.40q: %v", stored, err)
		}
		_ = os.WriteFile(f.file.Name(), c.spoil(stored), 0o600)
		got := make([]byte, len(content))
		if _, err = io.ReadFull(f, got); !errors.Is(err, c.want) || err == nil && !bytes.Equal(got, content) {
			t.Errorf("%s: %.40q, %v", name, got, err)
		}
		err = f.Close()
		if left, _ := os.ReadDir(f.dir.path); err != nil || len(left) > 0 || f.dir.promised.Load() != 0 {
			t.Errorf("%s: %v is left: %v", name, left, err)
		}
	}
}

func TestNoFileIsMadeThatWouldFillTheDisk(t *testing.T) {
	d := In(t.TempDir())
	if _, ok := d.Create(1 << 60); ok || d.promised.Load() != 0 {
		t.Error("an exabyte was promised")
	}
}

func TestAStartDeletesOnlyWhatACrashHasLeft(t *testing.T) {
	dir := t.TempDir()
	left, ok := In(dir).Create(0)
	if !ok {
		t.Skip("the disk is nearly full")
	}
	users := []string{filepath.Join(dir, "2026"), filepath.Join(dir, "letter.txt")}
	if err := errors.Join(left.file.Close(), os.WriteFile(users[0], nil, 0o600), os.WriteFile(users[1], nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	In(dir)
	if got, _ := filepath.Glob(filepath.Join(dir, "*")); !slices.Equal(got, users) {
		t.Errorf("%v are left", got)
	}
}
