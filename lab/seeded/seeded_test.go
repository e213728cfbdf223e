package seeded_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"keyroute.example/keyroute/lab/seeded"
)

// build runs the go command with the seeded library, and returns the program that it makes.
func build(t *testing.T, pkg string, verb ...string) string {
	t.Helper()
	if testing.Short() {
		t.Skip("builds programs")
	}
	library, err := seeded.Library()
	if err != nil {
		t.Fatal(err)
	}
	overlay, err := library.Write(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	program := filepath.Join(t.TempDir(), "program")
	if out, err := exec.Command("go", append(verb, overlay, "-o", program, pkg)...).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return program
}

func TestTheProductRefusesToStartWithTheSeededRuntime(t *testing.T) {
	out, err := exec.Command(build(t, "../../cmd/keyroute", "build"), "--help").CombinedOutput()
	if err == nil || !strings.Contains(string(out), "only for tests") {
		t.Errorf("it ended with %v, and said:\n%s", err, out)
	}
}

func TestASeedGivesOneHistoryHoweverTheProgramIsRun(t *testing.T) {
	program := build(t, "../indexsim", "test", "-c", "-vet=off")
	realTime := regexp.MustCompile(`\(\d+\.\d+s\)`)
	history := func(environment ...string) string {
		command := exec.Command(program, "-test.run=^TestSeeds$", "-test.parallel=1", "-test.v", "-seeds=1", "-trace")
		command.Env = append(os.Environ(), environment...)
		out, err := command.CombinedOutput()
		if err != nil || !strings.Contains(string(out), "epoch begun") {
			t.Fatalf("%v\n%s", err, out)
		}
		return realTime.ReplaceAllString(string(out), "")
	}
	first := history(seeded.Variable+"=", "GOMAXPROCS=1", "GOGC=400")
	if history(seeded.Variable+"=", "GOMAXPROCS=4", "GOGC=25") != first {
		t.Error("more processors and collections changed the history")
	}
	if history(seeded.Variable+"=another") == first {
		t.Error("another seed gave the same history")
	}
}
