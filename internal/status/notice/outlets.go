package notice

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/status"
)

const (
	// showWait ends a command that hangs.
	showWait = time.Minute
	// commandRest follows a command's failure. It may have sent its message all the same.
	commandRest = 6 * time.Hour
)

// Outlet is one way to reach the member.
type Outlet struct {
	Name string
	show func(context.Context, status.Need) error
	rest time.Duration // after a failure
}

// Show tells one need, whether or not that is due.
func (o Outlet) Show(ctx context.Context, need status.Need) error {
	ctx, cancel := context.WithTimeout(ctx, showWait)
	defer cancel()
	return o.show(ctx, need)
}

// Func is an outlet that calls show.
func Func(name string, show func(context.Context, status.Need) error) Outlet {
	return Outlet{Name: name, show: show}
}

// Outlets lists those that a node's settings ask for.
func Outlets(settings config.Config) (outlets []Outlet) {
	if !settings.NoDesktopNotices {
		outlets = append(outlets, Func("the desktop", showOnDesktop))
	}
	argv := settings.NoticeCommand
	if len(argv) > 0 {
		// A new command gets a new name, and so is told everything.
		// The name goes into the log, so it leaves out the arguments, which may be secret.
		sum := sha256.Sum256([]byte(strings.Join(argv, "\x00")))
		outlets = append(outlets, Outlet{
			Name: fmt.Sprintf("your command (%x)", sum[:4]), rest: commandRest,
			show: func(ctx context.Context, need status.Need) error { return run(ctx, argv, need, settings.Name) },
		})
	}
	return outlets
}

// run gives a program the need in its environment and on its standard input. The text has names that other members
// chose, so it never goes into a command line, where a shell or the program could take it for more than text.
func run(ctx context.Context, argv []string, need status.Need, device string) error {
	command := exec.CommandContext(ctx, argv[0], argv[1:]...)
	command.Env = append(os.Environ(),
		"KEYROUTE_NOTICE_KIND="+string(need.Kind), "KEYROUTE_NOTICE_LEVEL="+string(need.Level),
		"KEYROUTE_NOTICE_TITLE="+need.Title, "KEYROUTE_NOTICE_TEXT="+need.Text, "KEYROUTE_NOTICE_DEVICE="+device)
	command.Stdin = strings.NewReader(need.Title + "\n\n" + need.Text + "\n")
	var complaint firstBytes
	command.Stderr = &complaint
	command.WaitDelay = time.Second // for a child that it leaves behind with the pipes open
	err := command.Run()
	if err == nil || command.ProcessState != nil && command.ProcessState.Success() {
		return nil
	}
	if len(complaint) == 0 {
		return err
	}
	return fmt.Errorf("%w: %s", err, status.Printable(strings.Join(strings.Fields(string(complaint)), " ")))
}

// firstBytes keeps the start of what is written to it.
type firstBytes []byte

func (f *firstBytes) Write(p []byte) (int, error) {
	const most = 300
	*f = append(*f, p[:min(len(p), most-len(*f))]...)
	return len(p), nil
}
