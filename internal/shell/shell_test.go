package shell_test

import (
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/need"
	"keyroute.example/keyroute/internal/shell"
)

func TestAQuotedWordIsPrintableAndReadsBack(t *testing.T) {
	need.Programs(t, "bash")
	for _, text := range []string{"a/b", "it's $(so)", "ü", "9.41\u202fAM.png", "a\x011", "it's\\\n", "\x1b[2J!"} {
		word := shell.QuoteVisibly(text)
		if strings.ContainsFunc(word, func(r rune) bool { return !strconv.IsPrint(r) }) {
			t.Errorf("%q cannot be printed", word)
		}
		got, err := exec.CommandContext(t.Context(), "bash", "-c", "printf %s "+word).Output()
		if err != nil || string(got) != text {
			t.Errorf("%s reads as %q, %v", word, got, err)
		}
	}
}
