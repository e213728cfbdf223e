package router

import (
	"net/netip"
	"slices"

	"keyroute.example/keyroute/mesh/identity"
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
func (r *Router) mayWitness(key, subject identity.Key, others []wire.Voucher) bool {
	s := r.view.Standing(key)
	sameHome := func(other identity.Key) bool { o := r.view.Standing(other); return o.Host && o.Home == s.Home }
	return s.Host && !sameHome(subject) && !slices.ContainsFunc(others, func(v wire.Voucher) bool { return sameHome(v.By) })
}

func (r *Router) vouches(v wire.Voucher, claim wire.Whereabouts, others []wire.Voucher) bool {
	return r.mayWitness(v.By, claim.Key, others) && r.cfg.Verify(v.By, vouchPurpose, claim.Signed(), v.Sig)
}

// proves reports whether enough homes vouch for a claim.
func (r *Router) proves(proof []wire.Voucher, claim wire.Whereabouts) bool {
	for i, v := range proof {
		if !r.vouches(v, claim, proof[:i]) {
			return false
		}
	}
	return len(proof) == wire.ProofHomes
}

// askVouchers asks a few neighbours for what an attempt's proof still lacks.
func (r *Router) askVouchers(p *peer) {
	s := p.spray
	if s.echo == 0 || s.vouched() || r.now < s.askAfter {
		return
	}
	s.askAfter = r.now + sprayGap
	asked := slices.Clone(s.proof)
	for range vouchAsks - len(asked) {
		host := r.randomLink(func(q *peer) bool {
			return r.remoteHost(q) && q.link.observed.Addr() == r.nat.Public().Addr() && r.mayWitness(q.key, r.key, asked)
		})
		if host == nil {
			return
		}
		asked = append(asked, wire.Voucher{By: host.key})
		r.queue(host, wire.FrameVouch, &wire.Vouch{For: p.id, Nonce: s.echo})
	}
}

func (r *Router) voucher(subject identity.Key, at netip.Addr, nonce uint64) identity.Signature {
	return r.cfg.Secret.Sign(vouchPurpose, wire.Whereabouts{Key: subject, At: at, Nonce: nonce}.Signed())
}

func (r *Router) onVouch(p *peer, a *arrival, m *wire.Vouch) {
	if r.standing.Host && p.standing.Admitted && a.kind == link.Direct && r.limits.signatures.Allow(r.now, r.sourceOf(p), 1) {
		m.Sig = r.voucher(p.key, a.addr.Addr(), m.Nonce)
		r.sendFrames(p, r.wayBack(p, a), wire.AppendFrame(nil, wire.FrameVouched, m))
	}
}

func (r *Router) onVouched(host *peer, m *wire.Vouch) {
	p := r.byID[m.For]
	if p == nil || p.spray == nil || p.spray.echo != m.Nonce || p.spray.vouched() {
		return
	}
	s, v := p.spray, wire.Voucher{By: host.key, Sig: m.Sig}
	if !r.vouches(v, wire.Whereabouts{Key: r.key, At: r.nat.Public().Addr(), Nonce: s.echo}, s.proof) {
		return
	}
	if s.proof = append(s.proof, v); s.vouched() {
		r.openSockets(s)
		r.sendSpray(p)
	}
}
