package launch

import (
	"errors"
	"os"
	"os/exec"
	"os/signal"
	"syscall"

	"golang.org/x/sys/windows"
)

func detached() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{CreationFlags: windows.DETACHED_PROCESS | windows.CREATE_NEW_PROCESS_GROUP}
}

func opener(file string) *exec.Cmd {
	return exec.Command("rundll32", "url.dll,FileProtocolHandler", file)
}

// A supervisor that has no console would otherwise get a window for its child.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{CreationFlags: windows.CREATE_NO_WINDOW}
}

// become waits for the program, as Windows cannot replace a process. A service's account can write to the node's
// directory, so an administrator runs nothing from there.
func become(program string, args []string) error {
	if windows.GetCurrentProcessToken().IsElevated() {
		return errors.New("this terminal runs as administrator")
	}
	command := exec.Command(program, args...)
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	if err := command.Start(); err != nil {
		return err
	}
	signal.Notify(make(chan os.Signal, 1), os.Interrupt) // the program gets it too
	_ = command.Wait()
	os.Exit(command.ProcessState.ExitCode())
	return nil
}

func checkOwner(string) error { return nil }
