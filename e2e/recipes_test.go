//go:build unix

package e2e

import (
	"os"
	"strings"
	"testing"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/need"
)

// s3cfg points s3cmd at the gateway.
const s3cfg = `at=${AWS_ENDPOINT_URL#*//}; printf '[default]\nhost_base=%s\nhost_bucket=%s\nuse_https=False\n' $at $at >.s3cfg;`

// recipe is the lines of the manual's recipes that match a pattern.
func recipe(t *testing.T, pattern string) string {
	page, err := os.ReadFile("../docs/members/recipes.md")
	coop.Must(t, err)
	lines := matches(`(?m)^(`+pattern+`.*)$`, string(page))
	if len(lines) == 0 {
		t.Fatalf("no recipe begins with %s", pattern)
	}
	return "\n" + strings.Join(lines, "\n") + "\n"
}

func TestTheManualsMirrorsCopyAChangeOfTheSameSize(t *testing.T) {
	t.Parallel()
	need.Programs(t, "aws", "rclone", "s3cmd")
	gateway := coop.Start(t, "--homes", "3", "--laptops-per-home", "1").Gateway(0)
	for _, name := range []string{"pictures", "papers", "letters", "one", "two"} {
		gateway.CreateBucket(name)
	}
	settings := coop.Run(t, withSettings(t, gateway.Dir, "", `"$0" settings --dir "$1"`))
	advised := matches("(?m)^#.*mirror.*?`(rclone [^`]*)`", settings)[0] + " keyroute:one keyroute:two\n"
	rclone, aws, s3cmd := recipe(t, "rclone sync"), recipe(t, "aws s3 sync"), recipe(t, "s3cmd .*~/Documents")
	// Dates have whole seconds, so each change comes in a later one.
	const vault = "sleep 1; head -c 9000000 /dev/urandom >Pictures/vault\n"
	for name, script := range map[string]string{
		"between buckets": strings.Repeat(vault+"aws s3 cp Pictures/vault s3://one/\n"+advised, 2) +
			"rclone cat keyroute:two/vault | cmp - Pictures/vault",
		"rclone": vault + "aws s3 cp Pictures/vault s3://pictures/; echo 1 >Pictures/a; touch -r diary Pictures/a" + rclone +
			vault + "echo 2 >Pictures/a; touch -r diary Pictures/a" + rclone + recipe(t, "rclone check"),
		"aws": "echo 1 >Documents/a" + aws + "sleep 2; echo 2 >Documents/a" + aws + "cmp Documents/a Copy/a",
		"s3cmd": s3cfg + "cd Documents; echo a >1; echo b >2; echo c >3" + s3cmd + "mv 2 3; mv 1 2; echo d >1" + s3cmd +
			"rclone check --download . keyroute:letters",
	} {
		t.Run(name, func(t *testing.T) {
			coop.Run(t, withSettings(t, gateway.Dir, "", "set -e; mkdir Pictures Documents\n"+script))
		})
	}
}

func TestTheManualsMirrorsLeaveNoFileOutUnsaid(t *testing.T) {
	t.Parallel()
	need.Programs(t, "rclone", "s3cmd", "iconv")
	gateway := coop.Start(t, "--homes", "3", "--laptops-per-home", "1").Gateway(0)
	gateway.CreateBucket("pictures")
	gateway.CreateBucket("letters")
	const folders = `set -e; mkdir Pictures Documents disk; echo a >disk/a; ln -s ../disk Pictures/linked; ln -s ../disk Documents/linked
		echo b >Pictures/` + "caf\u00e9; echo c >Pictures/cafe\u0301\n"
	for name, script := range map[string]string{
		"rclone": recipe(t, "rclone sync") + `[ "$(rclone cat keyroute:pictures | sort | xargs)" = "a b c" ]`,
		"s3cmd": s3cfg + recipe(t, "(?:s3cmd put|find) ") + `[ "$(rclone cat keyroute:letters)" = a ]
			echo d >"Documents/$(printf 'caf\351s')"; if` + recipe(t, "find ") + "then exit 1; fi",
	} {
		t.Run(name, func(t *testing.T) { coop.Run(t, withSettings(t, gateway.Dir, "", folders+script)) })
	}
}

// Even read-only, s3fs and rclone's mount can give a file that never existed.
func TestManualAdvisesNoMount(t *testing.T) {
	for line := range strings.Lines(recipe(t, "(?:rclone|s3fs) ")) {
		if strings.HasPrefix(line, "rclone mount") || strings.HasPrefix(line, "s3fs") {
			t.Errorf("it advises %s", line)
		}
	}
}

func TestTheManualsRecipeForTwoComputersLosesNoEdit(t *testing.T) {
	t.Parallel()
	need.Programs(t, "rclone")
	gateway := coop.Start(t, "--homes", "3", "--laptops-per-home", "1").Gateway(0)
	gateway.CreateBucket("documents")
	script := "set -e; top=$PWD; on() { export HOME=$top/$1 XDG_CACHE_HOME=$top/$1/cache; cd ~/Documents; }\n" +
		"first() {" + recipe(t, "rclone bisync .*resync") + "}\n" +
		"later() {" + recipe(t, "rclone bisync .*recover") + "}\n" + `
		mkdir -p a/Documents b/Documents
		on a; for f in tax list old kept quiet 1 2 3 4 5; do echo $f >$f; done; echo newer >both; first
		on b; echo letter >letter; echo older >both; touch -d 2020-01-01 both; first
		grep older ~/Replaced/both
		on a; later; grep letter letter
		echo first >>list; rm old kept; touch -r quiet ~/date; echo QUIET >quiet; touch -r ~/date quiet; mv tax taxes
		on b; echo the second >>list; echo edited >>kept
		on a; later; on b; later; on a; later
		diff -r $top/a/Documents $top/b/Documents
		grep first list*; grep 'the second' list*; grep edited kept; grep QUIET quiet; grep tax taxes; grep newer both
		[ ! -e old ]; [ ! -e tax ]
		on b; rm ./*; if later; then exit 1; fi
		rclone check $top/a/Documents keyroute:documents`
	coop.Run(t, withSettings(t, gateway.Dir, "", script))
}
