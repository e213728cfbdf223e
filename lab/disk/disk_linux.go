package disk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	// Seek is the cost of a flush, and of any read or write that does not follow on from the last.
	Seek = 10 * time.Millisecond
	// Rate is the bytes a second that pass between seeks.
	Rate = 80e6

	size      = 16 << 30 // sparse
	readAhead = "128"    // KiB: Linux's default for a disk
)

// Disk serves one request at a time, in the order of arrival.
type Disk struct {
	dir     string
	device  *os.File // a loop device, which goes away with its last user
	root    *os.File // likewise, the mount
	platter *platter
}

// Mount replaces the empty directory dir by a link to a new, empty file system, which is fast until Cool.
// Its image is a nameless file beside dir.
func Mount(ctx context.Context, dir string) (_ *Disk, err error) {
	image, err := os.CreateTemp(filepath.Dir(dir), "")
	if err != nil {
		return nil, err
	}
	d := &Disk{dir: dir, platter: &platter{image: image}}
	defer func() {
		if err != nil {
			err = errors.Join(fmt.Errorf("emulate a disk: %w", err), d.device.Close(), image.Close())
		}
	}()
	if err := cmp.Or(os.Remove(image.Name()), image.Truncate(size)); err != nil {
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
	_, err := fs.Mount(d.dir, root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMountStrict: true, MaxWrite: 1 << 20, DisableSplice: true},
		OnAdd: func(ctx context.Context) {
			root.AddChild("image", root.NewPersistentInode(ctx, d.platter, fs.StableAttr{}), false)
		},
	})
	if err != nil {
		return err
	}
	name, err := command(ctx, "losetup", "--find", "--show", filepath.Join(d.dir, "image"))
	if err = errors.Join(err, unix.Unmount(d.dir, unix.MNT_DETACH)); err != nil {
		return err
	}
	d.device, err = os.Open(name)
	_, detached := command(ctx, "losetup", "--detach", name) // once nothing has it open
	return cmp.Or(err, detached, os.WriteFile(filepath.Join("/sys/block", filepath.Base(name), "queue/read_ahead_kb"), []byte(readAhead), 0))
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
	config, err := unix.Fsopen("ext4", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return err
	}
	defer unix.Close(config)
	if err := cmp.Or(unix.FsconfigSetString(config, "source", d.device.Name()), unix.FsconfigCreate(config)); err != nil {
		return err
	}
	root, err := unix.Fsmount(config, unix.FSMOUNT_CLOEXEC, 0)
	if err != nil {
		return err
	}
	d.root = os.NewFile(uintptr(root), d.dir)
	return cmp.Or(os.Remove(d.dir), os.Symlink(fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), root), d.dir))
}

// Cool empties the page cache of this disk alone, as switching the laptop off does, and makes the disk
// slow. No file on it may be open.
func (d *Disk) Cool() error {
	d.platter.setSlow(false)
	defer d.platter.setSlow(true)
	if err := d.root.Close(); err != nil {
		return err
	}
	unused, err := os.OpenFile(d.device.Name(), unix.O_EXCL, 0)
	if err != nil {
		return fmt.Errorf("%s is still in use: %w", d.dir, err)
	}
	return cmp.Or(unix.IoctlSetInt(int(unused.Fd()), unix.BLKFLSBUF, 0), unused.Close(), d.mount())
}

// Busy is how long the disk has worked while slow.
func (d *Disk) Busy() time.Duration {
	d.platter.mu.Lock()
	defer d.platter.mu.Unlock()
	return d.platter.busy
}

// Close discards the disk. No file on it may be open.
func (d *Disk) Close() error {
	d.platter.setSlow(false)
	return errors.Join(d.root.Close(), d.device.Close(), d.platter.image.Close())
}

type platter struct {
	fs.Inode
	image *os.File

	mu   sync.Mutex
	slow bool
	head int64         // where the last request ended
	owed time.Duration // sleep; less than zero after oversleeping
	busy time.Duration
}

func (p *platter) setSlow(slow bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.slow = slow
}

// pass takes as long as a request would.
func (p *platter) pass(offset int64, length int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.slow {
		return
	}
	cost := time.Duration(float64(length) / Rate * float64(time.Second))
	if offset != p.head {
		cost += Seek
	}
	p.head, p.busy, p.owed = offset+int64(length), p.busy+cost, p.owed+cost
	start := time.Now()
	time.Sleep(p.owed)
	p.owed = max(p.owed-time.Since(start), -Seek)
}

func (*platter) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, 0
}

func (*platter) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.Mode, out.Size = 0o600, size
	return 0
}

func (p *platter) Read(_ context.Context, _ fs.FileHandle, into []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	p.pass(offset, len(into))
	n, err := p.image.ReadAt(into, offset)
	return fuse.ReadResultData(into[:n]), fs.ToErrno(err)
}

func (p *platter) Write(_ context.Context, _ fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	p.pass(offset, len(data))
	n, err := p.image.WriteAt(data, offset)
	return uint32(n), fs.ToErrno(err)
}

func (p *platter) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	const nowhere = -2
	p.pass(nowhere, 1)
	return 0
}
