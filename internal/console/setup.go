package console

import (
	"context"
	"io"
	"slices"
	"strings"

	"keyroute.example/keyroute/internal/api"
	"keyroute.example/keyroute/internal/claim"
	"keyroute.example/keyroute/internal/control"
)

// Setup runs the commands that prepare a node's directory. They print what to do next.
type Setup struct {
	Dir    string
	Device string // this device's name; empty for the default, as are the next three
	Listen string
	S3     string
	TLS    *bool // for S3
	Out    io.Writer
	// Private is where a new phrase is shown. It is not Out, which people save in a file and send to others.
	Private io.Writer
}

// Found makes a founder and their first device.
func (s Setup) Found(name string) error {
	return s.run(context.Background(), api.Found, api.SetupRequest{Name: name}, nil)
}

// Join makes a new member from an invitation, or gives a founding device its charter.
func (s Setup) Join(text, name string) error {
	return s.run(context.Background(), api.Join, api.SetupRequest{Text: text, Name: name}, nil)
}

// Recover makes this a further device of a member, and shows it to the peers in the ticket.
func (s Setup) Recover(ctx context.Context, ticket string, ask AskPhrase) error {
	return s.run(ctx, api.Recover, api.SetupRequest{Text: ticket}, ask)
}

// Donate makes this directory a host in the home of the member whose invitation or founder code is in text.
func (s Setup) Donate(text string, gift api.Gift) error {
	return s.run(context.Background(), api.Donate, api.SetupRequest{Text: text, Gift: gift}, nil)
}

// AwaitClaim makes this directory a host in the home of whoever claims it with the code that this prints.
func (s Setup) AwaitClaim(ctx context.Context, gift api.Gift) error {
	request := api.SetupRequest{Device: s.Device, Listen: s.Listen, Gift: gift}
	err := api.AwaitClaim(ctx, s.Dir, request, func(name string, code claim.Code) {
		say(s.Out, "%s waits to be claimed. Its code is\n\n    %s\n\n"+
			"On your own computer, on the same network, open your page. Choose Devices, then\n"+
			"“Add donated laptops”, and type the code. Or run `keyroute device add` with it.", name, code)
	})
	if err == nil {
		say(s.Out, "\nIt has been claimed. Start `keyroute run` here.")
	}
	return err
}

func (s Setup) run(
	ctx context.Context, action api.Action[api.SetupRequest, api.SetupPlan, api.NewNode],
	q api.SetupRequest, ask AskPhrase,
) error {
	q.Device = s.Device
	q.Listen = s.Listen
	q.S3 = s.S3
	q.TLS = s.TLS
	how := talk[api.SetupPlan, api.NewNode]{phrase: ask, showPhrase: s.showPhrase, result: s.sayWhatNext}
	return carryOut(ctx, newTerminal(s.Dir, s.Out), action, q, how)
}

func (s Setup) showPhrase(words api.Words) {
	say(s.Private, "Write this recovery phrase on paper now. It is stored nowhere and never shown again.\n"+
		"You need it to add or revoke a device, and it is the only way back to your data.\n")
	for line := range slices.Chunk(strings.Fields(string(words)), 6) {
		say(s.Private, "    %s", strings.Join(line, " "))
	}
	say(s.Private, "")
}

func (s Setup) sayWhatNext(plan api.SetupPlan, done api.Done[api.NewNode]) {
	made := done.Result
	if made.Aside != "" {
		say(s.Private, "This directory held files of an earlier set-up, but no device's key. They are now in %s.\n",
			made.Aside)
	}
	switch plan.Becomes {
	case api.Founder:
		say(s.Out, "On the laptop that you donate, run `keyroute donate --disk SIZE` with this code.\n\n%s", made.Code)
	case api.Applicant:
		say(s.Out, "Send this request to members who know you. Each runs `keyroute vouch` with it.\n\n%s\n\n"+
			"Then start `keyroute run`. It waits until enough of them (usually three) have vouched.", made.Code)
	case api.Invited:
		say(s.Out, "This invitation was approved beforehand, so nobody has to vouch for you. Start `keyroute run`, "+
			"and then `keyroute settings` shows how to reach your storage.")
	case api.Recovered:
		s.sayRecovered(made)
	case api.OfferedLaptop:
		say(s.Out, "Send this offer to the member who made the invitation. "+
			"They run `keyroute device add` with it.\n\n%s\n\n"+
			"Then start `keyroute run` here.", made.Code)
	case api.PledgedLaptop:
		say(s.Out, "This is laptop %s. Send its pledge to one founder, "+
			"who runs `keyroute found finish` with everyone's.\n\n%s",
			made.Device.Short(), made.Code)
		if plan.Gift.Address != "" {
			say(s.Out, "\nThis laptop listens on %s. Have the router forward UDP from %s to that port.",
				plan.Settings.Listen, plan.Gift.Address)
		}
	case api.GivenCharter:
		describeCharter(s.Out, *plan.Charter)
		say(s.Out, "\nCheck that every founder sees this same list. Then start `keyroute run`.")
		if len(plan.Peers) == 0 {
			say(s.Out, "No other laptop gave an address, so swap tickets with another founder: "+
				"see `keyroute connect --help`.")
		}
	case api.GivenMorePeers:
		say(s.Out, "%s already holds a node, which keeps its keys and will try this invitation's peers when it "+
			"next starts.\n"+
			"If it still waits to be admitted, its code is in %s.", s.Dir, api.CodeFile)
	}
}

func (s Setup) sayRecovered(made api.NewNode) {
	say(s.Out, "This is now a device of member %s. Start `keyroute run`, "+
		"then `keyroute settings` shows how to reach your buckets.\n"+
		"If they are refused as too few laptops have answered, run `keyroute rescue proceed`.\n"+
		"If a device of yours was lost, find it with `keyroute device list` and shut it out with "+
		"`keyroute device revoke`.",
		made.Member.Short())
	if made.Unreached != "" {
		say(s.Out, "\nIt has not reached the cooperative yet: "+
			"%s.\nIf a word of the phrase was wrong, run `keyroute recover` again before you start the node.\n"+
			"If you have ever revoked a device of your own or changed your keys, "+
			"it lacks the newest key. Once its node is online, `keyroute device rekey` on this device mends that.",
			made.Unreached)
	}
}

// Finish turns the founders' pledges into the charter code.
func Finish(out io.Writer, text string, threshold int, quota int64) error {
	request := api.CharterRequest{Text: text, Threshold: threshold, Quota: quota}
	charter, err := api.DrawUpCharter.At(context.Background(), control.Site{}, request)
	if err != nil {
		return err
	}
	describeCharter(out, charter)
	say(out, "\nSend this charter to every founder. Each runs `keyroute join` with it, "+
		"on their own device and on their laptop.\n\n%s",
		charter.Code)
	return nil
}

func describeCharter(out io.Writer, c api.Charter) {
	say(out, "Cooperative %s, where it takes %d members to admit or expel. Founders:", c.Cooperative, c.Threshold)
	for _, l := range c.Laptops {
		say(out, "  %s (%s) gives %s on %s (%s)",
			l.FounderName, l.Founder.Short(), Size(l.Capacity), l.Name, l.Key.Short())
	}
	say(out, "Who will leave their laptop on at night? For buckets to answer from the first night on, %d of these homes should. "+
		"Each that did not say so when donating runs `keyroute host --stay-awake` on its laptop, once the node runs.", c.AwakeHomes)
}
