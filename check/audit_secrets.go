//go:build linux

package main

// The search for plaintext on hosts and in logs.

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

func search(path string, secrets ...string) (found string) {
	data, _ := os.ReadFile(path)
	for _, secret := range secrets {
		if bytes.Contains(data, []byte(secret)) || strings.Contains(path, secret) {
			return fmt.Sprintf("%s has %q", path, secret)
		}
	}
	return ""
}

func (c *Coop) searchDisk(n *Node) {
	_ = filepath.WalkDir(n.dir, func(path string, entry fs.DirEntry, err error) error {
		forOthers := n.Home != "" || strings.HasPrefix(path, filepath.Join(n.dir, "lent"))
		if err == nil && entry.Type().IsRegular() && forOthers {
			c.count("files on hosts searched for plaintext", 1)
			found := search(path, marker)
			if found != "" {
				c.fail("P44 hosts hold only ciphertext", found)
			}
		}
		return nil
	})
}

func (c *Coop) searchAll() {
	for _, n := range c.where((*Node).local) {
		c.searchDisk(n)
		log := n.log
		if _, err := os.Stat(log); err == nil {
			c.count("logs searched for names and keys", 1)
			if found := search(log, "panic serving "); found != "" { // net/http recovers, so the node has not died
				c.fail("P31 no request makes a node panic", found)
			}
			found := search(log, marker, accessSecret)
			if found != "" {
				promise := "P45 logs hold no names (names-in-log)"
				data, _ := os.ReadFile(log)
				for line := range strings.Lines(string(data)) {
					if (strings.Contains(line, marker) || strings.Contains(line, accessSecret)) &&
						!strings.Contains(line, `"op":"ListBuckets"`) {
						promise, found = "P45 logs hold no names or keys", line
					}
				}
				c.fail(promise, found)
			}
		}
	}
}
