package quota

// A member may keep its whole quota on the hosts of its own volumes, or spread it over all. So that it cannot do both,
// a host on which it grows asks some hosts of each kind what it has there.

import (
	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// SampleSteps: a host asks whenever the member has taken another such part of its allowance there.
	SampleSteps = 10
	// sampleMargin is how far past the quota an estimate may be, as a sample errs.
	sampleMargin = 1.05
)

// The kinds of host.
const (
	OwnHosts = iota
	OtherHosts
	Kinds
)

// Allowances is what a member may upload to each host of one kind.
type Allowances map[identity.Key]float64

// Allowances lists the hosts of each kind. There are none if a member's own volumes give it no more room.
func (l Limits) Allowances(member identity.Key) [Kinds]Allowances {
	kinds := [Kinds]Allowances{{}, {}}
	own := placement.OwnAllowances(l.view, member)
	for _, host := range l.view.Hosts() {
		part := l.Part() * float64(host.Weight) / float64(l.Self.Weight)
		if part > 0 && float64(own[host.Key]) > l.ownGain()*part {
			kinds[OwnHosts][host.Key] = float64(own[host.Key])
		} else {
			kinds[OtherHosts][host.Key] = part
		}
	}
	if len(kinds[OwnHosts]) == 0 {
		return [Kinds]Allowances{}
	}
	return kinds
}

// Estimate is a member's bytes on all hosts, judged by samples.
type Estimate struct {
	Over, OverKept bool // as in Sample

	shares [Kinds]Bytes // of the allowances
}

// Sampled judges the answers of some hosts of each kind. A kind of which none answered stays as in the last estimate.
func (l Limits) Sampled(last Estimate, kinds [Kinds]Allowances, answers map[identity.Key]block.Usage) Estimate {
	next := Estimate{shares: last.shares}
	var total Bytes
	for kind, allowances := range kinds {
		var said Bytes
		var answered, all float64
		for host, allowance := range allowances {
			all += allowance
			answer, ok := answers[host]
			if ok {
				// No answer counts for more than the host may hold, so a liar changes little.
				said.Live += min(max(float64(answer.Taken), 0), allowance)
				said.Kept += min(max(float64(answer.Kept), 0), KeptQuotas*allowance)
				answered += allowance
			}
		}
		share := &next.shares[kind]
		switch {
		case answered == 0:
		case kind == OtherHosts && l.Night(): // the few that are awake take every block, and are no sample of the rest
			*share = Bytes{min(share.Live, said.Live/answered), min(share.Kept, said.Kept/answered)}
		default:
			*share = Bytes{said.Live / answered, said.Kept / answered}
		}
		total = total.Plus(Bytes{share.Live * all, share.Kept * all})
	}
	bound := sampleMargin * layout.Copies * l.quota()
	next.Over = total.Live > bound
	next.OverKept = pastKept(total, bound)
	return next
}
