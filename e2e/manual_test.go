//go:build unix

package e2e

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/config"
)

var sources, matches = coop.Sources, coop.Matches

func TestManualLinksResolve(t *testing.T) { coop.CheckLinks(t, os.DirFS("..")) }

// The manual must stay short enough to read. Words are counted as wc -w counts them.
func TestManualIsUnder50000Words(t *testing.T) {
	words := 0
	for name, text := range sources(t, os.DirFS(".."), ".md") {
		if name == "README.md" || strings.HasPrefix(name, "docs/") {
			words += len(strings.Fields(text))
		}
	}
	if words == 0 || words >= 50_000 {
		t.Errorf("README.md and docs/ have %d words. Cut repeats, and leave details to the code's comments and history to the journal.", words)
	}
}

func TestManualNamesRealTests(t *testing.T) {
	root := os.DirFS("..")
	var tests []string
	for _, text := range sources(t, root, ".go") {
		tests = append(tests, matches(`(?m)^func (Test\w+)`, text)...)
	}
	for name, text := range sources(t, root, ".md") {
		for _, test := range matches(`\b(Test[A-Z]\w+)`, text) {
			if strings.HasPrefix(name, "docs/") && !slices.Contains(tests, test) {
				t.Errorf("%s names %s, which does not exist", name, test)
			}
		}
	}
}

// A bug has a row or a section, which must say if it has no test. A limit may have a test too.
func TestManualOpenBugsAndTheirTestsAgree(t *testing.T) {
	root := os.DirFS("..")
	pages := sources(t, root, ".md")
	var bugs, untested []string
	for _, entry := range regexp.MustCompile("(?m)^(?:\\||###) `").Split(pages["docs/known-issues.md"], -1)[1:] {
		bug, text, _ := strings.Cut(entry, "`")
		bugs = append(bugs, bug)
		if strings.Contains(text, "It has no test") {
			untested = append(untested, bug)
		}
	}
	if len(bugs) == 0 {
		t.Fatal("docs/known-issues.md lists nothing")
	}
	limits := matches("(?m)^### `(.+)`$", pages["docs/limits.md"])
	var tested []string
	for name, text := range sources(t, root, ".go") {
		if !strings.HasSuffix(name, "_test.go") {
			continue
		}
		for _, bug := range matches(`knownbug\.Open\(\w+, "([^"]+)"`, text) {
			tested = append(tested, bug)
			if !slices.Contains(bugs, bug) && !slices.Contains(limits, bug) {
				t.Errorf("%s expects %s, which is in neither docs/known-issues.md nor docs/limits.md", name, bug)
			}
		}
	}
	for _, bug := range bugs {
		has, saysNone := slices.Contains(tested, bug), slices.Contains(untested, bug)
		if !has && !saysNone {
			t.Errorf("docs/known-issues.md lists %s, but no test is marked as showing it", bug)
		}
		if has && saysNone {
			t.Errorf("docs/known-issues.md says that %s has no test, but it has one", bug)
		}
	}
}

func TestCodeNamesRealPages(t *testing.T) {
	root := os.DirFS("..")
	for name, text := range sources(t, root, ".go") {
		for _, page := range matches(`\b((?:docs|journal|workloads)/[\w/-]+\.md)`, text) {
			if _, err := fs.Stat(root, page); err != nil {
				t.Errorf("%s names %s, which is not there", name, page)
			}
		}
	}
}

func TestManualListsEveryWorkloadAndSetting(t *testing.T) {
	root := os.DirFS("..")
	pages := sources(t, root, ".md")
	mentions := func(page, text string) {
		if !strings.Contains(pages[page], text) {
			t.Errorf("%s does not mention %s", page, text)
		}
	}
	for name := range sources(t, os.DirFS("../workloads"), ".json") {
		mentions("docs/contributors/workloads.md", "`"+strings.TrimSuffix(name, ".json")+"`")
	}
	for _, settings := range []reflect.Type{reflect.TypeFor[config.Config](), reflect.TypeFor[config.Timers]()} {
		for field := range settings.Fields() {
			if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name != "format" {
				mentions("docs/keepers/settings.md", "`"+name+"`")
			}
		}
	}
}

// The linter holds the code to its own list of layers. This holds it to the manual's.
func TestManualLayersAreTrue(t *testing.T) {
	root := os.DirFS("..")
	_, table, _ := strings.Cut(sources(t, root, ".md")["docs/contributors/README.md"], "| Layer | Packages |")
	table, _, _ = strings.Cut(table, "\n\n")
	rows := strings.Split(table, "\n")
	rowOf := func(pkg string) int {
		return slices.IndexFunc(rows, func(row string) bool { return strings.Contains(row, "`"+pkg+"`") })
	}
	for name, text := range sources(t, root, ".go") {
		pkg := matches(`^internal/(\w+)/`, name)
		if pkg == nil || strings.HasSuffix(name, "_test.go") || strings.HasSuffix(path.Dir(name), "test") {
			continue
		}
		if rowOf(pkg[0]) < 0 {
			t.Errorf("%s is in no layer", name)
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, text, parser.ImportsOnly)
		coop.Must(t, err)
		for _, spec := range file.Imports {
			if imported := matches(`keyroute/internal/(\w+)`, spec.Path.Value); imported != nil && rowOf(imported[0]) < rowOf(pkg[0]) {
				t.Errorf("%s imports %s, from a higher layer", name, imported[0])
			}
		}
	}
}
