package backup

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/autostart"
	"keyroute.example/keyroute/internal/s3/conn"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/internal/tether"
)

const (
	// oldestMinor is the first restic 0.x that passes this package's tests. 0.16 cannot go on with a restore safely.
	oldestMinor = 18
	// patience keeps restic from abandoning an upload after five minutes. On a slow line its packs wait longer than
	// that for their turn, and the gateway itself ends a request that is stuck.
	patience = "--stuck-request-timeout=24h"
	// cacheRoom must be free on the node's disk for restic to use its cache there.
	cacheRoom = 256 << 20
	// stopWait is how long restic gets to remove its lock.
	stopWait = 5 * time.Second
	maxLine  = 16 << 20
)

const howToGetRestic = "Install it with `sudo apt install restic` from Debian 13 on, " +
	"`brew install restic` on a Mac, or `winget install restic.restic` on Windows, or get it from restic.net"

// resticProgram is the restic that a package has brought, or else the one on the PATH.
func resticProgram() string {
	installed, _ := autostart.Installed() // without it, the name below is found nowhere
	if brought, err := exec.LookPath(filepath.Join(filepath.Dir(installed), "keyroute-restic")); err == nil {
		return brought
	}
	return "restic"
}

// resticCommand ends with the node. A restic that outlived it would go on calling a port that is now anybody's, and on
// Windows would keep its program from being replaced.
func resticCommand(ctx context.Context, args ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, resticProgram(), args...)
	command.SysProcAttr = tether.Attributes()
	return command
}

// FindRestic fails, with advice, unless a restic that will do is installed.
func FindRestic(ctx context.Context) error {
	said, err := resticCommand(ctx, "version").Output()
	if errors.Is(err, exec.ErrNotFound) {
		return errors.New("backups need the free program restic. " + howToGetRestic)
	}
	var major, minor int
	_, unread := fmt.Sscanf(string(said), "restic %d.%d", &major, &minor)
	if err != nil || unread != nil {
		return fmt.Errorf("restic does not run: %w. %s", errors.Join(err, unread), howToGetRestic)
	}
	if major == 0 && minor < oldestMinor {
		return fmt.Errorf("backups need restic 0.%d or later, and this is 0.%d. Get it from restic.net", oldestMinor, minor)
	}
	return nil
}

// call is one run of restic.
type call struct {
	repository string
	args       []string
	dir        string       // to run it in; may be empty
	line       func([]byte) // is given each line of its output; may be nil
	complaint  func([]byte) // likewise for its errors
	refused    func()       // is told of each 503; may be nil
	impatient  bool         // it ends soon if laptops do not answer
	// progress, if set, gives a number that changes as the work goes on. A call that stands still is then ended.
	progress func() int64
}

// restic runs a call against a port of its own. That needs no certificate, whatever the member's S3 settings are.
// Its error may name the member's files.
func (s *Service) restic(ctx context.Context, c call) error {
	if err := FindRestic(ctx); err != nil { // it may have been replaced since the last call
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	serving, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServing()
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	own := &port{call: c, s3: s.S3, inventory: s.inventory, locks: s.ownLocks(), giveUp: giveUp, failures: map[string]int{}}
	go func() { _ = conn.Serve(serving, listener, own, nil) }() // restic reports a dead port
	if c.progress != nil {
		go own.endIfStalled(ctx)
	}

	if !c.impatient {
		c.args = append([]string{patience}, c.args...)
	}
	if free, err := safefile.FreeSpace(s.Dir); err == nil && free < cacheRoom || s.cacheFailed.Load() {
		c.args = append([]string{"--no-cache"}, c.args...)
	}
	command := resticCommand(ctx, c.args...)
	command.Dir = c.dir
	command.Env = s.environment(fmt.Sprintf("s3:http://%s/%s/%s", listener.Addr(), Bucket, c.repository))
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	command.WaitDelay = stopWait
	var (
		reading sync.WaitGroup
		said    complaints
	)
	watchDisk := func(line []byte) {
		if fault := s.faultOfOwnDisk(line); fault != nil {
			said.ownDisk = fault
			s.cacheFailed.Store(true)
			if c.impatient || willRetry.Match(line) { // which it would do for a quarter of an hour
				giveUp(fault)
			}
		}
	}
	out, errs := linesTo(&reading, c.line), linesTo(&reading, said.add, watchDisk, c.complaint)
	command.Stdout = out
	command.Stderr = errs
	err = command.Run()
	out.Close()
	errs.Close()
	reading.Wait()
	switch {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case err != nil:
		return &resticError{complaints: said, cause: err, unanswered: own.isOwed()}
	}
	return nil
}

// look is restic for a member who waits for the answer. It changes nothing, and soon gives up at night.
func (s *Service) look(ctx context.Context, repository string, line func([]byte), args ...string) error {
	args = append([]string{"--json", "--no-lock"}, args...)
	return s.restic(ctx, call{repository: repository, args: args, line: line, impatient: true})
}

// environment drops the member's own settings for restic, which could send this backup elsewhere.
func (s *Service) environment(repository string) []string {
	theirs := regexp.MustCompile(`(?i)^(RESTIC|AWS|MINIO)_`)
	return append(slices.DeleteFunc(os.Environ(), theirs.MatchString),
		"RESTIC_REPOSITORY="+repository,
		"RESTIC_PASSWORD="+Password(s.Member),
		"RESTIC_CACHE_DIR="+s.cache(),
		"RESTIC_PROGRESS_FPS=1",
		"TZ=UTC",
		"AWS_ACCESS_KEY_ID="+s.Key.ID,
		"AWS_SECRET_ACCESS_KEY="+s.Key.Secret,
	)
}

// cache is a whole path, as restic may run in another folder.
func (s *Service) cache() string { return filepath.Join(followed(s.Dir), cacheFolder) }

// resticZone is the one in which restic reads a time. The node keeps the zone that it started in, while a laptop
// travels, so restic is told to use UTC. On Windows it cannot be told.
func resticZone() *time.Location {
	if runtime.GOOS == "windows" {
		return time.Local
	}
	return time.UTC
}

func linesTo(reading *sync.WaitGroup, visitors ...func([]byte)) *io.PipeWriter {
	r, w := io.Pipe()
	reading.Go(func() {
		lines := bufio.NewScanner(r)
		lines.Buffer(nil, maxLine)
		for lines.Scan() {
			for _, visit := range visitors {
				if visit != nil {
					visit(lines.Bytes())
				}
			}
		}
		r.CloseWithError(lines.Err())
	})
	return w
}

// message is a line in which restic reports on a backup or a restore.
type message struct {
	Type    string  `json:"message_type"`
	Done    float64 `json:"percent_done"` // from 0 to 1
	Item    string  `json:"item"`         // that an error is about
	Message string  `json:"message"`
	Action  string  `json:"action"` // that a restore would take on the Item
	Size    int64   `json:"size"`
	Error   struct {
		Message string `json:"message"`
	} `json:"error"`

	Snapshot string `json:"snapshot_id"`
	Files    int64  `json:"files_done"`
	Bytes    int64  `json:"bytes_done"`
}

// messageOf is zero for a line that is not JSON.
func messageOf(line []byte) (m message) {
	_ = json.Unmarshal(line, &m)
	return m
}
