package main

import (
	"context"
	"os"
	"strings"

	"keyroute.example/keyroute/internal/demo/selftest"
)

func init() {
	register("selftest", "Try Keyroute on this system, and print a report to send in.", &selftestCmd{})
}

type selftestCmd struct {
	// It is off because somebody must be there. It is the only trial of a real sleep (journal/packages.md).
	Sleep bool `help:"Also ask you to put the computer to sleep, and try again once it has woken."`
}

func (*selftestCmd) Help() string {
	return "It takes a few minutes, and uses a demo of its own: it reads none of your files, and sends nothing."
}

func (c *selftestCmd) Run(ctx context.Context) error {
	config := selftest.Config{Out: os.Stdout}
	if c.Sleep {
		config.Sleep = func(ctx context.Context) error {
			_, err := ask(ctx, "Put the computer to sleep for a minute. Then wake it, and press Enter.",
				func(typed string) bool { return strings.Contains(typed, "\n") })
			return err
		}
	}
	return selftest.Run(ctx, config)
}
