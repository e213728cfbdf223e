//go:build linux

package main

// Faults of disks and of the power.

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"
)

// changeDisk excuses the writes in progress from the count of their homes.
func (c *Coop) changeDisk() {
	c.diskChanges.Add(1)
	c.diskChanged.Store(int64(c.now()) + 1)
}

func (c *Coop) destroy(nodes ...*Node) {
	c.stop(syscall.SIGKILL, nodes...)
	for _, n := range nodes {
		n.lost.Store(true)
		n.busy.Store(true)
		c.searchDisk(n)
		c.changeDisk()
		must(os.RemoveAll(n.dir))
		c.fault("destroy", n.Name)
	}
}

func (n *Node) mount() { shell("mount", "-o", "loop,commit=60", n.disk+".img", n.disk) }

// The requests that Linux's own file system tests use to imitate a power cut and a hung disk.
const (
	shutDown, withoutFlush = 0x8004587d, 2
	freezeDisk, thawDisk   = 0xc0045877, 0xc0045878
)

func (n *Node) ioctl(request uintptr) error {
	var inside, outside syscall.Stat_t
	if syscall.Stat(n.disk, &inside) != nil || syscall.Stat(filepath.Dir(n.disk), &outside) != nil ||
		inside.Dev == outside.Dev {
		return fmt.Errorf("%s has no file system of its own", n.Name)
	}
	f, err := os.Open(n.disk)
	if err != nil {
		return err
	}
	defer f.Close()
	return ioctl(f, request, withoutFlush)
}

func ioctl(f *os.File, request uintptr, flags uint32) error {
	_, _, errno := syscall.Syscall(syscall.SYS_IOCTL, f.Fd(), request, uintptr(unsafe.Pointer(&flags)))
	if errno != 0 {
		return errno
	}
	return nil
}

// harmDisk makes a host's own file system "hung", "dead", "read-only", "full" or "rotten".
func (c *Coop) harmDisk(h *Node, harm string) {
	c.fault(harm+" disk", h.Name)
	switch harm {
	case "hung":
		must(h.ioctl(freezeDisk))
	case "dead":
		must(h.ioctl(shutDown))
	case "read-only": // as after an error
		shell("mount", "-o", "remount,errors=remount-ro", h.disk)
		device, err := exec.Command("findmnt", "-n", "--output=SOURCE", "--types=ext4", "--mountpoint", h.disk).Output()
		must(err)
		name := filepath.Base(strings.TrimSpace(string(device)))
		must(os.WriteFile(filepath.Join("/sys/fs/ext4", name, "trigger_fs_error"), []byte("check"), 0))
	case "full":
		h.fill()
	case "rotten":
		for _, part := range []string{"blocks", "spares", "index"} {
			rot(filepath.Join(h.dir, part))
		}
	}
}

// healDisk ends the harm, with a restart where that takes one.
func (c *Coop) healDisk(h *Node, harm string) {
	switch harm {
	case "hung":
		must(h.ioctl(thawDisk))
	case "full":
		must(os.Remove(h.ballast()))
	default:
		c.stop(syscall.SIGKILL, h)
		shell("umount", h.disk)
		h.mount()
		c.up(h)
	}
}

func (n *Node) ballast() string { return filepath.Join(n.disk, "ballast") }

// fill takes all the free space of a host's own file system. The command fails once it has.
func (n *Node) fill() { _ = exec.Command("fallocate", "-l", "2G", n.ballast()).Run() }

var rebooted atomic.Int64

// reboot erases what a stopped host has left in the system's memory.
func (n *Node) reboot() {
	successors, _ := filepath.Glob(filepath.Join(n.dir, "index", "*"))
	for _, dir := range append(successors, filepath.Join(n.dir, "index")) {
		name := sha256.Sum256([]byte(dir))
		if os.Remove(filepath.Join("/dev/shm/keyroute-0", hex.EncodeToString(name[:16]))) == nil {
			rebooted.Add(1)
		}
	}
}

// cutPower kills the hosts, drops what they had not synced, and reboots them. They stay unmounted while meanwhile
// runs.
func (c *Coop) cutPower(hosts []*Node, meanwhile func()) {
	c.stop(syscall.SIGKILL, hosts...)
	for _, h := range hosts {
		h.reboot()
		c.fault("power cut", h.Name)
	}
	if !c.ownDisks { // then nothing that was written is lost
		return
	}
	for _, h := range hosts {
		must(h.ioctl(shutDown))
		shell("umount", h.disk)
	}
	meanwhile()
	for _, h := range hosts {
		h.mount()
	}
}

// countTorn shows whether a power cut has left anything for a journal to mend.
func (c *Coop) countTorn(h *Node) {
	journals, _ := filepath.Glob(filepath.Join(h.dir, "blocks", "journal*"))
	c.count("journals found after power cuts", len(journals))
	files, _ := filepath.Glob(filepath.Join(h.dir, "blocks", "??", "*-*-*"))
	for _, file := range files {
		if info, err := os.Stat(file); err == nil && info.Size() == 0 {
			c.count("files of blocks found empty after power cuts", 1)
		}
	}
}

func (c *Coop) backUp(h *Node) {
	c.freeze(h)
	sleep(0.1)
	shell("cp", "-a", h.dir, h.dir+".backup")
	c.thaw(h)
}

var wiped sync.Map // a block, to the host that held it before its disk was replaced

// restore kills a host, and gives it an "old disk" or an "empty disk".
func (c *Coop) restore(h *Node, kind string) {
	c.stop(syscall.SIGKILL, h)
	c.changeDisk()
	files, _ := filepath.Glob(filepath.Join(h.dir, "blocks", "*", "*-*"))
	for _, file := range files {
		wiped.Store(filepath.Base(file), h.Name)
	}
	for _, part := range []string{"blocks", "spares", "index", "repair"} {
		must(os.RemoveAll(filepath.Join(h.dir, part)))
	}
	if kind == "old disk" {
		shell("cp", "-aT", h.dir+".backup", h.dir)
	}
	must(os.RemoveAll(h.dir + ".backup"))
	c.fault(kind, h.Name)
}

// mangle puts only part of a stopped host's directory back in time, or loses it, and sets its clock anew.
func (c *Coop) mangle(h *Node) {
	c.stop(syscall.SIGKILL, h)
	c.changeDisk()
	var did []string
	for _, part := range []string{"index/index.db", "index/bodies", "index/listings", "blocks", "spares", "repair", "kept"} {
		now := filepath.Join(h.dir, part)
		then := filepath.Join(h.dir+".backup", part)
		x := rand.IntN(4)
		if x == 0 && part != "kept" {
			must(os.RemoveAll(now))
			did = append(did, "no "+part)
		} else if _, err := os.Stat(then); x <= 2 && err == nil {
			must(os.RemoveAll(now))
			shell("cp", "-a", then, now)
			did = append(did, "old "+part)
		}
	}
	catalogues, _ := filepath.Glob(filepath.Join(h.dir, "blocks", "*", "catalogue.v1"))
	if rand.IntN(3) == 0 {
		for _, catalogue := range catalogues {
			os.Remove(catalogue)
		}
		did = append(did, "no catalogues")
	}
	h.skew *= -1
	c.adopt(h)
	c.fault("patchwork disk", h.Name+": "+strings.Join(did, ", "))
}

// rot flips a bit in every 40 KiB or so of every file.
func rot(dir string) {
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		if info, err := os.Stat(path); err == nil && !info.IsDir() {
			for i := int64(0); i < info.Size(); i += 40 << 10 {
				flip(path, rand.Int64N(info.Size()))
			}
		}
		return nil
	})
}

// flip spoils one byte, unless the host has removed the file.
func flip(path string, at int64) {
	if f, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
		b := []byte{0}
		_, _ = f.ReadAt(b, at)
		_, _ = f.WriteAt([]byte{b[0] ^ 4}, at)
		f.Close()
	}
}

// garble flips five bits in a host's index, and one in each of its logs, in its roster and in some lists of blocks. It skips stretches of
// zeros, which nothing may be using.
func (c *Coop) garble(h *Node) {
	const stretch = 64
	index := filepath.Join(h.dir, "index", "index.db")
	rosters, _ := filepath.Glob(filepath.Join(h.dir, "roster*"))
	lists, _ := filepath.Glob(filepath.Join(h.dir, "blocks", "?0", "catalogue*"))
	logs, _ := filepath.Glob(filepath.Join(h.dir, "index", "bodies", "*"))
	for _, path := range slices.Concat(slices.Repeat([]string{index}, 5), logs, rosters, lists) {
		data, _ := os.ReadFile(path)
		used := only(upTo(len(data)/stretch), func(i int) bool {
			return !bytes.Equal(data[i*stretch:][:stretch], make([]byte, stretch))
		})
		if len(used) > 0 {
			flip(path, int64(pick(used...)*stretch+rand.IntN(stretch)))
			c.count("bits flipped in an index, a roster or a list of blocks", 1)
		}
	}
	c.fault("garbled disk", h.Name)
}
