//go:build linux

// Check tests the promises from outside, on real processes that fail under load. See README.md.
package main

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

func main() {
	flag.Parse()
	switch {
	case *replay != "":
		ops, err := loadRecord(*replay)
		must(err)
		v := newVerdict()
		judge(v, ops)
		v.print()
		os.Exit(min(1, len(v.broken)))
	case *listOnly:
		fmt.Println(strings.Join(playable(), "\n"))
		return
	case *inside != "":
		os.Exit(play(flag.Arg(0)))
	case program == "":
		must(fmt.Errorf("set KEYROUTE to the path of the program"))
	}
	names := flag.Args()
	status := 0
	if len(names) == 0 {
		names = playable()
	}
	for _, name := range names {
		status = max(status, isolate(name))
	}
	os.Exit(status)
}

// playable names the scenes, but for those that need a program which the environment does not name.
func playable() (names []string) {
	for _, s := range scenes {
		lacks := func(variable string) bool { return variable != "" && os.Getenv(variable) == "" }
		if !lacks(s.shape.release) && !lacks(s.shape.needs) {
			names = append(names, s.name)
		}
	}
	return names
}

// isolate plays a scene with a network, mounts and process ids of its own, so that nothing can leave it or outlast it.
func isolate(name string) int {
	if !slices.ContainsFunc(scenes, func(s scene) bool { return s.name == name }) {
		must(fmt.Errorf("there is no scene %q", name))
	}
	dir, err := os.MkdirTemp("", "promises-"+name+"-")
	must(err)
	self, err := os.Executable()
	must(err)
	fmt.Printf("== %s, seed %d\n", name, *seed)
	cmd := exec.Command("unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child", self, "-inside", dir)
	cmd.Args = append(append(cmd.Args, os.Args[1:len(os.Args)-flag.NArg()]...), name)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	_ = cmd.Run()
	os.RemoveAll(filepath.Join(dir, "nodes"))
	status := cmd.ProcessState.ExitCode()
	if status == 0 && !*keep {
		os.RemoveAll(dir)
		fmt.Printf("== %s held\n", name)
		return 0
	}
	fmt.Printf(
		"== %s %s; its record and logs are in %s\n",
		name,
		map[int]string{0: "held", 1: "BROKE A PROMISE", 2: "COULD NOT BE PLAYED"}[status],
		dir,
	)
	return max(status, -2*status)
}

var abort = func(err error) {
	fmt.Println("cannot go on:", err)
	os.Exit(2)
}

func play(name string) int {
	shell("ip", "link", "set", "lo", "up")
	s := scenes[slices.IndexFunc(scenes, func(s scene) bool { return s.name == name })]
	c := &Coop{
		Record:  &Record{began: time.Now()},
		Verdict: newVerdict(),
		Shape:   s.shape,
		out:     *inside,
		dir:     filepath.Join(*inside, "nodes"),
		random:  rand.New(rand.NewPCG(*seed, 0)),
	}
	c.generation = max(0, cmp.Or(*generation, c.generation))
	c.homes = cmp.Or(*founding, c.homes)
	c.versions = c.versions || *versioned
	c.large = c.large || *largeToo
	starved := watchProcessors()
	conclude := sync.OnceFunc(func() {
		for _, n := range c.hosts() {
			if n.disk != "" {
				_ = n.ioctl(thawDisk)
			}
		}
		fmt.Println(starved())
		ops := c.all()
		c.stop(syscall.SIGKILL, c.where(func(*Node) bool { return true })...)
		c.searchAll()
		must(saveRecord(filepath.Join(c.out, "record.jsonl.gz"), ops))
		judge(c.Verdict, ops)
		for _, o := range ops {
			if o.Status == 507 && c.quotaGB == 0 {
				c.fail("P42 only a full quota or full disks give 507", "", o)
			}
		}
		c.count("notes erased by reboots", int(rebooted.Load()))
		summarize(ops)
		c.print()
	})
	abort = func(err error) {
		fmt.Println("cannot go on:", err)
		conclude()
		os.Exit(2)
	}
	must(os.Mkdir(c.dir, 0o700))
	if !*onDisk {
		shell("mount", "-t", "tmpfs", "-o", "size=8G", "nodes", c.dir)
	}
	shell("mount", "-t", "tmpfs", "memory", "/dev/shm")
	if c.release != "" {
		program = os.Getenv(c.release)
	}
	c.found()
	c.stock()
	if c.release == "" {
		c.learnHomes()
	}
	if *lag {
		c.stutter()
	}
	if *slow {
		go c.flicker()
	}
	s.play(c)
	conclude()
	return min(1, len(c.broken))
}

func summarize(ops []*Op) {
	replies := map[string]int{}
	total := 0
	slowest := &Op{}
	for _, o := range ops {
		if o.Kind != "FAULT" && o.Code != "NotRunning" {
			replies[strings.TrimSpace(fmt.Sprint(o.Status, " ", o.Code))]++
			total++
			if !o.Slow && o.End-o.Start > slowest.End-slowest.Start {
				slowest = o
			}
		}
	}
	fmt.Printf("%d requests: %v\nslowest, %.1f s: %v\n", total, replies, slowest.End-slowest.Start, slowest)
}
