package api

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/paste"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// minHomes is the number of copies, each of which needs a home of its own.
	minHomes = 3
	// maxPledges keeps the charter code short enough to paste. Later homes are admitted by vote.
	maxPledges = 50
)

// DrawUpCharter turns the founders' pledges into the charter code. It needs no directory.
var DrawUpCharter = question("/v1/setup/charter", control.Everything, (*desk).drawUpCharter)

// CharterRequest is every founder's pledge, and the rules that can never change.
type CharterRequest struct {
	Text      string `json:"text"`
	Threshold int    `json:"threshold"`
	Quota     int64  `json:"quota,omitempty"` // zero follows the cooperative's size
}

// Charter is what every founder must see the same.
type Charter struct {
	Cooperative string           `json:"cooperative"` // the start of its hash
	Threshold   int              `json:"threshold"`
	Laptops     []FoundingLaptop `json:"laptops"`
	// AwakeHomes is how many of the homes should leave a laptop on at night, for buckets to answer then.
	AwakeHomes int    `json:"awake_homes"`
	Code       string `json:"code"`
}

// FoundingLaptop is what a founder gives.
type FoundingLaptop struct {
	Device
	Founder     identity.Key `json:"founder"`
	FounderName string       `json:"founder_name"`
}

func (d *desk) planPledge(code paste.Code, q SetupRequest) (plan SetupPlan, err error) {
	var f founder
	if err := code.Decode(&f); err != nil {
		return plan, err
	}
	plan, err = d.planNode(PledgedLaptop, q, Invitation{})
	if err != nil {
		return plan, err
	}
	plan.founder = f
	plan.Name = f.Request.Card.Name
	if err := f.check(); err != nil {
		return plan, err
	}
	return plan, checkAddress(q.Gift.Address)
}

var errTampered = errors.New("a founder's code has been tampered with: ask for it again")

func (f founder) check() error {
	if !f.Request.Valid(roster.Hash{}) || !f.Device.Valid(roster.Hash{}) {
		return errTampered
	}
	if f.Device.Member != f.Request.Card.Key || f.Device.Capacity != 0 {
		return errTampered
	}
	return nil
}

func (p pledge) check() error {
	if !p.Laptop.Valid(roster.Hash{}) || p.Laptop.Member != p.Founder.Request.Card.Key || p.Laptop.Capacity == 0 {
		return errTampered
	}
	if err := p.Founder.check(); err != nil {
		return err
	}
	return checkAddress(p.Address)
}

func checkAddress(address string) error {
	c := config.Default()
	c.Peers = []string{address}
	if address != "" && c.Validate() != nil {
		return fmt.Errorf("%q is not an address: give a host and a port, such as 192.0.2.7:7475", address)
	}
	return nil
}

func (*desk) drawUpCharter(_ context.Context, q CharterRequest) (Charter, error) {
	codes, err := findAll(q.Text, paste.Pledge)
	if err != nil {
		return Charter{}, err
	}
	d := draft{Threshold: q.Threshold, Quota: q.Quota, Pledges: make([]pledge, len(codes))}
	for i, code := range codes {
		if err := code.Decode(&d.Pledges[i]); err != nil {
			return Charter{}, err
		}
	}
	slices.SortFunc(d.Pledges, func(a, b pledge) int { return a.Laptop.Device.Compare(b.Laptop.Device) })
	charter, err := d.charter(level.Supported)
	if err != nil {
		return Charter{}, err
	}
	return d.describe(charter), nil
}

// charter gives each founder one home, however many laptops they pledged. All founders must build the same, so the
// level is that of the release which drew it up.
func (d draft) charter(founded level.Level) (*statement.Charter, error) {
	if len(d.Pledges) > maxPledges {
		return nil, fmt.Errorf("a charter takes at most %d laptops: add the rest afterwards", maxPledges)
	}
	var (
		cards   []statement.Card
		homes   []statement.FoundingHome
		devices []statement.FoundingDevice
	)
	device := func(o statement.Offer, home roster.HomeID) statement.FoundingDevice {
		return statement.FoundingDevice{Key: o.Device, Member: o.Member, Name: o.Name, Home: home, Capacity: o.Capacity}
	}
	for _, p := range d.Pledges {
		if err := p.check(); err != nil {
			return nil, err
		}
		card := p.Founder.Request.Card
		if !slices.Contains(cards, card) {
			cards = append(cards, card)
			homes = append(homes, statement.FoundingHome{ID: statement.HomeOf(card.Key), Keeper: card.Key})
			devices = append(devices, device(p.Founder.Device, roster.HomeID{}))
		}
		devices = append(devices, device(p.Laptop, statement.HomeOf(card.Key)))
	}
	if d.Threshold < 2 {
		return nil, errors.New("the threshold must be at least 2, or one person could admit and expel anyone")
	}
	if need := max(minHomes, d.Threshold); len(cards) < need {
		return nil, fmt.Errorf("founding takes pledges from %d different people, each in their own home, "+
			"and these are from %d: "+
			"each founder runs `keyroute found start`, then `keyroute donate` on their laptop, which prints the pledge",
			need, len(cards))
	}
	c := &statement.Charter{
		Format: int(founded), Threshold: d.Threshold, Quota: d.Quota, Members: cards, Homes: homes, Devices: devices,
	}
	return c, c.Check()
}

func (d draft) describe(c *statement.Charter) Charter {
	described := Charter{Cooperative: c.Hash().Short(), Threshold: c.Threshold, AwakeHomes: seat.TirelessHomes(len(c.Homes))}
	described.Code = paste.EncodeVersion(paste.Charter, codeVersion(c.Level()), d)
	for _, m := range c.Members {
		for _, f := range c.Devices {
			if f.Member == m.Key && f.Capacity > 0 {
				laptop := Device{Key: f.Key, Name: f.Name, Laptop: true, Capacity: f.Capacity}
				gift := FoundingLaptop{Device: laptop, Founder: m.Key, FounderName: m.Name}
				described.Laptops = append(described.Laptops, gift)
			}
		}
	}
	return described
}

func (d *desk) planCharter(code paste.Code) (plan SetupPlan, err error) {
	var given draft
	if err := code.Decode(&given); err != nil {
		return plan, err
	}
	charter, err := given.charter(foundingLevel(code.Version))
	if err != nil {
		return plan, err
	}
	device, err := config.DeviceSecret(d.site.Dir)
	isThis := func(f statement.FoundingDevice) bool { return f.Key == device.Key() }
	if err != nil || !slices.ContainsFunc(charter.Devices, isThis) {
		return plan, fmt.Errorf("%s holds none of this charter's devices: "+
			"name a founding device's directory with --dir, "+
			"or ask a founder to run `keyroute invite`", d.site.Dir)
	}
	plan = SetupPlan{
		Becomes: GivenCharter, Cooperative: charter.Hash().Short(),
		Charter: new(given.describe(charter)), charter: charter,
	}
	for _, p := range given.Pledges {
		if p.Address != "" && p.Laptop.Device != device.Key() {
			plan.Peers = append(plan.Peers, p.Address)
		}
	}
	return plan, nil
}
