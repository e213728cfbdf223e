// Package demo runs a whole cooperative on one machine, each node a process of its own on loopback.
package demo

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/dustin/go-humanize/english"
	"github.com/gofrs/flock"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/s3"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/internal/shell"
)

// The files that a demo writes in its directory once it is ready. Scripts depend on their names and forms.
const (
	EnvFile   = "env"
	NodesFile = "nodes.json"
)

// The roles of a Node.
const (
	Host    = "host"
	Gateway = "gateway"
)

// Node is an entry of nodes.json.
type Node struct {
	Name       string   `json:"name"`
	Role       string   `json:"role"`
	Home       string   `json:"home"`
	PID        int      `json:"pid"`
	Dir        string   `json:"dir"`
	Argv       []string `json:"argv"`
	S3Endpoint string   `json:"s3_endpoint,omitempty"`
}

// Config configures a demo.
type Config struct {
	Dir   string
	Shape Shape // zero fields mean those of the cooperative in Dir, or the defaults for a new one
	Out   io.Writer
}

// Run founds or reopens the cooperative in a directory, and runs its nodes until ctx ends.
func Run(ctx context.Context, c Config) error {
	dir, err := filepath.Abs(c.Dir)
	if err != nil {
		return err
	}
	lock, err := claim(ctx, dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := withdraw(dir); err != nil {
		return err
	}
	shape, err := open(dir, c.Shape)
	if err != nil {
		return err
	}
	program, err := keepProgram(dir)
	if err != nil {
		return fmt.Errorf("copying this program into %s: %w", dir, err)
	}
	nodes := shape.nodes(dir, program)
	fmt.Fprintf(c.Out, "Starting %d laptops in %d homes and %s in %s\n",
		shape.Homes*shape.Laptops, shape.Homes, english.Plural(shape.Gateways, "gateway", ""), dir)

	ctx = untilLauncherExits(ctx)
	running := &processes{dir: dir, out: c.Out}
	defer running.stop(nodes)
	if nodes, err = running.start(ctx, nodes); ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	if err := publish(ctx, dir, nodes, c.Out); err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}

// claim takes the directory for this process. It must be a demo's, or empty of what a demo would replace.
func claim(ctx context.Context, dir string) (*flock.Flock, error) {
	if _, err := os.Stat(filepath.Join(dir, lockFile)); errors.Is(err, fs.ErrNotExist) {
		for _, name := range []string{EnvFile, NodesFile, shapeFile, nodesDir, nodesDir + ".new", programPath} {
			if _, err := os.Lstat(filepath.Join(dir, name)); err == nil {
				return nil, fmt.Errorf("%s holds no demo, and a new one would replace its %s: name another --dir",
					dir, name)
			}
		}
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(dir, lockFile))
	ctx, cancel := context.WithTimeout(ctx, stopWait) // `go run` returns before the demo in it has stopped
	defer cancel()
	_, err := lock.TryLockContext(ctx, readyPoll)
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("a demo is already running in %s: stop it, or name another --dir", dir)
	}
	return lock, err
}

// withdraw removes an earlier run's signs of readiness.
func withdraw(dir string) error {
	return errors.Join(os.RemoveAll(filepath.Join(dir, EnvFile)), os.RemoveAll(filepath.Join(dir, NodesFile)))
}

func publish(ctx context.Context, dir string, nodes []Node, out io.Writer) error {
	var gateway Node
	for _, node := range nodes {
		if node.Role == Gateway {
			gateway = node
			break
		}
	}
	if gateway.Dir == "" {
		return fmt.Errorf("every gateway's directory is gone: delete %s to start afresh", dir)
	}
	keys, err := config.S3Keys(gateway.Dir)
	if err != nil {
		return err
	} else if len(keys) == 0 {
		return fmt.Errorf("%s has no S3 key left", gateway.Name)
	}
	node, err := control.Dial(gateway.Dir)
	if err != nil {
		return err
	}
	page, err := node.LinkToPage(ctx)
	if err != nil {
		return err
	}
	list, err := json.MarshalIndent(nodes, "", "  ")
	if err != nil {
		return err
	}
	env := fmt.Sprintf("export AWS_ENDPOINT_URL=%s\nexport AWS_ACCESS_KEY_ID=%s\nexport "+
		"AWS_SECRET_ACCESS_KEY=%s\nexport AWS_REGION=%s\n",
		gateway.S3Endpoint, keys[0].ID, keys[0].Secret, s3.Region)
	if err := safefile.Write(filepath.Join(dir, NodesFile), append(list, '\n'), 0o600); err != nil {
		return err
	}
	if err := safefile.Write(filepath.Join(dir, EnvFile), []byte(env), 0o600); err != nil {
		return err
	}
	fmt.Fprintf(out, usage, gateway.S3Endpoint, page, shell.Quote(filepath.Join(dir, EnvFile)),
		shell.Quote(gateway.Argv[0]), shell.Quote(gateway.Dir), filepath.Join(dir, NodesFile))
	return nil
}

const usage = `
Ready: S3 is at %s. This link opens the member's page, once:

  %s

Or, in another terminal:

  . %s
  aws s3 mb s3://photos
  aws s3 cp FILE s3://photos/

  export RESTIC_REPOSITORY=s3:$AWS_ENDPOINT_URL/backups
  restic init && restic backup FOLDER

  %s status --dir %s
  %[4]s open --dir %[5]s
  eval "$(%[4]s settings --dir %[5]s)" && rclone lsd keyroute:

%[6]s lists the nodes.
Kill any of them and carry on; run its argv to bring it back.
Ctrl-C stops them all, and the same command reopens the data.
`
