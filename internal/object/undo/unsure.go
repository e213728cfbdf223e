package undo

// The seats have dated the writes, and the member has gone by another clock. Whenever some clock puts a write on the other
// side of the undo's time than the seats do, nobody here can tell which is right. There are three such cases:
//
//   - The seats' clocks differ from this device's now.
//   - They differed from the writer's, which has noted that in its record.
//   - The writer has since been shut out, and may have used a certificate for as long as that was good.
//
// An undo then changes nothing, unless its time is that of a write in the history. Such a time names a place in the seats' own
// order, which needs no clock. The objects that are in doubt even so are named.

import (
	"context"
	"errors"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
)

// ErrUnsure refuses an undo whose time does not tell which writes it is to take back.
var ErrUnsure = errors.New("nothing was changed, as some writes may have been made before that time or after it. " +
	"Give the time of the first write to take back, as the history shows it")

// doubts finds the writes that may lie on either side of the undo's time.
type doubts struct {
	run    *run
	ousted func(object.Author) bool
	// The seats may have misdated the writes that they took from early to before late.
	early, late time.Time
	signed      time.Time // the undo's time by the writers' clocks

	named  Tally
	anchor *object.Version // a write that was taken at the very time of the undo
}

func (d *doubts) isUnsure(v object.Version) bool {
	to, taken := d.run.To, v.Taken()
	before := taken.Before(to)
	skewed := !taken.Before(d.early) && taken.Before(d.late)
	signed := taken.Add(v.Dissent())
	disputed := before != signed.Before(d.signed)
	reordered := before && d.anchor == nil && v.Dated.Sub(to) >= index.UsualSkew
	backdated := before && to.Sub(taken) <= index.Leeway && d.ousted(v.Author)
	return v.Record.Taken != 0 && (skewed || disputed || reordered || backdated)
}

// nearby is what doubts finds of one name.
type nearby struct {
	*doubts
	unsure, exact *object.Version
}

func (n *nearby) meet(v object.Version, tookEffect bool) {
	if v.Taken().Equal(n.run.To) {
		n.exact = &v
	}
	// Each change of a version is in its key's head too.
	if tookEffect && !v.Filed && n.run.has(n.run.past, v) && n.isUnsure(v) {
		n.unsure = &v
	}
}

// search names the objects in doubt, and returns a write that was taken at the very time of the undo, or nil.
func (d *doubts) search(ctx context.Context) (exact *object.Version, _ error) {
	d.named = Tally{}
	query := d.run.query(d.run.past)
	query.ChangedAfter = earliest(earliest(d.early, d.signed), d.run.To.Add(-index.Leeway)).Add(-time.Millisecond)
	err := follow(ctx, d.run.past, query, func() *nearby { return &nearby{doubts: d} }, func(names []*nearby) error {
		for _, n := range names {
			if n.exact != nil {
				exact = n.exact
			}
			if n.unsure != nil {
				d.named.add(change{key: n.unsure.Key})
			}
		}
		return nil
	})
	return exact, err
}

// findUnsure sets the plan's Unsure and NeedsExactTime.
func (r *run) findUnsure(ctx context.Context) error {
	skew, err := r.past.Skew(ctx)
	if err != nil {
		return err
	}
	d := &doubts{run: r, ousted: r.past.Ousted(), early: r.To, late: r.To, signed: r.To}
	if max(skew.Ahead, skew.Behind) >= index.UsualSkew {
		d.early, d.late = r.To.Add(-skew.Behind-index.UsualSkew), r.To.Add(skew.Ahead+index.UsualSkew)
	}
	d.anchor, err = d.search(ctx)
	if err == nil && d.anchor != nil && d.named.Objects > 0 {
		// Each clock is now compared only with itself: the seats' with the anchor's time, and the writers' with its writer's.
		d.signed = r.To.Add(d.anchor.Dissent())
		if skew.Spread < index.UsualSkew {
			d.early, d.late = r.To, r.To
		}
		_, err = d.search(ctx)
	}
	r.plan.Unsure = d.named
	r.plan.NeedsExactTime = d.anchor == nil && d.named.Objects > 0
	return err
}
