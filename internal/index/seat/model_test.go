package seat

import (
	"cmp"
	"flag"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/need"
)

// The larger searches have caught a rule that the small ones passed (journal/index-seat-change.md). They are off for
// their time and memory. Run them after any change to seats, quorums or rescues.
var everyModel = flag.Bool("model", false, "run every search of the spin model, which takes minutes and 8 GB")

func TestModel(t *testing.T) {
	for _, search := range []struct {
		model, switches string
		holds, slow     bool
	}{
		{switches: "-DBALLOTS=1", holds: true},
		{switches: "-DWRITES=0", holds: true},
		{switches: "-DPARKING", model: "parking", holds: true, slow: true},
		{switches: "-DNO_PIN", model: "parking"},
		{switches: "-DNO_MATCH", model: "parking", slow: true},
		{switches: "-DNO_DIGEST", model: "parking", slow: true},
		{switches: "-DNO_LIMIT", model: "images", holds: true},
		{switches: "-DIMAGED=2 -DEPOCHS=4", model: "images", holds: true, slow: true},
		{switches: "-DN=4 -DEPOCHS=2 -DIMAGED=2", model: "images", holds: true, slow: true},
		{switches: "-DN=4 -DEPOCHS=2 -DNO_WAIT -DNO_LIMIT", model: "images", holds: true, slow: true},
		{switches: "-DN=4 -DIMAGED=2 -DNO_WAIT", model: "images", slow: true},
		{switches: "-DSTUCK", model: "images", slow: true},
		{switches: "-DDEVICES -DNO_LIMIT", model: "images", holds: true, slow: true},
		{switches: "-DDEVICES -DNO_LIMIT -DDEVICE_IMAGED", model: "images", slow: true},
		{switches: "-DDEVICES -DNO_LIMIT -DNEW_DEVICE", model: "images", slow: true},
		{switches: "-DEPOCHS=2", model: "start", holds: true, slow: true},
		{switches: "-DEPOCHS=4", model: "start", holds: true, slow: true},
		{switches: "-DNO_UNSURE_IS_SILENT", model: "start", slow: true},
		{switches: "-DNO_COPY_FROM_SURE", model: "start", slow: true},
		{switches: "-DNO_MERGE_OF_SURE", model: "start", slow: true},
		{switches: "-DNO_LATE_IS_NO_PROOF", model: "start", slow: true},
		{switches: "-DNO_VOID", model: "start", slow: true},
		{switches: "-DNO_MARK", model: "start", slow: true},
		{switches: "-DNO_MIRROR", model: "start", slow: true},
		{switches: "-DN=3", holds: true, slow: true},
		{switches: "-DN=4 -DBALLOTS=1", holds: true, slow: true},
		{switches: "-DN=4 -DWRITES=0", holds: true, slow: true},
		{switches: "-DN=5 -DBALLOTS=1", holds: true, slow: true},
		{switches: "-DN=5 -DWRITES=0", holds: true, slow: true},
		{switches: "-DN=5 -DPOWER_CUT"},
		{switches: "-DN=5 -DBALLOTS=1 -DNO_SPARE_DISK"},
		{switches: "-DN=5 -DBALLOTS=1 -DNO_ONE_BLANK", slow: true},
		{switches: "-DN=4 -DWRITES=0 -DNO_KEPT_MAJORITY", slow: true},
		{switches: "-DBALLOTS=1 -DNO_BOOT", slow: true},
		{switches: "-DBALLOTS=1 -DNO_FREEZE", slow: true},
		{switches: "-DBALLOTS=1 -DNO_MERGED", slow: true},
		{switches: "-DBALLOTS=1 -DNO_ACCEPT_STOPS_READS", slow: true},
		{switches: "-DWRITES=0 -DNO_INHERIT", slow: true},
	} {
		if search.slow && !*everyModel {
			continue
		}
		name := cmp.Or(search.model, "seats")
		t.Run(name+" "+search.switches, func(t *testing.T) {
			out, holds := spin(t, name, search.switches)
			if holds != search.holds || !holds && !strings.Contains(string(out), "assertion violated") {
				t.Fatalf("%s", out)
			}
			t.Logf("%s", regexp.MustCompile(`\d+ states, stored`).Find(out))
		})
	}
}

// spin searches a model, and reports whether its properties hold.
func spin(t *testing.T, name, switches string) (out []byte, holds bool) {
	t.Helper()
	need.Programs(t, "spin", "gcc")
	dir := t.TempDir()
	model, _ := filepath.Abs("model/" + name + ".pml")
	for _, args := range [][]string{
		append(append([]string{"spin"}, strings.Fields(switches)...), "-a", model),
		{"gcc", "-O1", "-w", "-DSAFETY", "-DNOREDUCE", "-o", "pan", "pan.c"},
		{filepath.Join(dir, "pan"), "-m100000"},
	} {
		command := exec.CommandContext(t.Context(), args[0], args[1:]...)
		command.Dir = dir
		var err error
		if out, err = command.CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", args[0], err, out)
		}
	}
	return out, strings.Contains(string(out), "errors: 0") && !regexp.MustCompile("not completed|too small").Match(out)
}
