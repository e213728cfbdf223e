package run

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"keyroute.example/keyroute/internal/index/lineage"
	"keyroute.example/keyroute/lab/audit"
	"keyroute.example/keyroute/lab/disk"
	"keyroute.example/keyroute/lab/netem"
	"keyroute.example/keyroute/lab/process"
	"keyroute.example/keyroute/lab/workload"
)

// State is what has become of a node's process.
type State string

// The states.
const (
	Down    State = "down"
	Awake   State = "awake"
	Asleep  State = "asleep"
	Crashed State = "crashed" // it exited without being asked to
)

// Node is one device and its process.
type Node struct {
	workload.Device
	Index     int // in the plan
	Dir, Log  string
	Namespace *netem.Namespace
	// Argv and Env are read at each Start.
	Argv, Env []string

	lab   *Lab
	disk  *disk.Disk   // nil unless its disk is emulated
	group string       // its control group, if its memory is capped
	http  *http.Client // dials inside the namespace

	mu      sync.Mutex
	state   State
	process *process.Process
}

func (l *Lab) newNode(device int, ns *netem.Namespace, logs string) *Node {
	d := l.Plan.Devices[device]
	return &Node{
		Device: d, Index: device, Namespace: ns, lab: l, state: Down,
		Dir: filepath.Join(l.scratch.dir, "nodes", d.Name), Log: filepath.Join(logs, d.Name+".log"),
		http: &http.Client{Transport: &http.Transport{DialContext: ns.DialContext, DisableCompression: true, DisableKeepAlives: true}},
	}
}

// DialS3 connects to a gateway's S3 endpoint.
func (n *Node) DialS3(ctx context.Context) (net.Conn, error) {
	return n.Namespace.DialContext(ctx, "tcp", S3Addr)
}

// State returns the node's state.
func (n *Node) State() State {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.state
}

// PID returns the process's id, or zero if there is none.
func (n *Node) PID() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.alive() {
		return 0
	}
	return n.process.PID
}

func (n *Node) alive() bool { return n.state == Awake || n.state == Asleep }

// Start starts the process, unless it has one.
func (n *Node) Start() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.alive() {
		return nil
	}
	if n.process == nil {
		_ = os.Remove(n.Log) // of an earlier run
	}
	argv := n.command()
	cmd := exec.Command(argv[0], argv[1:]...) //nolint:noctx,gosec // the binary under test, ended by Kill
	cmd.Env = slices.Concat([]string{"HOME=" + n.Dir}, n.Env, n.lab.opts.Env)
	p, err := process.Start(cmd, n.Log, func(cmd *exec.Cmd) error { return n.lab.spawner.start(cmd, n.Namespace) })
	if err != nil {
		return fmt.Errorf("starting %s: %w", n.Name, err)
	}
	n.lab.Net.SetLid(n.lab.ids[n.Index], false)
	n.state, n.process = Awake, p
	go n.watch(p)
	return nil
}

func (n *Node) watch(p *process.Process) {
	<-p.Exited()
	crash := p.Crash()
	if crash == "" {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == p {
		n.state = Crashed
	}
	n.lab.mu.Lock()
	defer n.lab.mu.Unlock()
	if n.lab.crashes = append(n.lab.crashes, n.Name+" "+crash); len(n.lab.crashes) == 1 {
		n.lab.Logf("%s", n.lab.crashes[0])
	}
}

// Sleep closes the lid: the process freezes without notice, and its packets vanish.
func (n *Node) Sleep() { n.setLid(Awake, Asleep, syscall.SIGSTOP) }

// Freeze stops the process, but not its packets: they wait in its socket, and are stale when it wakes.
func (n *Node) Freeze() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.state == Awake {
		n.state = Asleep
		n.process.Signal(syscall.SIGSTOP)
	}
}

// Wake opens the lid, or ends a freeze.
func (n *Node) Wake() { n.setLid(Asleep, Awake, syscall.SIGCONT) }

func (n *Node) setLid(from, to State, signal syscall.Signal) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.state == from {
		n.state = to
		n.lab.Net.SetLid(n.lab.ids[n.Index], to == Asleep)
		n.process.Signal(signal)
	}
}

// thaw lets the process run, to answer on its loopback, while its packets vanish.
func (n *Node) thaw() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.alive() {
		n.state = Awake
		n.lab.Net.SetLid(n.lab.ids[n.Index], true)
		n.process.Signal(syscall.SIGCONT)
	}
}

// Kill ends the process at once, as a power cut would. Nothing tells its peers.
func (n *Node) Kill() {
	n.lab.Net.SetLid(n.lab.ids[n.Index], true)
	n.end(syscall.SIGKILL)
	_ = lineage.Reboot(lineage.Memory(), filepath.Join(n.Dir, "index")) // then it is only a crash
}

// Restart ends the process in one of the workload's ways, and starts another.
func (n *Node) Restart(how string) error {
	switch how {
	case workload.Crash:
		n.end(syscall.SIGKILL)
		return n.Start()
	case workload.Reboot:
		n.Stop()
	}
	n.Kill()
	if n.disk != nil {
		switchOff := n.disk.CutPower
		if how == workload.Reboot {
			switchOff = n.disk.Cool
		}
		if err := switchOff(); err != nil {
			return err
		}
	}
	return n.Start()
}

// Stop asks the process to end, and kills it if it has not in ten seconds.
func (n *Node) Stop() {
	n.Wake()
	n.end(syscall.SIGTERM)
}

func (n *Node) end(signal syscall.Signal) {
	n.mu.Lock()
	p := n.process
	n.state = Down
	n.mu.Unlock()
	if p != nil {
		p.End(signal)
	}
}

// Wipe kills the node and leaves it only what it was provisioned with, as if its disk were new.
func (n *Node) Wipe() error {
	n.Kill()
	entries, _ := os.ReadDir(n.Dir) // the directory itself may be a mount point, or gone
	for _, entry := range entries {
		if err := os.RemoveAll(filepath.Join(n.Dir, entry.Name())); err != nil {
			return err
		}
	}
	return copyDir(n.Dir, n.lab.pristine(n))
}

// pristine is where a node's provisioned files are kept.
func (l *Lab) pristine(n *Node) string { return filepath.Join(l.scratch.dir, "provisioned", n.Name) }

// copyDir copies a small tree, readable only by its owner.
func copyDir(to, from string) error {
	return filepath.WalkDir(from, func(path string, entry os.DirEntry, err error) error {
		if err != nil {
			return err
		}
		target := filepath.Join(to, strings.TrimPrefix(path, from))
		if entry.IsDir() {
			return os.MkdirAll(target, 0o700)
		}
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		return os.WriteFile(target, data, 0o600)
	})
}

func (n *Node) logTail() string { return process.Tail(n.Log) }

// controlPort is a node's control or administration API.
type controlPort struct {
	node  *Node
	token string
}

// Open returns the body of a successful reply.
func (c controlPort) Open(ctx context.Context, method, path string, body []byte) (io.ReadCloser, error) {
	req, err := http.NewRequestWithContext(ctx, method, "http://"+ControlAddr+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Header.Set("Authorization", "Bearer "+c.token)
	resp, err := c.node.http.Do(req)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode == http.StatusOK {
		return resp.Body, nil
	}
	message, _ := io.ReadAll(io.LimitReader(resp.Body, 300))
	err = fmt.Errorf("%s: %s: %s", path, resp.Status, bytes.TrimSpace(message))
	if c.node.Role == workload.Gateway && strings.HasPrefix(path, "/v1/blocks") && resp.StatusCode == http.StatusServiceUnavailable {
		err = audit.ErrNoBlocks
	}
	return nil, errors.Join(err, resp.Body.Close())
}

// call returns a whole reply. A request other than nil is posted as JSON.
func (c controlPort) call(ctx context.Context, path string, request any) ([]byte, error) {
	method, body := http.MethodGet, []byte(nil)
	if request != nil {
		method = http.MethodPost
		body, _ = json.Marshal(request)
	}
	reply, err := c.Open(ctx, method, path, body)
	if err != nil {
		return nil, err
	}
	body, err = io.ReadAll(reply)
	return body, errors.Join(err, reply.Close())
}
