package seat

// Paxos trusts a proposer to run phase 1, and to propose what that allows. One that lies could skip it, have two values
// decided, or name a start that lacks a write. So from level 4 each seat signs what it reports while it is frozen, and a
// proposal comes with a majority of those promises.
//
// Among three seats, one liar and the seat that it picks are a majority, so no proof would help there.

import (
	"crypto/sha256"
	"slices"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/mesh/identity"
)

const promisePurpose = "keyroute index freeze v1"

// Promise is a frozen seat's signed account of itself.
type Promise struct {
	Key        identity.Key       `cbor:"1,keyasint"`
	Ballot     Ballot             `cbor:"2,keyasint"`
	AcceptedAt Ballot             `cbor:"3,keyasint,omitzero"`
	Accepted   [sha256.Size]byte  `cbor:"4,keyasint,omitzero"` // the hash of that epoch
	Sum        record.Sum         `cbor:"5,keyasint,omitzero"`
	Blank      bool               `cbor:"6,keyasint,omitempty"`
	Author     identity.Signature `cbor:"8,keyasint,omitzero"` // of what it has accepted
	Signature  identity.Signature `cbor:"7,keyasint,omitzero"`
}

// Proven reports whether a proposal to end the epoch comes with promises.
func (c Config) Proven() bool { return len(c.Seats) > Fewest }

func (c Config) hash() [sha256.Size]byte { return sha256.Sum256(codec.Marshal(c)) }

// Promise signs for a frozen state, whose records have the digest.
func (s State) Promise(cooperative [32]byte, secret identity.Secret, sum record.Sum) Promise {
	p := Promise{Key: secret.Key(), Ballot: s.Promised, Sum: sum, Blank: s.Blank}
	if s.Accepted != nil {
		p.AcceptedAt, p.Accepted, p.Author = s.Accepted.Link.Ballot, s.Accepted.Link.Config.hash(), s.Accepted.Author
	}
	p.Signature = secret.Sign(promisePurpose, p.message(cooperative, s.Config))
	return p
}

// Names reports whether the promise is that of a seat which has accepted the value, or with nil none.
func (p Promise) Names(accepted *Proposal) bool {
	if accepted == nil {
		return p.AcceptedAt == Ballot{}
	}
	return p.AcceptedAt == accepted.Link.Ballot && p.Accepted == accepted.Link.Config.hash()
}

// message names the epoch by its hash, as two branches may share a number.
func (p Promise) message(cooperative [32]byte, epoch Config) []byte {
	p.Signature = identity.Signature{}
	named := epoch.hash()
	return slices.Concat(cooperative[:], named[:], codec.Marshal(p))
}

// Promises are of one epoch.
type Promises []Promise

// Signed returns those that the epoch's frozen seats have signed, one for each at most.
func (ps Promises) Signed(cooperative [32]byte, epoch Config) (signed Promises) {
	for _, p := range ps[:min(len(ps), 2*MostSeats)] {
		vote := Vote{Key: p.Key, Signature: p.Signature}
		if epoch.Has(p.Key) && p.Ballot.Round > 0 && !signed.Has(p.Key) && vote.verify(promisePurpose, p.message(cooperative, epoch)) {
			signed = append(signed, p)
		}
	}
	return signed
}

// Has reports whether one is the host's.
func (ps Promises) Has(key identity.Key) bool {
	return slices.ContainsFunc(ps, func(p Promise) bool { return p.Key == key })
}

// To returns those that were made to the ballot.
func (ps Promises) To(ballot Ballot) Promises {
	return slices.DeleteFunc(slices.Clone(ps), func(p Promise) bool { return p.Ballot != ballot })
}

// Holding returns those that vouch for a start. A frozen seat has every write that it acknowledged, so a majority that
// have just these records show that none is missing. A removed laptop may call nobody, and so cannot copy what it lacks.
// Its promise counts whatever it has.
func (ps Promises) Holding(start record.Sum, admitted func(identity.Key) bool) Promises {
	return slices.DeleteFunc(slices.Clone(ps), func(p Promise) bool { return p.Blank || p.Sum != start && admitted(p.Key) })
}

// Allow reports whether a ballot with these promises may propose the next epoch.
//
// Paxos lets it if a majority have accepted no other value, or only before this one. But a liar could make up a late
// acceptance, and so have a decided value replaced. So it takes the word of two seats for a value to outrank another.
func (ps Promises) Allow(old, next Config) bool { return ps.allow(old, next, 2) }

// AllowByOneWord is Allow as plain Paxos has it. Of two values under one ballot, which only a liar proposes, either will do.
func (ps Promises) AllowByOneWord(old, next Config) bool { return ps.allow(old, next, 1) }

func (ps Promises) allow(old, next Config, words int) bool {
	var ballots []Ballot
	value := next.hash()
	for _, p := range ps {
		if p.Accepted == value {
			ballots = append(ballots, p.AcceptedAt)
		}
	}
	slices.SortFunc(ballots, Ballot.Compare)
	var since Ballot
	if len(ballots) >= words {
		since = ballots[len(ballots)-words]
	}
	clear := 0
	for _, p := range ps {
		order := p.AcceptedAt.Compare(since)
		if p.AcceptedAt == (Ballot{}) || p.Accepted == value || order < 0 || order == 0 && words == 1 {
			clear++
		}
	}
	return clear >= old.Majority()
}

// Promises lists those that the epoch's seats have reported, without checking them.
func (r Reports) Promises(c Config) (promises Promises) {
	for _, s := range c.Seats {
		if p := r[s.Key].Promise; p != nil && p.Key == s.Key {
			promises = append(promises, *p)
		}
	}
	return promises
}

// A Proposal is a CBOR array. One with no proof has three elements, as all have below level 4.

// threeElements is the first byte of such an array.
const threeElements = 0x83

type bareProposal struct {
	_        struct{} `cbor:",toarray"`
	Link     Link
	Sum      record.Sum
	Receipts []identity.Signature
}

// MarshalCBOR encodes the proposal.
func (p Proposal) MarshalCBOR() ([]byte, error) {
	type withoutMethods Proposal
	if len(p.Holders) > 0 || p.Author != (identity.Signature{}) {
		return codec.Marshal(withoutMethods(p)), nil
	}
	return codec.Marshal(bareProposal{Link: p.Link, Sum: p.Sum, Receipts: p.Receipts}), nil
}

// UnmarshalCBOR decodes either form.
func (p *Proposal) UnmarshalCBOR(data []byte) error {
	type withoutMethods Proposal
	if len(data) == 0 || data[0] != threeElements {
		return codec.UnmarshalShort(data, (*withoutMethods)(p))
	}
	var bare bareProposal
	err := codec.UnmarshalShort(data, &bare)
	*p = Proposal{Link: bare.Link, Sum: bare.Sum, Receipts: bare.Receipts}
	return err
}
