package config

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestS3Names(t *testing.T) {
	c := Default()
	c.S3, c.S3TLS = "0.0.0.0:7476", true
	c.S3Names = []string{"nas.home.arpa", "192.0.2.7:443", "[2001:db8::7]:7476"}
	must(t, c.Validate())
	if !slices.Equal(c.S3Hosts(), []string{"nas.home.arpa", "192.0.2.7", "2001:db8::7"}) {
		t.Error(c.S3Hosts())
	}
	for _, name := range []string{"", "https://nas", "nas/s3", "nas:", "my nas", "2001:db8::7"} {
		c.S3Names = []string{name}
		if c.Validate() == nil {
			t.Errorf("%q is taken", name)
		}
	}
}

func TestALinkedFileOfSettingsStaysLinked(t *testing.T) {
	dir, elsewhere := t.TempDir(), t.TempDir()
	c := Default()
	must(t, Save(elsewhere, c))
	must(t, os.Symlink(filepath.Join(elsewhere, File), filepath.Join(dir, File)))
	c.Name = "renamed"
	must(t, Save(dir, c))
	text, err := os.ReadFile(filepath.Join(elsewhere, File))
	must(t, err)
	if !strings.Contains(string(text), c.Name) {
		t.Errorf("the file that the link leads to has %s", text)
	}
}
