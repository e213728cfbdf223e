package run

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"keyroute.example/keyroute/lab/disk"
	"keyroute.example/keyroute/lab/witness"
)

const (
	// A frozen file system would outlive a killed lab. So a process in a session of its own thaws it when its input closes.
	stallScript = `fsfreeze -f "$1" && echo && { read -r _; fsfreeze -u "$1"; }`
)

// realDisk is an ext4 image that holds one node's directory, so that it fails as the kernel fails a disk.
type realDisk struct {
	*Node
	image string
	thaw  func() error
}

// fitDisk restarts a node on a new disk, with all its files.
func fitDisk(n *Node) (*realDisk, error) {
	n.Kill()
	dir, err := os.MkdirTemp(n.lab.scratch.dir, "disk")
	if err != nil {
		return nil, err
	}
	d := &realDisk{Node: n, image: filepath.Join(dir, "image")}
	if _, err := tool("mkfs.ext4", "-q", "-E", "assume_storage_prezeroed=1", "-d", n.Dir, d.image, "8g"); err != nil {
		return nil, err
	}
	if err := d.mount(); err != nil {
		return nil, err
	}
	return d, n.Start()
}

func tool(name string, args ...string) (string, error) {
	out, err := exec.Command(name, args...).CombinedOutput() //nolint:noctx,gosec // short, and fixed by the callers
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s", name, err, out)
	}
	return strings.TrimSpace(string(out)), nil
}

func (d *realDisk) mount() error {
	if _, err := tool("mount", "-o", "loop,noatime,errors=remount-ro", d.image, d.Dir); err != nil {
		return err
	}
	return os.Chmod(d.Dir, 0o700) //nolint:gosec // a directory
}

func (d *realDisk) do(a witness.Action) error {
	switch a {
	case witness.Stall:
		return d.stall()
	case witness.Unstall:
		return d.thaw()
	case witness.Break:
		return disk.Halt(d.Dir)
	case witness.ReadOnly:
		device, err := tool("findmnt", "--noheadings", "--output=SOURCE", "--types=ext4", "--mountpoint", d.Dir)
		if err != nil {
			return err
		}
		return os.WriteFile(filepath.Join("/sys/fs/ext4", filepath.Base(device), "trigger_fs_error"), []byte("lab"), 0)
	case witness.Refit:
		return d.refit()
	}
	return fmt.Errorf("no such action as %q", a)
}

func (d *realDisk) stall() error {
	cmd := exec.Command("sh", "-c", stallScript, "stall", d.Dir) //nolint:noctx,gosec // it must outlive any context
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := cmp.Or(inErr, outErr, cmd.Start()); err != nil {
		return err
	}
	d.thaw = func() error { return errors.Join(in.Close(), cmd.Wait()) }
	_, err := io.ReadFull(out, make([]byte, 1))
	return err
}

// refit copies the image and mounts the copy, which replays its journal. The failed one goes with its last user.
func (d *realDisk) refit() error {
	d.Kill()
	if err := unix.Unmount(d.Dir, unix.MNT_DETACH); err != nil {
		return err
	}
	failed := d.image
	d.image += "+"
	if _, err := tool("cp", "--sparse=always", failed, d.image); err != nil {
		return err
	}
	return errors.Join(os.Remove(failed), d.mount())
}

// garble flips five bits in a node's index, and one in its roster and in some lists of blocks. It skips stretches of zeros.
func garble(dir string, seed uint64) (err error) {
	const stretch = 64
	rosters, _ := filepath.Glob(filepath.Join(dir, "roster*"))
	lists, _ := filepath.Glob(filepath.Join(dir, "blocks", "?0", "catalogue*"))
	for i, path := range slices.Concat(slices.Repeat([]string{filepath.Join(dir, "index", "index.db")}, 5), rosters, lists) {
		data, failure := os.ReadFile(path)
		if failure != nil {
			return failure
		}
		var used []int
		for at := 0; at+stretch <= len(data); at += stretch {
			if !bytes.Equal(data[at:at+stretch], make([]byte, stretch)) {
				used = append(used, at)
			}
		}
		if len(used) > 0 {
			// A second call draws other bits, and so does not undo the first.
			rng := rand.New(rand.NewPCG(seed+uint64(i), uint64(crc32.ChecksumIEEE(data))))
			err = errors.Join(err, flipAt(path, int64(used[rng.IntN(len(used))]+rng.IntN(stretch)), 1<<rng.IntN(8)))
		}
	}
	return err
}

func flipAt(path string, offset int64, mask byte) error {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	var b [1]byte
	if _, err = f.ReadAt(b[:], offset); err == nil {
		_, err = f.WriteAt([]byte{b[0] ^ mask}, offset)
	}
	return errors.Join(err, f.Close())
}
