package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

// laptopsOf lists a keeper's laptops that are not revoked.
func (d *Desk) laptopsOf(keeper identity.Key) []ledger.Enrolled {
	return slices.DeleteFunc(d.state.DevicesOf(keeper), func(e ledger.Enrolled) bool { return !e.IsHost() || e.Revoked })
}

// HandOver proposes that another member keeps this member's home. Its laptops go on as they are.
func (d *Desk) HandOver(ctx context.Context, typed string) error {
	me, err := d.me()
	if err != nil {
		return err
	}
	heir, err := d.FindMember(typed)
	if err != nil {
		return err
	}
	homes := d.state.HomesOf(me)
	switch {
	case len(homes) == 0:
		return errors.New("you keep no home")
	case len(d.state.HomesOf(heir.Key)) > 0:
		return fmt.Errorf("%s keeps a home already, and nobody keeps two", d.memberName(heir.Key))
	case !heir.Established:
		return fmt.Errorf("%s can take a home over once their own admission is settled", d.memberName(heir.Key))
	}
	return d.proposeHandOver(ctx, me, heir.Key, homes[0])
}

func (d *Desk) proposeHandOver(ctx context.Context, me, heir identity.Key, home roster.HomeID) error {
	transfer := &statement.Transfer{Heir: heir, Home: home}
	for _, laptop := range d.laptopsOf(me) {
		if laptop.Home == transfer.Home {
			transfer.Laptops = append(transfer.Laptops, laptop.Key)
		}
	}
	say(d.out, "%s must be among those who vote for this. They then keep the home and its %s, and no data moves.",
		d.memberName(heir), plural(len(transfer.Laptops), "laptop"))
	return d.vote(ctx, d.state.Propose(statement.Motion{Kind: statement.HandOver, Subject: me, Transfer: transfer}))
}

// pendingHandOvers lists the hand-overs of a keeper's home that have their vote, and lack others'.
func (d *Desk) pendingHandOvers(keeper identity.Key) []*statement.Motion {
	return d.handOvers(keeper, false)
}

// handOversInForce lists those that have all their votes, and are not settled.
func (d *Desk) handOversInForce(keeper identity.Key) []*statement.Motion {
	return d.handOvers(keeper, true)
}

func (d *Desk) handOvers(keeper identity.Key, carried bool) (motions []*statement.Motion) {
	for _, o := range d.state.Open() {
		if m := o.Motion; m.Kind == statement.HandOver && m.Subject == keeper && o.Carried == carried && slices.Contains(o.Voters, keeper) {
			motions = append(motions, m)
		}
	}
	return motions
}

// checkHandOver refuses a motion that would put out a laptop which has joined the home since it was proposed.
func (d *Desk) checkHandOver(m *statement.Motion) error {
	if m.Kind != statement.HandOver || d.state.InForce(m.ID()) {
		return nil
	}
	for _, laptop := range d.laptopsOf(m.Subject) {
		if laptop.Home == m.Transfer.Home && !slices.Contains(m.Transfer.Laptops, laptop.Key) {
			return fmt.Errorf("that hand-over leaves out %s, which the home has now: vote for a later one from `keyroute members`, "+
				"or ask %s to run `keyroute home handover` again", laptop.Name, d.memberName(m.Subject))
		}
	}
	return nil
}

// CloseHome revokes all of this member's laptops. A home with none takes no part in anything.
func (d *Desk) CloseHome(ctx context.Context, ask AskPhrase) error {
	me, err := d.me()
	if err != nil {
		return err
	}
	laptops := d.laptopsOf(me)
	if len(laptops) == 0 {
		say(d.out, "You keep no laptop, so there is nothing to close.")
		return nil
	}
	for _, laptop := range laptops {
		if !laptop.Drained && !laptop.Abandoned {
			return fmt.Errorf("%s may still hold other members' data: run `keyroute retire` on it first, until that says that it is safe to unplug, "+
				"or `keyroute device revoke %s` if it no longer works", laptop.Name, laptop.Key.Short())
		}
	}
	say(d.out, "This revokes your %s for ever.", plural(len(laptops), "laptop"))
	if err := d.confirm(); err != nil {
		return err
	}
	p, err := d.phraseOf(me, ask)
	if err != nil {
		return err
	}
	var statements []statement.Statement
	for _, laptop := range laptops {
		statements = append(statements, statement.NewRevoke(d.state.Cooperative(), p.Recovery(), me, laptop.Key))
	}
	if err := d.publishUpholding(ctx, statements...); err != nil {
		return err
	}
	say(d.out, "Your home is closed. You remain a member, and `keyroute device add` would open it again.")
	return nil
}

// Leave ends this member's membership. It takes the phrase, so that the thief of a device cannot do it.
func (d *Desk) Leave(ctx context.Context, ask AskPhrase) error {
	me, err := d.me()
	if err != nil {
		return err
	}
	switch {
	case !d.state.IsMember(me):
		return errors.New("you are no longer a member")
	case len(d.laptopsOf(me)) > 0:
		return errors.New("your laptops hold other members' data: first run `keyroute home handover MEMBER` or `keyroute home close`")
	case d.state.KeepsSettledHome(me) && len(d.state.HomesOf(me)) == 0:
		return errors.New("the hand-over of your home is not settled yet, and would lapse without your vote: see `keyroute members`")
	case d.othersWhoVote(me) < d.state.Threshold():
		return fmt.Errorf("every decision takes %d senior members, and without you there would be fewer: admit another home first", d.state.Threshold())
	case d.state.SettlesWithout(identity.Key{}) && !d.state.SettlesWithout(me):
		return errors.New("without you, too few would be left to settle anything, as the homes of others who have gone still count: " +
			"first run `keyroute settle`, and have the other keepers run it")
	}
	d.sayWhatGoes("Leaving", "your", me)
	say(d.out, "Copy out first whatever you want to keep. Only the other members can let you back in.")
	if err := d.confirm(); err != nil {
		return err
	}
	p, err := d.phraseOf(me, ask)
	if err != nil {
		return err
	}
	m := d.state.Propose(statement.Motion{Kind: statement.Leave, Subject: me})
	if err := d.publish(ctx, statement.Statement{Motion: m}, statement.NewBallot(d.state.Cooperative(), p.Recovery(), me, statement.Ballot{Motion: m.ID()})); err != nil {
		return err
	}
	say(d.out, "You have left.")
	d.awaitSpread(ctx)
	return nil
}

func (d *Desk) othersWhoVote(me identity.Key) int {
	return len(slices.DeleteFunc(d.state.Members(), func(m ledger.Member) bool { return !m.Senior || m.Expelled || m.Key == me }))
}
