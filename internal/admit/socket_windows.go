package admit

import (
	"encoding/binary"

	"golang.org/x/sys/windows"
)

const (
	sioTCPInfo = windows.IOC_INOUT | windows.IOC_VENDOR | 39
	// The size of TCP_INFO_v0, and the offsets of its State and BytesInFlight.
	infoSize, stateAt, inFlightAt = 88, 0, 28
	// established is TCPSTATE_ESTABLISHED.
	established = 4
)

// delivery reports whether the connection is open at both ends, and whether all that was sent has been acknowledged.
func delivery(fd uintptr) (open, acknowledged bool, err error) {
	var (
		version [4]byte
		info    [infoSize]byte
		size    uint32
	)
	err = windows.WSAIoctl(windows.Handle(fd), sioTCPInfo, &version[0], uint32(len(version)), &info[0], infoSize,
		&size, nil, 0)
	field := func(at int) uint32 { return binary.LittleEndian.Uint32(info[at:]) }
	return field(stateAt) == established, field(inFlightAt) == 0, err
}
