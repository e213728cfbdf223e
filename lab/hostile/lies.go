package hostile

import (
	"time"

	"keyroute.example/keyroute/mesh/wire"
)

const (
	pesterGap = 4 * time.Second
	// victimGap is short enough for the links that a victim allows to ask for more than its uplink.
	victimGap = tickInterval
	junkSize  = 1000
	// farAhead is added to a sequence number, so that a forged locator would never be replaced.
	farAhead = 1 << 40
)

// forgePath claims to be the root's own child, with a grant that the root never gave.
func (c *contact) forgePath(a wire.Announce) {
	a.Hops = []wire.Hop{{Key: c.key, Grant: c.secret.Sign(wire.PurposeGrant, c.key[:])}}
	a.Beat.Version--
	c.tally.Lies++
	c.send(wire.FrameAnnounce, &a)
}

// forgeLocator says that a node is at the attacker's endpoint, and below it in the trees.
func (p *persona) forgeLocator(l wire.Locator) *wire.Locator {
	l.Seq, l.Public, l.PublicRelays, l.Label = l.Seq+farAhead, p.cfg.Public, nil, wire.Label(nil).With(p.id.Hub())
	l.Sig = p.secret.Sign(wire.PurposeLocator, l.Signed())
	p.tally.Lies++
	return &l
}

func (c *contact) onLookup(m *wire.Lookup) {
	if l := c.oldest[m.Target]; l != nil && c.cfg.Lie {
		c.send(wire.FrameFound, l)
		c.send(wire.FrameFound, c.forgeLocator(*l))
	}
}

func (c *contact) pester() {
	if c.pesterAt = c.now + pesterGap; c.victim {
		c.pesterAt = c.now + victimGap
	}
	other := wire.IDOf(pick(c.random, c.cfg.Targets).Key)
	if l := c.oldest[other]; l != nil && c.cfg.Lie {
		c.send(wire.FramePublish, &wire.Publish{Trees: ^wire.Trees(0), Locator: *l})
		c.send(wire.FramePublish, &wire.Publish{Trees: ^wire.Trees(0), Locator: *c.forgeLocator(*l)})
	}
	if !c.cfg.Pester {
		return
	}
	packet := wire.AppendFrame(c.begin(), wire.FrameLookup, &wire.Lookup{Target: wire.ID(c.random.Uint64()), Tree: uint8(c.random.IntN(c.cfg.Trees))})
	packet = wire.AppendFrame(packet, wire.FrameSample, new(wire.SampleHosts))
	if c.victim {
		packet = wire.AppendFrame(packet, wire.FrameWant, new(^wire.Trees(0)))
	} else if len(c.cfg.Victims) > 0 {
		other = wire.IDOf(pick(c.random, c.cfg.Victims).Key)
	}
	c.seal(packet)
	// It has the look of a handshake, so whoever it reaches must do the arithmetic.
	junk := make([]byte, junkSize)
	_, _ = c.source.Read(junk[:64]) // it cannot fail
	junk[0] = byte(wire.PacketInit)
	c.route(wire.Routed{Src: c.id, Dst: other, Packet: junk})
}
