// Package era gives a member's keys eras, so that a revoked device cannot read what is written afterwards.
//
// The recovery phrase yields a chain of secrets, in which a later one gives all earlier ones and no later one.
// A revocation moves the member to the next, and puts it in the roster, wrapped to each remaining device.
package era

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"keyroute.example/keyroute/internal/phrase"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

const wrapPurpose = "keyroute era v1 wrap"

// link is one secret of the chain.
type link struct {
	number int
	seed   [32]byte
}

func lastLink(p phrase.Phrase) link { return link{statement.MaxEra, p.Eras()} }

// back is the link of an era that is no later than l's.
func (l link) back(number int) link {
	for ; l.number > number; l.number-- {
		l.seed = sha256.Sum256(append([]byte("keyroute era v1 earlier\x00"), l.seed[:]...))
	}
	return l
}

func (l link) secret() identity.Secret {
	return identity.FromSeed(sha256.Sum256(append([]byte("keyroute era v1 key\x00"), l.seed[:]...)))
}

// Begin signs the member's next era. It is for all their own devices but the one that is being revoked, if any.
func Begin(s *ledger.State, p phrase.Phrase, revoking identity.Key) (statement.Statement, error) {
	member := p.Member().Key()
	present, _ := s.Era(member)
	if present == statement.MaxEra {
		return statement.Statement{}, fmt.Errorf("a member can change their keys %d times, and you have",
			statement.MaxEra)
	}
	next := lastLink(p).back(present + 1)
	e := statement.Era{Number: next.number, Key: next.secret().Key(), Wrapped: map[identity.Key][]byte{}}
	for _, d := range s.DevicesOf(member) {
		var err error
		switch {
		case d.IsHost():
		case d.Revoked || d.Key == revoking:
			e.Revoked++
		default:
			e.Wrapped[d.Key], err = seal.WrapTo(d.Key, wrapPurpose, next.seed[:])
		}
		if err != nil {
			return statement.Statement{}, fmt.Errorf("the key of %s cannot be used, so revoke that device first: %w",
				d.Name, err)
		}
	}
	return statement.NewEra(s.Cooperative(), p.Recovery(), member, e), nil
}

// unwrap opens the link that an era holds for a device.
func unwrap(e *statement.Era, device identity.Secret) (link, error) {
	seed, err := seal.UnwrapWith(device, wrapPurpose, e.Wrapped[device.Key()])
	if err != nil || len(seed) != len(link{}.seed) || (link{e.Number, [32]byte(seed)}).secret().Key() != e.Key {
		return link{}, errors.New("the era holds no key for this device")
	}
	return link{e.Number, [32]byte(seed)}, nil
}
