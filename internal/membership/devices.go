package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"text/tabwriter"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/era"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/paste"
	"keyroute.example/keyroute/internal/phrase"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/clerk"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

// AskPhrase gets the recovery phrase from the user. It is called only once all else is in order.
type AskPhrase func() (phrase.Phrase, error)

func (d *Desk) phraseOf(member identity.Key, ask AskPhrase) (phrase.Phrase, error) {
	p, err := ask()
	if m, _ := d.state.Member(member); err == nil && m.Recovery != p.Recovery().Key() {
		err = fmt.Errorf("that is not the recovery phrase of %s", d.memberName(member))
	}
	return p, err
}

// me is the member whose own device this is. The phrase is never asked for on a donated laptop.
func (d *Desk) me() (identity.Key, error) {
	member, err := config.MemberSecret(d.dir)
	if err != nil {
		return identity.Key{}, err
	}
	return member.Key(), nil
}

// AddLaptop takes the laptop whose offer is in text into this member's home.
func (d *Desk) AddLaptop(ctx context.Context, text string, ask AskPhrase) error {
	me, err := d.me()
	if err != nil {
		return err
	}
	offer, err := decodeOne[statement.Offer](text, paste.Offer)
	if err != nil {
		return err
	}
	laptop, known := d.state.Enrolled(offer.Device)
	homes := d.state.HomesOf(me)
	switch {
	case !offer.Valid(d.state.Cooperative()) || offer.Capacity == 0:
		return errors.New("that offer is for another cooperative: run `keyroute donate` again, in a new directory, with your `keyroute invite`")
	case offer.Member != me:
		return fmt.Errorf("that laptop was offered to %s, who alone can add it", d.memberName(offer.Member))
	case known && !laptop.Revoked:
		say(d.out, "%s is in your home already.", offer.Name)
		return nil
	case known:
		return fmt.Errorf("%s was revoked, which is for ever: run `keyroute donate` on it again, in a new directory", offer.Name)
	case len(homes) == 0:
		return fmt.Errorf("you keep no home yet: ask %d members to run `keyroute home add %s`", d.state.Threshold(), me.Short())
	}
	if err := d.state.RoomForDevice(me); err != nil {
		return fmt.Errorf("%s cannot be added, as %w", offer.Name, err)
	}
	p, err := d.phraseOf(me, ask)
	if err != nil {
		return err
	}
	// A hand-over names its laptops, so one that is pending is taken back in the same step, and proposed anew.
	if err := d.refresh(); err != nil {
		return err
	}
	if !slices.Contains(d.state.HomesOf(me), homes[0]) {
		return errors.New("your home has just been handed over: donate the laptop again, with its new keeper's `keyroute invite`")
	}
	pending, statements := d.pendingHandOvers(me), []statement.Statement(nil)
	if len(pending) > 0 {
		if statements, err = d.cast(statement.Withdrawn, pending...); err != nil {
			return err
		}
	}
	if err := d.publish(ctx, append(statements, statement.NewClaim(d.state.Cooperative(), p.Recovery(), offer, homes[0]))...); err != nil {
		return err
	}
	say(d.out, "Added %s (%s), which gives %s, to your home.", offer.Name, offer.Device.Short(), Size(offer.Capacity))
	for _, m := range pending {
		say(d.out, "\nThe hand-over that you proposed does not name it. This one takes its place, and any who had voted must vote again.")
		if err := d.proposeHandOver(ctx, me, m.Transfer.Heir, m.Transfer.Home); err != nil {
			return err
		}
	}
	return nil
}

// Revoke shuts one of this member's devices out for ever.
func (d *Desk) Revoke(ctx context.Context, which string, ask AskPhrase) error {
	me, err := d.me()
	if err != nil {
		return err
	}
	live := slices.DeleteFunc(d.state.DevicesOf(me), func(e ledger.Enrolled) bool { return e.Revoked })
	device, err := pick(live, which, "unrevoked device of yours", "keyroute device list",
		func(e ledger.Enrolled) (string, string) { return e.Name, e.Key.String() })
	if err != nil {
		return err
	}
	if device.Key == d.self.Key() {
		// Its neighbours could not hear of it reliably from a device that they then refuse.
		return errors.New("that is this device: revoke it from another of yours, which `keyroute recover` can set up")
	}
	p, err := d.phraseOf(me, ask)
	if err != nil {
		return err
	}
	statements, voted := []statement.Statement{statement.NewRevoke(d.state.Cooperative(), p.Recovery(), me, device.Key)}, []ledger.Standing(nil)
	if !device.IsHost() {
		next, err := era.Begin(d.state, p, device.Key)
		if err != nil {
			return err
		}
		statements, voted = append(statements, next), d.state.CastFrom(me, device.Key)
	}
	if err := d.publishUpholding(ctx, statements...); err != nil {
		return err
	}
	say(d.out, "Revoked %s (%s).", device.Name, device.Key.Short())
	d.awaitSpread(ctx)
	if err := d.refresh(); err != nil {
		return err
	}
	if now, _ := d.state.Enrolled(device.Key); !now.Revoked {
		return fmt.Errorf("the revocation has no effect after all, as %s belongs to %s now: ask them to revoke it", device.Name, d.memberName(now.Member))
	}
	if device.IsHost() {
		say(d.out, "If it still works, leave it running for a few days, so that the other laptops can copy from it.")
		return nil
	}
	if err := d.outrunLeaks(ctx, p); err != nil {
		return err
	}
	say(d.out, "Your keys have changed, so it cannot read what is written from now on. With a donated laptop's help it could still read "+
		"what was there before.")
	d.sayWhichVotesEnded(me, voted)
	d.confirmSharing(ctx)
	d.sayWhichCodesItHas(ctx)
	return nil
}

// sayWhichCodesItHas names the buckets of others that a revoked device can still open, which only their owners can end.
func (d *Desk) sayWhichCodesItHas(ctx context.Context) {
	node, err := control.Dial(d.dir)
	if err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, confirmWait)
	defer cancel()
	var buckets []object.Bucket
	_ = node.Get(ctx, "/v1/bucket/shared-with-all", &buckets) // confirmSharing has reported a node that fails
	for _, b := range buckets {
		if b.Shared {
			say(d.out, "\nThe revoked device has the code of %s, which is shared with everyone. Ask its owner for a new code: "+
				"they run `keyroute bucket unshare` and then `share`, each with --all.", b.Name)
		}
	}
}

// sayWhichVotesEnded lists the motions among voted on which this member's vote no longer counts.
func (d *Desk) sayWhichVotesEnded(me identity.Key, voted []ledger.Standing) {
	open := d.openByID()
	heading := "\nThese unsettled votes of yours no longer count. Cast again those that you meant:\n"
	for _, o := range voted {
		if slices.Contains(open[o.ID].Voters, me) {
			continue
		}
		lapsed := ""
		if o.Carried && !d.state.InForce(o.ID) {
			lapsed = ", which is NO LONGER IN FORCE"
		}
		say(d.out, "%s  %s    # to %s%s", heading, command(o), d.state.Describe(o.Motion), lapsed)
		heading = ""
	}
}

// publishUpholding is publish for revocations and new keys, which must not undo a settlement.
func (d *Desk) publishUpholding(ctx context.Context, change ...statement.Statement) error {
	statements, err := d.state.Upholding(d.self, change...)
	if err != nil {
		return err
	}
	return d.publish(ctx, statements...)
}

// Devices prints the devices of this device's member.
func (d *Desk) Devices() error {
	me, _ := d.state.Owner(d.self.Key())
	table := tabwriter.NewWriter(d.out, 0, 0, 2, ' ', 0)
	say(table, "DEVICE\tKEY\tROLE\tSTANDING")
	for _, e := range d.state.DevicesOf(me) {
		role, standing := "own device", "admitted"
		if e.IsHost() {
			role = "host of " + Size(e.Capacity).String()
		}
		switch {
		case e.Revoked:
			standing = "revoked"
		case e.Abandoned:
			standing = "abandoned, until it runs again"
		case !e.Admitted:
			standing = "expelled"
		case e.Retiring:
			standing = "retiring"
		}
		if e.Key == d.self.Key() {
			standing += " (this one)"
		}
		say(table, "%s\t%s\t%s\t%s", e.Name, e.Key.Short(), role, standing)
	}
	return table.Flush()
}

// Change is what a host's owner wants altered. Nil fields stay as they are.
type Change struct {
	Capacity   *Size
	UplinkMbit *float64
	Retiring   *bool
	StayAwake  *bool
}

// Host changes and prints what this laptop gives.
func (d *Desk) Host(ctx context.Context, change Change) error {
	was, _ := d.state.Enrolled(d.self.Key())
	if !was.Admitted || !was.IsHost() {
		return fmt.Errorf("%s is not an admitted host: run this on the donated laptop, or name its directory with --dir", d.dir)
	}
	if change.Retiring != nil && *change.Retiring && !was.Retiring && !roster.EnoughHomesWithout(d.state.Hosts(), was.Key) {
		return errTooFewHomes
	}
	host := was
	c, err := d.changeSettings(change)
	if err != nil {
		return err
	}
	if change.Capacity != nil {
		host.Capacity = int64(*change.Capacity)
	}
	if change.Retiring != nil {
		host.Retiring = *change.Retiring
	}
	if host != was {
		if host.Sequence >= statement.MaxTerms && (!host.Retiring || was.Retiring) {
			return fmt.Errorf("a laptop can change what it gives %d times, as each change moves blocks, and this one has: "+
				"run `keyroute retire`, then `keyroute donate` with a new --dir", statement.MaxTerms)
		}
		terms, wish := statement.NewTerms(d.state.Cooperative(), d.self, host.Sequence+1, host.Capacity, host.Retiring), clerk.Wish{Capacity: host.Capacity, Retiring: host.Retiring}
		if err := wish.Sign(d.dir, func() error { return d.publish(ctx, terms) }); err != nil {
			return err
		}
	}
	uplink := "whatever uplink the household leaves free"
	if c.UplinkMbit > 0 {
		uplink = fmt.Sprintf("up to %g Mbit/s", c.UplinkMbit)
	}
	say(d.out, "%s gives %s and %s.", host.Name, Size(host.Capacity), uplink)
	if held := d.held(ctx); held > host.Capacity {
		say(d.out, "It holds %s now, so it takes nothing new. It deletes nothing to fit: it gets down to that size only as other laptops take its blocks over.", Size(held))
	}
	if c.Sleep == config.SleepNever {
		say(d.out, "On mains it stays awake with its lid shut, if the system allows that: the node's log says. Keep its vents free.")
	}
	if host.Retiring {
		say(d.out, "It is retiring: it takes nothing new. Leave it running until `keyroute retire` says that it is safe to unplug.")
	}
	return nil
}

func (d *Desk) changeSettings(change Change) (config.Config, error) {
	if change.UplinkMbit == nil && change.StayAwake == nil {
		return config.Load(d.dir)
	}
	c, err := config.Change(d.dir, func(c *config.Config) {
		if change.UplinkMbit != nil {
			c.UplinkMbit = *change.UplinkMbit
		}
		if change.StayAwake != nil {
			c.Sleep = map[bool]string{true: config.SleepNever, false: config.SleepLid}[*change.StayAwake]
		}
	})
	if err == nil && change.UplinkMbit != nil {
		say(d.out, "The uplink limit applies from the node's next start.")
	}
	return c, err
}

// held is the bytes of blocks on this laptop, or zero if its node does not say.
func (d *Desk) held(ctx context.Context) int64 {
	node, err := control.Dial(d.dir)
	if err != nil {
		return 0
	}
	self, err := node.Self(ctx)
	if err != nil || self.Disk == nil {
		return 0
	}
	return self.Disk.Used
}
