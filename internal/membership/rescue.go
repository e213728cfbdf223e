package membership

import (
	"context"
	"errors"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/index/rescue"
	"keyroute.example/keyroute/internal/paste"
	"keyroute.example/keyroute/mesh/identity"
)

// Rescue says which partitions of the index are stuck and what restarting them may lose. text is empty,
// or holds a plan from another member. With sign it adds this member's consent, and carries the plan out
// if that is the last one needed. withoutRemoved goes ahead although removed laptops run another version.
func (d *Desk) Rescue(ctx context.Context, text string, sign, withoutRemoved bool) error {
	var plan rescue.Plan
	node, err := control.Dial(d.dir)
	if err == nil && text != "" {
		plan, err = decodeOne[rescue.Plan](text, paste.Rescue)
	}
	if err != nil {
		return err
	}
	var survey []rescue.Case
	path := "/v1/rescue"
	if withoutRemoved {
		path += "?without_removed"
	}
	if err := node.Get(ctx, path, &survey); err != nil {
		return err
	}
	if len(survey) == 0 {
		say(d.out, "Every partition of the index has enough seats. There is nothing to rescue.")
		return nil
	}
	if text == "" {
		plan = rescue.NewPlan(survey)
	}
	cases, err := plan.Match(survey)
	if err != nil {
		return err
	}
	say(d.out, "%s", rescue.Describe(cases, d.hostNamer()))
	if more := len(survey) - len(cases); more > 0 {
		say(d.out, "%d more partitions are stuck too. Run this again for them afterwards.", more)
	}
	if !sign {
		say(d.out, "Nothing has been changed. It takes %d members; to be one of them, run this again with --sign.", d.state.Threshold())
		return nil
	}
	member, err := config.MemberSecret(d.dir)
	if err != nil {
		return err
	}
	plan.Sign(d.state, member)
	if missing := d.state.Threshold() - plan.Signers(d.state); missing > 0 {
		say(d.out, "Signed; %d more must. Save this code in a file for the next member's `keyroute rescue FILE --sign`:\n\n%s",
			missing, paste.Encode(paste.Rescue, plan))
		return nil
	}
	say(d.out, "That is the last signature. The hosts are checking the plan, which takes about two minutes.")
	if err := node.Post(ctx, "/v1/rescue", codec.Marshal(plan), nil); err != nil {
		return errors.Join(err, errors.New("some partitions may have restarted: run `keyroute rescue` to see what is left"))
	}
	say(d.out, "The %d partitions are restarting from the copies that are left.", len(cases))
	if wait := rescue.DescribeWait(cases, d.hostNamer()); wait != "" {
		say(d.out, "%s", wait)
	}
	return nil
}

func (d *Desk) hostNamer() func(identity.Key) string {
	names := map[identity.Key]string{}
	for _, device := range d.state.Devices() {
		names[device.Key] = device.Name + " "
	}
	return func(key identity.Key) string { return names[key] + "(" + key.Short() + ")" }
}
