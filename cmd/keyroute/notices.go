package main

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/control"
)

func init() {
	register("notices", "List what needs you, and choose how you are told.", &noticesCmd{})
}

type noticesCmd struct {
	List    noticesListCmd    `cmd:"" default:"withargs" help:"List what needs you now."`
	Desktop noticesDesktopCmd `cmd:"" help:"Turn notices on this device's desktop on or off."`
	Command noticesCommandCmd `cmd:"" help:"Run a program for each notice, such as one that sends you mail."`
	Test    noticesTestCmd    `cmd:"" help:"Have the node send a trial notice."`
}

type noticesListCmd struct{ reportFlags }

func (c *noticesListCmd) Run(ctx context.Context) error {
	needs, err := askNode(ctx, c.dirFlag, control.Needs, control.NeedsQuery{Afresh: true})
	if err != nil {
		return err
	}
	rows := needs.Rows()
	if len(rows) == 0 {
		rows = append(rows, []string{"Nothing is known to need you."})
	}
	if len(needs.Unknown) > 0 {
		rows = append(rows, []string{"Not everything could be checked, as some laptops are asleep or out of reach."})
	}
	return c.print(needs, rows)
}

type noticesDesktopCmd struct {
	dirFlag
	State string `arg:"" enum:"on,off" help:"on or off."`
}

func (c *noticesDesktopCmd) Run() error {
	_, err := config.Change(c.Dir, func(settings *config.Config) { settings.NoDesktopNotices = c.State == "off" })
	if err == nil {
		fmt.Printf("Notices on the desktop are %s.\n", c.State)
	}
	return err
}

type noticesCommandCmd struct {
	dirFlag
	Off     bool     `help:"Run no program any more."`
	Program []string `arg:"" optional:"" help:"The program and its arguments. Put -- before it."`
}

func (*noticesCommandCmd) Help() string {
	return "The program gets the notice on its standard input, and in the variables " +
		"KEYROUTE_NOTICE_TITLE, _TEXT, _KIND, _LEVEL and _DEVICE. No shell is used. " +
		"For example: keyroute notices command -- mail -s Keyroute you@example.org"
}

// Run changes the settings itself. No route of the node does that, or a page's token could have any program run.
func (c *noticesCommandCmd) Run() error {
	if c.Off == (len(c.Program) > 0) {
		return errors.New("give a program, or --off")
	}
	argv := slices.Clone(c.Program)
	if !c.Off {
		// A service has another PATH and another working directory.
		found, err := exec.LookPath(argv[0])
		if err != nil {
			return fmt.Errorf("%w. Give the program and each argument as words of their own", err)
		}
		argv[0], err = filepath.Abs(found)
		if err != nil {
			return err
		}
	}
	if _, err := config.Change(c.Dir, func(settings *config.Config) { settings.NoticeCommand = argv }); err != nil {
		return err
	}
	if c.Off {
		fmt.Println("No program is run for notices.")
	} else {
		fmt.Println("The node will run that for each notice. Try it with `keyroute notices test`.")
	}
	return nil
}

type noticesTestCmd struct{ dirFlag }

func (c *noticesTestCmd) Run(ctx context.Context) error {
	trials, err := askNode(ctx, c.dirFlag, control.TryNotices, control.None{})
	if err == nil && len(trials) == 0 {
		return errors.New("notices go only to the node's log: " +
			"see `keyroute notices desktop` and `keyroute notices command`")
	}
	for _, trial := range trials {
		if trial.Failure == "" {
			fmt.Printf("Sent to %s.\n", trial.Outlet)
		} else {
			err = errors.Join(err, fmt.Errorf("%s: %s", trial.Outlet, trial.Failure))
		}
	}
	return err
}
