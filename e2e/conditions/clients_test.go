//go:build unix

package conditions

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/need"
)

const writers = 3

func startSmall(t *testing.T) *coop.Coop {
	t.Parallel()
	c := coop.Start(t, "--homes", "3", "--laptops-per-home", "1", "--gateways", fmt.Sprint(writers))
	c.Gateway(0).CreateBucket("box")
	return c
}

// Each run adds one resource to the state that it has read. Without the lock, the last to write would drop the others'.
func TestOpenTofuLocksItsState(t *testing.T) {
	coop.Need(t, "tofu")
	c := startSmall(t)
	var runs errgroup.Group
	var tofu func(args ...string) *exec.Cmd
	for g := range writers {
		dir := t.TempDir()
		coop.Must(t, os.CopyFS(dir, os.DirFS("testdata")))
		tofu = func(args ...string) *exec.Cmd {
			command := c.Command("tofu", args...)
			command.Dir, command.Env = dir, append(command.Env, "AWS_ENDPOINT_URL_S3="+c.Gateway(g).S3Endpoint)
			return command
		}
		coop.Run(t, tofu("init"))
		apply := tofu("apply", "-auto-approve", "-lock-timeout=2m", fmt.Sprintf("-target=terraform_data.slow[%d]", g))
		runs.Go(func() error {
			if out, err := apply.CombinedOutput(); err != nil {
				return fmt.Errorf("%w: %s", err, out)
			}
			return nil
		})
	}
	coop.Must(t, runs.Wait())
	if state := coop.Run(t, tofu("state", "list")); len(strings.Fields(state)) != writers {
		t.Errorf("the state has only %s", state)
	}
	if keys, err := c.Gateway(0).Bucket("box").List(); err != nil || len(keys) != 1 {
		t.Errorf("the bucket has %v, %v", keys, err)
	}
}

func TestDeltaLakeTakesSeveralWriters(t *testing.T) {
	python := cmp.Or(os.Getenv("DELTA_PYTHON"), "python3")
	coop.Program(t)
	need.Python(t, python, "deltalake, pyarrow")
	c := startSmall(t)
	script, err := os.ReadFile("testdata/append.py")
	coop.Must(t, err)
	args := []string{"-c", string(script)}
	for g := range writers {
		args = append(args, c.Gateway(g).S3Endpoint)
	}
	coop.Run(t, c.Command(python, args...))
}
