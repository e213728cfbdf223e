package status

import (
	"slices"

	"keyroute.example/keyroute/mesh/identity"
)

// noteHalts says what to do about buckets that will not come back by themselves.
func (r *Repair) noteHalts(homes []Home, heard map[identity.Key]reply) {
	var awaited []uint32
	hopeless := false
	for _, host := range heard {
		awaited, hopeless = append(awaited, host.Work.Awaited...), hopeless || host.Work.Hopeless > 0
	}
	if laptops := names(homes, func(l Laptop) bool { return !l.Awake && slices.Contains(awaited, tag(l.Key)) }); laptops != "" {
		r.Level, r.Text = Trouble, r.Text+" Since other laptops restarted, some buckets wait for: "+laptops+
			". If one is gone for good, run `keyroute rescue`."
	}
	if hopeless {
		r.Level, r.Text = Trouble, r.Text+" Some buckets wait for laptops that were removed or given up. If those will not run again, run `keyroute rescue`."
	}
}
