package tether

import "syscall"

// The signal follows the thread that started the child. Go ends a thread only with a goroutine that has locked it.
func attributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }
