package config

import (
	"errors"
	"syscall"
	"testing"
)

func TestAFailedReadOfTheKeysIsNoRefusalAndIsTriedAgain(t *testing.T) {
	dir, key := t.TempDir(), NewS3Key("a")
	must(t, SaveS3Keys(dir, []S3Key{key}))
	lookup := S3KeyLookup(dir, nil)
	var limit syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max}))
	_, err := lookup(key.ID)
	must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit))
	if err == nil || errors.Is(err, ErrNoKey) {
		t.Errorf("with no descriptor free: %v", err)
	}
	if got, err := lookup(key.ID); got != key {
		t.Errorf("afterwards: %v", err)
	}
}
