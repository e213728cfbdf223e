package launch

import (
	"errors"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"

	"golang.org/x/sys/windows"
)

// detached gives a console of its own that has no window. With none at all, each run of restic would open one.
func detached() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{CreationFlags: windows.CREATE_NO_WINDOW | windows.CREATE_NEW_PROCESS_GROUP}
}

func opener(file string) *exec.Cmd {
	return exec.Command("rundll32", "url.dll,FileProtocolHandler", file)
}

// A supervisor that has no console would otherwise get a window for its child.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{CreationFlags: windows.CREATE_NO_WINDOW}
}

// serviceAccounts begins the ID of each service's own account.
const serviceAccounts = "S-1-5-80-"

// checkForward keeps a command from running a program that an account with fewer rights can have written. A service
// may change all that is in its node's directory, but not who has access to that directory.
func checkForward(dir string) error {
	if windows.GetCurrentProcessToken().IsElevated() {
		return errors.New("this terminal runs as administrator")
	}
	access, err := windows.GetNamedSecurityInfo(dir, windows.SE_FILE_OBJECT, windows.DACL_SECURITY_INFORMATION)
	if err != nil {
		return err
	}
	if access == nil || strings.Contains(access.String(), serviceAccounts) {
		return errors.New("a service can change the node's programs. For the later commands, " +
			"install that release by hand")
	}
	return nil
}

// become waits for the program, as Windows cannot replace a process.
func become(program string, args []string) error {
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
