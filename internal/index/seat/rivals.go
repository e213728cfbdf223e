package seat

// Promises may show rival values, of which none is clearly the one to propose again. Plain Paxos takes the latest, on one seat's
// word, and a liar could so have a decided value replaced. An epoch that is not narrow therefore works out which rivals can have
// been decided, and waits for more seats while one can.
//
// A liar could keep that in doubt for good: it proposes two values under one ballot, and votes for both. So each ballot belongs
// to one seat, which signs what it proposes. Two such signatures show the liar up, and the other seats' word then counts in full.

import (
	"crypto/sha256"
	"slices"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/mesh/identity"
)

const authorPurpose = "keyroute index proposal v1"

// Owner is the one seat that may propose under a ballot, in an epoch that is not narrow.
func (c Config) Owner(ballot Ballot) identity.Key {
	return c.Seats[ballot.Round%uint64(len(c.Seats))].Key
}

// OwnBallot is the host's first ballot from the given one on. An outside proposer has no seat, and takes any.
func (c Config) OwnBallot(host identity.Key, least Ballot) Ballot {
	for !c.Narrow() && c.Has(host) && c.Owner(least) != host {
		least.Round++
	}
	return least
}

func authored(cooperative [32]byte, old Config, ballot Ballot, value [sha256.Size]byte) []byte {
	named := old.hash()
	return slices.Concat(cooperative[:], named[:], value[:], codec.Marshal(ballot))
}

// SignedAsAuthor returns the proposal with its proposer's signature, if the epoch that it would end asks for one.
func (p Proposal) SignedAsAuthor(cooperative [32]byte, old Config, secret identity.Secret) Proposal {
	if !old.Narrow() {
		p.Author = secret.Sign(authorPurpose, authored(cooperative, old, p.Link.Ballot, p.Link.Config.hash()))
	}
	return p
}

// IsAuthored reports whether the ballot's owner has signed it.
func (p Proposal) IsAuthored(cooperative [32]byte, old Config) bool {
	return Promise{AcceptedAt: p.Link.Ballot, Accepted: p.Link.Config.hash(), Author: p.Author}.isAuthored(cooperative, old)
}

func (p Promise) isAuthored(cooperative [32]byte, old Config) bool {
	return old.Owner(p.AcceptedAt).Verify(authorPurpose, authored(cooperative, old, p.AcceptedAt, p.Accepted), p.Author)
}

// Liar returns the seat that signed promises show to have lied, or zero. It has proposed two values under one ballot, or says
// that it has accepted one which the ballot's owner has not signed.
func (ps Promises) Liar(cooperative [32]byte, old Config) identity.Key {
	proposed := map[Ballot][sha256.Size]byte{}
	for _, p := range ps {
		if p.AcceptedAt == (Ballot{}) {
			continue
		}
		if !p.isAuthored(cooperative, old) {
			return p.Key
		}
		if other, again := proposed[p.AcceptedAt]; again && other != p.Accepted {
			return old.Owner(p.AcceptedAt)
		}
		proposed[p.AcceptedAt] = p.Accepted
	}
	return identity.Key{}
}

// Cleared is a ballot under which some of the promises have allowed the next epoch, or zero. No rival was decided before it.
func (ps Promises) Cleared(old, next Config) (latest Ballot) {
	for _, p := range ps {
		if p.Ballot.Compare(latest) > 0 && ps.To(p.Ballot).Allow(old, next) {
			latest = p.Ballot
		}
	}
	return latest
}

// RuleOutRivals reports whether the promises to one ballot show that no other value than the next epoch has been decided.
// liar may be zero. See Cleared for the last argument.
//
// If a value was decided under some ballot, a majority accepted it then. Each honest one of those still names it, and no honest
// seat names another value under a later ballot. Seats that have not promised may have voted for anything, and so may the liar.
func (ps Promises) RuleOutRivals(old, next Config, liar identity.Key, cleared Ballot) bool {
	lies := 1
	if !liar.IsZero() {
		ps, lies = slices.DeleteFunc(slices.Clone(ps), func(p Promise) bool { return p.Key == liar }), 0
	}
	unknown, value := len(old.Seats)-len(ps)+lies, next.hash()
	mayBeDecided := func(rival Promise) bool {
		if rival.AcceptedAt == (Ballot{}) || rival.Accepted == value || rival.AcceptedAt.Compare(cleared) < 0 {
			return false
		}
		votes, against := unknown, 0
		for _, p := range ps {
			order := p.AcceptedAt.Compare(rival.AcceptedAt)
			if p.Accepted == rival.Accepted && order >= 0 {
				votes++
			} else if order > 0 {
				against++
			}
		}
		return votes >= old.Majority() && against <= lies
	}
	return len(ps) >= old.Majority() && !slices.ContainsFunc(ps, mayBeDecided)
}
