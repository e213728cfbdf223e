// Package selftest tries Keyroute on a member's own system, and prints a report that they can send in. It works on a demo
// in a temporary folder, on loopback, so it reads none of their files and reaches no other machine.
package selftest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/autostart"
	"keyroute.example/keyroute/internal/release"
)

// stepWait allows for an old computer whose virus scanner looks at each new file.
const stepWait = 5 * time.Minute

// ErrFailed follows a report with a step that has failed.
var ErrFailed = errors.New("a step has failed: please send the whole report to whoever gave you Keyroute")

// Config says how to test.
type Config struct {
	Out io.Writer
	// Sleep has the member put the computer to sleep, and returns once it has woken. Nil leaves that step out.
	Sleep func(context.Context) error
}

// step returns a remark for the report, which may be empty.
type step struct {
	name string
	try  func(context.Context) (remark string, _ error)
	// isVital says that later steps make no sense without it.
	isVital bool
}

// Run prints each step as it ends.
func Run(ctx context.Context, c Config) error {
	// The demo runs copies of this program, which must find the restic beside it.
	if err := autostart.NoteInstalled(); err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "keyroute-selftest-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	t := &trial{dir: dir, sleep: c.Sleep, life: ctx}
	defer t.stop()

	fmt.Fprintf(c.Out, "keyroute %s, with %d processors\n\n", release.Name(), runtime.NumCPU())
	var outcome error
	for _, s := range t.steps() {
		if t.report(ctx, c.Out, s) {
			continue
		}
		outcome = ErrFailed
		if s.isVital || ctx.Err() != nil {
			break
		}
	}
	return outcome
}

func (t *trial) report(ctx context.Context, out io.Writer, s step) (passed bool) {
	ctx, cancel := context.WithTimeout(ctx, stepWait)
	defer cancel()
	began := time.Now()
	remark, err := s.try(ctx)
	verdict := "ok"
	if err != nil {
		verdict, remark = "FAILED", err.Error()
	}
	fmt.Fprintf(out, "%-6s %4.0f s  %s\n", verdict, time.Since(began).Seconds(), s.name)
	// The folder's path may hold the member's name.
	for line := range strings.Lines(strings.ReplaceAll(strings.TrimSpace(remark), filepath.Dir(t.dir), "TEMP")) {
		fmt.Fprintf(out, "%15s%s\n", "", strings.TrimSpace(line))
	}
	return err == nil
}
