package wire

import (
	"encoding/binary"
	"errors"
	"net/netip"
)

// ErrMalformed is what every decoder returns for bytes that it does not accept.
var ErrMalformed = errors.New("malformed packet")

// Message is a structure with a wire form. One method lists its fields for both directions, so that
// the encoder and the decoder cannot disagree.
type Message interface{ fields(c *coder) }

// Append adds m's encoding to b.
func Append(b []byte, m Message) []byte {
	c := coder{buf: b, writing: true}
	m.fields(&c)
	return c.buf
}

// Parse fills m from the whole of b. It keeps no reference to b.
func Parse(b []byte, m Message) error {
	c := coder{buf: b}
	m.fields(&c)
	if c.failed || len(c.buf) != 0 {
		return ErrMalformed
	}
	return nil
}

type coder struct {
	buf     []byte
	writing bool
	failed  bool
}

func (c *coder) require(ok bool) {
	if !ok {
		c.failed = true
	}
}

func (c *coder) bytes(v []byte) {
	switch {
	case c.writing:
		c.buf = append(c.buf, v...)
	case len(c.buf) < len(v):
		c.failed = true
	default:
		c.buf = c.buf[copy(v, c.buf):]
	}
}

func number[T ~uint8 | ~uint16 | ~uint32 | ~uint64](c *coder, v *T, size int) {
	var b [8]byte
	if c.writing {
		binary.BigEndian.PutUint64(b[:], uint64(*v))
	}
	c.bytes(b[8-size:])
	if !c.writing {
		*v = T(binary.BigEndian.Uint64(b[:]))
	}
}

// list codes a count of at most limit, then each item.
func list[T any](c *coder, items *[]T, limit int, each func(*T)) {
	n := uint8(len(*items))
	number(c, &n, 1)
	if !c.writing {
		c.require(int(n) <= limit)
		if c.failed {
			return
		}
		*items = make([]T, n)
	}
	for i := range *items {
		each(&(*items)[i])
	}
}

// text codes a length of at most limit, then so many printable ASCII characters.
func (c *coder) text(v *string, limit int) {
	characters := []byte(*v)
	list(c, &characters, limit, func(character *byte) {
		number(c, character, 1)
		c.require(*character > ' ' && *character <= '~')
	})
	if !c.writing {
		*v = string(characters)
	}
}

// endpoint codes an address length of 0, 4 or 16, then the address and port unless it is 0.
func (c *coder) endpoint(v *netip.AddrPort) {
	raw, port := v.Addr().Unmap().AsSlice(), v.Port()
	n := uint8(len(raw))
	number(c, &n, 1)
	c.require(n == 0 || n == 4 || n == 16)
	if c.failed || n == 0 {
		return
	}
	if !c.writing {
		raw = make([]byte, n)
	}
	c.bytes(raw)
	number(c, &port, 2)
	if !c.writing {
		addr, _ := netip.AddrFromSlice(raw)
		c.require(!addr.Is4In6())
		*v = netip.AddrPortFrom(addr, port)
	}
}
