package audit

import "keyroute.example/keyroute/lab/workload"

func lentCopies(p *workload.Plan, copies []placed) int {
	return count(copies, func(c placed) bool { return p.Devices[c.device].Role != workload.Laptop })
}

// LentShare is the bytes that members' devices hold of e's objects, for each byte of those.
func LentShare(p *workload.Plan, e Evidence) float64 {
	copies := place(p, e)
	var lent, live int64
	for _, object := range e.Objects {
		for _, b := range object.Blocks {
			live += b.Size
			lent += b.Size * int64(lentCopies(p, copies[b.ID]))
		}
	}
	return float64(lent) / float64(max(live, 1))
}

func heldMB(host Host) (held float64) {
	for _, c := range host.Copies {
		held += float64(c.Size) / 1e6
	}
	return held
}

// checkLenders holds each member's device to the disk that it lends, before the load and after it.
func (j *judge) checkLenders() {
	offers := map[string]float64{}
	for _, group := range j.Plan.Workload.Gateways {
		offers[group.Name] = group.LendMB
	}
	for _, gateway := range j.Plan.Gateways {
		device := j.Plan.Devices[gateway]
		held := max(heldMB(j.Before.Hosts[gateway]), heldMB(j.After.Hosts[gateway]))
		if held > offers[device.Group] {
			j.violate(SpareLimit, "%s holds %.1f MB, and lends %g", device.Name, held, offers[device.Group])
		}
	}
}
