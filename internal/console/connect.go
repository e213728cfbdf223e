package console

import (
	"context"

	"keyroute.example/keyroute/internal/api"
)

// PrintTicket prints the running node's invitation under a line of advice for whoever gets it.
func (d *Desk) PrintTicket(ctx context.Context, advice, public string) error {
	ticket, err := api.MakeTicket.At(ctx, d.site, api.TicketRequest{Address: public})
	if err == nil {
		say(d.out, "%s%s\n\n%s", advice, caveat(ticket.HomeOnly), ticket.Code)
	}
	return err
}

func caveat(homeOnly bool) string {
	if !homeOnly {
		return ""
	}
	return "\nIt works only inside this home. For another home, " +
		"make it again with --address and the public IP address " +
		"that this home's router shows."
}

// Connect makes the running node dial the ticket in text, and waits until it has met somebody there.
func (d *Desk) Connect(ctx context.Context, text string) error {
	ticket := api.Pasted{Text: text}
	if _, err := api.Dial.At(ctx, d.site, ticket); err != nil {
		return err
	}
	say(d.out, "Dialling. If the other node has no open port, "+
		"its owner must now run `keyroute connect` with your ticket.")
	met, err := api.AwaitLink.At(ctx, d.site, ticket)
	if err == nil {
		say(d.out, "Connected to %s.", met.Short())
	}
	return err
}
