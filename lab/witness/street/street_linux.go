// Package street runs nodes and members' commands on the loopback of one network namespace.
package street

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"time"

	"keyroute.example/keyroute/internal/index/lineage"
	"keyroute.example/keyroute/lab/netem"
	"keyroute.example/keyroute/lab/process"
)

// patience is how long a command may go on failing while the roster spreads.
const patience = 2 * time.Minute

var (
	discovery  = regexp.MustCompile(`"(port_mapping|lan_discovery)": true`)
	generation = regexp.MustCompile(`"generation": "[^"]*"`)
)

// Object is a part of a plan for keyroute provision.
type Object = map[string]any

// Address is a port on loopback.
func Address(port int) string { return fmt.Sprint("127.0.0.1:", port) }

// Street has a directory for each node, under Dir.
type Street struct {
	*netem.Namespace
	Dir string
	// Old, if it is set before the founding, is an earlier release that the founders run until they are upgraded.
	Old string
	// QuotaGB, if it is set before the founding, is each member's quota.
	QuotaGB float64

	keyroute, logs string
	life           context.Context // of the nodes
	end            context.CancelFunc

	mu      sync.Mutex
	behind  map[string]bool // nodes that run Old
	running map[string]*process.Process
	started []started
}

type started struct {
	node string
	*process.Process
}

// New returns an empty street, whose nodes end with ctx.
func New(ctx context.Context, keyroute, logs string) (s *Street, err error) {
	s = &Street{keyroute: keyroute, logs: logs, behind: map[string]bool{}, running: map[string]*process.Process{}}
	if s.Namespace, err = netem.NewNamespace(); err != nil {
		return nil, err
	}
	s.life, s.end = context.WithCancel(ctx)
	if s.Dir, err = os.MkdirTemp("", "keyroute-street-"); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// Close kills the nodes and deletes their directories.
func (s *Street) Close() {
	s.end()
	for _, p := range s.started {
		<-p.Exited()
	}
	s.Namespace.Close()
	_ = os.RemoveAll(s.Dir)
}

// Found provisions a cooperative with a threshold of three, and starts its nodes.
func (s *Street) Found(ctx context.Context, seed uint64, members []Object, homes []string, nodes []Object) error {
	s.behind[""] = s.Old != "" // which provisions
	for _, node := range nodes {
		s.behind[node["name"].(string)] = s.Old != ""
	}
	plan, _ := json.Marshal(Object{"seed": fmt.Sprint(seed), "threshold": 3, "quota_gb": s.QuotaGB, "members": members, "homes": homes, "nodes": nodes})
	err := os.WriteFile(filepath.Join(s.Dir, "plan.json"), plan, 0o600)
	if err == nil {
		_, err = s.Once(ctx, "", "", "provision", "plan.json", "--out", ".")
	}
	for _, node := range nodes {
		if err == nil {
			err = s.Start(node["name"].(string))
		}
	}
	return err
}

func (s *Street) prepare(ctx context.Context, node string, args ...string) *exec.Cmd {
	s.mu.Lock()
	defer s.mu.Unlock()
	program := s.keyroute
	if s.behind[node] {
		program = s.Old
	}
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Dir, cmd.Env = s.Dir, []string{"HOME=" + s.Dir, "KEYROUTE_DIR=" + filepath.Join(s.Dir, node), "GOMAXPROCS=1"}
	return cmd
}

// Once runs a command on a node, and returns all that it printed.
func (s *Street) Once(ctx context.Context, node, input string, args ...string) (string, error) {
	var out strings.Builder
	cmd := s.prepare(ctx, node, args...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(input), &out, &out
	err := s.Do(cmd.Start)
	if err == nil {
		err = cmd.Wait()
	}
	if err != nil {
		return "", fmt.Errorf("%s: keyroute %s: %w: %s", node, strings.Join(args, " "), err, &out)
	}
	return out.String(), nil
}

// Command repeats what is refused, as a member would whose node had not yet heard of the last step.
func (s *Street) Command(ctx context.Context, node, input string, args ...string) (out string, err error) {
	err = Retry(ctx, func() (err error) {
		out, err = s.Once(ctx, node, input, args...)
		return err
	})
	return out, err
}

// Retry tries once a second, for two minutes.
func Retry(ctx context.Context, try func() error) error {
	for deadline := time.Now().Add(patience); ; time.Sleep(time.Second) {
		if err := try(); err == nil || time.Now().After(deadline) || ctx.Err() != nil {
			return err
		}
	}
}

// Phrase returns the flag that gives a founder's recovery phrase.
func (s *Street) Phrase(member string) (string, error) {
	var phrases map[string]string
	data, err := os.ReadFile(filepath.Join(s.Dir, "phrases.json"))
	if err == nil {
		err = json.Unmarshal(data, &phrases)
	}
	if err != nil {
		return "", err
	}
	path := filepath.Join(s.Dir, member+".phrase")
	return "--phrase-file=" + path, os.WriteFile(path, []byte(phrases[member]), 0o600)
}

// Log is the file that a node logs to.
func (s *Street) Log(node string) string { return filepath.Join(s.logs, node+".log") }

// Start runs a node, which asks no router for a port and looks for no peers on a LAN.
func (s *Street) Start(node string) error {
	path := filepath.Join(s.Dir, node, "config.json")
	settings, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	settings = generation.ReplaceAll(settings, []byte(`"generation": "32m"`)) // so seats spread after 20 s, not 15 minutes
	if err := os.WriteFile(path, discovery.ReplaceAll(settings, []byte(`"$1": false`)), 0o600); err != nil {
		return err
	}
	cmd := s.prepare(s.life, node, "run")
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	p, err := process.Start(cmd, s.Log(node), func(cmd *exec.Cmd) error { return s.Do(cmd.Start) })
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.running[node], s.started = p, append(s.started, started{node, p})
	return nil
}

// Signal signals a node that was started. After SIGKILL it waits for the node's end.
func (s *Street) Signal(node string, signal syscall.Signal) {
	s.mu.Lock()
	p := s.running[node]
	s.mu.Unlock()
	switch {
	case p == nil:
	case signal == syscall.SIGKILL:
		p.End(signal)
		_ = lineage.Reboot(lineage.Memory(), filepath.Join(s.Dir, node, "index")) // as a power cut does; otherwise it is only a crash
	default:
		p.Signal(signal)
	}
}

// Upgrade kills a node, and starts it with the program under test.
func (s *Street) Upgrade(node string) error {
	s.Signal(node, syscall.SIGKILL)
	s.mu.Lock()
	delete(s.behind, node)
	s.mu.Unlock()
	return s.Start(node)
}

// Crashes describes the nodes that have ended without being killed.
func (s *Street) Crashes() (crashes []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.started {
		if crash := p.Crash(); crash != "" {
			crashes = append(crashes, p.node+" "+crash)
		}
	}
	return crashes
}
