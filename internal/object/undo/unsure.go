package undo

import (
	"context"
	"time"

	"keyroute.example/keyroute/internal/object"
)

// usualSkew is less than matters to a time that somebody has typed.
const usualSkew = 2 * time.Second

// nearby finds whether a name has a write within a span of time.
type nearby struct {
	run      *run
	from, to time.Time
	write    *object.Version
	exact    bool // one was taken at the very time of the undo
}

func (n *nearby) meet(v object.Version, tookEffect bool) {
	n.exact = n.exact || v.Taken().Equal(n.run.To)
	within := !v.Taken().Before(n.from) && v.Taken().Before(n.to)
	if within && tookEffect && !v.Filed && n.run.has(n.run.past, v) { // each change of a version is in its key's head too
		n.write = &v
	}
}

// findUnsure counts the objects with a write that may lie on either side of the undo's time. The seats have dated the
// writes, and the member has gone by another clock. If those differ, nobody here can tell which is right.
func (r *run) findUnsure(ctx context.Context) error {
	skew, err := r.past.Skew(ctx)
	if err != nil || max(skew.Ahead, skew.Behind) < usualSkew {
		return err
	}
	from, to := r.To.Add(-skew.Behind-usualSkew), r.To.Add(skew.Ahead+usualSkew)
	query := r.query(r.past)
	query.ChangedAfter = from.Add(-time.Millisecond)
	fromHistory := false
	begin := func() *nearby { return &nearby{run: r, from: from, to: to} }
	err = follow(ctx, r.past, query, begin, func(names []*nearby) error {
		for _, n := range names {
			fromHistory = fromHistory || n.exact
			if n.write != nil {
				r.plan.Unsure.add(change{key: n.write.Key})
			}
		}
		return nil
	})
	if fromHistory && skew.Spread < usualSkew { // one clock has then given all the times
		r.plan.Unsure = Tally{}
	}
	r.plan.NeedsExactTime = !fromHistory && r.plan.Unsure.Objects > 0
	return err
}
