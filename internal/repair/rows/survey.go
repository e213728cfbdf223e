package rows

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/block/stripe"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/repair/queue"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// Making one row takes the whole stripe over the lines, and so does making several. So a stripe waits until it
	// lacks batchRows.
	batchRows = 2
	// Surveys begin between one and two settleTimes after a start or a change, when hosts know who is awake.
	settleTime = 20 * time.Second
	// A stripe that was stored within freshTime is left to the hosts that its writer sent it to.
	freshTime = 2 * deputyWait
	// A survey that had to leave something is repeated after a pause, which doubles from leastPause.
	leastPause = 2 * time.Minute
)

// surveyAll looks after every stripe of which this host has a manifest or a row.
func (s *Service) surveyAll(ctx context.Context) {
	for pause := leastPause; wake.After(ctx, settleTime+rand.N(settleTime)); {
		done := true
		for _, v := range volumesWith(s.Required, block.ID.IsManifest) {
			if holders := s.awake(s.hosts(v, placement.Copies)); len(holders) > 0 && s.isSelf(holders[0]) {
				done = s.survey(ctx, v) && done
			}
		}
		s.surveying.Store(false)
		for _, v := range volumesWith(s.Spares, block.ID.IsRow) {
			s.collect(ctx, v)
		}
		wait := s.Routine
		if done {
			pause = leastPause
		} else {
			wait, pause = min(pause, wait), min(2*pause, wait)
		}
		wake.AfterOr(ctx, wait, s.replans)
	}
}

func volumesWith(held *store.Store, is func(block.ID) bool) []block.Volume {
	volumes := map[block.Volume]bool{}
	for info, err := range held.All() {
		if err == nil && is(info.ID) {
			volumes[info.Volume] = true
		}
	}
	return slices.Sorted(maps.Keys(volumes))
}

// survey mends the stripes whose manifests lie in a volume. It reports whether it left nothing for later.
func (s *Service) survey(ctx context.Context, v block.Volume) (done bool) {
	held, err := s.Required.List(v)
	held = slices.DeleteFunc(held, func(info store.Info) bool { return !info.ID.IsManifest() || s.spoilt.Contains(info.ID.Stripe()) })
	all := len(held)
	held = slices.DeleteFunc(held, func(info store.Info) bool { return time.Since(info.Stored).Abs() < freshTime })
	if done = err == nil && len(held) == all; len(held) == 0 {
		return done
	}
	group := stripe.OfManifest(block.Ref{Volume: v}).Group
	circle := s.circle(group)
	bearers := keysOf(circle.Bearers)
	have := s.list(ctx, s.awake(bearers), listRequest{Volume: v})
	lost := s.lostSlices(ctx, group, held)
	wanted := 0
	for _, reply := range have {
		wanted = max(wanted, min(reply.Room, circle.Rows))
	}
	silent := s.silentBearers(v, bearers, max(wanted, placement.UsualRows), have)

	mendings := map[block.Ref]mending{}
	for _, info := range held {
		m := mending{have: have, lost: lost[info.Ref], rank: queue.Last}
		// Nobody knows which rows the silent bearers have. So if a stripe is short all the same, it gets every row that
		// has not been seen.
		if takers := assign(info.ID, min(circle.Rows, stripe.SignedRows(info.Size)), bearers, have); len(takers)-silent >= batchRows {
			m.takers = takers
		}
		if len(m.lost) == 0 {
			m.rank = queue.Parity
		}
		if len(m.lost)+len(m.takers) > 0 {
			mendings[info.Ref] = m
		}
	}
	refs := slices.Collect(maps.Keys(mendings))
	slices.SortFunc(refs, func(a, b block.Ref) int { return int(mendings[a].rank) - int(mendings[b].rank) })
	named := s.named(ctx, refs)
	for _, ref := range refs {
		live, answered := named[ref.ID.Upload]
		if done = done && answered; live {
			s.surveying.Store(true)
			done = s.mendStored(ctx, ref, mendings[ref]) == nil && done
		}
	}
	return done
}

func (s *Service) mendStored(ctx context.Context, ref block.Ref, m mending) (err error) {
	m.Manifest, err = s.manifest(ref)
	if err != nil {
		return nil //nolint:nilerr // a later survey finds it repaired
	}
	return s.mend(ctx, m)
}

// silentBearers counts those that have not answered and may have rows. They are probably asleep, and a nap must move
// nothing. Without an earlier word, a bearer may have some if it is near enough to the front to have stood in.
func (s *Service) silentBearers(v block.Volume, bearers []identity.Key, rows int, have lists) (silent int) {
	bore := map[identity.Key]bool{}
	for place, host := range bearers {
		had, heard := s.bore[v][host]
		if reply, answered := have[host]; answered {
			bore[host] = len(reply.Has) > 0
			continue
		}
		if heard {
			bore[host] = had
		}
		// The first bearers get the rows of new stripes, whatever they had when they were last heard.
		if had || place < rows || !heard && place < 2*rows {
			silent++
		}
	}
	s.bore[v] = bore
	return silent
}

// lostSlices finds the slices that every holder of their volume says it lacks. A holder that is silent may have them.
func (s *Service) lostSlices(ctx context.Context, g placement.Group, manifests []store.Info) map[block.Ref][]int {
	lost := map[block.Ref][]int{}
	for i := range block.Slices {
		in, unseen := block.Volume(g.Volume(i)), slices.Clone(manifests)
		holders := s.hosts(in, placement.Copies)
		if len(s.awake(holders)) < len(holders) {
			continue
		}
		for _, holder := range holders {
			if len(unseen) > 0 {
				answer := s.list(ctx, []identity.Key{holder}, listRequest{Volume: manifests[0].Volume, In: &in})
				unseen = slices.DeleteFunc(unseen, func(m store.Info) bool { return len(answer) == 0 || answer.show(m.ID) })
			}
		}
		for _, info := range unseen {
			if m, err := s.manifest(info.Ref); err == nil && i < len(m.Slices) { // an upload's last stripe may have few
				lost[info.Ref] = append(lost[info.Ref], i)
			}
		}
	}
	return lost
}

// Cover is the rows of a stripe that bearers have shown.
type Cover struct {
	Rows   int
	Steady int // of those, on steady laptops
}

// Cover asks the bearers that are awake about the stripes of some blocks of one volume. It leaves out any that are no slices.
func (s *Service) Cover(ctx context.Context, v block.Volume, ids []block.ID) map[block.ID]Cover {
	covers, have := map[block.ID]Cover{}, map[block.Volume]lists{}
	view, bearers := s.Roster.Current(), s.awake(keysOf(s.circle(placement.GroupOf(uint16(v))).Bearers))
	for _, id := range ids {
		if !id.IsSlice() {
			continue
		}
		in := stripeOf(block.Ref{ID: id, Volume: v}).Manifest().Volume
		if have[in] == nil {
			have[in] = s.list(ctx, bearers, listRequest{Volume: in})
		}
		var cover Cover
		for _, host := range have[in].rowsOf(id) {
			cover.Rows++
			if device, _ := view.Device(host); device.Steady {
				cover.Steady++
			}
		}
		covers[id] = cover
	}
	return covers
}
