package backup

import (
	"bufio"
	"cmp"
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
	"strings"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/s3/conn"
)

const (
	// oldestMinor is the first restic 0.x that says in JSON all that is read here.
	oldestMinor = 16
	// stopWait is how long restic gets to remove its lock.
	stopWait = 5 * time.Second
	maxLine  = 16 << 20
)

// restic's exit codes.
const (
	someUnread  = 3 // the snapshot lacks files that could not be read
	locked      = 11
	interrupted = 130
)

const howToGetRestic = "Install it with `sudo apt install restic` from Debian 13 or Ubuntu 24.04 on, " +
	"`brew install restic` on a Mac, or `winget install restic.restic` on Windows, or get it from restic.net"

// FindRestic fails, with advice, unless a restic that will do is installed.
func FindRestic(ctx context.Context) error {
	said, err := exec.CommandContext(ctx, "restic", "version").Output()
	if errors.Is(err, exec.ErrNotFound) {
		return errors.New("backups need the free program restic. " + howToGetRestic)
	}
	var major, minor int
	_, unread := fmt.Sscanf(string(said), "restic %d.%d", &major, &minor)
	if err != nil || unread != nil {
		return fmt.Errorf("restic does not run: %w. %s", cmp.Or(err, unread), howToGetRestic)
	}
	if major == 0 && minor < oldestMinor {
		return fmt.Errorf("backups need restic 0.%d or later, and this is 0.%d. Get it from restic.net", oldestMinor, minor)
	}
	return nil
}

// patience keeps restic from abandoning an upload after five minutes. On a slow line its packs wait longer than that
// for their turn, and the gateway itself ends a request that is stuck. restic 0.16 has no such limit, and no such flag.
func patience(ctx context.Context) []string {
	const flag = "--stuck-request-timeout"
	help, _ := exec.CommandContext(ctx, "restic", "--help").Output() // the call itself reports a restic that does not run
	if !strings.Contains(string(help), flag) {
		return nil
	}
	return []string{flag + "=24h"}
}

// call is one run of restic.
type call struct {
	repository string
	args       []string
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
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	serving, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServing()
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	own := &port{call: c, s3: s.S3, inventory: s.inventory, giveUp: giveUp, failures: map[string]int{}}
	go func() { _ = conn.Serve(serving, listener, own, nil) }() // restic reports a dead port
	if c.progress != nil {
		go own.endIfStalled(ctx)
	}

	if !c.impatient {
		c.args = append(patience(ctx), c.args...)
	}
	command := exec.CommandContext(ctx, "restic", c.args...)
	command.Env = s.environment(fmt.Sprintf("s3:http://%s/%s/%s", listener.Addr(), Bucket, c.repository))
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	command.WaitDelay = stopWait
	var (
		reading sync.WaitGroup
		said    complaints
	)
	out, errs := linesTo(&reading, c.line), linesTo(&reading, said.add, c.complaint)
	command.Stdout = out
	command.Stderr = errs
	err = command.Run()
	out.Close()
	errs.Close()
	reading.Wait()
	switch {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case errors.Is(err, exec.ErrNotFound):
		return cmp.Or(FindRestic(ctx), err)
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
		"RESTIC_CACHE_DIR="+filepath.Join(s.Dir, cacheFolder),
		"RESTIC_PROGRESS_FPS=1",
		"TZ=UTC",
		"AWS_ACCESS_KEY_ID="+s.Key.ID,
		"AWS_SECRET_ACCESS_KEY="+s.Key.Secret,
	)
}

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

type complaints struct {
	item  string // the first that could not be read or written
	fatal string
	last  string
}

func (c *complaints) add(line []byte) {
	m := messageOf(line)
	c.item = cmp.Or(c.item, m.Item)
	c.last = cmp.Or(m.Message, strings.TrimSpace(string(line)), c.last)
	if strings.HasPrefix(c.last, "Fatal: ") {
		c.fatal = strings.TrimPrefix(c.last, "Fatal: ")
	}
}

type resticError struct {
	complaints
	cause error
	// unanswered says that the gateway could not serve something that restic wanted.
	unanswered bool
}

func (e *resticError) Unwrap() error { return e.cause }

// code is restic's exit code, or -1 if it has none.
func (e *resticError) code() int {
	if strings.Contains(e.fatal+e.last, "the `unlock` command can be used") { // for which 0.16 has no code of its own
		return locked
	}
	if exit, ok := errors.AsType[*exec.ExitError](e.cause); ok {
		return exit.ExitCode()
	}
	return -1
}

func (e *resticError) Error() string {
	if e.code() == locked {
		return "another restic is using these backups, or was when it crashed. A crashed one is passed over after 30 minutes"
	}
	return fmt.Sprintf("restic says: %.300s", cmp.Or(e.fatal, e.last, e.cause.Error()))
}

// literal is a pattern of restic's that matches just one path.
func literal(path string) string {
	return strings.NewReplacer("[", "[[]", "*", "[*]", "?", "[?]", `\`, `\\`).Replace(filepath.ToSlash(path))
}
