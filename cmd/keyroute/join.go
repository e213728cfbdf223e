package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"golang.org/x/term"

	"keyroute.example/keyroute/internal/api"
	"keyroute.example/keyroute/internal/console"
)

func init() {
	register("found", "Found a cooperative with at least two other homes.", &foundCmd{})
	register("invite", "Print an invitation for a newcomer, or for a laptop that joins your home.", &inviteCmd{})
	register("join", "Ask to become a member, or accept a charter as a founder.", &joinCmd{})
	register("donate", "Donate this laptop, to store members' encrypted data.", &donateCmd{})
	register("recover", "Set up a new or further device of yours from your recovery phrase.", &recoverCmd{})
	register("ticket", "Print how to reach this node.", &ticketCmd{})
	register("connect", "Dial another node's ticket.", &connectCmd{})
}

// setupFlags is embedded by every command that makes a node's directory.
type setupFlags struct {
	dirFlag
	Device string `help:"A name for this device. The default is its host name." placeholder:"NAME"`
	Listen string `help:"The UDP address to use. The default is :7475 for a host, and :7474 otherwise." placeholder:"ADDRESS"`
}

// ownFlags adds what only a member's own device has.
type ownFlags struct {
	setupFlags
	S3  string `name:"s3" help:"The address of the S3 endpoint. The default is 127.0.0.1:7476." placeholder:"ADDRESS"`
	TLS *bool  `name:"s3-tls" negatable:"" help:"Serve S3 only over TLS, or only without. The default is both, or only TLS if several people have accounts on this machine."`
}

func (f ownFlags) setup() console.Setup {
	s := f.setupFlags.setup()
	s.S3 = f.S3
	s.TLS = f.TLS
	return s
}

func (f setupFlags) setup() console.Setup {
	return console.Setup{Dir: f.Dir, Device: f.Device, Listen: f.Listen, Out: os.Stdout, Private: os.Stderr}
}

type foundCmd struct {
	Start  foundStartCmd  `cmd:"" help:"Become a founder. Each founder runs this on their own device."`
	Finish foundFinishCmd `cmd:"" help:"Turn the founders' pledges into a charter. One founder runs this."`
}

type foundStartCmd struct {
	ownFlags
	Name string `arg:"" help:"What the other members know you as."`
}

func (c *foundStartCmd) Run() error { return c.setup().Found(c.Name) }

type foundFinishCmd struct {
	codeArg
	Threshold int          `default:"3" help:"How many members it takes to admit or expel."`
	Quota     console.Size `help:"What each member may store, such as 200GB. The default follows the cooperative's size." placeholder:"SIZE"`
}

func (c *foundFinishCmd) Run(ctx context.Context) error {
	text, err := c.text(ctx, "every founder's pledge")
	if err != nil {
		return err
	}
	return console.Finish(os.Stdout, text, c.Threshold, int64(c.Quota))
}

type joinCmd struct {
	ownFlags
	codeArg
	Name string `help:"What the other members know you as."`
}

func (c *joinCmd) Run(ctx context.Context) error {
	text, err := c.text(ctx, "the invitation")
	if err != nil {
		return err
	}
	return c.setup().Join(text, c.Name)
}

type donateCmd struct {
	setupFlags
	codeArg
	Disk      console.Size `required:"" help:"The disk space to give, such as 300GB." placeholder:"SIZE"`
	Uplink    float64      `help:"The most of the uplink to use, in Mbit/s. The default is whatever the household leaves free." placeholder:"MBIT"`
	Address   string       `help:"When founding: the host and port at which other homes can reach this laptop, if there is one." placeholder:"HOST:PORT"`
	StayAwake *bool        `negatable:"" help:"On mains, keep running with the lid shut, so that the cooperative serves at night."`
	Unclaimed bool         `help:"Take no invitation. Show a short code, and wait until a keeper on this network claims the laptop with it."`
}

func (c *donateCmd) Run(ctx context.Context) error {
	if c.Unclaimed && (len(c.Code) > 0 || c.Address != "") {
		return errors.New("--unclaimed takes neither an invitation nor --address")
	}
	// A command that names its code may be a script's, and must not wait for an answer.
	if c.StayAwake == nil && len(c.Code) == 0 && term.IsTerminal(int(os.Stdin.Fd())) {
		fmt.Fprintln(os.Stderr, "A cooperative answers at night only if some laptops stay awake, on mains and with their lids shut.")
		c.StayAwake = new(askYesOrNo(ctx, "Can this one?"))
	}
	gift := api.Gift{Capacity: int64(c.Disk), UplinkMbit: c.Uplink, Address: c.Address, StayAwake: c.StayAwake != nil && *c.StayAwake}
	if err := c.donate(ctx, gift); err != nil {
		return err
	}
	if c.StayAwake == nil {
		fmt.Fprintln(os.Stderr, "\nCan this laptop stay on at night? Then run `keyroute host --stay-awake` once its node runs.")
	}
	if !gift.StayAwake {
		return nil
	}
	return getLeaveToStayAwake(ctx)
}

func (c *donateCmd) donate(ctx context.Context, gift api.Gift) error {
	if c.Unclaimed {
		return c.setup().AwaitClaim(ctx, gift)
	}
	text, err := c.text(ctx, "the invitation from this home's keeper")
	if err != nil {
		return err
	}
	return c.setup().Donate(text, gift)
}

type recoverCmd struct {
	ownFlags
	codeArg
	phraseFlag
}

func (c *recoverCmd) Run(ctx context.Context) error {
	text, err := c.text(ctx, "a ticket from any running node")
	if err != nil {
		return err
	}
	return c.setup().Recover(ctx, text, c.asker(ctx))
}

type inviteCmd struct {
	ticketCmd
	Approved *int `help:"Make this many invitations that other members approve beforehand. Each admits one newcomer at once." placeholder:"COUNT"`
}

func (c *inviteCmd) Run(ctx context.Context) error {
	if c.Approved != nil {
		return c.atDesk(func(d *console.Desk) error { return d.Invite(ctx, *c.Approved, c.Address) })
	}
	return c.desk().PrintTicket(ctx,
		"Install Keyroute, run `keyroute open`, and paste this code into its page. It holds no secret.\n"+
			"In a terminal alone, run `keyroute join --name YOURNAME` with it.\n"+
			"On a laptop that is donated to the sender's home, run `keyroute donate --disk SIZE` with it instead.",
		c.Address)
}

type ticketCmd struct {
	dirFlag
	Address string `help:"This home's public IP address, if the node has no peer yet to learn it from." placeholder:"IP"`
}

func (c *ticketCmd) Run(ctx context.Context) error {
	return c.desk().PrintTicket(ctx,
		"Give this ticket to `keyroute connect` or `keyroute recover` on the other device. It holds no secret.",
		c.Address)
}

type connectCmd struct {
	dirFlag
	codeArg
}

func (*connectCmd) Help() string {
	return "If neither of two people has an open port, both start `keyroute run`, send each other the output of " +
		"`keyroute ticket`, and run this command within a minute or two of each other."
}

func (c *connectCmd) Run(ctx context.Context) error {
	text, err := c.text(ctx, "the other node's ticket")
	if err != nil {
		return err
	}
	return c.desk().Connect(ctx, text)
}
