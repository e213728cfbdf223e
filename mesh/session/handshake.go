// Package session makes and uses the encrypted channel between two keys: a Noise IK handshake with
// X25519, AES-256-GCM and SHA-256, then numbered packets behind a replay window.
package session

import (
	"bytes"
	"crypto/ecdh"
	"crypto/rand"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"io"

	"github.com/flynn/noise"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/wire"
)

const (
	prologue       = "keyroute session v1"
	keySize        = 32
	initHeader     = 1 + 4 + 8
	responseHeader = 1 + 4

	// InitOverhead is what an Init adds to its frames.
	InitOverhead = initHeader + keySize + (keySize + TagSize) + keySize + TagSize
)

// Errors of a handshake or a sealed packet.
var (
	ErrAuthentication = errors.New("packet fails authentication")
	ErrForged         = errors.New("handshake claims a key that it did not prove")
	ErrReplay         = errors.New("packet was seen before")
)

// Local is a node's own end of its handshakes.
type Local struct {
	key    identity.Key
	static *ecdh.PrivateKey
	random io.Reader
}

// NewLocal prepares a secret. random must be cryptographically strong.
func NewLocal(secret identity.Secret, random io.Reader) (*Local, error) {
	static, err := secret.X25519()
	return &Local{key: secret.Key(), static: static, random: random}, err
}

func (l *Local) start(index uint32, remote []byte) (*noise.HandshakeState, error) {
	return noise.NewHandshakeState(noise.Config{
		CipherSuite:   noise.NewCipherSuite(&curve{static: l.static}, noise.CipherAESGCM, noise.HashSHA256),
		Random:        l.random,
		Pattern:       noise.HandshakeIK,
		Initiator:     remote != nil,
		Prologue:      binary.BigEndian.AppendUint32([]byte(prologue), index),
		StaticKeypair: noise.DHKey{Private: l.static.Bytes(), Public: l.static.PublicKey().Bytes()},
		PeerStatic:    remote,
	})
}

// Attempt is a handshake that awaits its response.
type Attempt struct {
	Packet []byte // the Init, which may be sent any number of times
	Index  uint32
	state  *noise.HandshakeState
}

// Initiate starts a handshake. The peer will put index on its packets. Anyone who sees the Init can
// replay it, frames included.
func (l *Local) Initiate(to identity.Key, index uint32, frames []byte) (*Attempt, error) {
	remote, err := to.X25519()
	if err != nil {
		return nil, err
	}
	state, err := l.start(index, remote.Bytes())
	if err != nil {
		return nil, err
	}
	header := make([]byte, initHeader, InitOverhead+len(frames))
	header[0] = byte(wire.PacketInit)
	binary.BigEndian.PutUint32(header[1:], index)
	packet, _, _, err := state.WriteMessage(header, append(l.key[:], frames...))
	return &Attempt{Packet: packet, Index: index, state: state}, err
}

// SetCookie puts a cookie in the Init.
func (a *Attempt) SetCookie(cookie uint64) { binary.BigEndian.PutUint64(a.Packet[5:], cookie) }

// Finish reads a Response, and returns the session and the frames that came with it.
func (a *Attempt) Finish(packet []byte) (*Session, []byte, error) {
	if len(packet) < responseHeader {
		return nil, nil, wire.ErrMalformed
	}
	payload, send, receive, err := a.state.ReadMessage(nil, packet[responseHeader:])
	if err != nil || len(payload) < 4 {
		return nil, nil, ErrAuthentication
	}
	s, err := newSession(a.Index, binary.BigEndian.Uint32(payload), send, receive)
	return s, payload[4:], err
}

// Index reads the index in an Init, a Response or a Sealed packet.
func Index(packet []byte) (uint32, bool) {
	if len(packet) < 5 {
		return 0, false
	}
	return binary.BigEndian.Uint32(packet[1:]), true
}

// InitID tells copies of one Init from other Inits.
type InitID [keySize]byte

// Peek reads what can be known of an Init without cryptography.
func Peek(packet []byte) (id InitID, cookie uint64, err error) {
	if len(packet) < InitOverhead {
		return id, 0, wire.ErrMalformed
	}
	return InitID(packet[initHeader:]), binary.BigEndian.Uint64(packet[5:]), nil
}

// Offer is an Init that was made by the holder of Key, though perhaps long ago.
type Offer struct {
	Key    identity.Key
	Frames []byte
	index  uint32
	state  *noise.HandshakeState
}

// Read opens an Init.
func (l *Local) Read(packet []byte) (*Offer, error) {
	if len(packet) < InitOverhead {
		return nil, wire.ErrMalformed
	}
	index, _ := Index(packet)
	state, err := l.start(index, nil)
	if err != nil {
		return nil, err
	}
	payload, _, _, err := state.ReadMessage(nil, packet[initHeader:])
	if err != nil {
		return nil, ErrAuthentication
	}
	key := identity.Key(payload) // InitOverhead leaves room for it
	if claimed, err := key.X25519(); err != nil || !bytes.Equal(claimed.Bytes(), state.PeerStatic()) {
		return nil, ErrForged
	}
	return &Offer{Key: key, Frames: payload[keySize:], index: index, state: state}, nil
}

// Accept makes the session and its Response. The peer will put index on its packets.
func (o *Offer) Accept(index uint32, frames []byte) (*Session, []byte, error) {
	header := binary.BigEndian.AppendUint32([]byte{byte(wire.PacketResponse)}, o.index)
	packet, receive, send, err := o.state.WriteMessage(header,
		append(binary.BigEndian.AppendUint32(nil, index), frames...))
	if err != nil {
		return nil, nil, err
	}
	s, err := newSession(index, o.index, send, receive)
	return s, packet, err
}

// curve is X25519 for one handshake. It keeps both private keys parsed: parsing one derives its
// public half, which would double the cost of every exchange.
type curve struct{ static, ephemeral *ecdh.PrivateKey }

func (c *curve) GenerateKeypair(random io.Reader) (noise.DHKey, error) {
	private := make([]byte, keySize)
	_, err := io.ReadFull(random, private)
	if err == nil {
		c.ephemeral, err = ecdh.X25519().NewPrivateKey(private)
	}
	if err != nil {
		return noise.DHKey{}, err
	}
	return noise.DHKey{Private: private, Public: c.ephemeral.PublicKey().Bytes()}, nil
}

// DH answers a key of low order with random bytes, so that the message fails authentication. The library
// restores a handshake's state after that, but not after an error here.
func (c *curve) DH(private, public []byte) ([]byte, error) {
	remote, err := ecdh.X25519().NewPublicKey(public)
	if err != nil {
		return nil, err
	}
	own := c.static
	if c.ephemeral != nil && subtle.ConstantTimeCompare(private, c.ephemeral.Bytes()) == 1 {
		own = c.ephemeral
	}
	shared, err := own.ECDH(remote)
	if err != nil {
		shared = make([]byte, keySize)
		rand.Read(shared)
	}
	return shared, nil
}

func (*curve) DHLen() int     { return keySize }
func (*curve) DHName() string { return "25519" }
