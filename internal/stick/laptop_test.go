package stick

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const checksum = "1234"

// laptop stands in for the programs that a Machine runs. Its disks are files. It is used inside a synctest bubble.
type laptop struct {
	Machine
	t        *testing.T
	keyboard io.WriteCloser
	online   atomic.Bool
	claimed  chan struct{}
	ended    chan error

	mu      sync.Mutex
	shown   bytes.Buffer
	devices []device
	ran     []string
	// instead answers the commands that begin with its keys.
	instead map[string]func(command []string) (string, error)
}

func newLaptop(t *testing.T, disks ...device) *laptop {
	l := &laptop{t: t, claimed: make(chan struct{}), instead: map[string]func([]string) (string, error){}}
	l.Machine = Machine{Root: t.TempDir(), Exec: l.exec, IsOnline: l.online.Load}
	for _, dir := range []string{"/dev", target + "/etc", nodeDir} {
		l.must(os.MkdirAll(l.path(dir), 0o700))
	}
	// Some sticks do not say that they are removable, or on USB.
	l.devices = []device{{Path: "/dev/stick", Kind: "disk", Size: 64e9, Partitions: []device{{}, {Path: "/dev/stick2", Mount: "/"}}}}
	for _, disk := range disks {
		l.plug(disk)
	}
	return l
}

func (l *laptop) must(err error) {
	l.t.Helper()
	if err != nil {
		l.t.Fatal(err)
	}
}

// marks are where a disk has the donor's bytes: at both ends, and beside the edges of the steps.
func marks(size int64) (at []int64) {
	for edge := int64(0); edge < size; edge += eraseStep {
		at = append(at, edge, min(edge+eraseStep, size)-1)
	}
	return at
}

func (l *laptop) plug(disk device) {
	l.mu.Lock()
	defer l.mu.Unlock()
	disk.Kind = "disk"
	l.devices = append(l.devices, disk)
	l.must(errors.Join(os.WriteFile(l.path(disk.Path), nil, 0o600), l.fill(disk.Path, marks(disk.Size), 'd')))
}

func (l *laptop) fill(path string, offsets []int64, with byte) error {
	file, err := os.OpenFile(l.path(path), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	for _, at := range offsets {
		if _, err := file.WriteAt([]byte{with}, at); err != nil {
			return err
		}
	}
	return nil
}

// left counts the donor's bytes.
func (l *laptop) left(disk device) (count int) {
	file, err := os.Open(l.path(disk.Path))
	l.must(err)
	defer file.Close()
	for _, at := range marks(disk.Size) {
		var b [1]byte
		if _, err := file.ReadAt(b[:], at); err != nil || b[0] != 0 {
			count++
		}
	}
	return count
}

func (l *laptop) device(path string) *device {
	return &l.devices[slices.IndexFunc(l.devices, func(d device) bool { return d.Path == path })]
}

func (l *laptop) exec(ctx context.Context, in string, out io.Writer, command ...string) error {
	if command[0] == "setpriv" {
		command = command[len(asNode())-1:]
	}
	l.mu.Lock()
	line := strings.Join(command, " ")
	l.ran = append(l.ran, strings.TrimSpace(line+" "+in))
	answer := l.answer
	for prefix, other := range l.instead {
		if strings.HasPrefix(line, prefix) {
			answer = other
		}
	}
	said, err := answer(command)
	l.mu.Unlock()
	fmt.Fprint(out, said)
	if err != nil || !strings.HasPrefix(line, "keyroute donate") {
		return err
	}
	select {
	case <-l.claimed:
		fmt.Fprintln(out, "It has been claimed.")
		return os.WriteFile(l.path(nodeDir+"/device.key"), nil, 0o600)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (l *laptop) answer(command []string) (string, error) {
	last := command[len(command)-1]
	switch command[0] {
	case "lsblk":
		listed := l.devices
		if strings.HasPrefix(last, "/dev/") {
			listed = []device{*l.device(last)}
		}
		text, err := json.Marshal(map[string]any{"blockdevices": listed})
		return string(text), err
	case "sh":
		return checksum + " 5678", nil
	case "blkdiscard":
		offset, _ := strconv.ParseInt(command[4], 10, 64)
		length, _ := strconv.ParseInt(command[6], 10, 64)
		if offset+length > l.device(last).Size {
			return "", errors.New("past the end")
		}
		outside := func(at int64) bool { return at < offset || at >= offset+length }
		return "", l.fill(last, slices.DeleteFunc(marks(l.device(last).Size), outside), 0)
	case "sfdisk":
		l.device(last).Partitions = []device{{Path: last + "p1"}, {Path: last + "p2"}, {Path: last + "p3"}}
	case "cat":
		return fmt.Sprintf("%06x-id\n", len(l.ran)), nil
	case "keyroute":
		if command[1] == "donate" {
			return "Its code is\n\n    7K2M-X9QD-4TWB\n\nType it.\n", nil
		}
	}
	return "", nil
}

func (l *laptop) Write(text []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.shown.Write(text)
}

// start switches the laptop on. The function that it returns cuts the power.
func (l *laptop) start(program func(Machine, context.Context, string) error, argument string) (cut func()) {
	keys, keyboard := io.Pipe()
	l.keyboard, l.Screen, l.ended = keyboard, NewScreen(keys, l), make(chan error, 1)
	ctx, cancel := context.WithCancel(l.t.Context())
	go func() { l.ended <- program(l.Machine, ctx, argument) }()
	cut = func() { cancel(); keyboard.Close(); synctest.Wait() }
	l.t.Cleanup(cut)
	return cut
}

func (l *laptop) screen() string {
	time.Sleep(2 * poll)
	synctest.Wait()
	l.mu.Lock()
	defer l.mu.Unlock()
	screens := strings.Split(l.shown.String(), clearScreen)
	return screens[len(screens)-1]
}

// shows also checks that the screen fits, and holds no command for the console.
func (l *laptop) shows(texts ...string) {
	l.t.Helper()
	screen := l.screen()
	lines := strings.Split(screen, "\n")
	if len(lines) > rows || slices.ContainsFunc(lines, func(line string) bool { return len(line) > columns || printable(line) != line }) {
		l.t.Fatalf("the screen cannot show %q", screen)
	}
	for _, text := range texts {
		if !strings.Contains(strings.Join(strings.Fields(screen), " "), text) {
			l.t.Fatalf("the screen lacks %q: %s", text, screen)
		}
	}
}

func (l *laptop) press(lines ...string) {
	for _, line := range lines {
		synctest.Wait()
		fmt.Fprintln(l.keyboard, line)
	}
	synctest.Wait()
}

// commands lists those that have run, and contain a text.
func (l *laptop) commands(text string) []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(l.ran), func(line string) bool { return !strings.Contains(line, text) })
}

func (l *laptop) wantRuns(count int, text string) {
	l.t.Helper()
	if ran := l.commands(text); len(ran) != count {
		l.t.Fatalf("want %d commands with %q, and have %q", count, text, ran)
	}
}

func (l *laptop) fails(text string) {
	l.t.Helper()
	if err := <-l.ended; err == nil || !strings.Contains(err.Error(), text) {
		l.t.Fatalf("it ended with %v, and not with %q", err, text)
	}
}

func (l *laptop) read(file string) string {
	text, err := os.ReadFile(filepath.Join(l.Root, file))
	l.must(err)
	return string(text)
}

func answering(said string, err error) func([]string) (string, error) {
	return func([]string) (string, error) { return said, err }
}
