package quota

// Deleted and overwritten objects are kept so that they can be brought back. Their bytes do not count against the
// quota, or deleting would not relieve it. They have a bound of their own, which refuses new blocks and never drops
// old ones: otherwise a thief could flush a member's past with junk.

import (
	"math"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/layout"
)

const (
	// KeptQuotas is how many quotas a member's live and kept bytes may take together.
	KeptQuotas = 2
	// A host refuses a member who keeps keptPerFree times as much there as is left for new blocks. So as a disk fills,
	// whoever keeps most is refused first, and those who keep nothing get the last of it.
	keptPerFree = 8
)

// pastKept reports whether kept bytes have used up their room beside an allowance for live ones. Fewer kept bytes
// than that allowance always fit, since the live ones are bounded by it.
func pastKept(b Bytes, allowance float64) bool {
	return b.Kept > 0 && b.Kept >= allowance && b.Live+b.Kept >= KeptQuotas*allowance
}

// decideKept holds a member's kept bytes to their bound.
func (l Limits) decideKept(w Write, u Usage, part, beyond float64) Decision {
	keepable := keptPerFree * max(l.Writes-u.Used, 0)
	if u.Count == nil && u.Taken > keepable && w.begins() {
		return Decision{Need: NeedCount{}}
	}
	here := l.split(u, part).Bytes
	// This bound needs nobody's word, and also ends an upload that is under way.
	onThisHost := pastKept(Bytes{Live: here.Live - beyond, Kept: here.Kept}, l.most(part))
	crowdsOthers := w.begins() && here.Kept > keepable
	sampled := w.begins() && u.Sample != nil && u.Sample.OverKept
	// Reports never take from a member the first part on a host, so liars cannot stop all its writes.
	reported := w.begins() && here.Live+here.Kept >= part && pastKept(here.Plus(u.Reported), layout.Copies*l.quota())

	switch {
	case !onThisHost && !crowdsOthers && !sampled && !reported:
		return Decision{}
	case u.Count == nil || !u.Count.Latest:
		return latest
	case reported && u.Poll == nil:
		return Decision{Need: NeedPoll{Live: here.Live, Enough: math.Inf(1)}}
	}
	// Only a lock is let through. Pruning would not help, as what it deletes is kept too.
	refusal := Decision{Refusal: block.ErrKept}
	if w.Total <= lockSize && here.Live+here.Kept < (KeptQuotas+1)*l.most(part)+l.overdraft() {
		refusal.Ration = ration(w.Total, part, 0)
	}
	return refusal
}
