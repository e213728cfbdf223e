// Package knownbug marks the test of an open bug as expected to fail.
//
//	func TestSomething(t *testing.T) {
//		if knownbug.Open(t, "its-name", `what the failure says`) {
//			return
//		}
//		// the test, as it will stand once the bug is fixed
//	}
//
// The test then runs in a child process, so it may panic. The name is that of the bug's row in docs/known-issues.md.
package knownbug

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

const (
	// bare makes marked tests run as plain ones. The child has it set; set it by hand to watch a bug fail.
	bare = "KEYROUTE_BARE_BUGS"
	// slow makes the tests that are marked Slow run. scripts/known-bugs sets it.
	slow = "KEYROUTE_SLOW_BUGS"
)

// Open fails t unless the test fails with output that matches symptom, a regular expression.
// It reports whether it has run the test, in which case the caller returns.
func Open(t *testing.T, name, symptom string) bool {
	t.Helper()
	return expect(t, name, symptom, t.Errorf)
}

// Slow keeps a marked test that takes minutes or gigabytes for scripts/known-bugs. It goes before Open.
func Slow(t *testing.T) {
	t.Helper()
	if os.Getenv(slow) == "" && os.Getenv(bare) == "" {
		t.Skip("the test of an open bug that takes long: scripts/known-bugs runs it")
	}
}

func expect(t *testing.T, name, symptom string, complain func(string, ...any)) bool {
	t.Helper()
	if os.Getenv(bare) != "" {
		return false
	}
	pattern := regexp.MustCompile(symptom)
	output, err := child(t).CombinedOutput()
	var exit *exec.ExitError
	switch {
	case err == nil && strings.Contains(string(output), "--- SKIP: "+t.Name()+" "):
		t.Skipf("the test of %s cannot run here:\n%s", name, output)
	case err == nil:
		complain("%s did not show. If it is fixed, remove this mark and its row in docs/known-issues.md.", name)
	case !errors.As(err, &exit):
		t.Fatal(err)
	case !pattern.Match(output):
		complain("the test of %s failed, but not with %q:\n%s", name, symptom, output)
	default:
		t.Logf("%s is open: %s", name, pattern.Find(output))
	}
	return true
}

// child runs t's test alone, within what is left of t's time.
func child(t *testing.T) *exec.Cmd {
	levels := strings.Split(t.Name(), "/")
	for i, level := range levels {
		levels[i] = "^" + regexp.QuoteMeta(level) + "$"
	}
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run="+strings.Join(levels, "/"),
		fmt.Sprint("-test.short=", testing.Short()))
	if deadline, ok := t.Deadline(); ok {
		cmd.Args = append(cmd.Args, fmt.Sprint("-test.timeout=", time.Until(deadline)))
	}
	cmd.Env = append(os.Environ(), bare+"=1")
	return cmd
}
