package membership

import (
	"context"
	"maps"
	"slices"
	"strings"

	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/stuck"
	"keyroute.example/keyroute/mesh/identity"
)

// Rescue says which partitions of the index are stuck, and for which laptops they wait.
func (d *Desk) Rescue(ctx context.Context) error {
	node, err := control.Dial(d.dir)
	if err != nil {
		return err
	}
	var cases []stuck.Case
	err = node.Get(ctx, "/v1/rescue", &cases)
	if err != nil {
		return err
	}
	if len(cases) == 0 {
		say(d.out, "Every partition of the index has enough seats. There is nothing to rescue.")
		return nil
	}
	name, missing := d.hostNamer(), map[string]bool{}
	for _, c := range cases {
		for _, key := range c.Missing {
			missing[name(key)] = true
		}
	}
	say(d.out, "%d of the index's %d partitions cannot serve. Their buckets refuse all requests.", len(cases), index.Partitions)
	say(d.out, "They are waiting for these laptops, which are silent, or whose disks are lost, full or failing:\n  %s",
		strings.Join(slices.Sorted(maps.Keys(missing)), ", "))
	say(d.out, "If those only sleep, wake them, and if their disks are full, free some space: nothing is lost that way.")
	return nil
}

func (d *Desk) hostNamer() func(identity.Key) string {
	names := map[identity.Key]string{}
	for _, device := range d.state.Devices() {
		names[device.Key] = device.Name + " "
	}
	return func(key identity.Key) string { return names[key] + "(" + key.Short() + ")" }
}
