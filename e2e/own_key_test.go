//go:build unix

package e2e

import (
	"os/exec"
	"strings"
	"testing"

	"keyroute.example/keyroute/e2e/coop"
)

func TestPlainSettingsOpenEveryBucketOrFail(t *testing.T) {
	t.Parallel()
	ann := (&village{t: t}).machine("ann")
	ann.setUp("found", "start", "Ann", "--s3", "127.0.0.1:7476")
	ann.run("key", "add", "frame", "--bucket", "photos")
	ann.run("key", "add", "reader", "--all-buckets", "--read-only")
	ann.refuses("have not recorded", "key", "remove", "default")
	ann.refuses("every bucket", "settings")
	for _, name := range []string{"editor", "default"} {
		id := matches(`Access key: (\w+)`, ann.run("key", "add", name, "--all-buckets"))[0]
		contains(t, ann.run("settings"), id)
	}
}

func TestAnEmptyValueIsNotTakenForOneThatIsLeftOut(t *testing.T) {
	t.Parallel()
	ann := (&village{t: t}).machine("ann")
	ann.setUp("found", "start", "Ann", "--s3", "127.0.0.1:7476")
	for _, args := range [][]string{
		{"settings", "--key", ""}, {"settings", "--key="}, {"backup", "add", ""}, {"rescue", "restore", "--as", ""},
		{"history", ""}, {"key", "list", "--dir", ""},
	} {
		ann.refuses("is empty", args...)
	}
	for _, args := range [][]string{{"--dir", ann.dir, "settings"}, {"settings", "--dir", ann.dir, "--key", ""}} {
		if script, _ := exec.Command(coop.Program(t), args...).Output(); !strings.HasSuffix(string(script), "false\n") {
			t.Errorf("an eval of %q would not fail", args)
		}
	}
}
