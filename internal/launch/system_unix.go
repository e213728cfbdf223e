//go:build unix

package launch

import (
	"os/exec"
	"runtime"
	"syscall"
)

func detached() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setsid: true} }

func opener(file string) *exec.Cmd {
	if runtime.GOOS == "darwin" {
		return exec.Command("open", file)
	}
	return exec.Command("xdg-open", file)
}
