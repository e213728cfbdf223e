package membership

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/paste"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// connectWait leaves the other person time to paste this node's ticket.
	connectWait = 2 * time.Minute
	connectPoll = 250 * time.Millisecond
	// startWait allows for a host that converts its index.
	startWait, startPoll = 10 * time.Minute, 50 * time.Millisecond
)

// publish hands statements to the running node, which alone may write its roster then. With no node running it stores
// them for the next start. A node that is starting or stopping has the roster and does not answer, so publish waits.
func (d *Desk) publish(ctx context.Context, statements ...statement.Statement) error {
	waiting, cancel := context.WithTimeout(ctx, startWait)
	defer cancel()
	for tries := 1; ; tries++ {
		err := d.tryPublish(ctx, statements)
		if !errors.Is(err, config.ErrRunning) {
			return err
		}
		if tries == int(time.Second/startPoll) {
			say(d.out, "Waiting for this device's node, which is starting or stopping.")
		}
		if !wake.After(waiting, startPoll) {
			return errors.New("nothing was done, as this device's node runs but does not answer: restart it, or stop it, and try again")
		}
	}
}

func (d *Desk) tryPublish(ctx context.Context, statements []statement.Statement) error {
	node, err := control.Dial(d.dir)
	if err == nil {
		err = node.Post(ctx, "/v1/roster/add", codec.Marshal(statements), nil)
	}
	if errors.Is(err, control.ErrNotRunning) {
		if err = config.EditStopped(d.dir, func() error { return addToFile(d.dir, statements) }); err == nil {
			say(d.out, "This device's node is not running, so nobody else hears of this until you start `keyroute run`.")
		}
	}
	if err != nil {
		return err
	}
	return d.refresh()
}

func addToFile(dir string, statements []statement.Statement) error {
	store, err := ledger.Open(dir)
	if err != nil {
		return err
	}
	defer store.Close()
	return store.Add(statements...)
}

// awaitSpread is for news that must not stay on this device. publish has warned already if the node is stopped.
func (d *Desk) awaitSpread(ctx context.Context) {
	var spread bool
	if node, err := control.Dial(d.dir); err == nil && (node.Get(ctx, "/v1/roster/spread", &spread) != nil || !spread) {
		say(d.out, "No laptop has confirmed that it has heard of this, and it has no effect until one hears. Keep this node running and "+
			"online: `keyroute doctor` says whether it reaches the cooperative.")
	}
}

func reachOf(ctx context.Context, dir string) (*control.Client, control.Reach, error) {
	var reach control.Reach
	if _, err := config.Load(dir); err != nil {
		return nil, reach, err
	}
	node, err := control.Dial(dir)
	if err != nil {
		return nil, reach, err
	}
	return node, reach, node.Get(ctx, "/v1/reach", &reach)
}

// PrintTicket prints the running node's invitation under a line of advice for whoever gets it. A node
// learns its home's public address from its peers, so one that has none yet may be told it in public.
func PrintTicket(ctx context.Context, dir string, out io.Writer, advice, public string) error {
	inv, caveat, err := invitation(ctx, dir, public)
	if err == nil {
		say(out, "%s%s\n\n%s", advice, caveat, paste.Encode(paste.Invitation, inv))
	}
	return err
}

func invitation(ctx context.Context, dir, public string) (inv Invitation, caveat string, err error) {
	_, reach, err := reachOf(ctx, dir)
	if err != nil {
		return inv, "", err
	}
	endpoints := slices.Concat(reach.Ticket.Endpoints, reach.Ticket.Peers)
	if public != "" {
		endpoint, err := parseEndpoint(public, reach.Port)
		if err != nil {
			return inv, "", err
		}
		endpoints = slices.Insert(endpoints, 0, endpoint)
	}
	if len(endpoints) == 0 {
		return inv, "", errors.New("this device has no network address yet: check that it is online, then try again")
	}
	if !slices.ContainsFunc(endpoints, func(e netip.AddrPort) bool { return e.Addr().IsGlobalUnicast() && !e.Addr().IsPrivate() }) {
		caveat = "\nIt works only inside this home. For another home, make it again with --address and the public IP address " +
			"that this home's router shows."
	}
	return Invitation{
		Cooperative: reach.Cooperative, Member: reach.Member, Device: reach.Ticket.Key,
		Endpoints: endpoints[:min(len(endpoints), maxEndpoints)],
	}, caveat, nil
}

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

// Connect makes the running node dial the ticket in text, and waits until it has met the ticket's
// node or one of the peers that the ticket names.
func Connect(ctx context.Context, dir string, out io.Writer, text string) error {
	ticket, err := ParseInvitation(text)
	if err != nil {
		return err
	}
	node, reach, err := reachOf(ctx, dir)
	switch {
	case err != nil:
		return err
	case ticket.Device == reach.Ticket.Key:
		return errors.New("that is this node's own ticket: send it to the other person, and give theirs here")
	case ticket.Cooperative != reach.Cooperative:
		return fmt.Errorf("that ticket is from another cooperative (%s, and this is %s)", ticket.Cooperative.Short(), reach.Cooperative.Short())
	}
	if err := node.Post(ctx, "/v1/dial", ticket.Endpoints, nil); err != nil {
		return err
	}
	say(out, "Dialling. If the other node has no open port, its owner must now run `keyroute connect` with your ticket.")
	for range connectWait / connectPoll {
		if err := node.Get(ctx, "/v1/reach", &reach); err != nil {
			return err
		}
		for _, link := range reach.Links {
			if link.Key == ticket.Device || slices.Contains(ticket.Endpoints, link.Endpoint) {
				say(out, "Connected to %s.", link.Key.Short())
				return nil
			}
		}
		time.Sleep(connectPoll)
	}
	return errors.New("nobody answered. Swap fresh tickets and both run `keyroute connect` again. If that fails too, " +
		"one of you must forward a UDP port to the node, or use a third member's ticket")
}
