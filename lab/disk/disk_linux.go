package disk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"golang.org/x/sys/unix"
)

const (
	size      = 64 << 30 // sparse
	readAhead = "128"    // KiB: Linux's default for a disk

	lastUserWait = 10 * time.Second
)

// Disk serves one request at a time, in the order of arrival.
type Disk struct {
	dir        string
	device     *os.File // a loop device, which goes away with its last user
	root       *os.File // likewise, the mount
	platter    *platter
	connection io.Closer  // of FUSE
	mounted    sync.Mutex // held while the mount must stay, or is being replaced
}

// Mount replaces the empty directory dir by a link to a new, empty file system, which is fast until SetSlow.
// Its image is a nameless file beside dir.
func Mount(ctx context.Context, dir string, model Model) (_ *Disk, err error) {
	image, err := os.CreateTemp(filepath.Dir(dir), "")
	if err != nil {
		return nil, err
	}
	d := &Disk{dir: dir, platter: &platter{image: image, model: model}}
	defer func() {
		if err != nil {
			err = errors.Join(fmt.Errorf("emulate a disk: %w", err), d.device.Close(), image.Close())
		}
	}()
	if err := os.Remove(image.Name()); err != nil {
		return nil, err
	}
	if err := image.Truncate(size); err != nil {
		return nil, err
	}
	if err := d.attach(ctx); err != nil {
		return nil, err
	}
	if _, err := command(ctx, "mkfs.ext4", "-q", "-E", "nodiscard,assume_storage_prezeroed=1", d.device.Name()); err != nil {
		return nil, err
	}
	return d, d.mount()
}

// attach serves the platter as a file, and makes a block device of that.
func (d *Disk) attach(ctx context.Context) error {
	root := &fs.Inode{}
	connection, err := serve(d.dir, root, fs.Options{OnAdd: func(ctx context.Context) {
		root.AddChild("image", root.NewPersistentInode(ctx, d.platter, fs.StableAttr{}), false)
	}})
	if err != nil {
		_ = unix.Unmount(d.dir, unix.MNT_DETACH) // if it got so far
		return err
	}
	d.connection = connection
	name, err := command(ctx, "losetup", "--find", "--show", filepath.Join(d.dir, "image"))
	if err = errors.Join(err, unix.Unmount(d.dir, unix.MNT_DETACH)); err != nil {
		return err
	}
	d.device, err = os.Open(name)
	_, detached := command(ctx, "losetup", "--detach", name) // once nothing has it open
	if err := cmp.Or(err, detached); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join("/sys/block", filepath.Base(name), "queue/read_ahead_kb"), []byte(readAhead), 0)
}

func command(ctx context.Context, name string, args ...string) (string, error) {
	out, err := exec.CommandContext(ctx, name, args...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s", name, err, out)
	}
	return strings.TrimSpace(string(out)), nil
}

// mount links dir to a mount that is in no namespace. Any other could be copied into a new namespace by
// some other program on this machine, which would keep its cache warm.
func (d *Disk) mount() error {
	root, err := mountUnseen("ext4", d.device.Name())
	if err != nil {
		return err
	}
	d.root = root
	if err := os.Remove(d.dir); err != nil {
		return err
	}
	return os.Symlink(fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), root.Fd()), d.dir)
}

// mountUnseen returns the root of a mount that is in no namespace, and goes with its last user.
func mountUnseen(kind, source string) (*os.File, error) {
	config, err := unix.Fsopen(kind, unix.FSOPEN_CLOEXEC)
	if err != nil {
		return nil, err
	}
	defer unix.Close(config)
	if err := unix.FsconfigSetString(config, "source", source); err != nil {
		return nil, err
	}
	if err := unix.FsconfigCreate(config); err != nil {
		return nil, err
	}
	root, err := unix.Fsmount(config, unix.FSMOUNT_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(root), source), nil
}

// Cool empties the page cache of this disk alone, as switching the laptop off does. No process may use the disk.
func (d *Disk) Cool() error {
	d.mounted.Lock()
	defer d.mounted.Unlock()
	defer d.platter.setSlow(d.platter.setSlow(false))
	if err := d.root.Close(); err != nil {
		return err
	}
	// The file system goes with its last user, which may be the lab itself, looking at a file.
	unused, err := os.OpenFile(d.device.Name(), unix.O_EXCL, 0)
	for until := time.Now().Add(lastUserWait); errors.Is(err, unix.EBUSY) && time.Now().Before(until); {
		time.Sleep(10 * time.Millisecond)
		unused, err = os.OpenFile(d.device.Name(), unix.O_EXCL, 0)
	}
	if err != nil {
		return fmt.Errorf("%s is still in use: %w", d.dir, err)
	}
	return errors.Join(unix.IoctlSetInt(int(unused.Fd()), unix.BLKFLSBUF, 0), unused.Close(), d.mount())
}

// CutPower is Cool, but what has not been synced is lost.
func (d *Disk) CutPower() error {
	if err := Halt(d.dir); err != nil {
		return err
	}
	return d.Cool()
}

// Halt makes the ext4 file system that holds dir write nothing more, not even its journal.
func Halt(dir string) error {
	const ext4Shutdown, noLogFlush = 0x8004587d, 2
	root, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(unix.IoctlSetPointerInt(int(root.Fd()), ext4Shutdown, noLogFlush), root.Close())
}

// Sync makes all that has been written so far outlast a power cut.
func (d *Disk) Sync() error {
	root, err := os.Open(d.dir)
	if err != nil {
		return err
	}
	return errors.Join(unix.Syncfs(int(root.Fd())), root.Close())
}

// SetSlow makes the disk as slow as its model, or as fast as its image.
func (d *Disk) SetSlow(slow bool) { d.platter.setSlow(slow) }

// Work is what the disk has done while it was slow.
func (d *Disk) Work() Work {
	d.platter.mu.Lock()
	defer d.platter.mu.Unlock()
	return d.platter.work
}

// Close discards the disk. No file on it may be open.
func (d *Disk) Close() error {
	d.platter.setSlow(false)
	return errors.Join(d.root.Close(), d.device.Close(), d.connection.Close(), d.platter.image.Close())
}
