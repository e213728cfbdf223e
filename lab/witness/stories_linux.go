package witness

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"keyroute.example/keyroute/lab/witness/record"
	"keyroute.example/keyroute/lab/witness/street"
)

const (
	// pack is the size of the objects that fill a quota, and lock that of a backup program's lock.
	pack, lock = 1_000_000, 200
	// reliefWithin is how long deleted bytes may go on counting against a quota.
	reliefWithin = time.Minute
	// fullAfter is how many refusals in a row show that a member can store no more.
	fullAfter = 10
)

func kept(m int, name string, n int) string { return key("kept", m, name, n) }

// fill has a member store packs until they are refused for lack of room, or up to most bytes. It returns their keys.
func (v *village) fill(ctx context.Context, m int, most float64) (stored []string) {
	g := v.people[m]
	v.fail(street.Retry(ctx, func() error { return v.clients[g].CreateBucket(ctx, bucket("kept", m)) }))
	deadline := v.now() + v.Length + 2*serviceWithin
	for n, refused := 0, 0; refused < fullAfter && float64(len(stored)*pack) < most && ctx.Err() == nil; n++ {
		op := v.load.put(kept(m, v.scene, n), pack)
		op.Expect = record.Filling
		switch op = v.send(ctx, g, op); {
		case op.Accepted():
			stored, refused = append(stored, op.Key), 0
			continue
		case op.Start > deadline:
			v.find(noService, fmt.Sprintf("%s is neither full nor served: %d %s", member(m), op.Status, op.Error), op)
			return stored
		case op.Status == http.StatusInsufficientStorage:
			refused++
		}
		pause(ctx, 200*time.Millisecond)
	}
	v.logf("%s stored %d MB", member(m), len(stored)*pack/1e6)
	return stored
}

// must sends a request until it is answered. Only 503 may delay that, as the judge allows no 507 here.
func (v *village) must(ctx context.Context, op record.Op) bool {
	op = v.insist(ctx, v.now()+v.Length+serviceWithin, noService, func() record.Op {
		if op.Kind == record.Put {
			op = v.load.put(op.Key, op.Sent.Size)
		}
		return v.send(ctx, v.local[0], op)
	})
	return op.Answered()
}

// quota has a member fill their quota in a storm. In a second, which starts with a power cut, they lock, read and delete.
// A minute later they can store again. No other member may get 507.
func (v *village) quota(ctx context.Context) {
	quota := v.street.QuotaGB * 1e9
	var stored []string
	v.act(ctx, "fill", func(s *storm) {
		s.rage(3, pauses, kills)
		stored = v.fill(ctx, 0, 2*quota)
	})
	if v.recover(ctx); float64(len(stored)*pack) < quota/2 || float64(len(stored)*pack) >= 2*quota {
		v.find(wrongRoom, fmt.Sprintf("a quota of %.0f MB took %d MB", quota/1e6, len(stored)*pack/1e6))
	}
	stored = append(stored, v.topUp(ctx, quota)...)
	v.checkWarned(ctx, len(stored)*pack, quota)
	var deleted time.Duration
	v.act(ctx, "prune", func(s *storm) {
		s.during("power-cut", Kill, Start, s.take(s.hosts, len(s.hosts), s.from, s.from), s.from, s.from)
		s.rage(3, pauses, kills)
		pause(ctx, time.Second)
		v.must(ctx, v.load.put(kept(0, "lock", 0), lock))
		each(stored, 4, func(i int, key string) {
			if v.must(ctx, record.Op{Kind: record.Get, Key: key}); float64(i*pack) >= quota/4 {
				v.must(ctx, record.Op{Kind: record.Delete, Key: key})
			}
		})
		v.must(ctx, record.Op{Kind: record.Delete, Key: kept(0, "lock", 0)})
		deleted = v.now()
	})
	v.recover(ctx)
	v.until(ctx, deleted+reliefWithin)
	v.act(ctx, "refill", func(*storm) {
		for n := 0; float64(n*pack) < quota/4; n++ {
			if !v.must(ctx, v.load.put(kept(0, "again", n), pack)) {
				break
			}
		}
	})
	v.recover(ctx)
}

// topUp fills what hosts that were away have left of the quota.
func (v *village) topUp(ctx context.Context, quota float64) []string {
	v.scene = "top-up"
	return v.fill(ctx, 0, quota)
}

// checkWarned demands that the first member's status shows what they store, and warns if that is 80% of their quota.
func (v *village) checkWarned(ctx context.Context, stored int, quota float64) {
	var status struct {
		Data struct {
			Used  int     `json:"used_bytes"`
			Quota float64 `json:"quota_bytes"`
		}
		Answers []struct{ Level, Text string }
	}
	_, err := v.Devices[v.people[0]].Control(ctx, http.MethodGet, "/v1/status", &status)
	warned := slices.ContainsFunc(status.Answers, func(a struct{ Level, Text string }) bool {
		return a.Level != "good" && strings.Contains(a.Text, "quota")
	})
	if status.Data.Used < stored || status.Data.Quota != quota || !warned && float64(stored) >= 0.8*quota {
		v.find(wrongRoom, fmt.Sprintf("with %d bytes of %.0f stored, the status says %+v (error: %v)", stored, quota, status, err))
	}
}

// brim has members fill the cooperative in a storm. Then a laptop dies and is revoked, and there must be room to repair it.
func (v *village) brim(ctx context.Context) {
	from := v.now()
	fillAll := func() { each(v.people[:4], 4, func(m, _ int) { v.fill(ctx, m, 1e9) }) }
	s := v.act(ctx, "fill", func(s *storm) {
		s.rage(3, pauses, kills)
		fillAll()
	})
	v.scene = "top-up"
	fillAll()
	s.demandThree(s.live(), v.now()+copiesWithin, from)
	s = v.act(ctx, "loss", func(s *storm) {
		s.victim = s.take(s.busiest(), 1, s.from, s.to)
		s.rage(4, pauses)
		s.until(ctx, s.part(0.2))
		v.destroy(s.victim)
		keeper := member(s.victim[0])
		phrase, err := v.street.Phrase(keeper)
		v.fail(err)
		v.command(ctx, keeper, "", "device", "revoke", "--yes", laptopOf(keeper), phrase)
	})
	v.bury(s.victim)
	v.note(record.FullDisk, nil, from)
	v.awaitSeats(ctx, v.now()+seatsWithin)
	s.demandThree(s.live(), s.to+copiesWithin, s.from)
}

// expel has three keepers of seven expelled at one meeting, in a storm. They are the seats of the fullest partition, and
// their laptops run until every block is in three other homes and the status shows no repair.
func (v *village) expel(ctx context.Context) {
	s := v.act(ctx, "expel", func(s *storm) {
		s.victim = s.take(s.busiest(), 3, s.from, s.from)
		voters := slices.DeleteFunc(s.rng.Perm(len(v.people)), func(m int) bool { return slices.Contains(s.victim, m) })
		s.rage(3, pauses, kills)
		s.until(ctx, s.part(0.3))
		for votes := range slices.Chunk(voters, len(s.victim)) { // a senior may vote to expel one keeper at a time
			each(votes, len(votes), func(i, m int) { v.command(ctx, member(m), "", "expel", "--yes", member(s.victim[i])) })
		}
		v.note("expel", s.victim, s.part(0.3))
	})
	s.demandThree(s.live(), s.to+copiesWithin, s.from)
	if err := street.Retry(ctx, func() error { return v.repairing(ctx) }); err != nil {
		v.find(fewCopies, err.Error())
	}
	v.destroy(s.victim)
	v.bury(s.victim)
	v.recover(ctx)
	v.checkUnstuck(ctx)
}

func (v *village) repairing(ctx context.Context) error {
	var status struct {
		Repair struct {
			Blocks int `json:"blocks_left"`
		}
	}
	_, err := v.Devices[v.local[0]].Control(ctx, http.MethodGet, "/v1/status?data=none", &status)
	if err == nil && status.Repair.Blocks > 0 {
		err = fmt.Errorf("the status shows %d blocks to repair", status.Repair.Blocks)
	}
	return err
}

// checkUnstuck demands that every partition can serve, with records or without.
func (v *village) checkUnstuck(ctx context.Context) {
	if err := street.Retry(ctx, func() error {
		out, err := v.street.Once(ctx, v.Devices[v.local[0]].Name, "", "rescue")
		if err == nil && !strings.Contains(out, "nothing to rescue") {
			err = fmt.Errorf("keyroute rescue says: %.300s", out)
		}
		return err
	}); err != nil {
		v.find(noService, err.Error())
	}
}

// retire has a busy seat retire in a storm, and destroys it the moment that it says that this is safe.
// All that it held must be in three other homes at that moment.
func (v *village) retire(ctx context.Context) {
	var short []string
	s := v.act(ctx, "retire", func(s *storm) {
		s.victim = s.take(s.busiest(), 1, s.from, s.to)
		s.rage(3, pauses, kills)
		s.until(ctx, s.part(0.2))
		had := v.Devices[s.victim[0]].files()
		v.command(ctx, v.names(s.victim)[0], "", "retire")
		v.destroy(s.victim)
		short = s.short(had)
		v.logf("%v has retired, with %d blocks", v.names(s.victim), len(had))
	})
	v.bury(s.victim)
	live := s.live()
	for _, file := range short {
		if slices.Contains(live, file) {
			v.find(fewCopies, file+" was in fewer than three other homes when its holder was safe to unplug")
		}
	}
	s.demandThree(live, v.now()+copiesWithin, s.from)
	v.recover(ctx)
	v.checkUnstuck(ctx)
}

// resume destroys one home of three in a power cut, which leaves every partition stuck. The other two keepers give
// their word while the load goes on. Every acknowledged write was in two homes, so nothing may be lost.
func (v *village) resume(ctx context.Context) {
	v.act(ctx, "storm", func(s *storm) { s.rage(3, pauses, kills) })
	v.recover(ctx)
	v.awaitFounding(ctx)
	s := v.act(ctx, "resume", func(s *storm) {
		s.victim = s.take(s.hosts, 1, s.from, s.to)
		survivors := slices.DeleteFunc(slices.Clone(s.hosts), func(d int) bool { return d == s.victim[0] })
		s.until(ctx, s.part(0.3))
		v.apply(Kill, s.hosts)
		v.destroy(s.victim)
		v.apply(Start, survivors)
		v.note("power-cut", survivors, s.part(0.3))
		pause(ctx, rosterWithin)
		for _, laptop := range v.names(survivors) {
			v.command(ctx, laptop, "no\n", "rescue", "resume")
		}
		pause(ctx, v.Length/2)
	})
	v.bury(s.victim)
	v.recover(ctx)
	v.checkUnstuck(ctx)
}

// awaitFounding waits until every partition has had an epoch. Until then it needs all three founders, and no word helps.
func (v *village) awaitFounding(ctx context.Context) {
	const partitions = 1024
	err := street.Retry(ctx, func() error {
		founded := 0
		for _, views := range v.seats(ctx) {
			if slices.ContainsFunc(views, func(view seat) bool { return view.Epoch > 0 }) {
				founded++
			}
		}
		if founded < partitions {
			return fmt.Errorf("only %d partitions have been founded", founded)
		}
		return nil
	})
	if err != nil {
		v.find(noService, err.Error())
	}
	v.logf("the founding is over")
}

// live returns the blocks of every current version.
func (s *storm) live() []string { return s.owed(slices.Collect(maps.Keys(s.inventory()))) }
