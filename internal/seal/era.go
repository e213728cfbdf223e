package seal

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"

	"keyroute.example/keyroute/mesh/identity"
)

// ErrLaterEra means that a key is of an era that this device does not hold.
var ErrLaterEra = errors.New("the keys have changed")

// Eras says how members' keys have changed. Each revocation of a member's device begins an era, whose secret
// that device never gets. Era 0 has the member's own secret.
type Eras interface {
	// Of is a member's present era, and its public key.
	Of(member identity.Key) (era int, key identity.Key)
	// Secret is the secret of one of this member's eras. It fails if the device does not hold it.
	Secret(era int) (identity.Secret, error)
	// Leaked reports whether a member's revocations have crossed, so that a revoked device was given their present era.
	Leaked(member identity.Key) bool
	// Dismissed reports whether a member has managed a group in one of its eras or later, and no longer does.
	Dismissed(group, member identity.Key, era int) bool
	// Standing is cheap enough to call for every request. It is nil below level 4.
	Standing() *Standing
}

// Standing says whom one state of the roster shuts out. Nobody changes it.
type Standing struct {
	Round int                   // of the roster's last settlement
	Gone  map[identity.Key]bool // those who were members, and are not now
	Eras  map[identity.Key]int  // the members' present ones, unless 0
	// Sound lists the members who have a device of their own, and whose present keys no revoked device has.
	Sound []identity.Key
}

// OneEra is the Eras of a member in a cooperative where nobody's keys change.
type OneEra identity.Secret

// Of implements Eras.
func (OneEra) Of(member identity.Key) (int, identity.Key) { return 0, member }

// Leaked implements Eras.
func (OneEra) Leaked(identity.Key) bool { return false }

// Dismissed implements Eras.
func (OneEra) Dismissed(_, _ identity.Key, _ int) bool { return false }

// Standing implements Eras.
func (OneEra) Standing() *Standing { return nil }

// Secret implements Eras.
func (o OneEra) Secret(era int) (identity.Secret, error) {
	if era != 0 {
		return identity.Secret{}, errors.New("this device knows only the first")
	}
	return identity.Secret(o), nil
}

// WithEras gives the member the keys of later eras too.
func (m Member) WithEras(eras Eras) Member {
	m.eras = eras
	return m
}

// InEra is the member with the secret of an era in place of their own.
func (m Member) InEra(era int) (Member, error) {
	if era == 0 {
		return m, nil
	}
	secret, err := m.eras.Secret(era)
	if err != nil {
		return Member{}, fmt.Errorf("%w: %w", ErrLaterEra, err)
	}
	return Member{secret: secret, root: rootOf(secret)}, nil
}

// drawnSize is the part of a KeyID that is drawn at random. The era follows it.
const drawnSize = 4

// KeyID names one of a bucket's record keys. The first is zero, and each rotation draws another.
type KeyID [drawnSize + 2]byte

// FirstKeyID names a key of an era that needs no drawing, for a bucket that is never shared.
func FirstKeyID(era int) (id KeyID) {
	binary.BigEndian.PutUint16(id[drawnSize:], uint16(era))
	return id
}

// NewKeyID draws the name of a fresh record key of an era.
func NewKeyID(era int) KeyID {
	id := FirstKeyID(era)
	rand.Read(id[:drawnSize])
	return id
}

// Era is the owner's era from whose secret the key follows.
func (id KeyID) Era() int { return int(binary.BigEndian.Uint16(id[drawnSize:])) }

// bytes leaves era 0 out, so that such ids and their keys are what they were before there were eras.
func (id KeyID) bytes() []byte {
	if id.Era() == 0 {
		return id[:drawnSize]
	}
	return id[:]
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (id KeyID) MarshalBinary() ([]byte, error) { return id.bytes(), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (id *KeyID) UnmarshalBinary(data []byte) error {
	if len(data) != drawnSize && len(data) != len(id) {
		return errors.New("malformed key id")
	}
	*id = KeyID{}
	copy(id[:], data)
	return nil
}
