package run

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/prometheus/procfs"
)

const cgroupRoot = "/sys/fs/cgroup"

// caps limits each laptop's memory, with its page cache, by a control group of its own.
type caps struct {
	dir   string // holds the laptops' groups
	limit string // the file that takes a group's limit
}

// findCaps chooses where the groups go, so that they stay within any limit that is set above the lab.
func findCaps(name string) (caps, error) {
	self, err := procfs.Self()
	if err != nil {
		return caps{}, err
	}
	groups, err := self.Cgroups()
	if err != nil {
		return caps{}, err
	}
	if i := slices.IndexFunc(groups, func(g procfs.Cgroup) bool { return slices.Contains(g.Controllers, "memory") }); i >= 0 {
		return caps{filepath.Join(cgroupRoot, "memory", groups[i].Path, name), "memory.limit_in_bytes"}, nil
	}
	if len(groups) == 0 {
		return caps{}, errors.New("this kernel has no control groups")
	}
	// In version 2, a group that has processes cannot share its memory out. So ours go beside the lab's own.
	return caps{filepath.Join(cgroupRoot, filepath.Dir(groups[len(groups)-1].Path), name), "memory.max"}, nil
}

// capMemory gives each laptop its group. The scratch directory's janitor removes them.
func (l *Lab) capMemory() error {
	c, err := findCaps(filepath.Base(l.scratch.dir))
	if err != nil {
		return err
	}
	if err := os.Symlink(c.dir, filepath.Join(l.scratch.dir, "caps")); err != nil {
		return err
	}
	if err := os.Mkdir(c.dir, 0o700); err != nil {
		return err
	}
	if c.limit == "memory.max" {
		if err := os.WriteFile(filepath.Join(c.dir, "cgroup.subtree_control"), []byte("+memory"), 0); err != nil {
			return fmt.Errorf("no memory controller is delegated here: %w", err)
		}
	}
	return Each(l.laptops(), 8, func(n *Node) error {
		n.group = filepath.Join(c.dir, n.Name)
		if err := os.Mkdir(n.group, 0o700); err != nil {
			return err
		}
		if err := os.WriteFile(filepath.Join(n.group, c.limit), []byte(strconv.FormatInt(l.opts.Memory, 10)), 0); err != nil {
			return err
		}
		// A cached page counts against whoever first read or wrote it. So far that was the lab.
		return n.disk.Cool()
	})
}

// command is the node's Argv, which first enters the node's group if it has one.
func (n *Node) command() []string {
	if n.group == "" {
		return n.Argv
	}
	return append([]string{"/bin/sh", "-c", `echo $$ >"$0/cgroup.procs" && exec "$@"`, n.group}, n.Argv...)
}
