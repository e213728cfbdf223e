//go:build unix

// Package process runs one node as a child process. The lab, its drills and the end-to-end tests
// all start, freeze and end nodes through it.
package process

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"time"

	"keyroute.example/keyroute/internal/tether"
)

const (
	// stopWait is how long a process that was asked to end may take, before it is killed.
	stopWait = 10 * time.Second
	tailSize = 2000
)

// Process is a child that was started. Its methods do nothing once it has ended.
type Process struct {
	PID int

	cmd    *exec.Cmd
	log    string
	asked  atomic.Bool
	exited chan struct{}
}

// Start runs cmd, and appends its output to the file log. launch calls cmd.Start where the process should
// run, such as in a network namespace.
func Start(cmd *exec.Cmd, log string, launch func(*exec.Cmd) error) (*Process, error) {
	out, err := os.OpenFile(log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer out.Close()
	if cmd.Stdout, cmd.Stderr = out, out; cmd.SysProcAttr == nil {
		cmd.SysProcAttr = tether.Attributes()
	}
	if err := launch(cmd); err != nil {
		return nil, err
	}
	p := &Process{PID: cmd.Process.Pid, cmd: cmd, log: log, exited: make(chan struct{})}
	go func() {
		awaitExit(p.PID)
		_ = cmd.Wait() // ProcessState has the result
		close(p.exited)
	}()
	return p, nil
}

// Signal sends a signal that is not meant to end the process, such as SIGSTOP.
func (p *Process) Signal(signal syscall.Signal) { _ = p.cmd.Process.Signal(signal) }

// End sends a signal, and waits for the process's end.
func (p *Process) End(signal syscall.Signal) *os.ProcessState {
	select {
	case <-p.exited:
	default:
		p.asked.Store(true)
		p.Signal(signal)
		defer time.AfterFunc(stopWait, func() { p.Signal(syscall.SIGKILL) }).Stop()
		<-p.exited
	}
	return p.cmd.ProcessState
}

// Exited is closed when the process has ended.
func (p *Process) Exited() <-chan struct{} { return p.exited }

// Crash describes the end of a process that nobody asked to end, or a panic that it has survived. It is empty if there
// was neither.
func (p *Process) Crash() string {
	select {
	case <-p.exited:
		if !p.asked.Load() {
			return fmt.Sprintf("ended by itself (%v); its log ends:\n%s", p.cmd.ProcessState, Tail(p.log))
		}
	default:
	}
	if trace := Panic(p.log); trace != "" {
		return "has panicked:\n" + trace
	}
	return ""
}

// panicMarks begin the runtime's reports, and that of net/http, which recovers from a handler's panic.
var panicMarks = []string{"panic: ", "fatal error: ", "panic serving "}

// Panic returns the start of a panic in a log. It is empty if there is none.
func Panic(log string) string {
	data, _ := os.ReadFile(log)
	for _, mark := range panicMarks {
		if at := bytes.Index(data, []byte(mark)); at >= 0 {
			return string(data[at:min(len(data), at+tailSize)])
		}
	}
	return ""
}

// Tail returns the start of a panic if a log has one, and otherwise its end.
func Tail(log string) string {
	if trace := Panic(log); trace != "" {
		return trace
	}
	data, _ := os.ReadFile(log)
	return string(data[max(0, len(data)-tailSize):])
}
