package disk

// A killed process keeps its files open until its last thread has left the kernel. A thread that waits for this disk
// leaves only once the FUSE connection has ended, and that ends only when its file is closed. So a killed lab would
// hang for good, with its loop devices, unless two rules hold: no child has that file, and another process ends the
// connection.

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const maxWrite = 1 << 20

// serve mounts root on dir. Closing the result ends the connection, and so does the end of this process.
func serve(dir string, root *fs.Inode, options fs.Options) (io.Closer, error) {
	// The library would open it without O_CLOEXEC.
	fd, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("/dev/fuse: %w", err)
	}
	err = unix.Mount("disk", dir, "fuse", 0, fmt.Sprintf("fd=%d,rootmode=40000,user_id=0,group_id=0,max_read=%d", fd, maxWrite))
	if err != nil {
		return nil, cmp.Or(err, unix.Close(fd))
	}
	options.MountOptions = fuse.MountOptions{MaxWrite: maxWrite, DisableSplice: true}
	if _, err := fs.Mount(fmt.Sprint("/dev/fd/", fd), root, &options); err != nil {
		return nil, err
	}
	abort, err := openAbort(dir)
	if err != nil {
		return nil, err
	}
	defer abort.Close()
	return guard(abort)
}

// openAbort opens the file that ends the connection of the FUSE mount on dir.
func openAbort(dir string) (*os.File, error) {
	var info unix.Stat_t
	if err := unix.Stat(dir, &info); err != nil {
		return nil, err
	}
	control, err := mountUnseen("fusectl", "none")
	if err != nil {
		return nil, err
	}
	defer control.Close()
	return os.OpenFile(fmt.Sprintf("/proc/self/fd/%d/%d/abort", control.Fd(), unix.Minor(info.Dev)), os.O_WRONLY, 0)
}

// guard starts a process that writes to abort when its input is closed, or the thread that started it has ended.
// Its input alone would not do, as that too stays open in a process that hangs.
func guard(abort *os.File) (io.Closer, error) {
	cmd := exec.Command("sh", "-c", `trap : TERM; read -r _; echo 1`) //nolint:noctx // it must outlive any context
	cmd.Stdout, cmd.SysProcAttr = abort, &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGTERM}
	input, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // so the thread ends only with the process, or after the guard
		started <- cmd.Start()
		_ = cmd.Wait() // it fails if the connection has ended by itself
	}()
	return input, <-started
}
