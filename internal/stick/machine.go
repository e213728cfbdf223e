// Package stick is all that a laptop shows when it runs the USB stick's system. Started from the stick, it erases the
// laptop and installs that system. Started from the disk, it has the laptop claimed, and then serves its keeper.
//
// It does not follow the members' vote, as the node does. So it reaches the node only through the command keyroute.
package stick

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"strings"
)

// Machine is a laptop, and the person at it.
type Machine struct {
	*Screen
	Root string // under which its files are
	// Exec runs a program to its end, and sends all that it prints to out.
	Exec func(ctx context.Context, in string, out io.Writer, command ...string) error
	// IsOnline reports whether it is on a network on which it can be claimed.
	IsOnline func() bool
}

// Exec is that of a real Machine.
func Exec(ctx context.Context, in string, out io.Writer, command ...string) error {
	program := exec.CommandContext(ctx, command[0], command[1:]...)
	program.Stdin, program.Stdout, program.Stderr = strings.NewReader(in), out, out
	return program.Run()
}

func (m Machine) path(name string) string { return filepath.Join(m.Root, name) }

// output returns what a program prints. That is in the error too.
func (m Machine) output(ctx context.Context, command ...string) (string, error) {
	return m.feed(ctx, "", command...)
}

func (m Machine) feed(ctx context.Context, in string, command ...string) (string, error) {
	var out bytes.Buffer
	err := m.Exec(ctx, in, &out, command...)
	text := strings.TrimSpace(out.String())
	if err != nil {
		return text, fmt.Errorf("%s (%s: %w)", text, command[0], err)
	}
	return text, nil
}

// start returns what a program prints as it runs, which must be read or closed, and then how it has ended.
func (m Machine) start(ctx context.Context, command []string) (printed io.ReadCloser, wait func() error) {
	printed, out := io.Pipe()
	ended := make(chan error, 1)
	go func() {
		ended <- m.Exec(ctx, "", out, command...)
		_ = out.Close()
	}()
	return printed, func() error { return <-ended }
}

// run stops at the first command that fails.
func (m Machine) run(ctx context.Context, commands ...[]string) error {
	for _, command := range commands {
		if _, err := m.output(ctx, command...); err != nil {
			return err
		}
	}
	return nil
}
