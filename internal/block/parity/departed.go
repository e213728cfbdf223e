package parity

// A block leaves its volume's list when it is deleted, and also when its last copy is lost. Its stripe is then all
// that is left of it. So a stripe stands until each block that has left the list is known to need it no longer.

import (
	"slices"

	"keyroute.example/keyroute/internal/block"
)

// reviveTries is in how many periods a lost block is tried for. That is two weeks, as its stripe's hosts may be away.
const reviveTries = 28

// departure is what is known of a block that has left its list.
type departure struct {
	released bool // it needs no stripe
	lost     bool // it is to be rebuilt now
	tried    bool // since the last Retry
	tries    int
}

// wanted reports whether a block should stay in a stripe.
func (l *Ledger) wanted(part Part) bool { return !l.departures[part].released || l.listed(part) }

// inDoubt reports whether a block has left its list, and may be lost.
func (l *Ledger) inDoubt(part Part) bool { return !l.departures[part].released && !l.listed(part) }

// Departed lists the blocks that have left their lists, and are to be asked about.
func (l *Ledger) Departed() map[block.Volume][]Part {
	departed, known := map[block.Volume][]Part{}, map[Part]departure{}
	for e, i := range l.kept {
		for _, part := range e.Stripes[i].Parts {
			if l.listed(part) {
				continue
			}
			d := l.departures[part]
			known[part] = d
			if !d.released && !d.lost && !d.tried {
				departed[part.Ref.Volume] = append(departed[part.Ref.Volume], part)
			}
		}
	}
	l.departures = known
	return departed
}

// Release says that a block has been deleted, or still has copies.
func (l *Ledger) Release(part Part) {
	l.departures[part] = departure{released: true}
	l.changed = true
}

// Lose says that a record names a block, and that its volume's first holder neither has it nor knows who does.
func (l *Ledger) Lose(part Part) {
	l.departures[part] = departure{lost: true, tries: l.departures[part].tries}
}

// Tried leaves a block until Retry. By then it is listed again, if it has been rebuilt.
func (l *Ledger) Tried(part Part) {
	tries := l.departures[part].tries + 1
	l.departures[part] = departure{tried: true, tries: tries}
	if tries >= reviveTries {
		l.Release(part)
	}
}

// Revival is a lost block, and the stripe to rebuild it from. Its location has no group.
type Revival struct {
	Location
	Part Part
}

// Revivals picks the next lost blocks, up to the one whose stripe passes so many bytes.
func (l *Ledger) Revivals(bytes int64) (revivals []Revival) {
	if len(l.departures) == 0 {
		return nil
	}
	for e, i := range l.kept {
		s := e.Stripes[i]
		at := slices.IndexFunc(s.Parts, func(part Part) bool { return l.departures[part].lost })
		if at < 0 || l.rowless(e, i) {
			continue
		}
		location := Location{Stripe: s, Batch: e.id, Index: i, Bearers: e.Bearers}
		revivals = append(revivals, Revival{location, s.Parts[at]})
		bytes -= s.Bytes()
		if bytes <= 0 || len(revivals) == BatchSize {
			break
		}
	}
	return revivals
}
