package main

import (
	"os"
	"path/filepath"
	"testing"
)

func TestRootActsAsTheOwnerUnlessTheNodeHasRunAsRoot(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	dir := t.TempDir()
	give := func(name string, user int) {
		path := filepath.Join(dir, name)
		if os.WriteFile(path, nil, 0o600) != nil || os.Chown(path, user, user+1) != nil {
			t.Fatal("cannot make", path)
		}
	}
	give("config.json", 54321)
	if user, group := ownerOf(dir); user != 54321 || group != 54322 {
		t.Errorf("a member's node is run as %d:%d", user, group)
	}
	give("peers.json", 0)
	if user, _ := ownerOf(dir); user != 0 {
		t.Errorf("a node with files of root's is run as %d", user)
	}
}
