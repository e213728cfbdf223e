//go:build unix

// Package coop runs a cooperative of real processes for a test, through `keyroute demo`.
//
// A test package that uses it calls Main from its TestMain.
package coop

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/demo"
	"keyroute.example/keyroute/internal/index/lineage"
	"keyroute.example/keyroute/lab/process"
)

const (
	// startWait outlasts the demo's own limit, so that its message is the one reported.
	startWait           = 150 * time.Second
	firstPoll, lastPoll = 50 * time.Millisecond, 500 * time.Millisecond
)

// Must ends the test on an error.
func Must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Eventually ends the test unless check succeeds within the time.
func Eventually(t testing.TB, within time.Duration, check func() error) {
	t.Helper()
	start := time.Now()
	for err := check(); err != nil; err = check() {
		if time.Since(start) > within {
			t.Fatalf("after %v: %v", within, err)
		}
		time.Sleep(min(max(firstPoll, time.Since(start)/10), lastPoll)) // a check may start a process
	}
}

// Coop is a running demo. It stops when its test ends.
type Coop struct {
	Dir   string
	Nodes []*Node
	Env   map[string]string // what the demo's env file exports

	t    testing.TB
	argv []string
	demo *process.Process
}

// Node is one of a demo's nodes.
type Node struct {
	demo.Node
	coop *Coop
}

// Start founds a cooperative with these flags of `keyroute demo`, and waits until it is ready.
func Start(t testing.TB, flags ...string) *Coop {
	t.Helper()
	return StartWith(t, append([]string{Program(t), "demo"}, flags...)...)
}

// StartWith is Start for a whole command line, to which it adds --dir.
func StartWith(t testing.TB, argv ...string) *Coop {
	t.Helper()
	return StartIn(t, t.TempDir(), argv...)
}

// StartIn is StartWith for a directory that may hold a cooperative already.
func StartIn(t testing.TB, dir string, argv ...string) *Coop {
	t.Helper()
	c := &Coop{t: t, Dir: dir}
	c.argv = append(slices.Clone(argv), "--dir", c.Dir)
	t.Cleanup(func() {
		c.Stop(syscall.SIGTERM)
		FailOnPanic(t, c.logs()...)
		if t.Failed() {
			c.showLogs()
		}
	})
	c.Reopen()
	return c
}

// Attach stands for a cooperative that is already running, such as the lab's. Only its gateway is known, by
// the variables that a demo would export, and it must be on loopback.
func Attach(t testing.TB) *Coop {
	t.Helper()
	c := &Coop{t: t, Dir: t.TempDir(), Env: map[string]string{}}
	for _, name := range []string{"AWS_ENDPOINT_URL", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_REGION"} {
		c.Env[name] = os.Getenv(name)
	}
	endpoint := c.Env["AWS_ENDPOINT_URL"]
	if !strings.HasPrefix(endpoint, "http://127.0.0.1:") {
		t.Fatalf("AWS_ENDPOINT_URL is %q, which is not a gateway on loopback", endpoint)
	}
	c.Nodes = []*Node{{demo.Node{Role: demo.Gateway, S3Endpoint: endpoint}, c}}
	return c
}

// starting lets one demo start at a time, as a start takes several cores.
var starting sync.Mutex

// Reopen runs the demo's command again, after Stop.
func (c *Coop) Reopen() {
	c.t.Helper()
	starting.Lock()
	defer starting.Unlock()
	envFile := filepath.Join(c.Dir, demo.EnvFile)
	Must(c.t, os.RemoveAll(envFile))
	c.demo = c.spawn("demo.log", c.argv)
	var env []byte
	Eventually(c.t, startWait, func() (err error) {
		if crash := c.demo.Crash(); crash != "" {
			c.t.Fatal("the demo " + crash)
		}
		env, err = os.ReadFile(envFile)
		return err
	})
	c.Env = map[string]string{}
	for line := range strings.Lines(string(env)) {
		name, value, _ := strings.Cut(strings.TrimPrefix(strings.TrimSpace(line), "export "), "=")
		c.Env[name] = value
	}
	list, err := os.ReadFile(filepath.Join(c.Dir, demo.NodesFile))
	Must(c.t, err)
	c.Nodes = nil
	Must(c.t, json.Unmarshal(list, &c.Nodes))
	for _, n := range c.Nodes {
		n.coop = c
	}
}

func (c *Coop) spawn(logName string, argv []string) *process.Process {
	c.t.Helper()
	Must(c.t, os.MkdirAll(filepath.Join(c.Dir, "logs"), 0o700))
	p, err := process.Start(exec.Command(argv[0], argv[1:]...), filepath.Join(c.Dir, "logs", logName), (*exec.Cmd).Start)
	Must(c.t, err)
	return p
}

// Stop signals the demo and waits for it to end.
func (c *Coop) Stop(signal syscall.Signal) *os.ProcessState {
	if c.demo == nil {
		return nil
	}
	return c.demo.End(signal)
}

// FailOnPanic fails the test if a node has logged a panic. A server recovers from one, and a client may then try again
// with success, so nothing else would show it.
func FailOnPanic(t testing.TB, logs ...string) {
	t.Helper()
	for _, log := range logs {
		if trace := process.Panic(log); trace != "" {
			t.Errorf("%s has a panic:\n%s", log, trace)
		}
	}
}

func (c *Coop) logs() []string {
	paths, _ := filepath.Glob(filepath.Join(c.Dir, "logs", "*.log"))
	return paths
}

func (c *Coop) showLogs() {
	for _, path := range c.logs() {
		c.t.Logf("%s ends:\n%s", filepath.Base(path), process.Tail(path))
	}
}

func (c *Coop) where(keep func(*Node) bool) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return !keep(n) })
}

// In returns the same cooperative for use in a subtest, which its failures then end.
func (c *Coop) In(t testing.TB) *Coop {
	sub := &Coop{t: t, Dir: c.Dir, Env: c.Env}
	for _, n := range c.Nodes {
		sub.Nodes = append(sub.Nodes, &Node{n.Node, sub})
	}
	return sub
}

// Hosts returns the laptops.
func (c *Coop) Hosts() []*Node { return c.where(func(n *Node) bool { return n.Role == demo.Host }) }

// Home returns the laptops of a home: "home1", "home2" and so on.
func (c *Coop) Home(name string) []*Node {
	return c.where(func(n *Node) bool { return n.Home == name })
}

// Gateway returns a gateway, counting from zero.
func (c *Coop) Gateway(i int) *Node {
	return c.where(func(n *Node) bool { return n.Role == demo.Gateway })[i]
}

// Alive reports whether the node's process exists.
func (n *Node) Alive() bool { return syscall.Kill(n.PID, 0) == nil }

// Kill ends the node as a power cut would: what it kept in the system's memory goes too.
func (n *Node) Kill() {
	n.coop.t.Helper()
	n.end(syscall.SIGKILL)
	Must(n.coop.t, lineage.Reboot(lineage.Memory(), filepath.Join(n.Dir, "index")))
}

// Terminate stops the node cleanly, as for an upgrade.
func (n *Node) Terminate() {
	n.coop.t.Helper()
	n.end(syscall.SIGTERM)
}

func (n *Node) end(signal syscall.Signal) {
	n.coop.t.Helper()
	Must(n.coop.t, syscall.Kill(n.PID, signal))
	Eventually(n.coop.t, time.Minute, func() error {
		if n.Alive() {
			return fmt.Errorf("%s is still there", n.Name)
		}
		return nil
	})
}

// Destroy kills the node and deletes its disk.
func (n *Node) Destroy() {
	n.coop.t.Helper()
	n.Kill()
	Must(n.coop.t, os.RemoveAll(n.Dir))
}

// Pause freezes the node, as a closed lid does. On busy cores a node runs on for a moment after the signal, and could
// take in the test's next request. So this waits until the node has stopped, where the system tells.
func (n *Node) Pause() {
	n.coop.t.Helper()
	Must(n.coop.t, syscall.Kill(n.PID, syscall.SIGSTOP))
	Eventually(n.coop.t, time.Minute, func() error {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID))
		if running := regexp.MustCompile(`State:\s+[RSD]`); running.Match(status) {
			return fmt.Errorf("%s has not stopped", n.Name)
		}
		return nil
	})
}

// Resume undoes Pause.
func (n *Node) Resume() { Must(n.coop.t, syscall.Kill(n.PID, syscall.SIGCONT)) }

// Launch runs a killed node's argv.
func (n *Node) Launch() {
	n.coop.t.Helper()
	p := n.coop.spawn(n.Name+".log", n.Argv)
	n.coop.t.Cleanup(func() { p.End(syscall.SIGKILL) })
	n.PID = p.PID
}

// Restart launches a node, and waits until it is ready.
func (n *Node) Restart() {
	t := n.coop.t
	t.Helper()
	n.Launch()
	Eventually(t, startWait, func() error {
		client, err := control.Dial(n.Dir)
		if err != nil {
			return err
		}
		return client.Ready(t.Context())
	})
}

// Control returns a client of the node's control API.
func (n *Node) Control() *control.Client {
	n.coop.t.Helper()
	client, err := control.Dial(n.Dir)
	Must(n.coop.t, err)
	return client
}

// Keyroute runs a command on the node's directory, which must succeed, and returns its output.
func (n *Node) Keyroute(args ...string) string {
	n.coop.t.Helper()
	return Run(n.coop.t, exec.Command(n.Argv[0], append(slices.Clone(args), "--dir", n.Dir)...))
}

// PeakMemory returns the most memory, in bytes, that the node has had resident. Only Linux tells.
func (n *Node) PeakMemory() (peak int64, known bool) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID))
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	_, err := fmt.Sscan(rest, &peak)
	return peak << 10, err == nil
}
