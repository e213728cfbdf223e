package session

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"math"

	"github.com/flynn/noise"

	"keyroute.example/keyroute/mesh/wire"
)

// Sizes of a sealed packet.
const (
	HeaderSize = 1 + 4 + 4
	TagSize    = 16
	Overhead   = HeaderSize + TagSize
)

const (
	// wornAfter packets, a session should be replaced. It stays far inside AES-GCM's limits.
	wornAfter   = 1 << 28
	windowWords = 16
	// window is how far a packet may fall behind the newest.
	window = (windowWords - 1) * 64
)

// Session seals and opens packets. It is not safe for concurrent use.
type Session struct {
	Local, Remote uint32 // the index on packets to this end, and to the other

	sendKey, receiveKey [32]byte
	send, receive       cipher.AEAD // nil at rest
	sent                uint32
	newest              uint32
	seen                [windowWords]uint64
	nonce               [12]byte
}

func newSession(local, remote uint32, send, receive *noise.CipherState) (*Session, error) {
	s := &Session{Local: local, Remote: remote, sendKey: send.UnsafeKey(), receiveKey: receive.UnsafeKey()}
	return s, s.expand()
}

// Rest frees the expanded keys, which are most of a session's memory, until the next packet.
func (s *Session) Rest() { s.send, s.receive = nil, nil }

// Folded is a session without its expanded keys and its replay window.
type Folded struct {
	Local, Remote       uint32
	sendKey, receiveKey [32]byte
	sent, newest        uint32
}

// Fold ends the use of s: two copies of a session would seal with the same nonces.
func (s *Session) Fold() Folded {
	f := Folded{s.Local, s.Remote, s.sendKey, s.receiveKey, s.sent, s.newest}
	s.sent = math.MaxUint32
	return f
}

// Unfold goes on with the session, and may be called once. Every packet up to the newest then counts as seen.
func (f *Folded) Unfold() *Session {
	s := &Session{
		Local: f.Local, Remote: f.Remote, sendKey: f.sendKey, receiveKey: f.receiveKey, sent: f.sent, newest: f.newest,
	}
	for i := range s.seen {
		s.seen[i] = math.MaxUint64
	}
	s.seen[s.newest/64%windowWords] >>= 63 - s.newest%64
	return s
}

func (s *Session) expand() (err error) {
	if s.receive != nil {
		return nil
	}
	if s.send, err = aead(s.sendKey); err == nil {
		s.receive, err = aead(s.receiveKey)
	}
	return err
}

// aead is Noise's own transport cipher, with explicit counters because datagrams get lost.
func aead(key [32]byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// Begin starts a packet in buf, which needs room for wire.MaxPacket bytes. Append frames, then Seal.
func Begin(buf []byte) []byte { return buf[:HeaderSize] }

// Seal encrypts a begun packet in place. It returns nil once the counter is used up.
func (s *Session) Seal(packet []byte) []byte {
	if s.sent == math.MaxUint32 || s.expand() != nil {
		return nil
	}
	s.sent++
	packet[0] = byte(wire.PacketSealed)
	binary.BigEndian.PutUint32(packet[1:], s.Remote)
	binary.BigEndian.PutUint32(packet[5:], s.sent)
	binary.BigEndian.PutUint32(s.nonce[8:], s.sent)
	// The header needs no tag of its own: the index chooses the key and the counter is the nonce.
	return s.send.Seal(packet[:HeaderSize], s.nonce[:], packet[HeaderSize:], nil)
}

// Worn reports that the session has sealed enough to be replaced.
func (s *Session) Worn() bool { return s.sent > wornAfter }

// Open decrypts a packet in place and returns its frames. It accepts each packet once.
func (s *Session) Open(packet []byte) ([]byte, error) {
	if len(packet) < Overhead {
		return nil, wire.ErrMalformed
	}
	n := binary.BigEndian.Uint32(packet[5:])
	word, bit := &s.seen[n/64%windowWords], uint64(1)<<(n%64)
	if n <= s.newest && (s.newest-n >= window || *word&bit != 0) {
		return nil, ErrReplay
	}
	if err := s.expand(); err != nil {
		return nil, err
	}
	binary.BigEndian.PutUint32(s.nonce[8:], n)
	frames, err := s.receive.Open(packet[HeaderSize:HeaderSize], s.nonce[:], packet[HeaderSize:], nil)
	if err != nil {
		return nil, ErrAuthentication
	}
	if n > s.newest {
		for i := range min(n/64-s.newest/64, windowWords) {
			s.seen[(s.newest/64+1+i)%windowWords] = 0
		}
		s.newest = n
	}
	*word |= bit
	return frames, nil
}
