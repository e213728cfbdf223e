//go:build linux

package main

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// lending has members' devices serve small objects for busy hosts. They are killed, and their copies rot or change
// places.
func lending(c *Coop) {
	names := make([][2]string, 400)
	parallel(upTo(len(names)), 6, func(i int) {
		names[i] = [2]string{pick(album, album, buckets[1]), freshKey()}
		c.owner().put(names[i][0], names[i][1], 60_000)
	})
	lenders := []*Node{c.keeper("k0"), c.keeper("k1"), c.keeper("k2"), c.keeper("k3")}
	for _, n := range lenders {
		c.run(n, "lend", "1GB")
	}
	c.need("the lenders fill", 240, func() bool { return c.metric("lent_held_bytes", lenders...) > 40e6 })
	c.say("%s", c.run(lenders[0], "lend"))
	l := c.load(1)
	l.repeat(40, 0.05, func() {
		name := pick(names...)
		switch rand.IntN(100) {
		case 0:
			c.owner().delete(name[0], name[1])
		case 1, 2:
			c.owner().put(name[0], name[1], 60_000)
		default:
			c.owner().get(name[0], name[1])
		}
	})
	sleep(25)
	end := c.storm(2, 3)
	served := 0.0
	for until := c.now() + *length; c.now() < until; sleep(8 * rand.Float64()) {
		n := pick(lenders...)
		switch rand.IntN(4) {
		case 0:
			c.fault("lent copies rot", n.Name)
			rot(filepath.Join(n.dir, "lent"))
		case 1:
			c.fault("lent copies change places", n.Name)
			c.count("lent copies that changed places", exchange(filepath.Join(n.dir, "lent")))
		case 2:
			c.freeze(n)
			sleep(pick(1., 6))
			c.thaw(n)
		default:
			served += c.metric("lent_served_bytes_total", n)
			c.fault("killed", n.Name)
			c.stop(syscall.SIGKILL, n)
			c.start(n)
		}
	}
	end()
	served += c.metric("lent_served_bytes_total", lenders...)
	c.count("kB that lenders served", int(served/1e3))
	c.count("failures of lenders that readers met", int(c.metric(event("lender_failed"), c.gateways()...)))
	c.destroy(lenders...) // their copies count towards no promise
	c.finish(l)
	if served == 0 {
		must(errors.New("no lender served a read"))
	}
}

// exchange gives files of blocks each other's contents, so that each is intact in itself.
func exchange(dir string) (changed int) {
	var files []string
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		if strings.Count(filepath.Base(path), "-") >= 3 {
			files = append(files, path)
		}
		return nil
	})
	for i := 1; i < len(files); i += 4 {
		if unix.Renameat2(unix.AT_FDCWD, files[i-1], unix.AT_FDCWD, files[i], unix.RENAME_EXCHANGE) == nil {
			changed += 2
		}
	}
	return changed
}
