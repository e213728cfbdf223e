package liar

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"keyroute.example/keyroute/lab/seeded"
)

// Each kind takes a cooperative of real processes for over two minutes, so one is played unless more are asked for.
var (
	kinds   = flag.String("lies", string(Forges), `the kinds to play, as in "forgets,forks", or "all"`)
	seconds = flag.Int("lie-seconds", 45, "how long the laptop lies")
	scene   = flag.String("lie-scene", "swaps", "the checker's scene")
	homes   = flag.Int("lie-homes", 10, "how many homes the cooperative has")
)

const root = "../../.."

func build(t *testing.T, pkg string, flags ...string) string {
	program := filepath.Join(t.TempDir(), filepath.Base(pkg))
	command := exec.CommandContext(t.Context(), "go", append(append([]string{"build", "-o", program}, flags...), pkg)...)
	command.Dir = root
	if out, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return program
}

// buildAltered builds Keyroute with a host that opens its index through this package.
func buildAltered(t *testing.T) string {
	path, err := filepath.Abs(filepath.Join(root, "internal/host/host.go"))
	if err != nil {
		t.Fatal(err)
	}
	source, err := os.ReadFile(path)
	if err != nil || !strings.Contains(string(source), "indexhost.Open(") {
		t.Fatal("the host does not open its index as expected:", err)
	}
	altered := strings.NewReplacer(
		"indexhost.Open(", "liar.Open(",
		"import (", "import (\n\"keyroute.example/keyroute/lab/hostile/liar\"",
	).Replace(string(source))
	overlay, err := seeded.Files{path: altered}.Write(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return build(t, "./cmd/keyroute", overlay)
}

// Ten homes have eight seats and two standbys.
func TestOneLyingSeatChangesNoAnswer(t *testing.T) {
	if testing.Short() || runtime.GOOS != "linux" || os.Geteuid() != 0 {
		t.Skip("it takes minutes, and needs root on Linux")
	}
	honest, altered, checker := build(t, "./cmd/keyroute"), buildAltered(t), build(t, "./check")
	for _, kind := range Kinds {
		if *kinds != "all" && !strings.Contains(*kinds, string(kind)) {
			continue
		}
		t.Run(string(kind), func(t *testing.T) {
			tally := filepath.Join(t.TempDir(), "lies")
			command := exec.CommandContext(t.Context(), checker, "-altered", "h0", "-founders", fmt.Sprint(*homes), "-pauses", "3",
				"-generation", "-1", "-seconds", fmt.Sprint(*seconds), *scene)
			command.Env = append(os.Environ(), "KEYROUTE="+honest, "KEYROUTE_ALTERED="+altered, KindVariable+"="+string(kind),
				fmt.Sprint(SecondsVariable, "=", *seconds), StolenVariable+"=../../g0/node", TallyVariable+"="+tally)
			out, err := command.CombinedOutput()
			told, _ := os.ReadFile(tally) // there is none if it never lied
			counts := map[string]int{}
			for line := range strings.Lines(string(told)) {
				counts[strings.TrimSpace(line)]++
			}
			t.Logf("its lies: %v\n%s", counts, out)
			if err != nil {
				t.Error("the checker:", err)
			}
			if counts["freeze"] == 0 || len(counts) < 2 {
				t.Error("the laptop has not lied, so this proves nothing")
			}
		})
	}
}
