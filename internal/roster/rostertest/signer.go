package rostertest

import (
	"crypto/sha256"
	"fmt"
	"strings"

	"keyroute.example/keyroute/internal/phrase"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

// Phrase is the recovery phrase of the member with a name.
func Phrase(name string) phrase.Phrase { return sha256.Sum256([]byte(name)) }

// Secret is the secret of the member or the device with a name.
func Secret(name string) identity.Secret { return Phrase(name).Member() }

// Key is the public half of Secret.
func Key(name string) identity.Key { return Secret(name).Key() }

// Signer makes the statements of a real roster. Its founders are m0, m1 and so on. Each has a device mN-pc, and the
// first few keep a home with the laptop mN-host.
type Signer struct {
	Charter     *statement.Charter
	Cooperative roster.Hash
}

// NewSigner founds a cooperative with a threshold of 3.
func NewSigner(members, homes int) *Signer {
	c := &statement.Charter{Format: statement.Format, Threshold: 3}
	for i := range members {
		name := fmt.Sprint("m", i)
		member := Key(name)
		c.Members = append(c.Members, statement.Card{Key: member, Recovery: Phrase(name).Recovery().Key(), Name: name})
		c.Devices = append(c.Devices, statement.FoundingDevice{
			Key: Key(name + "-pc"), Member: member, Name: name + "-pc",
		})
		if home := statement.HomeOf(member); i < homes {
			c.Homes = append(c.Homes, statement.FoundingHome{ID: home, Keeper: member})
			c.Devices = append(c.Devices, statement.FoundingDevice{
				Key: Key(name + "-host"), Member: member, Name: name + "-host", Home: home, Capacity: 300e9,
			})
		}
	}
	return &Signer{c, c.Hash()}
}

// Admission is the motion to admit a newcomer.
func (s *Signer) Admission(name string) *statement.Motion {
	return &statement.Motion{
		Kind:    statement.AdmitMember,
		Request: statement.NewRequest(s.Cooperative, Secret(name), Phrase(name).Recovery().Key(), name),
	}
}

// Votes is a motion and the ballots of some members, each from their device NAME-pc.
func (s *Signer) Votes(m *statement.Motion, voters string) []statement.Statement {
	statements, id := []statement.Statement{{Motion: m}}, m.ID()
	for _, name := range strings.Fields(voters) {
		statements = append(statements, statement.NewBallot(s.Cooperative, Secret(name+"-pc"), Key(name),
			statement.Ballot{Motion: id}))
	}
	return statements
}

// Claim is a member's claim of a device, as a laptop in keeper's home unless keeper is empty.
func (s *Signer) Claim(member, device, keeper string) statement.Statement {
	home, capacity := roster.HomeID{}, int64(0)
	if keeper != "" {
		home, capacity = statement.HomeOf(Key(keeper)), 300e9
	}
	return statement.NewClaim(s.Cooperative, Phrase(member).Recovery(),
		statement.NewOffer(s.Cooperative, Secret(device), Key(member), device, capacity), home)
}

// Revoke is a member's revocation of a device.
func (s *Signer) Revoke(member, device string) statement.Statement {
	return statement.NewRevoke(s.Cooperative, Phrase(member).Recovery(), Key(member), Key(device))
}
