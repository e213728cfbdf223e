package seat

import (
	"errors"
	"slices"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	votePurpose     = "keyroute index epoch v1"
	recoveryPurpose = "keyroute index recovery v1"
	// maxLinks bounds the work of checking a chain. A link stays only when most of a partition's hosts
	// have been replaced for good.
	maxLinks = 256
)

// ErrChain means that a chain does not prove its last epoch.
var ErrChain = errors.New("the epoch is not signed by the seats before it")

// Vote is a signature of a link.
type Vote struct {
	_         struct{} `cbor:",toarray"`
	Key       identity.Key
	Signature identity.Signature
}

// Link is an epoch with the proof that it was decided.
type Link struct {
	_      struct{} `cbor:",toarray"`
	Config Config
	Ballot Ballot // zero in a recovery, whose votes are members'
	Votes  []Vote
}

// Chain leads to a partition's epoch from the founding one, which it leaves out. Each link is signed by a
// majority of the seats in the link before. Their epochs need not be consecutive. Past majorities can sign
// other chains, so package jury says which to believe.
type Chain []Link

// Trust is what a chain is checked against.
type Trust struct {
	Cooperative [32]byte
	Founding    Config
	Threshold   int
	Member      func(identity.Key) bool // who may have signed a recovery
}

// Epoch is the number of the last epoch.
func (c Chain) Epoch() uint64 {
	if len(c) == 0 {
		return 0
	}
	return c[len(c)-1].Config.Epoch
}

// Head is the last epoch.
func (c Chain) Head(founding Config) Config {
	if len(c) == 0 {
		return founding
	}
	return c[len(c)-1].Config
}

// Sign votes for the link.
func (l Link) Sign(cooperative [32]byte, secret identity.Secret) Vote {
	purpose, message := l.message(cooperative)
	vote := Vote{Key: secret.Key(), Signature: secret.Sign(purpose, message)}
	verified.Add(vote.fingerprint(purpose, message), struct{}{})
	return vote
}

// Signed reports whether the vote is for the link.
func (l Link) Signed(cooperative [32]byte, vote Vote) bool {
	return vote.verify(l.message(cooperative))
}

func (l Link) message(cooperative [32]byte) (purpose string, message []byte) {
	purpose = votePurpose
	if l.Recovery() {
		purpose = recoveryPurpose
	}
	l.Votes = nil
	return purpose, append(cooperative[:], codec.Marshal(l)...)
}

// Extend adds a link that a majority of the head's seats signed. It hangs the link on the earliest
// epoch whose majority is among the signers, and drops those in between. That trusts nobody new: the
// same majority could always have signed a fork. As seats keep returning to the top of the ranking,
// the chain stays a few links long however many epochs pass. The link keeps all its votes, which show
// whoever knows the old head that this one extends it. The first link after a recovery stays, as its votes
// show who took that.
//
// Nor does a link that only two have signed drop the last that more have. That one may be the only proof that a wider
// epoch has ended, whose other seats have slept since.
func (c Chain) Extend(founding Config, link Link) Chain {
	kept := 1 + slices.IndexFunc(c, func(l Link) bool {
		return !l.Recovery() && l.Config.Rescued() && l.Config.Rescues() == link.Config.Rescues()
	})
	for i := kept; i < len(c) && len(link.Votes) < Fewest; i++ {
		if len(c[i].Votes) >= Fewest {
			kept = i + 1
		}
	}
	for i := kept; ; i++ {
		anchor := c[:i].Head(founding)
		votes := slices.DeleteFunc(slices.Clone(link.Votes), func(v Vote) bool { return !anchor.Has(v.Key) })
		if len(votes) >= anchor.Majority() || i == len(c) {
			return append(c[:i:i], link)
		}
	}
}

// Extends reports whether a majority of the known epoch's seats signed a later link of the verified chain,
// with no recovery after it. Nobody but those seats can make such a chain.
func (c Chain) Extends(cooperative [32]byte, known Config) bool {
	for _, link := range slices.Backward(c) {
		if link.Recovery() || link.Config.Epoch <= known.Epoch {
			break
		}
		if link.SignedBy(cooperative, known.Majority(), known.Has) {
			return true
		}
	}
	return false
}

// Verify checks the chain's signatures. The links that it shares with known, a verified chain, cost nothing.
func (c Chain) Verify(trust Trust, known Chain) error {
	if len(c) > maxLinks {
		return ErrChain
	}
	before, shared := trust.Founding, true
	for i, link := range c {
		shared = shared && i < len(known) && slices.Equal(codec.Marshal(link), codec.Marshal(known[i]))
		if !shared && !link.follows(before, trust) {
			return ErrChain
		}
		before = link.Config
	}
	return nil
}

func (l Link) follows(before Config, trust Trust) bool {
	if l.Config.Partition != before.Partition || l.Config.Epoch <= before.Epoch || !l.Config.wellFormed() {
		return false
	}
	if l.Recovery() {
		return l.Config.Rescued() && l.SignedBy(trust.Cooperative, max(trust.Threshold, 1), trust.Member)
	}
	if l.Config.Epoch == 1 && l.Config.Strict { // or one founder could have a partition founded twice
		return l.SignedBy(trust.Cooperative, before.overlapping(), before.Has)
	}
	return l.SignedBy(trust.Cooperative, before.Majority(), before.Has)
}

// SignedBy reports whether so many eligible keys have signed the link, and no vote of theirs is forged.
func (l Link) SignedBy(cooperative [32]byte, need int, eligible func(identity.Key) bool) bool {
	votes := map[identity.Key]Vote{}
	for _, vote := range l.Votes {
		if _, again := votes[vote.Key]; !again && eligible(vote.Key) {
			votes[vote.Key] = vote
		}
	}
	if len(votes) < need {
		return false
	}
	purpose, message := l.message(cooperative)
	for _, vote := range votes {
		if !vote.verify(purpose, message) {
			return false
		}
	}
	return true
}

func (c Config) wellFormed() bool {
	keys := c.Keys()
	slices.SortFunc(keys, identity.Key.Compare)
	most := RestartVoters
	if c.Strict {
		most = MostSeats
	}
	return len(keys) > 0 && len(keys) <= most && len(c.Given) <= RestartVoters && len(slices.Compact(keys)) == len(c.Seats) && c.Generation > 0 &&
		len(c.Objections) <= maxObjections
}
