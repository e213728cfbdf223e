package console

import (
	"context"

	"keyroute.example/keyroute/internal/api"
	"keyroute.example/keyroute/internal/control"
)

// rests puts into words why a device that lends serves nothing.
var rests = map[string]string{
	"metered":     `its line is set as "metered" in config.json`,
	"battery":     "it is running on its battery",
	"shared_line": "a donated laptop uses the same line already",
}

// Lending says what this device lends.
func (d *Desk) Lending(ctx context.Context) error {
	state, err := askNode(ctx, d, control.ShowLending, api.None{})
	if err == nil {
		d.sayLending(state)
	}
	return err
}

// Lend sets how much disk this device lends. Zero ends that.
func (d *Desk) Lend(ctx context.Context, size Size) error {
	state, err := askNode(ctx, d, control.ChangeLending, int64(size))
	if err == nil {
		d.sayLending(state)
	}
	return err
}

func (d *Desk) sayLending(state control.Lending) {
	switch {
	case state.Offer == 0 && state.Held > 0:
		say(d.out, "This device lends no disk. It is deleting the %v that it kept.", Size(state.Held))
		return
	case state.Offer == 0:
		say(d.out, "This device lends no disk. With `keyroute lend 20GB` it would keep encrypted copies of members' "+
			"small files, and help to send them on busy evenings.")
		return
	}
	say(d.out, "This device lends up to %v. It keeps %v of encrypted copies, and has sent %v since Keyroute started.",
		Size(state.Offer), Size(state.Held), Size(state.Served))
	if state.Rest != "" {
		say(d.out, "It fetches and sends nothing for now, as %s.", rests[string(state.Rest)])
	}
	say(d.out, "`keyroute lend off` frees the disk at any time, and nobody loses anything.")
}
