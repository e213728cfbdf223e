package quota

import (
	"math"
	"slices"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/mesh/identity"
)

// mostCopies is how many times its quota a member may have on all hosts together, before those refuse too where its
// part is not used up. That leaves room for blocks on their way to other holders, or for one liar.
const mostCopies = layout.Copies + 1

// Write is a new block that its writer offers.
type Write struct {
	Member identity.Key
	Total  int64          // the bytes of its upload
	Size   int            // its own. Zero only asks whether the upload may start.
	Others []identity.Key // the hosts that are to have it too
}

// begins reports whether a refusal would end no upload that is under way.
func (w Write) begins() bool { return w.Size == 0 || w.Total <= block.MaxSize }

// Decision is the answer to a block. The zero value takes it.
type Decision struct {
	Need    Need    // if set, measure that and ask again
	Refusal error   // otherwise, if set, why the block is refused
	Ration  *Ration // if set, the block is taken all the same while this lasts
}

// Write decides on a new block, for which the disk has room.
//
// An upload may start while any of the member's part is left, and may then overdraw.
func (l Limits) Write(w Write, u Usage) Decision {
	l = l.For(w.Member)
	coming := float64(w.Size)
	if w.Size == 0 {
		coming = float64(max(w.Total, 0))
	}
	part := l.Part()
	if u.Taken+coming >= part/SampleSteps/2 {
		part = max(part, l.own(w.Member))
		if u.Sample == nil {
			return Decision{Need: NeedSample{Coming: coming, Allowance: part}}
		}
	}
	beyond := l.overdraft() - float64(w.Size) // how far past its part the member may be
	if w.begins() {
		beyond = min(beyond, 0)
	}
	if u.Count == nil && u.Taken >= part+beyond {
		return Decision{Need: NeedCount{Enough: u.Taken - part - beyond}}
	}
	kept := l.decideKept(w, u, part, beyond)
	if kept.Need != nil || kept.Refusal != nil {
		return kept
	}
	return l.decideLive(w, u, part, beyond)
}

// decideLive holds a member to its quota.
func (l Limits) decideLive(w Write, u Usage, part, beyond float64) Decision {
	here := l.split(u, part)
	poll := Decision{Need: NeedPoll{Live: here.charged, Enough: here.charged}}

	// If the whole quota is used up, the member counts as having at least its part here, and what it has added since.
	least := 0.0
	if u.Sample != nil && u.Sample.Over {
		least = part + u.Sample.Since
	}
	switch {
	case here.charged < part+beyond:
		// The quota may have gone to a few other hosts, as it does at night. Reports only raise that question.
		if here.charged+u.Reported.Live <= mostCopies*l.quota() {
			break
		}
		if u.Poll == nil {
			return poll
		}
		if u.Poll.Over {
			least = max(least, part+max(here.charged-u.Poll.Began, 0))
		}
	case least == 0 && l.most(part) > part:
		// A write needs two homes. So a member whose data has missed one home would be refused with that home's part
		// unused, and at night with the parts of all that sleep. It may have here what all hosts together say is left.
		if u.Poll == nil {
			return poll
		}
		part = max(part, min(l.most(part), u.Poll.Leeway))
		here.pardon = l.split(u, part).pardon
	}

	// Only a member with much garbage is asked about, so that a liar stops nobody else.
	littered := false
	if least == 0 && len(w.Others) > 0 && here.garbage > here.pardon/2 {
		if u.Poll == nil {
			return poll
		}
		littered = slices.ContainsFunc(w.Others, func(host identity.Key) bool {
			return slices.Contains(u.Poll.Littered, host)
		})
	}
	if littered {
		least = part
	}

	charged := max(here.charged, least)
	if charged < part+beyond {
		return Decision{}
	}
	refusal := block.ErrQuota
	forGarbage := least == 0 || littered
	if forGarbage && here.Live < part+beyond {
		refusal = block.ErrUncollected
	}
	return Decision{Refusal: refusal, Ration: ration(w.Total, part, charged-l.overdraft())}
}

// most is the most that leeway can make of a member's part.
func (l Limits) most(part float64) float64 { return max(part, l.stretched(), l.night*l.quota()) }

// Polled judges a poll about a member with so many live bytes here. answered is the live bytes on the hosts that
// answered, and reported those on all others, sleepers too. last is the poll before.
func (l Limits) Polled(last Poll, live, answered, reported float64) Poll {
	next := Poll{
		Leeway: live + l.quota() - (live+reported)/layout.Copies,
		Over:   live+answered > mostCopies*l.quota(),
		Began:  live,
	}
	if last.Over {
		next.Began = min(live, last.Began)
	}
	return next
}

// latest asks for a count that is worth refusing a block on.
var latest = Decision{Need: NeedCount{Enough: math.Inf(1)}}
