package spare

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/repair/transfer"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// While readers are about, a sponsor waits for busyGap before a round, for a random part of busySpread more, and
	// for surveyTime for each of its blocks.
	busyGap, busySpread, surveyTime = 5 * time.Second, time.Minute, 4 * time.Millisecond
	// maxEntries keeps a list inside one message. The rest follows when the caller asks again.
	maxEntries = 100_000
	// untold stands for the sum that a host was told of, if it is to be told again.
	untold = 1
)

// sponsor looks after the spare copies of the volumes whose first holder this host is.
type sponsor struct {
	Config
	wake  chan struct{}
	began clock.Instant
	hurry chan struct{} // cuts the gap between rounds short

	// Only run uses these.
	told        map[slot]uint64 // the sum that each spare host was last told of
	deleted     deleted
	count       uint32 // the tally's, as last heard
	recountDue  bool
	restUntil   time.Time
	repeatAt    time.Time // the count, as some partition did not answer; zero if all did
	repeatPause time.Duration

	mu       sync.Mutex
	surveys  map[block.Volume]*survey // as the tally has counted them; nil until it has
	ration   placement.Ration
	stale    map[block.Volume]bool // changed since their survey
	staleAll bool
	nudged   bool // the ration has changed
	working  bool
	sleepers []identity.Key // spare hosts to tell when they wake
	demand   demand
}

// slot is a spare host of a volume.
type slot struct {
	volume block.Volume
	host   identity.Key
}

func newSponsor(cfg Config) *sponsor {
	s := &sponsor{
		Config: cfg, wake: make(chan struct{}, 1), hurry: make(chan struct{}, 1), told: map[slot]uint64{},
		stale: map[block.Volume]bool{}, staleAll: true, recountDue: true, began: clock.Now(),
		demand: demand{uploads: map[block.UploadID]*interest{}},
	}
	listMethod.Handle(cfg.Endpoint, s.serveList)
	StockMethod.Handle(cfg.Endpoint, s.serveStock)
	nudgeMethod.Handle(cfg.Endpoint, func(_ context.Context, from identity.Key, _ struct{}) (struct{}, error) {
		if from == s.tallier(cfg.Endpoint.Self()) {
			s.update(func() {
				s.nudged = true
				for _, in := range s.surveys {
					if in.has(func(k placement.Kind) bool { return k == k.Popular() }) {
						wake.Signal(s.hurry)
					}
				}
			})
		}
		return struct{}{}, nil
	})
	return s
}

func (s *sponsor) update(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
	wake.Signal(s.wake)
}

func (s *sponsor) changed(v block.Volume) {
	if s.place(v) == 0 {
		s.update(func() { s.stale[v] = true })
	}
}

func (s *sponsor) replan() { s.update(func() { s.staleAll = true }) }

func (s *sponsor) read(ref block.Ref, lent bool) {
	s.mu.Lock()
	in := s.surveys[ref.Volume]
	s.mu.Unlock()
	if in == nil || ref.ID.IsStriped() { // a stripe has 48 lines and its rows, however much it is read
		return
	}
	// Lenders keep a much-read small object readable by themselves. Of a large one they have only what has been read.
	_, large := in.large[ref.ID.Upload]
	if lent && !large {
		return
	}
	size, held := s.Shelf.Required.Size(ref)
	if !held {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.demand.note(in, ref.ID.Upload, size) {
		s.stale[ref.Volume] = true
		wake.Signal(s.hurry)
	}
	if s.due() {
		wake.Signal(s.wake)
	}
}

// due reports whether the tally should hear from this host. It needs s.mu.
func (s *sponsor) due() bool { return s.staleAll || len(s.stale) > 0 || s.nudged || s.demand.news() }

func (s *sponsor) pending() int {
	asleep := s.Presence.Asleep(s.tallier(s.Endpoint.Self()))
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.working || s.due() && !asleep || slices.ContainsFunc(s.sleepers, func(host identity.Key) bool { return !s.Presence.Asleep(host) }) {
		return 1 + len(s.stale)
	}
	return 0
}

func (s *sponsor) run(ctx context.Context) {
	routineAt, pause := time.Now().Add(s.Routine), time.Duration(0)
	for s.awaitRound(ctx) {
		if !time.Now().Before(routineAt) { // a spare host may have lost its disk, or found room
			routineAt = time.Now().Add(s.Routine)
			for at := range s.told {
				s.told[at] = untold
			}
			s.recountDue = true
		}
		if !s.repeatAt.IsZero() && !time.Now().Before(s.repeatAt) {
			s.repeatAt = time.Now().Add(s.repeatPause)
			s.recountDue = s.recountDue || placement.Daytime(s.Roster.Current(), s.Presence.Asleep) // partitions park at night
		}
		if s.recountDue && !time.Now().Before(s.restUntil) {
			s.findDeleted(ctx)
		}
		s.mu.Lock()
		due := s.due()
		s.working = s.working || due
		s.mu.Unlock()
		reported := !due || s.report(ctx)
		done := s.offer(ctx) && reported
		s.mu.Lock()
		s.working = !done || s.recountDue
		s.mu.Unlock()
		wait := time.Until(routineAt)
		if pause = retry.Next(pause); done {
			pause = 0
		} else {
			wait = min(wait, pause)
		}
		if s.recountDue {
			wait = min(wait, time.Until(s.restUntil))
		}
		if !s.repeatAt.IsZero() {
			wait = min(wait, time.Until(s.repeatAt))
		}
		wake.AfterOr(ctx, wait, s.wake)
	}
}

func (s *sponsor) findDeleted(ctx context.Context) {
	if s.recountDue = false; s.Index != nil && s.Share > 0 {
		deleted, uploads, complete := s.recount(ctx, s.deleted)
		s.deleted, s.restUntil = deleted, time.Now().Add(time.Duration(uploads)*recountRest)
		s.repeatPause = min(max(2*s.repeatPause, firstRecount), s.Routine)
		if s.repeatAt = time.Now().Add(s.repeatPause); complete {
			s.repeatAt, s.repeatPause = time.Time{}, 0
		}
	}
	s.replan()
}

// awaitRound lets changes collect, and reports whether ctx is still live. Spare copies can wait, so that takes
// longer while readers are about, and all sponsors do not start at once.
func (s *sponsor) awaitRound(ctx context.Context) bool {
	gap := busyGap + rand.N(busySpread)
	s.mu.Lock()
	for _, in := range s.surveys {
		gap += time.Duration(in.blocks) * surveyTime
	}
	s.mu.Unlock()
	for end := time.Now().Add(gap); ; {
		select {
		case <-ctx.Done():
			return false
		case <-s.hurry:
			return true
		case <-time.After(gather):
			if s.Replicator.Disk.Reads() == 0 || time.Now().After(end) {
				return true
			}
		}
	}
}

// report surveys the volumes that have changed, and has the tally count them. It returns false if that is
// worth trying again before anything else happens.
func (s *sponsor) report(ctx context.Context) bool {
	tallier := s.tallier(s.Endpoint.Self())
	if s.Presence.Asleep(tallier) {
		return true
	}
	s.mu.Lock()
	stale, all, surveys := s.stale, s.staleAll, map[block.Volume]*survey{}
	maps.Copy(surveys, s.surveys)
	s.stale, s.staleAll, s.nudged = map[block.Volume]bool{}, false, false
	stock := placement.Stock{Bytes: map[placement.Cell]int64{}, Reads: s.demand.report()}
	s.mu.Unlock()

	s.resurvey(surveys, stale, all)
	var bytes, small int64
	for _, in := range surveys {
		stock.Striped += in.striped
		for cell, total := range in.cells {
			stock.Bytes[cell], bytes = stock.Bytes[cell]+total.bytes, bytes+total.bytes
			if lendable(cell) {
				small += total.bytes
			}
		}
	}
	stock.Budget = int64(min(s.Share, maxShare) * float64(bytes+stock.Striped))
	if s.lavish() && placement.Young(s.Roster.Current()) {
		stock.Lavish = lavishShare * small
	}
	allotted, err := reportMethod.Call(ctx, s.Endpoint, rpc.Call{To: tallier, Class: pace.Copy}, stock)

	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil {
		s.Log.Debug("cannot report to the tally of spare copies", "err", err)
		maps.Copy(s.stale, stale)
		s.staleAll, s.nudged = s.staleAll || all, true
		return false
	}
	s.recountDue = s.recountDue || s.surveys != nil && allotted.Count != s.count
	s.surveys, s.ration, s.count = surveys, allotted.Ration, allotted.Count
	return true
}

// resurvey brings surveys up to date. A volume that this host is short of waits until repair has finished with it,
// or its list would make spare hosts drop just the copies that are most needed.
func (s *sponsor) resurvey(surveys map[block.Volume]*survey, stale map[block.Volume]bool, all bool) {
	if all {
		for v := range surveys {
			stale[v] = true
		}
		for info, err := range s.Shelf.Required.All() {
			if err == nil {
				stale[info.Volume] = true
			}
		}
	}
	for v := range stale {
		if s.Share == 0 || s.place(v) != 0 {
			delete(surveys, v)
			continue
		}
		switch held, err := s.Shelf.Required.List(v); {
		case err != nil || s.Repair.Lacks(v):
		case len(held) == 0:
			delete(surveys, v)
		default:
			s.mu.Lock()
			surveys[v] = newSurvey(slices.DeleteFunc(held, s.deleted.has), s.demand.popular)
			surveys[v].deleted = s.deleted
			s.mu.Unlock()
		}
	}
}

// offer calls the spare hosts that should have other blocks than they were last told. One that sleeps is told
// when it wakes, and nobody takes its place. It reports whether all the others have been told.
func (s *sponsor) offer(ctx context.Context) (done bool) {
	s.mu.Lock()
	surveys, ration := s.surveys, s.ration
	s.mu.Unlock()
	sums := map[slot]uint64{}
	for at := range s.told {
		sums[at] = 0
	}
	for v, in := range surveys {
		hosts := s.hosts(v)
		for level, host := range hosts[min(len(hosts), placement.Copies):] {
			sums[slot{volume: v, host: host}] = in.sum(copiesAt(ration, level))
		}
	}
	var sleepers []identity.Key
	offers := map[identity.Key][]slot{}
	for at, sum := range sums {
		if sum == s.told[at] {
			continue
		}
		if s.Presence.Asleep(at.host) {
			sleepers = append(sleepers, at.host)
			continue
		}
		if s.stands(at) {
			offers[at.host] = append(offers[at.host], at)
		} else {
			delete(s.told, at)
		}
	}
	var (
		group errgroup.Group
		mu    sync.Mutex
	)
	group.SetLimit(calls)
	for host, slots := range offers {
		group.Go(func() error {
			o := offerOf(slots, surveys, ration)
			if _, err := offerMethod.Call(ctx, s.Endpoint, rpc.Call{To: host, Class: pace.Copy, Punch: true}, o); err != nil {
				s.Log.Debug("cannot offer spare copies", "host", host.Short(), "err", err)
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			for _, at := range slots {
				if sums[at] == 0 {
					delete(s.told, at)
				} else {
					s.told[at] = sums[at]
				}
			}
			return nil
		})
	}
	err := group.Wait()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sleepers = sleepers
	return err == nil
}

// stands reports whether this host sponsors a slot's volume, and the slot's host still has that role.
func (s *sponsor) stands(at slot) bool {
	hosts := s.hosts(at.volume)
	if Sponsor(hosts) != s.Endpoint.Self() {
		return false
	}
	return slices.Index(hosts, at.host) >= placement.Copies
}

func offerOf(slots []slot, surveys map[block.Volume]*survey, ration placement.Ration) (o offer) {
	for _, at := range slots {
		o.Volumes = append(o.Volumes, at.volume)
		if surveys[at.volume] != nil && surveys[at.volume].has(ration.Favours) {
			o.Popular = append(o.Popular, at.volume)
		}
	}
	return o
}

func (s *sponsor) serveList(_ context.Context, from identity.Key, request listRequest) (reply listReply, _ error) {
	v := request.Volume
	if v >= layout.Volumes {
		return reply, errNotNow
	}
	hosts := s.hosts(v)
	level := slices.Index(hosts, from) - placement.Copies
	s.mu.Lock()
	in, ration, unknown := s.surveys[v], s.ration, s.surveys == nil || s.staleAll || s.stale[v] || s.working
	s.mu.Unlock()
	if Sponsor(hosts) != s.Endpoint.Self() || in == nil && (unknown || s.Repair.Lacks(v)) {
		return reply, errNotNow
	}
	var granted grant
	switch {
	case s.isLender(from):
		granted = lendable
	case level < 0:
		return reply, errNotNow
	default:
		granted = copiesAt(ration, level)
	}
	held, err := s.Shelf.Required.List(v)
	if err != nil {
		return reply, err
	}
	held = slices.DeleteFunc(held, func(info store.Info) bool { return in == nil || !in.grants(granted, info) })
	sums := transfer.SumsOf(held)
	reply.Differ = sums.Differ(&request.Sums)
	for _, info := range held {
		if reply.Differ.Has(info.ID) {
			kind := in.kindOf(info.ID.Upload, info.Size)
			reply.Entries = append(reply.Entries, Entry{info.ID, info.Generation, uint32(info.Size), kind, ration.Favours(kind)})
		}
	}
	for r := transfer.Ranges - 1; len(reply.Entries) > maxEntries; r-- { // whole ranges, or the caller would drop the rest
		reply.Differ &^= 1 << r
		reply.Entries = slices.DeleteFunc(reply.Entries, func(e Entry) bool { return !reply.Differ.Has(e.ID) })
	}
	return reply, nil
}
