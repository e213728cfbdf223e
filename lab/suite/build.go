//go:build unix

package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// A build is one way to compile test programs.
type build string

const (
	processBuild build = "processes"
	plainBuild   build = "plain"
	raceBuild    build = "race"
)

// packagesWithTests returns their folders, relative to root.
func packagesWithTests(ctx context.Context, root string, patterns []string) ([]string, error) {
	list := exec.CommandContext(ctx, "go", append([]string{"list", "-f", "{{if or .TestGoFiles .XTestGoFiles}}{{.Dir}}{{end}}"}, patterns...)...)
	list.Stderr = os.Stderr
	out, err := list.Output()
	if err != nil {
		return nil, fmt.Errorf("listing packages: %w", err)
	}
	var packages []string
	for dir := range strings.Lines(string(out)) {
		packages = append(packages, strings.TrimPrefix(strings.TrimSpace(dir), root+"/"))
	}
	return packages, nil
}

func (s *suite) packagesOf(b build) []string {
	return slices.DeleteFunc(slices.Clone(s.packages), func(pkg string) bool {
		if s.simulated && kindOf(pkg) != simulated {
			return true
		}
		if b == raceBuild {
			return !concurrent.MatchString(pkg) || sequential.MatchString(pkg)
		}
		return (kindOf(pkg) == processes) != (b == processBuild)
	})
}

func (s *suite) program(b build, pkg string) string {
	return filepath.Join(s.dir, string(b), s.root, pkg, "test")
}

// keepProgram stands in for running a test program. One go command then builds them all and shares the work,
// which `go test -c` cannot do for packages of the same name.
const keepProgram = `sh -c 'mkdir -p "$PROGRAMS/$PWD" && cp "$0" "$PROGRAMS/$PWD/test"'`

func (s *suite) compile(ctx context.Context, b build, packages []string) error {
	argv := []string{"go", "test", "-vet=off", "-count=1", "-exec", keepProgram}
	if b == raceBuild {
		argv = append(argv, "-race")
	}
	if b != processBuild && !s.stock {
		argv = append(argv, s.overlay)
	}
	for _, pkg := range packages {
		argv = append(argv, "./"+pkg)
	}
	command := exec.CommandContext(ctx, argv[0], argv[1:]...)
	command.Env = append(os.Environ(), "PROGRAMS="+filepath.Join(s.dir, string(b)))
	if out, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("building the tests (%s): %w\n%s", b, err, out)
	}
	return nil
}

func (s *suite) testsOf(ctx context.Context, b build, pkg string) ([]string, error) {
	list := exec.CommandContext(ctx, s.program(b, pkg), "-test.list", "^(Test|Fuzz|Example)")
	list.Dir, list.Env = pkg, s.environment()
	out, err := list.Output()
	if err != nil {
		return nil, fmt.Errorf("listing the tests of %s: %w", pkg, err)
	}
	return slices.DeleteFunc(strings.Fields(string(out)), func(name string) bool { return !s.run.MatchString(name) }), nil
}
