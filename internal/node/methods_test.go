package node

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

// A node keeps one handler for each ID, so a second method with the same one would silently take its calls.
func TestNoTwoMethodsShareAnID(t *testing.T) {
	method, names, source := regexp.MustCompile(`ID: (\d+), Name: "([^"]+)"`), map[string]string{}, os.DirFS("..")
	err := fs.WalkDir(source, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		text, err := fs.ReadFile(source, path)
		for _, m := range method.FindAllStringSubmatch(string(text), -1) {
			if other, taken := names[m[1]]; taken && other != m[2] {
				t.Errorf("%s and %s both have the ID %s", other, m[2], m[1])
			}
			names[m[1]] = m[2]
		}
		return err
	})
	if err != nil || len(names) < 40 {
		t.Fatalf("found %d methods: %v", len(names), err)
	}
}
