package membership

import (
	"context"
	"errors"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/era"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/phrase"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/mesh/identity"
)

// confirmWait bounds the confirmation of one bucket, as the homes that keep it may be asleep.
const confirmWait = time.Minute

// Rekey begins a new era of this member's keys, for all their devices that are not revoked.
func (d *Desk) Rekey(ctx context.Context, ask AskPhrase) error {
	me, err := d.me()
	if err != nil {
		return err
	}
	if self, _ := d.state.Enrolled(d.self.Key()); !self.Admitted {
		return errors.New("this device is not admitted: do this on another of yours, which `keyroute recover` can set up")
	}
	p, err := d.phraseOf(me, ask)
	if err != nil {
		return err
	}
	next, err := era.Begin(d.state, p, identity.Key{})
	voted := d.state.CastFrom(me, identity.Key{})
	if err == nil {
		err = d.publishUpholding(ctx, append(d.state.Recast(d.self), next)...)
	}
	if err != nil {
		return err
	}
	d.awaitSpread(ctx)
	if err := d.outrunLeaks(ctx, p); err != nil {
		return err
	}
	say(d.out, "Your keys have changed. All your devices that are not revoked get the new ones, and the phrase stays the same.")
	d.sayWhichVotesEnded(me, voted)
	if kept := slices.DeleteFunc(voted, func(o ledger.Standing) bool { return !o.Carried }); len(kept) > 0 && d.state.RevokedOwn(me) > 0 {
		say(d.out, "\nYour votes from before the upgrade for these decisions still count. Take back any that a revoked device cast:")
		for _, o := range kept {
			say(d.out, "  keyroute withdraw %s    # to %s", o.ID.Short(), d.state.Describe(o.Motion))
		}
	}
	d.confirmSharing(ctx)
	return nil
}

// outrunLeaks begins eras until no revoked device holds the present one. The roster from which the last was begun may
// have lacked a revocation that another command made.
func (d *Desk) outrunLeaks(ctx context.Context, p phrase.Phrase) error {
	for {
		if err := d.refresh(); err != nil || !d.state.EraLeaked(p.Member().Key()) {
			return err
		}
		was, _ := d.state.Era(p.Member().Key())
		next, err := era.Begin(d.state, p, identity.Key{})
		if err == nil {
			err = d.publish(ctx, next)
		}
		if now, _ := d.state.Era(p.Member().Key()); err != nil || now == was {
			return errors.Join(err, errors.New("a revoked device still has your present keys: run `keyroute device rekey`"))
		}
		d.awaitSpread(ctx)
	}
}

// confirmSharing passes the new keys on to the guests of this member's buckets. It shows them first, since a thief
// may have added one. The keys have changed whatever happens here, so a failure is advice and no error.
func (d *Desk) confirmSharing(ctx context.Context) {
	if err := control.BlameVersion(ctx, d.dir, d.tryConfirmSharing(ctx)); err != nil {
		say(d.out, "\nAny bucket that you share with others takes no writes until it has new keys, and that was not finished: %v.\n"+
			"End any access that you did not give, with `keyroute bucket unshare`. Then run `keyroute device rekey` while this node is online.", err)
	}
}

func (d *Desk) tryConfirmSharing(ctx context.Context) error {
	node, err := control.Dial(d.dir)
	if err != nil {
		return err
	}
	var u control.Unconfirmed
	if err := node.Get(ctx, "/v1/bucket/unconfirmed", &u); err != nil {
		return err
	}
	if u.Failure != "" {
		err = errors.New(u.Failure)
	}
	return errors.Join(err, d.confirmEach(ctx, node, u.Shared))
}

func (d *Desk) confirmEach(ctx context.Context, node *control.Client, shared []object.Sharing) (err error) {
	if len(shared) == 0 {
		return nil
	}
	say(d.out, "\nThese members are about to get new keys to your buckets. Check that you gave each of them access:")
	for _, s := range shared {
		if s.Spoilt {
			say(d.out, "  A revoked device has spoilt the settings of %s. They will be replaced, with only the access that is listed here.", s.Bucket)
		}
		for _, grant := range s.Grants {
			if grant.Member == index.Everyone {
				say(d.out, "  Everyone may %s %s, but needs the new code from `keyroute bucket share %[2]s --all%s`.",
					rights(grant.Write), s.Bucket, map[bool]string{true: " --write"}[grant.Write])
			} else {
				say(d.out, "  %s may %s %s.", d.memberName(grant.Member), rights(grant.Write), s.Bucket)
			}
		}
	}
	if d.Unattended {
		return errors.New("there is no terminal to ask on (--yes says that the list is right)")
	}
	if err := d.confirm(); err != nil {
		return err
	}
	for _, s := range shared {
		one, cancel := context.WithTimeout(ctx, confirmWait)
		err = errors.Join(err, node.Post(one, "/v1/bucket/confirm", s, nil))
		cancel()
	}
	return err
}
