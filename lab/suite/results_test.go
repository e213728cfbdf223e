//go:build unix

package main

import (
	"errors"
	"io"
	"strings"
	"testing"
)

func TestTheSummarySaysWhyATestFailed(t *testing.T) {
	rs := newResults(io.Discard)
	output := "    lid_test.go:92: a seat is left\n" + strings.Repeat("    coop.go:182: a log ends:\n        noise\n", 100) +
		strings.Repeat("    village_test.go:218: ann ends:\n        noise\n", 100)
	rs.add(result{again: "the command", output: []byte(output), err: errors.New("exit status 1")})
	var summary strings.Builder
	rs.summarise(&summary)
	if want := "FAIL the command\n    lid_test.go:92: a seat is left\n0 passed"; !strings.Contains(summary.String(), want) {
		t.Errorf("the summary is:\n%s", &summary)
	}
}
