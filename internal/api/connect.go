package api

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/paste"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
)

var (
	// MakeTicket says how to reach the running node. The same code serves as an invitation.
	MakeTicket = question("/v1/ticket", control.Everything, (*desk).makeTicket)
	// Dial makes the running node try the addresses in another node's ticket.
	Dial = question("/v1/connect/dial", control.Everything, (*desk).dial)
	// AwaitLink waits until the node has met a ticket's node, or a peer that the ticket names. It replies with its key.
	AwaitLink = question("/v1/connect/wait", control.Everything, (*desk).awaitLink)
)

const (
	// connectWait leaves the other person time to paste this node's ticket.
	connectWait = 2 * time.Minute
	connectPoll = 250 * time.Millisecond
)

// Pasted is text that holds codes, as a person gave it.
type Pasted struct {
	Text string `json:"text"`
}

// TicketRequest asks for a ticket.
type TicketRequest struct {
	// Address is the home's public IP address. A node learns that from its peers, so one that has none may be told.
	Address string `json:"address,omitempty"`
}

// Ticket holds no secret, and admits nobody.
type Ticket struct {
	Code     string `json:"code"`
	HomeOnly bool   `json:"home_only"` // it has no public address
}

func (d *desk) reach(ctx context.Context) (control.Reach, error) {
	if _, err := config.Load(d.site.Dir); err != nil {
		return control.Reach{}, err
	}
	return control.FindReach.At(ctx, d.site, None{})
}

func (d *desk) makeTicket(ctx context.Context, q TicketRequest) (Ticket, error) {
	inv, homeOnly, err := d.invitation(ctx, q.Address)
	if err != nil {
		return Ticket{}, err
	}
	return Ticket{Code: inv.encode(paste.Invitation, inv), HomeOnly: homeOnly}, nil
}

func (d *desk) invitation(ctx context.Context, public string) (inv Invitation, homeOnly bool, err error) {
	reach, err := d.reach(ctx)
	if err != nil {
		return inv, false, err
	}
	endpoints := slices.Concat(reach.Ticket.Endpoints, reach.Ticket.Peers)
	if public != "" {
		endpoint, err := parseEndpoint(public, reach.Port)
		if err != nil {
			return inv, false, err
		}
		endpoints = slices.Insert(endpoints, 0, endpoint)
	}
	if len(endpoints) == 0 {
		return inv, false, errors.New("this device has no network address yet: check that it is online, then try again")
	}
	inv = Invitation{
		Cooperative: reach.Cooperative, Member: reach.Member, Device: reach.Ticket.Key,
		Endpoints: endpoints[:min(len(endpoints), maxEndpoints)], lasting: reach.Ticket.Lasting, founded: reach.Founded,
	}
	return inv, !slices.ContainsFunc(endpoints, isPublic), nil
}

func isPublic(e netip.AddrPort) bool { return e.Addr().IsGlobalUnicast() && !e.Addr().IsPrivate() }

// parseEndpoint reads an IP address, with or without a port. Most routers keep a port's number.
func parseEndpoint(text string, port uint16) (netip.AddrPort, error) {
	text = strings.TrimSpace(text)
	if ip, err := netip.ParseAddr(text); err == nil {
		return netip.AddrPortFrom(ip, port), nil
	}
	endpoint, err := netip.ParseAddrPort(text)
	if err != nil || endpoint.Port() == 0 {
		return endpoint, fmt.Errorf("%q is not an IP address: write it like 192.0.2.7, or 192.0.2.7:7475", text)
	}
	return endpoint, nil
}

func (d *desk) dial(ctx context.Context, q Pasted) (None, error) {
	ticket, err := parseInvitation(q.Text)
	if err != nil {
		return None{}, err
	}
	reach, err := d.reach(ctx)
	switch {
	case err != nil:
		return None{}, err
	case ticket.Device == reach.Ticket.Key:
		return None{}, errors.New("that is this node's own ticket: send it to the other person, and give theirs here")
	case ticket.Cooperative != reach.Cooperative:
		return None{}, fmt.Errorf("that ticket is from another cooperative (%s, and this is %s)",
			ticket.Cooperative.Short(), reach.Cooperative.Short())
	}
	return control.DialPeers.At(ctx, d.site, ticket.presentEndpoints(ctx))
}

// presentEndpoints adds where the lasting addresses lead now.
func (inv Invitation) presentEndpoints(ctx context.Context) []netip.AddrPort {
	named, _ := mesh.Resolve(ctx, inv.lasting) // the other endpoints may do
	return slices.Concat(inv.Endpoints, named[:min(len(named), maxEndpoints)])
}

func (d *desk) awaitLink(ctx context.Context, q Pasted) (identity.Key, error) {
	ticket, err := parseInvitation(q.Text)
	if err != nil {
		return identity.Key{}, err
	}
	endpoints := ticket.presentEndpoints(ctx)
	for range connectWait / connectPoll {
		reach, err := control.FindReach.At(ctx, d.site, None{})
		if err != nil {
			return identity.Key{}, err
		}
		for _, link := range reach.Links {
			if link.Key == ticket.Device || slices.Contains(endpoints, link.Endpoint) {
				return link.Key, nil
			}
		}
		if !wake.After(ctx, connectPoll) {
			return identity.Key{}, ctx.Err()
		}
	}
	return identity.Key{}, errors.New("nobody answered. Swap fresh tickets and both run `keyroute connect` again. " +
		"If that fails too, one of you must forward a UDP port to the node, or use a third member's ticket")
}
