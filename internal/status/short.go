package status

import (
	"context"
	"slices"
	"sync"

	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// askRemoved returns the replies of the removed laptops that still run. Most never will again, so each gets one call.
func (s *Service) askRemoved(ctx context.Context, view roster.View) map[identity.Key]reply {
	var mu sync.Mutex
	running := map[identity.Key]reply{}
	askEach(view.Removed(), func(laptop roster.Device) {
		if r, err := s.askVitals(ctx, laptop.Key); err == nil {
			mu.Lock()
			defer mu.Unlock()
			running[laptop.Key] = r
		}
	})
	return running
}

// noteShort keeps the answer from being "nothing to repair" while a block may lack a copy that nobody is fetching.
// Keepers wipe removed laptops on that answer.
func (r *Repair) noteShort(view roster.View, homes []Home, heard, removed map[identity.Key]reply) {
	checking := false
	for _, host := range heard {
		w := host.Work
		r.Unconfirmed, r.OnRemoved = r.Unconfirmed+w.Short, r.OnRemoved || w.OnRemoved > 0
		checking = checking || w.Checking || w.DiskFault == "" && len(view.Removed()) > 0 &&
			w.Placement != view.Placement()
		for laptop, its := range removed {
			checking = checking || slices.Contains(w.Unasked, tag(laptop)) ||
				its.Work.blindness() == "" && slices.Contains(w.AskedInPart, tag(laptop))
		}
	}
	sick := ""
	for _, laptop := range removed {
		sick = max(sick, laptop.Work.blindness())
	}
	onRemoved := "Some blocks are only on removed laptops. Wake those, and leave them running."
	if sick != "" {
		onRemoved += " Also, " + sick + ". If that disk is gone for good, start that laptop with an empty blocks " +
			"directory, and run `keyroute doctor` there."
	} else if r.Blocks == 0 {
		onRemoved += " If this lasts, the disks may be too full, or the blocks' writer past their quota."
	}
	const addHome = " Fewer than three homes have a laptop that works: add one."
	few := len(slices.DeleteFunc(slices.Clone(homes), Home.lost)) < layout.Copies
	if r.Level != Good {
		if r.OnRemoved {
			r.Text += " " + onRemoved
		}
		if r.Stranded > 0 && few { // its seats have nowhere to go
			r.Level, r.Text = Trouble, r.Text+addHome
		}
		return
	}
	if r.OnRemoved {
		r.Answer = Answer{Trouble, onRemoved}
		return
	}
	copies := allGood(
		badIf(r.Unconfirmed > 0, "Not yet confirmed in three homes: up to "+plural(r.Unconfirmed, "block")+"."),
		unknownIf(checking, "The laptops are still checking what was on those that are removed or lost."),
		unknownIf(unwatched(view, homes, heard, removed), "Unknown: a removed laptop has blocks whose new holders do not answer."),
	)
	disks := unknownIf(sick != "", "Unknown: "+sick+", so it may have blocks that no other has. "+
		"Mend it if a member's `keyroute status --all` finds something missing, unreadable or short of a copy. "+
		"Otherwise switch that laptop off.")
	all := allGood(copies, disks)
	if all.outcome == good {
		return
	}
	r.Answer = Answer{Notice, all.why}
	if copies.outcome == good { // so there is nobody to wait for
		return
	}
	if silent := names(homes, func(l Laptop) bool { return !l.Awake && !l.Gone }); silent != "" {
		r.Text += " This may wait for " + silent + "."
	} else if few {
		r.Level, r.Text = Trouble, r.Text+addHome
	} else if r.Unconfirmed > 0 {
		r.Text += " If this lasts, the disks may be too full."
	}
	if len(removed) > 0 {
		r.Text += " Leave removed laptops running."
	}
}

// blindness says why a removed laptop cannot show all its blocks. It is empty if it can.
func (w Work) blindness() string {
	switch {
	case w.DiskFault != "":
		return "the disk of a removed laptop does not work (" + shortFault(w.DiskFault) + ")"
	case w.Unseen != "":
		return "a removed laptop misses a disk or part of one (`keyroute doctor` there says more)"
	}
	return ""
}

// noteData takes what the search for a member's blocks has found, which the hosts may not have known.
func (r *Repair) noteData(d *Data) {
	if r.Level == Good && r.ThirdCopies == 0 && r.Waiting == 0 && d.Short > 0 {
		r.Answer = Answer{Notice, "Not yet confirmed in three homes: " + plural(d.Short, "object") + " of yours."}
	} else if r.Level == Good && d.Level == Trouble && !d.counted {
		r.Answer = Answer{Notice, "Unknown while your buckets cannot be read."}
	}
}

func (h Home) lost() bool {
	return !slices.ContainsFunc(h.Laptops, Laptop.works)
}

// unwatched reports whether a removed laptop has a volume for which no holder can speak.
func unwatched(view roster.View, homes []Home, heard, removed map[identity.Key]reply) bool {
	gone := placement.Gone{}
	for _, home := range homes {
		for _, laptop := range home.Laptops {
			if laptop.Gone {
				gone[laptop.Key] = true
			}
		}
	}
	speaks := func(host roster.Device) bool {
		r, awake := heard[host.Key]
		return awake && r.Work.DiskFault == ""
	}
	for _, laptop := range removed {
		for _, v := range laptop.Work.Volumes[:min(len(laptop.Work.Volumes), layout.Volumes)] {
			if v < layout.Volumes && !slices.ContainsFunc(placement.Holders(view, uint16(v), gone), speaks) {
				return true
			}
		}
	}
	return false
}
