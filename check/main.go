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
	"sync/atomic"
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
		os.Exit(play(*inside, flag.Args()))
	case program == "":
		must(fmt.Errorf("set KEYROUTE to the path of the program"))
	case *attached != "" || *watched != "":
		dir, err := os.MkdirTemp("", "promises-")
		must(err)
		fmt.Println("== the record will be in", dir)
		os.Exit(play(dir, flag.Args()))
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
		if !lacks(s.shape.release) && !lacks(s.shape.needs) && (s.shape.lab == "" || !lacks("KEYROUTE_LAB")) {
			names = append(names, s.name)
		}
	}
	return names
}

// isolate plays a scene with a network, mounts and process ids of its own, so that nothing can leave it or outlast it.
func isolate(name string) int {
	if s := sceneNamed(name); !slices.Contains(playable(), name) {
		must(fmt.Errorf("%s needs a program in %s", name, cmp.Or(s.shape.release, s.shape.needs, "KEYROUTE_LAB")))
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

func sceneNamed(name string) scene {
	i := slices.IndexFunc(scenes, func(s scene) bool { return s.name == name })
	if i < 0 {
		must(fmt.Errorf("there is no scene %q", name))
	}
	return scenes[i]
}

// chosen gives the scenes for one cooperative. Only in the lab can that be several, or have been started by another.
func chosen(names []string) (list []scene) {
	if *watched != "" {
		return []scene{{"watch", Shape{}, watch}}
	}
	for _, name := range names {
		s := sceneNamed(name)
		if *attached != "" && s.shape.lab == "" {
			must(fmt.Errorf("%s is no scene for the lab", name))
		}
		if s.shape.lab != "" && (*lag || *slow) {
			must(fmt.Errorf("-lag and -slow work only on loopback, and %s is in the lab", name))
		}
		list = append(list, s)
	}
	if len(list) == 0 {
		must(fmt.Errorf("name the scenes to play"))
	}
	return list
}

func play(out string, names []string) int {
	list := chosen(names)
	c := &Coop{
		Record:  &Record{began: time.Now()},
		Verdict: newVerdict(),
		Shape:   list[0].shape,
		out:     out,
		dir:     filepath.Join(out, "nodes"),
		random:  rand.New(rand.NewPCG(*seed, 0)),
	}
	c.generation = max(0, cmp.Or(*generation, c.generation))
	c.homes = cmp.Or(*founding, c.homes)
	c.versions = c.versions || *versioned
	c.large = c.large || *largeToo
	c.strict = c.strict || c.lab != ""
	starved := watchProcessors()
	var concluding atomic.Bool
	abort = func(err error) {
		fmt.Println("cannot go on:", err)
		if concluding.CompareAndSwap(false, true) {
			if !sending.halt() {
				fmt.Println("the record lacks requests that are still under way, so the judge may raise false alarms")
			}
			c.conclude(starved())
		} else {
			sleep(120) // for a verdict that is under way
		}
		os.Exit(2)
	}
	c.assemble()
	if c.grouped {
		c.handToGroup()
	}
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
	for _, s := range list {
		s.play(c)
	}
	concluding.Store(true)
	c.conclude(starved())
	return min(1, len(c.broken))
}

// assemble founds the cooperative, or joins the one that the flags name.
func (c *Coop) assemble() {
	if c.release != "" {
		program = os.Getenv(c.release)
	}
	if *watched != "" {
		c.adoptGateways(strings.Split(*watched, ","))
		return
	}
	if *attached != "" {
		c.attach(*attached)
		return
	}
	shell("ip", "link", "set", "lo", "up")
	must(os.Mkdir(c.dir, 0o700))
	if !*onDisk {
		shell("mount", "-t", "tmpfs", "-o", "size=8G", "nodes", c.dir)
	}
	shell("mount", "-t", "tmpfs", "memory", "/dev/shm")
	if c.lab != "" {
		c.attach(c.startLab())
	} else {
		c.found()
	}
}

// conclude saves the record, searches the disks, and prints the verdict.
func (c *Coop) conclude(processors string) {
	for _, n := range c.where(func(n *Node) bool { return n.disk != "" }) {
		_ = n.ioctl(thawDisk)
	}
	fmt.Println(processors)
	if c.strict {
		c.fault(strictRecord, "")
	}
	ops := c.all()
	must(saveRecord(filepath.Join(c.out, "record.jsonl.gz"), ops))
	if _, own := c.ground.(loopback); own {
		c.stop(syscall.SIGKILL, c.where(func(*Node) bool { return true })...)
	}
	c.searchAll()
	judge(c.Verdict, ops)
	if c.quotaGB == 0 {
		judgeRoom(c.Verdict, ops)
	}
	if l, ok := c.ground.(*lab); ok {
		l.conclude()
	}
	c.count("notes erased by reboots", int(rebooted.Load()))
	summarize(ops)
	c.print()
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
