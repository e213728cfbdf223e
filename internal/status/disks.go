package status

import "fmt"

// maxFault bounds what is shown of a host's own account of its disk.
const maxFault = 200

// FaultText is how a disk's failure appears in a report. It is empty for nil.
func FaultText(err error) string {
	if err == nil {
		return ""
	}
	return shortFault(err.Error())
}

func shortFault(text string) string { return Printable(text[:min(len(text), maxFault)]) }

// sickness explains to a laptop's keeper that its disk does not work.
func (d *Disk) sickness() Answer {
	if d.NoRoom {
		return Answer{Trouble, fmt.Sprintf("This laptop's disk is too full for Keyroute to work (%s). "+
			"Free some space, and the node goes on by itself. After an upgrade it needs room for a second copy of "+
			"index/index.db. Delete nothing in the node's directory.", d.Fault)}
	}
	return Answer{Trouble, fmt.Sprintf("This laptop's disk does not work (%s). Other laptops take over its work "+
		"until it does. Check the disk and its cable, or replace it and restart the node.", d.Fault)}
}

// blindness explains that it may have blocks which it cannot show. The reason may end in a path, so nothing follows it.
func (d *Disk) blindness() Answer {
	return Answer{Trouble, "This laptop may have blocks that it cannot show: " + d.Unseen}
}

// noteSick names the laptops whose disks do not work, or are not all in sight.
func (r *Repair) noteSick(homes []Home) {
	if sick := names(homes, func(l Laptop) bool { return l.Fault != "" && !l.NoRoom }); sick != "" {
		r.lackCopies()
		r.Text += " With a disk that does not work, so that their copies do not count: " + sick + "."
	}
	if full := names(homes, func(l Laptop) bool { return l.NoRoom }); full != "" {
		r.lackCopies()
		r.Text += " With a disk that is too full to work, so free some space there: " + full + "."
	}
	// These refill like any whose disk was replaced, so the answer stands.
	if unseen := names(homes, func(l Laptop) bool { return l.Unseen != "" }); unseen != "" {
		r.Text += " Missing a disk or part of one, so run `keyroute doctor` there: " + unseen + "."
	}
}

// leftOver reports blocks on a laptop that the roster does not have as a host.
func (d Disk) leftOver() bool { return d.Offered == 0 && d.Used > 0 }

func (d Disk) leaveRunning() string {
	return "This laptop is no longer part of the cooperative, but still holds " + size(d.Used) +
		". Leave it running until `keyroute status` on a member's device says that it may be switched off " +
		"or, before level 4, \"Nothing to repair\"."
}
