package selftest

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"keyroute.example/keyroute/internal/demo"
	"keyroute.example/keyroute/internal/launch"
	"keyroute.example/keyroute/internal/lid"
	"keyroute.example/keyroute/internal/wake"
)

const (
	poll = 200 * time.Millisecond

	restartTries, restartPause = 4, 5 * time.Second
)

// samples have the names that systems treat differently: accents, another script, spaces, and a path of over 260 bytes.
var samples = map[string]int{
	"empty.txt": 0, "Café (1).txt": 100, "写真/film.mp4": 10 << 20, strings.Repeat("a long name for a folder/", 11) + "deep": 100,
}

// trial is a demo, and the files that have been backed up to it.
type trial struct {
	dir   string
	sleep func(context.Context) error
	life  context.Context // of the whole test

	nodes    []demo.Node
	endDemo  func()
	files    map[string][]byte
	restores int
}

func (t *trial) steps() []step {
	steps := []step{
		{"A cooperative of four homes starts", t.start, true},
		{"The page is served", t.openPage, false},
		{"A folder is backed up", t.backUp, true},
		{"All nodes come back after they are killed", t.restart, true},
		{"Another device restores the folder", t.restore, false},
		{"A locked file is backed up, or said to be missing", t.backUpLocked, false},
	}
	if t.sleep != nil {
		steps = append(steps, step{"The folder is restored after a sleep", t.restoreAfterSleep, false})
	}
	return append(steps, step{"The system is asked to stay awake", keepAwake, false})
}

func (t *trial) start(ctx context.Context) (string, error) {
	dir := filepath.Join(t.dir, "demo")
	list := filepath.Join(dir, demo.NodesFile)
	if err := os.RemoveAll(list); err != nil {
		return "", err
	}
	running, cancel := context.WithCancel(t.life)
	ended := make(chan struct{})
	var failure error
	go func() {
		defer close(ended)
		failure = demo.Run(running, demo.Config{Dir: dir, Shape: demo.Shape{Homes: 4, Laptops: 1, Gateways: 2}, Out: io.Discard})
	}()
	t.endDemo = func() {
		cancel()
		<-ended
	}
	for {
		if text, err := os.ReadFile(list); err == nil {
			return "", json.Unmarshal(text, &t.nodes)
		}
		select {
		case <-ended:
			return "", errors.Join(failure, running.Err())
		case <-ctx.Done():
			return "", ctx.Err()
		case <-time.After(poll):
		}
	}
}

func (t *trial) stop() {
	if t.endDemo != nil {
		t.endDemo()
	}
}

func (t *trial) device(i int) demo.Node {
	return slices.DeleteFunc(slices.Clone(t.nodes), func(n demo.Node) bool { return n.Role != demo.Gateway })[i]
}

// command runs one as a member would, and returns what it prints. That is also the text of its error.
func command(ctx context.Context, on demo.Node, args ...string) (string, error) {
	said, err := exec.CommandContext(ctx, on.Argv[0], append(args, "--dir", on.Dir)...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%w: %s", err, said)
	}
	return string(said), nil
}

func (t *trial) openPage(ctx context.Context) (string, error) {
	link, err := launch.Page(ctx, t.device(0).Dir)
	if err != nil {
		return "", err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, link, nil)
	if err != nil {
		return "", err
	}
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	defer answer.Body.Close()
	page, err := io.ReadAll(answer.Body)
	if err == nil && !bytes.Contains(page, []byte("<html")) {
		err = fmt.Errorf("the answer is %s, with no page", answer.Status)
	}
	return "", err
}

func (t *trial) folder() string { return filepath.Join(t.dir, "Documents") }

func (t *trial) write(name string, size int) error {
	t.files[name] = make([]byte, size)
	rand.Read(t.files[name])
	path := filepath.Join(t.folder(), name)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return os.WriteFile(path, t.files[name], 0o600)
}

func (t *trial) backUp(ctx context.Context) (string, error) {
	t.files = map[string][]byte{}
	for name, size := range samples {
		if err := t.write(name, size); err != nil {
			return "", err
		}
	}
	if _, err := command(ctx, t.device(0), "backup", "add", t.folder()); err != nil {
		return "", err
	}
	_, err := command(ctx, t.device(0), "backup", "now")
	return "", err
}

func (t *trial) restart(ctx context.Context) (string, error) {
	for _, node := range t.nodes {
		process, err := os.FindProcess(node.PID)
		if err == nil {
			err = process.Kill()
		}
		if err != nil {
			return "", fmt.Errorf("%s: %w", node.Name, err)
		}
	}
	// A system may free a killed program's ports a moment after it has ended.
	for try := 1; ; try++ {
		t.stop()
		if _, err := t.start(ctx); err == nil || try == restartTries || !wake.After(ctx, restartPause) {
			return "", err
		}
	}
}

// restore first waits for the laptops, which refuse for a moment after a restart or a sleep.
func (t *trial) restore(ctx context.Context) (string, error) {
	for {
		_, err := command(ctx, t.device(1), "backup", "list")
		if err == nil {
			break
		}
		if !wake.After(ctx, time.Second) {
			return "", err
		}
	}
	t.restores++
	into := filepath.Join(t.dir, fmt.Sprint("Restored ", t.restores))
	if _, err := command(ctx, t.device(1), "backup", "restore", "latest", "--into", into); err != nil {
		return "", err
	}
	for name, want := range t.files {
		got, err := os.ReadFile(filepath.Join(into, filepath.Base(t.folder()), name))
		if err != nil {
			return "", err
		}
		if !bytes.Equal(got, want) {
			return "", fmt.Errorf("%s has come back with other contents", name)
		}
	}
	return "", nil
}

// backUpLocked passes either way, as only Windows keeps other programs from reading such a file.
func (t *trial) backUpLocked(ctx context.Context) (string, error) {
	const name = "locked.pst"
	if err := t.write(name, 1000); err != nil {
		return "", err
	}
	lock := flock.New(filepath.Join(t.folder(), name))
	defer lock.Close()
	if err := lock.Lock(); err != nil {
		return "", err
	}
	_, err := command(ctx, t.device(0), "backup", "now")
	if err == nil {
		_, err = t.restore(ctx)
		return "It was backed up.", err
	}
	delete(t.files, name) // a restore takes the last backup that was complete
	if strings.Contains(err.Error(), name) {
		return "It was said to be missing.", nil
	}
	return "", err
}

func (t *trial) restoreAfterSleep(context.Context) (string, error) {
	if err := t.sleep(t.life); err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(t.life, stepWait) // the step's own may have run out meanwhile
	defer cancel()
	return t.restore(ctx)
}

// keepAwake only reports, as a member's own computer need not stay awake.
func keepAwake(ctx context.Context) (remark string, _ error) {
	if !lid.OnMains(ctx) {
		return "Not tried, as it runs on its battery.", nil
	}
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	remark = "It has not answered."
	lid.KeepAwake(ctx, func() lid.Hold { return lid.Idle }, func(_ lid.Hold, err error) {
		remark = "It agrees."
		if err != nil {
			remark = "It refuses, which matters only on a donated laptop: " + err.Error()
		}
		cancel()
	})
	return remark, nil
}
