package main

import (
	"io/fs"
	"os"
	"strings"
	"testing"
	"testing/fstest"
)

func TestTheJournalsIndexIsUpToDate(t *testing.T) {
	root := os.DirFS("../..")
	want, err := pages(root)
	if err != nil {
		t.Fatal(err)
	}
	for path, text := range want {
		got, err := fs.ReadFile(root, path)
		if err != nil {
			t.Fatal(err)
		}
		if strings.ReplaceAll(string(got), "\r\n", "\n") != text {
			t.Errorf("%s is stale: run `go run ./journal/index`", path)
		}
	}
}

func repository(entries map[string]string) fs.FS {
	files := fstest.MapFS{"mesh/mesh.go": {}, "internal/index/index.go": {}}
	for name, text := range entries {
		files["journal/"+name] = &fstest.MapFile{Data: []byte(text)}
	}
	return files
}

func TestEntriesAreListedByPackageAndBugsApart(t *testing.T) {
	got, err := pages(repository(map[string]string{
		"a.md":     "Packages: mesh, index. Release: 0.1. Status: replaced by [B](b.md).\n\n# A\n",
		"b.md":     "\ufeffPackages: index. Release: 0.2. Status: current.\r\n\r\n# B\r\n",
		"bug-c.md": "Packages: mesh. Release: 0.3. Status: open.\n\n# C\n",
	}))
	if err != nil {
		t.Fatal(err)
	}
	const head = "\n\n| Entry | Release | Status |\n|---|---|---|\n"
	const a = "| [A](a.md) | 0.1 | replaced by [B](b.md) |\n"
	for path, want := range map[string]string{
		decisionsPage: decisionsPreface + "\n## index" + head + "| [B](b.md) | 0.2 | current |\n" + a + "\n## mesh" + head + a,
		bugsPage:      bugsPreface + "\n## mesh" + head + "| [C](bug-c.md) | 0.3 | open |\n",
	} {
		if got[path] != want {
			t.Errorf("%s is\n%s\nwant\n%s", path, got[path], want)
		}
	}
}

func TestAWrongFirstLineNamesItsFile(t *testing.T) {
	for _, text := range []string{
		"# No first line\n",
		"Packages: absent. Release: 0.7. Status: current.\n\n# A\n",
		"Packages: mesh. Release: 0.7. Status: replaced.\n\n# A\n",
	} {
		if _, err := pages(repository(map[string]string{"a.md": text})); err == nil || !strings.Contains(err.Error(), "a.md") {
			t.Errorf("%q gave %v", text, err)
		}
	}
}
