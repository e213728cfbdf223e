package hostile

import (
	"math"
	"slices"
	"time"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/session"
	"keyroute.example/keyroute/mesh/tree"
	"keyroute.example/keyroute/mesh/wire"
)

const (
	// highEpoch is above any that an honest root reaches, and leaves room to flap.
	highEpoch  = math.MaxUint32 / 2
	publishGap = 4 * time.Second
	// dialBatch is how many targets one key starts on in a tick.
	dialBatch = 10
)

// persona is one of an attacker's keys.
type persona struct {
	*Attacker
	secret   identity.Secret
	key      identity.Key
	id       wire.ID
	local    *session.Local
	forest   *tree.Forest
	contacts []*contact
	byKey    map[identity.Key]*contact
	first    []Target
	linked   bool
	enterAt  time.Duration

	claims    [wire.MaxTrees]*wire.Claim
	claimedAt time.Duration
	epoch     uint32
	locator   *wire.Locator
	publishAt time.Duration
}

func (a *Attacker) newPersona(secret identity.Secret) *persona {
	p := &persona{Attacker: a, secret: secret, key: secret.Key(), id: wire.IDOf(secret.Key()), byKey: map[identity.Key]*contact{}, first: a.cfg.First}
	p.local, _ = session.NewLocal(secret, a.source) // every seed makes a valid key
	believe := func(identity.Key, string, []byte, identity.Signature) bool { return true }
	p.forest = tree.New(tree.Config{Secret: secret, Trees: a.cfg.Trees, View: a.view, Verify: believe, Random: a.source})
	p.sign()
	if len(a.cfg.Victims) > 0 {
		p.contact(pick(a.random, a.cfg.Victims)).victim = true
	}
	return p
}

func (p *persona) tick() {
	changed := p.forest.Tick(p.now, false) | p.claim()
	p.seek()
	for _, c := range slices.Clone(p.contacts) {
		c.untold |= changed
		c.tick()
	}
	if p.now < p.publishAt {
		return
	}
	if c := p.anyLink(); c != nil {
		p.publishAt = p.now + publishGap
		p.sign()
		c.send(wire.FramePublish, &wire.Publish{Trees: ^wire.Trees(0), Locator: *p.locator})
	}
}

func (p *persona) sign() {
	l := &wire.Locator{Key: p.key, Seq: p.cfg.Sequence + uint64((p.now - p.start).Milliseconds()), NAT: nat.Open, Public: p.cfg.Public, Label: p.forest.Label()}
	l.Sig = p.secret.Sign(wire.PurposeLocator, l.Signed())
	p.locator = l
}

func (p *persona) anyLink() *contact {
	for i, from := 0, p.random.IntN(len(p.contacts)+1); i < len(p.contacts); i++ {
		if c := p.contacts[(from+i)%len(p.contacts)]; c.up() {
			return c
		}
	}
	return nil
}

func (p *persona) seek() {
	if len(p.cfg.Entrances) > 0 && p.now >= p.enterAt && p.anyLink() == nil {
		p.enterAt = p.now + giveUp
		p.contact(pick(p.random, p.cfg.Entrances))
	}
	for range dialBatch {
		if len(p.first) > 0 {
			p.contact(p.first[0])
			p.first = p.first[1:]
		} else if len(p.contacts) < p.cfg.Links+min(len(p.cfg.Victims), 1) {
			p.contact(pick(p.random, p.cfg.Targets))
		}
	}
	for t := 0; p.cfg.Lie && t < p.cfg.Trees; t++ {
		if root, _, ok := p.forest.Place(t); ok && root != p.key {
			p.contact(Target{root, p.endpoints[root]})
		}
	}
}

// claim signs new claims at the start, after each absence and when the heartbeat runs out.
func (p *persona) claim() (changed wire.Trees) {
	returned := p.cfg.Flap > 0 && (p.now-p.start)/p.cfg.Flap != (p.claimedAt-p.start)/p.cfg.Flap
	if !p.cfg.Claim || p.epoch != 0 && !returned && p.now-p.claimedAt < (tree.ChainLength-1)*tree.BeatInterval {
		return 0
	}
	p.epoch, p.claimedAt = max(p.epoch+1, highEpoch), p.now
	bid, _ := p.view.Bid(p.key)
	for t := range uint8(p.cfg.Trees) {
		if p.view.Flat() || bid.Tree == t {
			c := &wire.Claim{Tree: t, Root: p.key, Epoch: p.epoch, Anchor: p.chain[0]}
			c.Sig = p.secret.Sign(wire.PurposeClaim, c.Signed())
			p.claims[t] = c
			changed |= 1 << t
		}
	}
	return changed
}

// reigns reports whether its own claim is the best offer that it can make in a tree. Where the lowest
// key wins and a lower one is known, a short path to that draws more traffic.
func (p *persona) reigns(t int) bool {
	root, _, ok := p.forest.Place(t)
	return p.claims[t] != nil && (!p.cfg.LowestKey || !ok || p.key.Compare(root) <= 0)
}

func (p *persona) ownBeat(t int) wire.Beat {
	count := min((p.now-p.claimedAt)/tree.BeatInterval, tree.ChainLength-1)
	return wire.Beat{Tree: uint8(t), Version: uint16(p.epoch), Count: uint16(count), Value: p.chain[count]}
}

func (p *persona) beats() []wire.Beat {
	beats := slices.DeleteFunc(p.forest.Beats(), func(b wire.Beat) bool { return p.reigns(int(b.Tree)) })
	for t := range p.cfg.Trees {
		if p.reigns(t) {
			beats = append(beats, p.ownBeat(t))
		}
	}
	return beats
}

// announce offers paths to a neighbour, whether or not it has asked for them.
func (c *contact) announce(trees wire.Trees) {
	c.untold &^= trees
	for t := range c.cfg.Trees {
		if !trees.Has(t) {
			continue
		}
		if c.reigns(t) {
			if c.grant == nil {
				c.grant = new(c.secret.Sign(wire.PurposeGrant, c.Key[:]))
			}
			c.tally.Claims++
			c.send(wire.FrameAnnounce, &wire.Announce{Claim: *c.claims[t], Grant: *c.grant, Beat: c.ownBeat(t)})
		} else if a := c.forest.Announcement(t, &c.neighbour); a != nil && len(a.Hops) < wire.MaxDepth {
			if c.cfg.Lie {
				c.forgePath(*a) // the true path follows, so that a refusal costs nothing
			}
			c.send(wire.FrameAnnounce, a)
		}
	}
}
