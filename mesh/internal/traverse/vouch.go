package traverse

import (
	"net/netip"
	"slices"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/internal/peers"
	"keyroute.example/keyroute/mesh/link"
	"keyroute.example/keyroute/mesh/wire"
)

// Before a spray no packet passes between the two ends, so neither can see where the other is. Hosts
// vouch for it: each signs the asker's key, the address that it asked from and the sprayer's nonce, and
// sends that to this address alone. Whoever holds a voucher therefore receives there now, even if it can
// forge its source. A member keeps one home at most, so it cannot make a proof from two by itself.
const (
	vouchPurpose = "keyroute address voucher v1"
	// vouchAsks is how many hosts are asked at a time. Some may be of a version that does not answer.
	vouchAsks = 2 * wire.ProofHomes
)

// mayWitness reports whether a key's voucher for subject would add a home to those of others.
func (ps *Paths) mayWitness(key, subject identity.Key, others []wire.Voucher) bool {
	s := ps.View.Standing(key)
	sameHome := func(other identity.Key) bool { o := ps.View.Standing(other); return o.Host && o.Home == s.Home }
	return s.Host && !sameHome(subject) && !slices.ContainsFunc(others,
		func(v wire.Voucher) bool { return sameHome(v.By) })
}

func (ps *Paths) vouches(v wire.Voucher, claim wire.Whereabouts, others []wire.Voucher) bool {
	return ps.mayWitness(v.By, claim.Key, others) && ps.Config.Verify(v.By, vouchPurpose, claim.Signed(), v.Sig)
}

// proves reports whether enough homes vouch for a claim.
func (ps *Paths) proves(proof []wire.Voucher, claim wire.Whereabouts) bool {
	for i, v := range proof {
		if !ps.vouches(v, claim, proof[:i]) {
			return false
		}
	}
	return len(proof) == wire.ProofHomes
}

// askVouchers asks a few neighbours for what an attempt's proof still lacks.
func (ps *Paths) askVouchers(p *peers.Peer) {
	s := p.Spray
	if s.Echo == 0 || s.Vouched() || ps.Now < s.AskAfter {
		return
	}
	s.AskAfter = ps.Now + sprayGap
	asked := slices.Clone(s.Proof)
	for range vouchAsks - len(asked) {
		host := ps.RandomLink(func(q *peers.Peer) bool {
			return ps.RemoteHost(q) && q.Link.Observed.Addr() == ps.NAT.Public().Addr() &&
				ps.mayWitness(q.Key, ps.Key, asked)
		})
		if host == nil {
			return
		}
		asked = append(asked, wire.Voucher{By: host.Key})
		ps.Queue(host, wire.FrameVouch, &wire.Vouch{For: p.ID, Nonce: s.Echo})
	}
}

// Voucher signs that a node receives at an address.
func (ps *Paths) Voucher(subject identity.Key, at netip.Addr, nonce uint64) identity.Signature {
	return ps.Config.Secret.Sign(vouchPurpose, wire.Whereabouts{Key: subject, At: at, Nonce: nonce}.Signed())
}

// OnVouch tells an admitted peer, with a signature, where this host sees it.
func (ps *Paths) OnVouch(p *peers.Peer, a *peers.Arrival, m *wire.Vouch) {
	if ps.Standing.Host && p.Standing.Admitted && a.Kind == link.Direct && ps.Limits.Signatures.Allow(ps.Now,
		ps.SourceOf(p), 1) {
		m.Sig = ps.Voucher(p.Key, a.Addr.Addr(), m.Nonce)
		ps.courier.SendFrames(p, ps.WayBack(p, a), wire.AppendFrame(nil, wire.FrameVouched, m))
	}
}

// OnVouched adds a host's voucher to the proof of an attempt.
func (ps *Paths) OnVouched(host *peers.Peer, m *wire.Vouch) {
	p := ps.ByID[m.For]
	if p == nil || p.Spray == nil || p.Spray.Echo != m.Nonce || p.Spray.Vouched() {
		return
	}
	s, v := p.Spray, wire.Voucher{By: host.Key, Sig: m.Sig}
	if !ps.vouches(v, wire.Whereabouts{Key: ps.Key, At: ps.NAT.Public().Addr(), Nonce: s.Echo}, s.Proof) {
		return
	}
	s.Proof = append(s.Proof, v)
	if s.Vouched() {
		ps.openSockets(s)
		ps.sendSpray(p)
	}
}
