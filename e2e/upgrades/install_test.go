//go:build unix

package upgrades

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/release"
)

// storesAndFetches runs the demo of an installed program, away from any source.
func storesAndFetches(t *testing.T, program string) {
	b := coop.StartWith(t, "sh", "-c", `cd / && exec "$@"`, "sh", program, "demo").Gateway(0).CreateBucket("installed")
	for _, size := range []int{0, 1, 5000, 100_000, 1 << 20, 3 << 20} {
		name := fmt.Sprint(size)
		coop.Must(t, b.Put(name, coop.Random(name, size)))
		b.Holds(name, coop.Random(name, size))
	}
}

// buildRelease returns the last word that the script prints, which is the hash.
func buildRelease(t *testing.T, source, out string, env ...string) string {
	script := exec.Command("bash", filepath.Join(source, "scripts", "release"), out, runtime.GOOS+"/"+runtime.GOARCH)
	script.Env = slices.Concat(os.Environ(), env, []string{"VERSION=", "RELEASE_GO=local"})
	words := strings.Fields(coop.Run(t, script))
	return words[len(words)-1]
}

func TestReleaseArchive(t *testing.T) {
	coop.Program(t)
	coop.Need(t, "bash", "tar", "zip", "shasum")
	t.Parallel()
	dir, version := t.TempDir(), release.Running().String()
	name := "keyroute-" + version + "-" + release.System
	hash := buildRelease(t, "../..", dir)
	coop.Run(t, exec.Command("tar", "-C", dir, "-xzf", filepath.Join(dir, name+".tar.gz")))
	unpacked := filepath.Join(dir, name)
	program := filepath.Join(unpacked, "keyroute")
	if got := coop.Run(t, exec.Command(program, "--version")); !strings.HasPrefix(got, "keyroute "+version+" ") {
		t.Errorf("it calls itself %q", got)
	}
	_, changes, _ := strings.Cut(string(read(t, filepath.Join(unpacked, "CHANGELOG.md"))), "\n## ")
	if !strings.HasPrefix(changes, strings.TrimSuffix(version[1:], ".0")+"\n") {
		t.Errorf("the changelog of %s begins with %.10q", version, changes)
	}
	coop.CheckLinks(t, os.DirFS(unpacked))
	storesAndFetches(t, program)

	// Somebody else builds it, in another folder and with settings of their own.
	coop.Run(t, exec.Command("sh", "-c", `cd ../.. && cp -R go.mod go.sum cmd internal mesh scripts "$0"`, unpacked))
	again := buildRelease(t, unpacked, t.TempDir(),
		"GOFLAGS=-tags=purego", "GOAMD64=v3", "CGO_ENABLED=1", "TZ=Asia/Tokyo")
	if len(hash) != 64 || again != hash {
		t.Errorf("the hash was %s, and is now %s", hash, again)
	}
}

// This tests the last commit, and so finds files that the build needs and git does not have.
func TestInstallFromGitURL(t *testing.T) {
	coop.Program(t)
	coop.Need(t, "git")
	checkout, err := exec.Command("git", "rev-parse", "--show-toplevel").Output()
	if err != nil {
		t.Skip("needs a git checkout")
	}
	t.Parallel()
	clone, bin := t.TempDir(), t.TempDir()
	coop.Run(t, exec.Command("git", "clone", "--depth", "1", "file://"+strings.TrimSpace(string(checkout)), clone))
	install := exec.Command("go", "-C", clone, "install", "-trimpath", "./cmd/keyroute")
	install.Env = append(os.Environ(), "GOBIN="+bin, "CGO_ENABLED=0")
	coop.Run(t, install)
	coop.Must(t, os.RemoveAll(clone))
	storesAndFetches(t, filepath.Join(bin, "keyroute"))
}
