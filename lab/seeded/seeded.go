// Package seeded makes a test's luck depend on its name and on KEYROUTE_SEED alone.
//
// It is an overlay for Go's own library, which only test programs are built with. Random numbers, keys, the order of maps
// and the choice of a select come from the seed. The goroutines of a synctest bubble run one at a time, in an order that the
// seed decides. So a simulated test gives the same history on every run, however busy the machine is.
//
// Run such a program with -test.parallel=1, because bubbles that run side by side can meet at a library's mutex.
// A program that is not a test refuses to start if it was built in this way.
package seeded

import (
	"embed"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// Variable names the seed in the environment. Any text is a seed, and the gate's is the empty one.
const Variable = "KEYROUTE_SEED"

// library holds the files that are added to Go's.
//
//go:embed all:_library
var library embed.FS

// Files maps the paths of source files to the contents with which they are to be built.
type Files map[string]string

// Library returns the files that make Go's library a seeded one.
func Library() (Files, error) {
	goroot, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return nil, fmt.Errorf("finding Go's library: %w", err)
	}
	root := filepath.Join(strings.TrimSpace(string(goroot)), "src")
	files := Files{}
	for _, e := range edits {
		path := filepath.Join(root, e.file)
		if files[path] == "" {
			source, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			files[path] = string(source)
		}
		if !strings.Contains(files[path], e.old) {
			return nil, fmt.Errorf("%s lacks %q: lab/seeded/edits.go must follow this release of Go", path, e.old)
		}
		files[path] = strings.ReplaceAll(files[path], e.old, e.new)
	}
	err = fs.WalkDir(library, "_library", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		source, err := library.ReadFile(name)
		files[filepath.Join(root, strings.TrimPrefix(name, "_library"))] = string(source)
		return err
	})
	return files, err
}

// Write stores the files in dir, and returns the flag with which the go command builds from them.
func (f Files) Write(dir string) (flag string, err error) {
	stored := map[string]string{}
	for path, source := range f {
		stored[path] = filepath.Join(dir, fmt.Sprint(len(stored), "-", filepath.Base(path)))
		if err := os.WriteFile(stored[path], []byte(source), 0o600); err != nil {
			return "", err
		}
	}
	list, err := json.Marshal(map[string]any{"Replace": stored})
	if err != nil {
		return "", err
	}
	overlay := filepath.Join(dir, "overlay.json")
	return "-overlay=" + overlay, os.WriteFile(overlay, list, 0o600)
}
