package indexsim

import (
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"keyroute.example/keyroute/lab/seeded"
)

var mutantSeeds = flag.Int("guard-seeds", 0, "in TestGuards, also count how many of this many seeds fail without each guard")

// A guard is a safety rule of the index. An edit inside one function removes it, and the test must then fail.
type guard struct{ name, file, with, without, test string }

const (
	indexDir = "../../internal/index"
	// removedVariable names the guard that a mutant program does without.
	removedVariable = "KEYROUTE_REMOVED_GUARD"
)

// TestGuards shows that each guard's test can fail. Under -short it only checks that the edits still apply.
func TestGuards(t *testing.T) {
	files := mutants(t)
	if testing.Short() {
		return
	}
	overlay, err := files.Write(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	build := func(pkg string) string {
		program := filepath.Join(t.TempDir(), "test")
		if out, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", overlay, "-o", program, pkg).CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return program
	}
	indexTests, simulator := build(indexDir), ""
	if *mutantSeeds > 0 {
		simulator = build(".")
	}
	for _, g := range guards {
		t.Run(g.name, func(t *testing.T) {
			t.Parallel()
			run := func(program string, args ...string) string {
				command := exec.CommandContext(t.Context(), program, append(args, "-test.parallel=1", "-test.timeout=10m")...)
				command.Dir, command.Env = indexDir, append(os.Environ(), removedVariable+"="+g.name)
				out, _ := command.CombinedOutput() // it is meant to fail
				return string(out)
			}
			out := run(indexTests, "-test.run="+g.test)
			if !strings.Contains(out, "--- FAIL: "+g.test) {
				t.Fatalf("%s does not fail without the guard:\n%s", g.test, out)
			}
			_, failure, _ := strings.Cut(out, "_test.go:")
			t.Logf("%s: %.110s", g.test, strings.SplitN(failure, "\n", 2)[0])
			if simulator != "" {
				out = run(simulator, "-test.run=TestSeeds", fmt.Sprint("-seeds=", *mutantSeeds))
				t.Logf("%d of %d seeds fail", strings.Count(out, "--- FAIL: TestSeeds/"), *mutantSeeds)
			}
		})
	}
}

// mutants returns sources from which one program can be built that does without any one guard.
// Each guarded function begins with a copy of itself that has the edit, and runs that if the environment names the guard.
func mutants(t *testing.T) seeded.Files {
	files, err := seeded.Library()
	if err != nil {
		t.Fatal(err)
	}
	byFile, named := map[string][]guard{}, map[string]bool{}
	for _, g := range guards {
		if named[g.name] {
			t.Fatalf("two guards are called %q", g.name)
		}
		named[g.name], byFile[g.file] = true, append(byFile[g.file], g)
	}
	for file, inFile := range byFile {
		path, err := filepath.Abs(filepath.Join(indexDir, file))
		if err != nil {
			t.Fatal(err)
		}
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		parsed, err := parser.ParseFile(token.NewFileSet(), path, text, 0)
		if err != nil {
			t.Fatal(err)
		}
		files[path] = source{string(text), parsed}.withSwitches(t, inFile)
		files[filepath.Join(filepath.Dir(path), "removed_guard.go")] = fmt.Sprintf(
			"package %s\nimport \"os\"\nvar removedGuard = os.Getenv(%q)\n", parsed.Name.Name, removedVariable)
	}
	return files
}

type source struct {
	text   string
	parsed *ast.File
}

func (s source) offset(p token.Pos) int { return int(p - s.parsed.FileStart) }

func (s source) of(n ast.Node) string { return s.text[s.offset(n.Pos()):s.offset(n.End())] }

func (s source) withSwitches(t *testing.T, guards []guard) string {
	var out strings.Builder
	copied, placed := 0, map[string]bool{}
	for _, declared := range s.parsed.Decls {
		f, isFunction := declared.(*ast.FuncDecl)
		if !isFunction || f.Body == nil {
			continue
		}
		inside := s.offset(f.Body.Lbrace) + 1
		out.WriteString(s.text[copied:inside])
		copied = inside
		for _, g := range guards {
			if strings.Contains(s.of(f.Body), g.with) {
				out.WriteString(s.switchFor(f, g))
				placed[g.name] = true
			}
		}
	}
	for _, g := range guards {
		if !placed[g.name] || strings.Count(s.text, g.with) != 1 {
			t.Errorf("for the guard %q, %s should hold %q once, inside a function", g.name, g.file, g.with)
		}
	}
	return out.String() + s.text[copied:]
}

// switchFor gives the copy the function's own parameters and results, so that its variables have the same scopes.
func (s source) switchFor(f *ast.FuncDecl, g guard) string {
	var parameters, arguments []string
	for _, field := range f.Type.Params.List {
		for _, name := range field.Names {
			if name.Name == "_" {
				continue
			}
			argument := name.Name
			if _, variadic := field.Type.(*ast.Ellipsis); variadic {
				argument += "..."
			}
			parameters, arguments = append(parameters, name.Name+" "+s.of(field.Type)), append(arguments, argument)
		}
	}
	results, form := "", "\nif removedGuard == %q { %s; return }\n"
	if f.Type.Results != nil {
		results, form = s.of(f.Type.Results), "\nif removedGuard == %q { return %s }\n"
	}
	body := strings.Replace(s.of(f.Body), g.with, g.without, 1)
	return fmt.Sprintf(form, g.name, fmt.Sprintf("func(%s) %s %s(%s)", strings.Join(parameters, ", "), results, body, strings.Join(arguments, ", ")))
}
