package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/internal/tether"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// readyWait is generous: a few seconds is usual, but the machine may be small and busy.
	readyWait = 2 * time.Minute
	readyPoll = 50 * time.Millisecond
	// stopWait is how long nodes get to stop by themselves before they are killed.
	stopWait = 5 * time.Second
	// launcherPoll is how soon the demo notices that `go run` has been killed.
	launcherPoll = 200 * time.Millisecond
	// logTail is how much of a failed node's log is shown.
	logTail = 1500
)

var programPath = filepath.Join("bin", "keyroute")

// keepProgram copies the running program into the demo's directory. `go run` deletes its own copy, and a
// node's argv must outlive that.
func keepProgram(dir string) (string, error) {
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	kept := filepath.Join(dir, programPath)
	if runtime.GOOS == "windows" {
		kept += ".exe"
	}
	if self == kept {
		return kept, nil
	}
	program, err := os.ReadFile(self)
	if err != nil {
		return "", err
	}
	if err := os.MkdirAll(filepath.Dir(kept), 0o700); err != nil {
		return "", err
	}
	return kept, safefile.Write(kept, program, 0o700)
}

// UnderGoRun reports whether this program is a temporary one that `go run` made.
func UnderGoRun() bool {
	self, _ := os.Executable()
	return strings.Contains(self, "go-build")
}

// untilLauncherExits ends the context when `go run` dies, as it does of SIGTERM without passing it on.
// A demo that was started any other way may outlive its parent.
func untilLauncherExits(ctx context.Context) context.Context {
	if !UnderGoRun() {
		return ctx
	}
	ctx, cancel := context.WithCancel(ctx)
	launcher := os.Getppid()
	go func() {
		defer cancel()
		for ctx.Err() == nil && os.Getppid() == launcher {
			time.Sleep(launcherPoll)
		}
	}()
	return ctx
}

// processes are the nodes that a demo started.
type processes struct {
	dir      string
	out      io.Writer
	children []*child
	stopping atomic.Bool
}

type child struct {
	Node
	process *os.Process
	log     string
	exited  chan struct{}
}

// start runs the nodes that still have a directory, and returns them when all are ready.
func (p *processes) start(ctx context.Context, nodes []Node) (ready []Node, _ error) {
	if err := os.MkdirAll(filepath.Join(p.dir, "logs"), 0o700); err != nil {
		return nil, err
	}
	for _, node := range nodes {
		if _, err := config.Load(node.Dir); errors.Is(err, fs.ErrNotExist) {
			fmt.Fprintf(p.out, "%s has lost its directory, and stays off.\n", node.Name)
			continue
		}
		if err := p.spawn(node); err != nil {
			return nil, fmt.Errorf("starting %s: %w", node.Name, err)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, readyWait)
	defer cancel()
	for _, c := range p.children {
		if err := p.await(ctx, c); err != nil {
			return nil, err
		}
		ready = append(ready, c.Node)
	}
	return ready, nil
}

func (p *processes) spawn(node Node) error {
	c := &child{Node: node, log: filepath.Join(p.dir, "logs", node.Name+".log"), exited: make(chan struct{})}
	log, err := os.OpenFile(c.log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(node.Argv[0], node.Argv[1:]...)
	command.Stdout, command.Stderr, command.SysProcAttr = log, log, tether.Attributes()
	if err := command.Start(); err != nil {
		return err
	}
	c.process, c.PID = command.Process, command.Process.Pid
	p.children = append(p.children, c)
	go func() {
		defer close(c.exited)
		if err := command.Wait(); err != nil && !p.stopping.Load() {
			fmt.Fprintf(p.out, "%s has stopped (%v). Its log is %s\n", node.Name, err, c.log)
		}
	}()
	return nil
}

// await waits for one node to be ready, and fails as soon as any has exited.
func (p *processes) await(ctx context.Context, c *child) error {
	for {
		client, err := control.Dial(c.Dir)
		if err == nil {
			err = client.Ready(ctx)
		}
		for _, other := range p.children {
			select {
			case <-other.exited:
				return other.failure("stopped while starting")
			default:
			}
		}
		if err == nil {
			c.S3Endpoint = client.S3Endpoint
			return nil
		}
		if !wake.After(ctx, readyPoll) {
			return c.failure(fmt.Sprintf("was not ready in %v (%v)", readyWait, err))
		}
	}
}

func (c *child) failure(what string) error {
	log, _ := os.ReadFile(c.log)
	return fmt.Errorf("%s %s. %s ends:\n%s", c.Name, what, c.log, log[max(0, len(log)-logTail):])
}

// stop ends every node, those too that someone has started again from their argv.
func (p *processes) stop(nodes []Node) {
	p.stopping.Store(true)
	ctx, cancel := context.WithTimeout(context.Background(), stopWait)
	defer cancel()
	var all sync.WaitGroup
	for _, c := range p.children {
		all.Go(func() {
			interrupt(c.process)
			select {
			case <-c.exited:
			case <-ctx.Done():
				_ = c.process.Kill() // it fails only if the process has just ended
				<-c.exited
			}
		})
	}
	for _, node := range nodes {
		all.Go(func() { askToStop(ctx, node.Dir) })
	}
	all.Wait()
}

// askToStop stops whichever process runs in a node's directory, and waits until it has let go of it.
func askToStop(ctx context.Context, dir string) {
	client, err := control.Dial(dir)
	if err != nil {
		return
	}
	_ = client.Stop(ctx) // it may be on its way out already
	lock := flock.New(filepath.Join(dir, config.LockFile), flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	_, _ = lock.TryLockContext(ctx, readyPoll) // there is no more to do if it will not
}
