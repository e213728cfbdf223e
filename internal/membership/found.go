package membership

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/paste"
	"keyroute.example/keyroute/internal/phrase"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
)

const (
	// minHomes is the number of copies, each of which needs a home of its own.
	minHomes = 3
	// maxPledges keeps the charter code short enough to paste. Later homes are admitted by vote.
	maxPledges = 50
)

// Found makes a founder and their first device.
func (s Setup) Found(name string) error {
	p := phrase.New()
	l, err := s.begin(&p, Invitation{})
	if err = errors.Join(err, statement.CheckName(name)); err != nil {
		return err
	}
	l.isNew, l.code = true, paste.Encode(paste.Founder, founder{
		Request: *statement.NewRequest(roster.Hash{}, p.Member(), p.Recovery().Key(), name),
		Device:  statement.NewOffer(roster.Hash{}, l.device, p.Member().Key(), s.Device, 0),
	})
	if err := s.write(l); err != nil {
		return err
	}
	say(s.Out, "On the laptop that you donate, run `keyroute donate --disk SIZE` with this code.\n\n%s", l.code)
	return nil
}

func (s Setup) pledge(code paste.Code, gift Gift) error {
	var f founder
	if err := code.Decode(&f); err != nil {
		return err
	}
	l, err := s.begin(nil, Invitation{})
	if err != nil {
		return err
	}
	p := pledge{Founder: f, Laptop: statement.NewOffer(roster.Hash{}, l.device, f.Request.Card.Key, s.Device, gift.Capacity), Address: gift.Address}
	if err := p.check(); err != nil {
		return err
	}
	l.config.UplinkMbit, l.code = gift.UplinkMbit, paste.Encode(paste.Pledge, p)
	if err := s.write(l); err != nil {
		return err
	}
	say(s.Out, "This is laptop %s. Send its pledge to one founder, who runs `keyroute found finish` with everyone's.\n\n%s",
		l.device.Key().Short(), l.code)
	if gift.Address != "" {
		say(s.Out, "\nThis laptop listens on %s. Have the router forward UDP from %s to that port.", l.config.Listen, gift.Address)
	}
	return nil
}

func (p pledge) check() error {
	var none roster.Hash
	member, own := p.Founder.Request.Card.Key, p.Founder.Device
	if !p.Founder.Request.Valid(none) || !own.Valid(none) || !p.Laptop.Valid(none) ||
		own.Member != member || p.Laptop.Member != member || own.Capacity != 0 || p.Laptop.Capacity == 0 {
		return errors.New("a founder's code has been tampered with: ask for it again")
	}
	if c := config.Default(); p.Address != "" {
		if c.Peers = []string{p.Address}; c.Validate() != nil {
			return fmt.Errorf("%q is not an address: give a host and a port, such as 192.0.2.7:7475", p.Address)
		}
	}
	return nil
}

// Finish turns the founders' pledges into the charter code.
func Finish(out io.Writer, text string, threshold int, quota int64) error {
	codes, err := findAll(text, paste.Pledge)
	if err != nil {
		return err
	}
	d := draft{Threshold: threshold, Quota: quota, Pledges: make([]pledge, len(codes))}
	for i, code := range codes {
		if err := code.Decode(&d.Pledges[i]); err != nil {
			return err
		}
	}
	slices.SortFunc(d.Pledges, func(a, b pledge) int { return a.Laptop.Device.Compare(b.Laptop.Device) })
	charter, err := d.charter()
	if err != nil {
		return err
	}
	describeCharter(out, charter)
	say(out, "\nSend this charter to every founder. Each runs `keyroute join` with it, on their own device and on their laptop.\n\n%s",
		paste.Encode(paste.Charter, d))
	return nil
}

// charter gives each founder one home, however many laptops they pledged.
func (d draft) charter() (*statement.Charter, error) {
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
		return nil, fmt.Errorf("founding takes pledges from %d different people, each in their own home, and these are from %d: "+
			"each founder runs `keyroute found start`, then `keyroute donate` on their laptop, which prints the pledge", need, len(cards))
	}
	return statement.NewCharter(d.Threshold, d.Quota, cards, homes, devices)
}

func (s Setup) acceptCharter(code paste.Code) error {
	var d draft
	if err := code.Decode(&d); err != nil {
		return err
	}
	charter, err := d.charter()
	if err != nil {
		return err
	}
	device, err := config.DeviceSecret(s.Dir)
	if err != nil || !slices.ContainsFunc(charter.Devices, func(f statement.FoundingDevice) bool { return f.Key == device.Key() }) {
		return fmt.Errorf("%s holds none of this charter's devices: name a founding device's directory with --dir, "+
			"or ask a founder to run `keyroute invite`", s.Dir)
	}
	var peers []string
	for _, p := range d.Pledges {
		if p.Address != "" && p.Laptop.Device != device.Key() {
			peers = append(peers, p.Address)
		}
	}
	if err := s.attach(charter.Hash(), charter, peers); err != nil {
		return err
	}
	describeCharter(s.Out, charter)
	say(s.Out, "\nCheck that every founder sees this same list. Then start `keyroute run`.")
	if len(peers) == 0 {
		say(s.Out, "No other laptop gave an address, so swap tickets with another founder: see `keyroute connect --help`.")
	}
	return nil
}

func describeCharter(out io.Writer, c *statement.Charter) {
	say(out, "Cooperative %s, where it takes %d members to admit or expel. Founders:", c.Hash().Short(), c.Threshold)
	for _, m := range c.Members {
		for _, d := range c.Devices {
			if d.Member == m.Key && d.Capacity > 0 {
				say(out, "  %s (%s) gives %s on %s (%s)", m.Name, m.Key.Short(), Size(d.Capacity), d.Name, d.Key.Short())
			}
		}
	}
}
