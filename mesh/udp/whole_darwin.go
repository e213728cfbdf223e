package udp

import "golang.org/x/sys/unix"

func forbidFragments(fd uintptr, forbid int) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_DONTFRAG, forbid)
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IPV6, unix.IPV6_DONTFRAG, forbid)
}
