package port

// A node sends its keeper an address, and gets the sockets for it. The loan ends when that connection does.
// An installed program may keep the port for releases that are years younger, so this exchange never changes.

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// loanWait outlasts a keeper's two calls of Listen.
	loanWait   = 30 * time.Second
	maxAddress = 512
	maxSockets = 2
)

// keeperAddress is an abstract socket, so binding it is also the lock, and a crash leaves nothing behind.
func keeperAddress(dir string) *net.UnixAddr {
	dir, _ = filepath.Abs(dir)
	if target, err := filepath.EvalSymlinks(dir); err == nil {
		dir = target
	}
	name := fmt.Sprintf("@keyroute-keeper-%d-%x", os.Geteuid(), sha256.Sum256([]byte(dir)))
	return &net.UnixAddr{Net: "unixpacket", Name: name}
}

// isOwnUser is checked at both ends, as any user can bind or call an abstract socket.
func isOwnUser(c *net.UnixConn) bool {
	var peer *unix.Ucred
	err := control(c, func(fd int) (err error) {
		peer, err = unix.GetsockoptUcred(fd, unix.SOL_SOCKET, unix.SO_PEERCRED)
		return err
	})
	return err == nil && int64(peer.Uid) == int64(os.Geteuid())
}

func control(c syscall.Conn, use func(fd int) error) error {
	raw, err := c.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) { err = use(int(fd)) })
	return errors.Join(closed, err)
}

// borrow returns no sockets if there is no keeper, or if that cannot listen at the address.
func borrow(dir, address string) Sockets {
	at := keeperAddress(dir)
	c, err := new(net.Dialer).DialContext(context.Background(), at.Net, at.Name)
	if err != nil {
		return Sockets{}
	}
	s := Sockets{Listeners: ask(c.(*net.UnixConn), address), loan: c}
	if len(s.Listeners) == 0 {
		s.Close()
		return Sockets{}
	}
	return s
}

func ask(keeper *net.UnixConn, address string) []net.Listener {
	if !isOwnUser(keeper) {
		return nil
	}
	_ = keeper.SetDeadline(time.Now().Add(loanWait))
	_, _ = keeper.Write([]byte(address)) // if that fails, so does the read
	rights := make([]byte, unix.CmsgSpace(4*maxSockets))
	_, size, _, _, err := keeper.ReadMsgUnix(make([]byte, 1), rights)
	if err != nil {
		return nil
	}
	messages, err := unix.ParseSocketControlMessage(rights[:size])
	if err != nil || len(messages) != 1 {
		return nil
	}
	fds, _ := unix.ParseUnixRights(&messages[0])
	return adopt(fds)
}

// adopt makes listeners of descriptors, which it closes. It returns all or none.
func adopt(fds []int) []net.Listener {
	var s Sockets
	for _, fd := range fds {
		file := os.NewFile(uintptr(fd), "s3")
		if listener, err := net.FileListener(file); err == nil {
			s.Listeners = append(s.Listeners, listener)
		}
		_ = file.Close()
	}
	if len(s.Listeners) < len(fds) {
		s.Close()
		return nil
	}
	return s.Listeners
}

// duplicate gives new descriptors of the sockets, up to the first that fails. The caller closes them.
func (s Sockets) duplicate() (fds []int) {
	for _, listener := range s.Listeners {
		var second int
		if control(listener.(*net.TCPListener), func(fd int) (err error) {
			second, err = unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
			return err
		}) != nil {
			break
		}
		fds = append(fds, second)
	}
	return fds
}

func (s Sockets) sendTo(node *net.UnixConn) error {
	fds := s.duplicate()
	_, _, err := node.WriteMsgUnix([]byte{0}, unix.UnixRights(fds...), nil)
	for _, fd := range fds {
		_ = unix.Close(fd)
	}
	return err
}
