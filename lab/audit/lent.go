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

// checkLenders holds each member's device to the disk that it lends.
func (j *judge) checkLenders() {
	offers := map[string]float64{}
	for _, group := range j.Plan.Workload.Gateways {
		offers[group.Name] = group.LendMB
	}
	for _, gateway := range j.Plan.Gateways {
		device := j.Plan.Devices[gateway]
		var held float64
		for _, c := range j.After.Hosts[gateway].Copies {
			held += float64(c.Size) / 1e6
		}
		if held > offers[device.Group] {
			j.violate(SpareLimit, "%s holds %.1f MB, and lends %g", device.Name, held, offers[device.Group])
		}
	}
}
