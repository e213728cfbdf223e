//go:build linux

package main

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
)

// loopback runs each node as a child of the checker, on an address of its own.
type loopback struct{ *Coop }

func (c loopback) launch(n *Node) {
	log, err := os.OpenFile(filepath.Join(c.out, n.Name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	must(err)
	defer log.Close()
	cmd := exec.Command(cmp.Or(n.program, program), "run", "--dir", n.dir)
	if *slow && (n.Name == "h0" || n.Name == "h3") { // with -D the node keeps its own process id
		delay := fmt.Sprintf("inject=fdatasync:delay_enter=%dms", pick(200, 400))
		trace := []string{"-D", "-f", "-qq", "--seccomp-bpf", "-o", "/dev/null", "-e", "trace=fdatasync", "-e", delay}
		cmd = exec.Command("strace", append(trace, cmd.Args...)...)
	}
	cmd.Stderr = log
	cmd.Env = append(os.Environ(), "GOMAXPROCS=2")
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // or a shell that exits would hang up on frozen nodes
	must(cmd.Start())
	exited := make(chan struct{})
	ending := new(atomic.Bool)
	n.process, n.exited, n.ending = cmd.Process, exited, ending
	go func() {
		if err := cmd.Wait(); !ending.Load() {
			c.say("%s ended by itself: %v", n.Name, err)
			c.fail("P35 no process ends by itself", fmt.Sprintf("%s at %.1f s: %v", n.Name, c.now(), err))
		}
		close(exited)
	}()
}

func (c loopback) end(n *Node, signal syscall.Signal) {
	n.ending.Store(true)
	n.signal(signal)
	if n.frozen() {
		c.resume(n)
	}
	<-n.exited
	_, _ = syscall.Wait4(-n.process.Pid, nil, 0, nil) // an upgraded node has left a child
	n.process = nil
}

func (loopback) pause(n *Node, lid bool) {
	n.signal(syscall.SIGSTOP)
	if n.deaf = lid; lid {
		filter("lid"+n.Name, "meta l4proto udp ip daddr "+n.ip+" drop; ")
	}
}

func (loopback) resume(n *Node) {
	if n.deaf {
		unfilter("lid" + n.Name)
	}
	n.signal(syscall.SIGCONT)
}

func (loopback) sever(side []*Node, way string) (mend func()) {
	var ips []string
	for _, n := range side {
		ips = append(ips, n.ip)
	}
	set := "{" + strings.Join(ips, ",") + "}"
	rules := ""
	if way != "deaf" {
		rules += "meta l4proto udp ip saddr " + set + " ip daddr != " + set + " drop; "
	}
	if way != "mute" {
		rules += "meta l4proto udp ip daddr " + set + " ip saddr != " + set + " drop; "
	}
	filter("cut", rules)
	return func() { unfilter("cut") }
}

// signal also reaches the child in which an upgraded node runs. A request to stop is for the node to pass on.
func (n *Node) signal(signal syscall.Signal) {
	if signal == syscall.SIGTERM {
		_ = n.process.Signal(signal)
		return
	}
	_ = syscall.Kill(-n.process.Pid, signal)
}
