package courier

// The side of a handshake that answers. handshake.go has the side that begins it.

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"
	"time"

	"keyroute.example/keyroute/mesh/internal/peers"
	"keyroute.example/keyroute/mesh/link"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/session"
	"keyroute.example/keyroute/mesh/wire"
)

func (co *Courier) onInit(a *peers.Arrival, packet []byte) {
	id, cookie, err := session.Peek(packet)
	if err != nil {
		co.Drop(peers.DropMalformed)
		return
	}
	if p := co.byInit[id]; p != nil && (a.Kind >= link.Direct || a.Src == p.ID) {
		co.onInitAgain(p, a, id, len(packet))
		return
	}
	if !co.admitInit(a, packet, cookie) {
		return
	}
	read, err := co.local.Read(packet)
	if errors.Is(err, session.ErrForged) || err == nil && a.Kind < link.Direct && wire.IDOf(read.Key) != a.Src {
		co.Drop(peers.DropForgedSource)
		co.penalise(a)
		return
	} else if err != nil {
		co.Drop(peers.DropBadHandshake)
		co.penalise(a)
		return
	}
	if !co.View.Standing(read.Key).Admitted && !co.admitGuest(a) {
		return
	}
	p := co.PeerFor(read.Key)
	if p == nil {
		co.Drop(peers.DropNoRoom)
		return
	}
	co.accept(p, a, read, &peers.Offer{ID: id, Credit: Amplification * len(packet), At: co.Now})
}

// onInitAgain answers a copy of an Init without any cryptography.
func (co *Courier) onInitAgain(p *peers.Peer, a *peers.Arrival, id session.InitID, size int) {
	i := slices.IndexFunc(p.Offers, func(o *peers.Offer) bool { return o.ID == id })
	if i < 0 {
		co.Drop(peers.DropDuplicate) // it came the long way, and the session is confirmed
		return
	}
	if !co.Limits.Anonymous.Allow(co.Now, co.SourceAt(a), peers.IPOverhead) {
		co.Drop(peers.DropOverBudget)
		return
	}
	// The Response was lost or is late. This copy's own way back is the one known to work.
	o := p.Offers[i]
	o.Credit += Amplification * size
	if a.Kind > link.Routed || o.Back.Kind > link.Routed && co.Now-o.At > openRetry/2 {
		o.Back = co.paths.WayBack(p, a)
		if o.Session == nil && a.Kind < link.Direct && p.PresumedAt == o.At {
			co.paths.Disappoint(p)
		}
	}
	if a.Bypassed && co.Now-p.AvoidedAt > openRetry {
		co.overlay.Steer(p)
	}
	co.emitOffered(p, o, pace.Control, o.Response)
}

func (co *Courier) accept(p *peers.Peer, a *peers.Arrival, read *session.Offer, o *peers.Offer) {
	var punch *wire.Punch
	var stated *wire.Locator
	var early, ridden []byte
	for rest := read.Frames; len(rest) > 0; {
		t, body, next, err := wire.NextFrame(rest)
		if err != nil {
			co.Drop(peers.DropMalformed)
			return
		}
		switch rest = next; t {
		case wire.FrameSelf:
			if l, ok := peers.Parse[wire.Locator](co.Table, body); ok && l.Key == p.Key {
				stated = l
			}
		case wire.FrameRelay:
			ridden = body
		case wire.FramePunch:
			punch, _ = peers.Parse[wire.Punch](co.Table, body)
		case wire.FrameData:
			early = body
		}
	}
	atOnce := (early != nil || ridden != nil) && co.opensAtOnce(p, a, stated)
	if stated != nil {
		p.Introduced = max(p.Introduced, stated.Seq)
		if p.Current == nil || p.Locator == nil || stated.Seq > p.Locator.Seq {
			p.Locator = stated
		}
	}
	o.Back = co.paths.WayBack(p, a)
	o.Protocol = statedProtocol(read.Frames)
	frames := co.Introduce(nil)
	if punch != nil && a.Kind < link.Direct && co.paths.MayPunch(p) &&
		!co.LacksPort(p, punch.Flags&wire.PunchUrgent != 0) {
		if co.paths.Presumable(punch) {
			o.Back = peers.Way{Kind: link.Direct, Addr: punch.From}
		} else if reply := co.paths.AnswerPunch(p, punch); reply != nil {
			frames = wire.AppendFrame(frames, wire.FramePunch, reply)
		}
	}
	index := co.newIndex(p)
	var err error
	if o.Session, o.Response, err = read.Accept(index, frames); err != nil {
		delete(co.byIndex, index)
		co.Drop(peers.DropBadHandshake)
		return
	}
	if len(p.Offers) >= maxOffers {
		co.dropOffer(p)
	}
	co.byInit[o.ID] = p
	p.Offers, p.Used, p.Told = append(p.Offers, o), co.Now, co.Self.Locator.Seq
	co.emitOffered(p, o, pace.Control, o.Response)
	if atOnce {
		co.install(p, o.Session, o.Protocol)
		o.Session, p.HoleUntil, p.PresumedAt = nil, 0, 0
		p.TrustDirect()
		co.paths.HeardFrom(p, a)
		if a.Kind < link.Direct && o.Back.Kind == link.Direct {
			co.paths.Presume(p, o.Back.Addr)
		}
	}
	if ridden != nil && a.Kind >= link.Direct && p.Standing.Admitted {
		co.paths.OnRelay(p, wire.FrameRelay, ridden) // a replay is passed on too, and its receiver drops it
	}
	if early != nil {
		co.Env.Deliver(peers.Datagram{
			From: p.Key, Payload: early, Early: true, Opened: atOnce, Via: a.Kind, Hops: a.Hops,
			Source: co.StrangerAt(p, a),
		})
	}
}

func (co *Courier) emitOffered(p *peers.Peer, o *peers.Offer, class pace.Class, packet []byte) bool {
	if len(packet) > o.Credit {
		return false
	}
	o.Credit -= len(packet)
	co.Emit(p, o.Back, class, packet)
	return true
}

// sendOffered sends a payload into the newest unconfirmed session, if that can pay for it.
func (co *Courier) sendOffered(p *peers.Peer, class pace.Class, payload []byte) bool {
	o := co.FreshOffer(p)
	if o == nil || len(payload) > peers.MaxPayload {
		return false
	}
	packet := append(append(session.Begin(co.Inner[:]), byte(wire.FrameData)), payload...)
	return co.emitOffered(p, o, class, o.Session.Seal(packet))
}

// FreshOffer is the session that the peer has just asked for and not yet confirmed, or nil.
func (co *Courier) FreshOffer(p *peers.Peer) *peers.Offer {
	if n := len(p.Offers); n > 0 && p.Offers[n-1].Session != nil && co.Now-p.Offers[n-1].At < OfferFresh {
		return p.Offers[n-1]
	}
	return nil
}

func (co *Courier) expireOffers(p *peers.Peer, life time.Duration) {
	for len(p.Offers) > 0 && co.Now-p.Offers[0].At >= life {
		co.dropOffer(p)
	}
}

func (co *Courier) dropOffer(p *peers.Peer) {
	co.retire(p, p.Offers[0].Session)
	delete(co.byInit, p.Offers[0].ID)
	p.Offers = slices.Delete(p.Offers, 0, 1)
}

// confirm ends an offer in whose session a packet has come. Further copies of its Init need no answer.
func (co *Courier) confirm(p *peers.Peer, offer int) {
	delete(co.byInit, p.Confirmed)
	p.Confirmed = p.Offers[offer].ID
	p.Offers = slices.Delete(p.Offers, offer, offer+1)
}

// admitInit decides whether an Init is worth opening. Under load its source must be proved first,
// or forged addresses could each draw a share.
func (co *Courier) admitInit(a *peers.Arrival, packet []byte, cookie uint64) bool {
	if a.Kind >= link.Direct && co.Limits.Handshakes.Strained(co.Now) {
		period := uint64(co.Now / peers.CookieLife)
		if fresh := co.cookie(a.Addr, period); cookie != fresh && cookie != co.cookie(a.Addr, period-1) {
			index, _ := session.Index(packet)
			co.Answer(a.Addr, wire.Packet(wire.PacketCookie, &wire.Cookie{Index: index, Value: fresh}))
			return false
		}
	}
	if !co.Limits.Handshakes.Allow(co.Now, co.SourceAt(a), 1) {
		co.Drop(peers.DropOverBudget)
		return false
	}
	return true
}

func (co *Courier) cookie(from netip.AddrPort, period uint64) uint64 {
	mac := hmac.New(sha256.New, co.Limits.CookieKey)
	mac.Write(from.AppendTo(binary.BigEndian.AppendUint64(nil, period)))
	return binary.BigEndian.Uint64(mac.Sum(nil))
}

func (co *Courier) admitGuest(a *peers.Arrival) bool {
	if !co.Limits.Guests.Allow(co.Now, co.SourceAt(a), 1) {
		co.penalise(a)
		co.Drop(peers.DropOverBudget)
		return false
	}
	return true
}

func (co *Courier) penalise(a *peers.Arrival) {
	co.Limits.Handshakes.Charge(co.Now, co.SourceAt(a), peers.Penalty)
}
