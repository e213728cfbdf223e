package nat

import (
	"encoding/binary"
	"net/netip"
	"time"

	"keyroute.example/keyroute/mesh/budget"
)

const (
	// Memory is the longest that a NAT is thought to keep a mapping.
	Memory = 5 * time.Minute

	sentBits = 1 << 15
)

// sentSet remembers where packets have gone, for between one and two Memory. It errs only by saying
// yes, which costs a piece of evidence and never gives a wrong result.
type sentSet struct {
	bits    [2][sentBits / 64]uint64
	rotated time.Duration
}

func (s *sentSet) add(now time.Duration, to netip.AddrPort) {
	if now-s.rotated > Memory {
		s.bits[1], s.rotated = s.bits[0], now
		clear(s.bits[0][:])
	}
	for _, port := range [...]uint16{to.Port(), 0} {
		i := sentIndex(to.Addr(), port)
		s.bits[0][i/64] |= 1 << (i % 64)
	}
}

// has asks about one port of an address or, with port 0, about any.
func (s *sentSet) has(addr netip.Addr, port uint16) bool {
	i := sentIndex(addr, port)
	return (s.bits[0][i/64]|s.bits[1][i/64])>>(i%64)&1 != 0
}

func sentIndex(addr netip.Addr, port uint16) uint64 {
	b := addr.As16()
	return budget.Mix(binary.BigEndian.Uint64(b[:])^
		budget.Mix(binary.BigEndian.Uint64(b[8:])^uint64(port)<<48)) >> 32 % sentBits
}
