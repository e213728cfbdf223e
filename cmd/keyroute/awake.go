package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"runtime"

	"golang.org/x/term"

	"keyroute.example/keyroute/internal/autostart"
	"keyroute.example/keyroute/internal/lid"
	"keyroute.example/keyroute/internal/shell"
)

type allowAwakeCmd struct {
	User string `arg:"" env:"SUDO_USER" help:"The user who runs the node."`
}

func (c *allowAwakeCmd) Run() error {
	keeper, err := user.Lookup(c.User)
	if err != nil {
		return err
	}
	path, err := lid.Allow(lid.PolkitRules, keeper)
	if err != nil {
		return fmt.Errorf("this needs sudo, on Linux with polkit 0.106 or later: %w", err)
	}
	fmt.Printf("%s may now keep this laptop awake while nobody is logged in. To undo that, delete %s.\n", c.User, path)
	return nil
}

// getLeaveToStayAwake has the keeper allow what Linux refuses on an unattended laptop, or says how they can.
func getLeaveToStayAwake(ctx context.Context) error {
	if runtime.GOOS != "linux" || os.Geteuid() == 0 {
		return nil
	}
	program, err := autostart.Installed()
	if err != nil {
		return err
	}
	sudo := exec.CommandContext(ctx, "sudo", program, "service", "allow-awake")
	sudo.Stdin, sudo.Stdout, sudo.Stderr = os.Stdin, os.Stdout, os.Stderr
	fmt.Println("To stay awake while nobody is logged in, it needs an administrator's leave once.")
	if !term.IsTerminal(int(os.Stdin.Fd())) || sudo.Run() != nil {
		fmt.Printf("Give that with: sudo %s service allow-awake\n", shell.Quote(program))
	}
	return nil
}
