package admit

import "golang.org/x/sys/unix"

// established is TCPS_ESTABLISHED.
const established = 4

// delivery reports whether the connection is open at both ends, and whether all that was sent has been acknowledged.
func delivery(fd uintptr) (open, acknowledged bool, err error) {
	info, err := unix.GetsockoptTCPConnectionInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	if err != nil {
		return false, false, err
	}
	return info.State == established, info.Snd_sbbytes == 0, nil
}
