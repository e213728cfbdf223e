package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/gateway/port"
	"keyroute.example/keyroute/internal/node"
	"keyroute.example/keyroute/internal/paste"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

// These prepare a node's directory, and so run before there is a node.
var (
	// Found makes a founder and their first device.
	Found = action("/v1/setup/found", control.Everything, (*desk).planFounding, (*desk).setUp)
	// Join makes a new member from an invitation, or gives a founding device its charter. Given an invitation in a
	// directory that is set up already, it only adds the invitation's peers.
	Join = action("/v1/setup/join", control.Everything, (*desk).planJoining, (*desk).setUp)
	// Recover makes this a further device of the member whose phrase it is. No other device of theirs is needed.
	Recover = action("/v1/setup/recover", control.Everything, (*desk).planRecovery, (*desk).setUp)
	// Donate makes this directory a host in the home of the member whose invitation or founder code is in the text.
	// It never holds a member's secret.
	Donate = action("/v1/setup/donate", control.Everything, (*desk).planDonation, (*desk).setUp)
)

// SetupRequest is what a person says to set a device up. Fields that are left out have defaults, or do not apply.
type SetupRequest struct {
	Text   string `json:"text,omitempty"`   // holds the invitation, or another code
	Name   string `json:"name,omitempty"`   // what the other members know a new member as
	Device string `json:"device,omitempty"` // this device's name
	Listen string `json:"listen,omitempty"`
	S3     string `json:"s3,omitempty"`
	TLS    *bool  `json:"tls,omitempty"` // for S3; the default is TLS, and plain HTTP too unless several people have accounts here
	Gift   Gift   `json:"gift,omitzero"`
	Starts bool   `json:"starts,omitempty"` // the node is to start at once, so its addresses must be free
}

// Gift is what a donated laptop gives.
type Gift struct {
	Capacity   int64   `json:"capacity"`
	UplinkMbit float64 `json:"uplink_mbit,omitempty"` // zero follows the line
	Address    string  `json:"address,omitempty"`     // "host:port" at which a founding laptop can be reached, if any
	StayAwake  bool    `json:"stay_awake,omitempty"`  // see config.SleepNever
}

// Becomes is what set-up makes of a directory.
type Becomes string

// The first six make a new node. The last two add to one that is there.
const (
	Founder        Becomes = "founder"
	Applicant      Becomes = "applicant" // whom members must vouch for
	Invited        Becomes = "invited"   // whom they have approved beforehand
	Recovered      Becomes = "recovered"
	OfferedLaptop  Becomes = "offered laptop"
	PledgedLaptop  Becomes = "pledged laptop" // a founder's
	GivenCharter   Becomes = "given charter"
	GivenMorePeers Becomes = "given more peers"
)

// SetupPlan is what a directory is to become.
type SetupPlan struct {
	Becomes     Becomes       `json:"becomes"`
	Cooperative string        `json:"cooperative,omitempty"` // the start of its charter's hash
	Name        string        `json:"name,omitempty"`
	Gift        Gift          `json:"gift,omitzero"`
	Settings    config.Config `json:"settings,omitzero"` // of a new node
	Charter     *Charter      `json:"charter,omitempty"`
	Peers       []string      `json:"peers,omitempty"` // to add to a node that is there

	invitation Invitation
	seed       [32]byte           // of an approved invitation
	founder    founder            // whose laptop is pledged
	charter    *statement.Charter // which Charter describes
}

func (p SetupPlan) needs() Needs {
	switch p.Becomes {
	case Founder, Applicant, Invited:
		return NewPhrase
	case Recovered:
		return AnyPhrase
	}
	return Consent
}

// NewNode is what set-up has made.
type NewNode struct {
	Device identity.Key `json:"device,omitzero"`
	Member identity.Key `json:"member,omitzero"`
	Code   string       `json:"code,omitempty"`  // to send on
	Aside  string       `json:"aside,omitempty"` // the folder that now holds the files of an earlier set-up
	// Unreached is why a recovered device has not met the cooperative. It may then lack its member's newest key.
	Unreached string `json:"unreached,omitempty"`
}

func (d *desk) directory() directory { return directory{Dir: d.site.Dir} }

// planNode plans a new node, which will try the invitation's peers.
func (d *desk) planNode(becomes Becomes, q SetupRequest, inv Invitation) (SetupPlan, error) {
	plan := SetupPlan{Becomes: becomes, Settings: config.Default(), invitation: inv}
	if inv.Cooperative != (roster.Hash{}) {
		plan.Cooperative = inv.Cooperative.Short()
	}
	c := &plan.Settings
	hostname, _ := os.Hostname()
	c.Name = cmp.Or(q.Device, hostname, "device")
	c.Peers = inv.peers()
	var badRequest error
	if becomes == OfferedLaptop || becomes == PledgedLaptop {
		plan.Gift = q.Gift
		c.UplinkMbit = q.Gift.UplinkMbit
		if q.Gift.StayAwake {
			c.Sleep = config.SleepNever
		}
		badRequest = checkCapacity(q.Gift.Capacity)
	} else {
		c.Listen = ownListen
		c.S3 = cmp.Or(q.S3, ownS3)
		c.S3TLS = q.TLS == nil || *q.TLS
		c.S3Plain = q.TLS == nil
		c.S3TrustsAccounts = !c.S3TLS && config.IsSharedMachine() // its owner has asked for plain HTTP here
	}
	c.Listen = cmp.Or(q.Listen, c.Listen)
	if at, _ := netip.ParseAddrPort(c.Listen); at.Addr().IsLoopback() { // no router or neighbour could reach it
		c.PortMapping = false
		c.LANDiscovery = false
	}
	if plan.needs() == NewPhrase {
		plan.Name = q.Name
		badRequest = statement.CheckName(q.Name)
	}
	if err := d.directory().checkFree(); err != nil {
		return plan, err
	}
	err := errors.Join(statement.CheckName(c.Name), c.Validate(), badRequest)
	if err == nil && q.Starts {
		err = checkAddresses(*c)
	}
	return plan, err
}

// checkAddresses finds an address that is in use while the member can still choose another.
func checkAddresses(c config.Config) error {
	try := func(address string, open func() (io.Closer, error)) error {
		socket, err := open()
		if err != nil {
			return fmt.Errorf("the address %s cannot be used, so give another under More settings: %w", address, err)
		}
		return socket.Close()
	}
	ctx, sockets := context.Background(), new(net.ListenConfig)
	err := try(c.Listen, func() (io.Closer, error) { return sockets.ListenPacket(ctx, "udp", c.Listen) })
	if err != nil || c.S3 == "" {
		return err
	}
	return try(c.S3, func() (io.Closer, error) { return port.Listen(ctx, c.S3) })
}

func (d *desk) planFounding(_ context.Context, q SetupRequest) (SetupPlan, error) {
	return d.planNode(Founder, q, Invitation{})
}

func (d *desk) planJoining(_ context.Context, q SetupRequest) (plan SetupPlan, err error) {
	code, err := findOne(q.Text, paste.Invitation, paste.Approved, paste.Charter)
	if err != nil {
		return plan, err
	}
	var welcome approved
	becomes := Applicant
	switch code.Kind {
	case paste.Charter:
		return d.planCharter(code)
	case paste.Approved:
		becomes = Invited
		err = code.Decode(&welcome)
	default:
		err = code.Decode(&welcome.Invitation)
	}
	if err != nil {
		return plan, err
	}
	inv := welcome.Invitation.tidied().lastingFrom(q.Text)
	if d.directory().isSetUp() {
		return SetupPlan{
			Becomes: GivenMorePeers, Cooperative: inv.Cooperative.Short(), Peers: inv.peers(), invitation: inv,
		}, nil
	}
	if q.Name == "" {
		return plan, errors.New("say what the other members know you as, with --name")
	}
	plan, err = d.planNode(becomes, q, inv)
	plan.seed = welcome.Seed
	return plan, err
}

func (d *desk) planRecovery(_ context.Context, q SetupRequest) (SetupPlan, error) {
	ticket, err := parseInvitation(q.Text)
	if err != nil {
		return SetupPlan{}, err
	}
	return d.planNode(Recovered, q, ticket)
}

func (d *desk) planDonation(_ context.Context, q SetupRequest) (plan SetupPlan, err error) {
	code, err := findOne(q.Text, paste.Invitation, paste.Founder)
	if err != nil {
		return plan, err
	}
	if code.Kind == paste.Founder {
		return d.planPledge(code, q)
	}
	return d.planOffer(q)
}

func (d *desk) planOffer(q SetupRequest) (plan SetupPlan, err error) {
	inv, err := parseInvitation(q.Text)
	if err != nil {
		return plan, err
	}
	if inv.Member.IsZero() {
		return plan, errors.New("that ticket is from a device that is not admitted yet: " +
			"ask the keeper of this home to run `keyroute invite`")
	}
	return d.planNode(OfferedLaptop, q, inv)
}

func (d *desk) setUp(ctx context.Context, plan SetupPlan) (made NewNode, err error) {
	switch plan.Becomes {
	case GivenCharter:
		return made, d.directory().attach(plan.charter.Hash(), plan.charter, plan.Peers)
	case GivenMorePeers:
		return made, d.directory().attach(plan.invitation.Cooperative, nil, plan.Peers)
	}
	l := d.contentsOf(plan, identity.Generate())
	made = NewNode{Device: l.device.Key(), Code: l.code}
	if l.phrase != nil {
		made.Member = l.phrase.Member().Key()
	}
	made.Aside, err = d.directory().write(l)
	if err != nil || plan.Becomes != Recovered {
		return made, err
	}
	if err := node.Introduce(ctx, d.site.Dir, d.phrase); err != nil {
		made.Unreached = err.Error()
	}
	return made, nil
}

// contentsOf signs what a new node must send to others.
func (d *desk) contentsOf(plan SetupPlan, device identity.Secret) contents {
	cooperative := plan.invitation.Cooperative // zero for a founder's, as there is no charter yet
	l := contents{config: plan.Settings, device: device, cooperative: cooperative}
	offerTo := func(member identity.Key) statement.Offer {
		return statement.NewOffer(cooperative, l.device, member, l.config.Name, plan.Gift.Capacity)
	}
	switch plan.Becomes {
	case OfferedLaptop:
		l.code = paste.Encode(paste.Offer, offerTo(plan.invitation.Member))
		return l
	case PledgedLaptop:
		laptop := offerTo(plan.founder.Request.Card.Key)
		l.code = paste.Encode(paste.Pledge, pledge{Founder: plan.founder, Laptop: laptop, Address: plan.Gift.Address})
		return l
	}
	l.phrase = &d.phrase
	if plan.Becomes == Recovered {
		return l
	}
	l.isNew = true
	request := statement.NewRequest(cooperative, d.phrase.Member(), d.phrase.Recovery().Key(), plan.Name)
	if plan.Becomes == Founder {
		l.code = paste.Encode(paste.Founder, founder{Request: *request, Device: offerTo(request.Card.Key)})
		return l
	}
	l.code = paste.Encode(paste.Request, request)
	if plan.Becomes == Invited {
		l.admission = statement.NewAdmission(cooperative, request, identity.FromSeed(plan.seed))
	}
	return l
}
