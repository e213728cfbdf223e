package status

import (
	"slices"
	"strings"

	"keyroute.example/keyroute/mesh/identity"
)

// noteHalts says what to do about buckets that cannot go on.
func (r *Repair) noteHalts(homes []Home, heard map[identity.Key]reply) {
	var all Work
	for _, host := range heard {
		all.Awaited, all.Ailing = append(all.Awaited, host.Work.Awaited...), append(all.Ailing, host.Work.Ailing...)
		all.Hopeless, all.Uncarried = max(all.Hopeless, host.Work.Hopeless), max(all.Uncarried, host.Work.Uncarried)
	}
	var steps []string
	if laptops := names(homes, func(l Laptop) bool { return slices.Contains(all.Ailing, tag(l.Key)) }); laptops != "" {
		steps = append(steps, "Some buckets wait for a disk that is full or failing, in: "+laptops+
			". Free some space there. If the disk cannot be mended, run `keyroute rescue`.")
	}
	if laptops := names(homes,
		func(l Laptop) bool { return !l.Awake && slices.Contains(all.Awaited, tag(l.Key)) }); laptops != "" {
		steps = append(steps,
			"Some buckets wait for: "+laptops+". Switch them on. If they are gone for good, run `keyroute rescue`.")
	}
	if laptops := names(homes, func(l Laptop) bool { return heard[l.Key].Work.Uncompared }); laptops != "" {
		steps = append(steps, "These laptops were upgraded, and must first hear once from all the others: "+laptops+
			". Switch on those that are off, and revoke any that are gone for good. "+
			"If an earlier `keyroute rescue` gave these up, and the laptops that took part "+
			"are gone for good, run `keyroute rescue`.")
	}
	if all.Uncarried > 0 {
		steps = append(steps, "Some buckets were parked for the night, and wait for a laptop that was awake then. "+
			"If none will run again, run `keyroute rescue`.")
	}
	if all.Hopeless > 0 {
		steps = append(steps, "Some buckets wait for laptops that were removed or given up, or whose disks have lost "+
			"what they held. If those will not run again, run `keyroute rescue`.")
	}
	r.Halted = strings.Join(steps, " ")
	if r.Halted != "" {
		r.lackCopies()
		r.Level, r.Text = Trouble, r.Text+" "+r.Halted
	}
}

// noteReseating withholds the answer on which keepers go on to the next laptop, while the last is not back in its
// seats, or replaced in them.
func (r *Repair) noteReseating(heard map[identity.Key]reply) {
	var most int64
	for _, host := range heard {
		most = max(most, host.Work.Reseating)
	}
	if most > 0 {
		r.lackCopies()
		r.Text += " Laptops are catching up after a restart or a removal. Stop no other meanwhile."
	}
}
