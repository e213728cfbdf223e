package run

import (
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

func TestLaptopsRunWithinTheirMemoryOrNotAtAll(t *testing.T) {
	lab := binary(t, "keyroute-lab")
	run := func(megabytes string) (string, error) {
		out, err := exec.CommandContext(t.Context(), lab, "run", small, "--set", "spare=0", "--no-audit", "--disks", "--memory", megabytes,
			"--full-store", "--records", "50", "--blocks").CombinedOutput()
		return string(out), err
	}
	out, err := run("200")
	planted := regexp.MustCompile(`planted (\d+) records .* and (\d+) of blocks`).FindStringSubmatch(out)
	if err != nil || planted == nil {
		t.Fatalf("%v\n%s", err, out)
	}
	records, _ := strconv.Atoi(planted[1])
	if copies, _ := strconv.Atoi(planted[2]); copies < 6*records || copies > 9*records {
		t.Errorf("%d records have %d copies of blocks", records, copies)
	}
	if out, err := run("3"); err == nil || !strings.Contains(out, "exited") {
		t.Errorf("with 3 MB the run ended with %v:\n%s", err, out)
	}
}
