package index_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
)

// Five laptops are off for days. They then hear of the last epoch, but its seats go before they have copied its records.
// Another has a write that failed, and whose blocks have been collected.
func TestOldWritesComeBackAfterARescueFromOlderCopies(t *testing.T) {
	long(t)
	const generation = 3 * time.Minute
	for how, back := range map[string]func(seated []*indextest.Host){
		"one wakes": func(seated []*indextest.Host) { seated[0].Wake() },
		"all start": func(seated []*indextest.Host) { start(seated...) },
	} {
		t.Run(how, func(t *testing.T) {
			play(t, indextest.Options{Homes: 9, Hints: true, Generation: generation}, func(s scene) {
				const days = 4
				s.put("a", "kept")
				for day := range days {
					s.put(fmt.Sprint("changed", day), "old")
					s.put(fmt.Sprint("deleted", day), "old")
				}
				sleeper := s.Seats()[4]
				s.abandon(sleeper, "a", "forgotten", upload.ID)
				sleeper.Kill()
				s.drop(nil)
				s.replaced(time.Minute, sleeper)
				s.age(2)
				s.garbage(true)

				seated := s.Seats()[:3]
				rest := slices.DeleteFunc(slices.Clone(s.Hosts), func(h *indextest.Host) bool { return h == sleeper || slices.Contains(seated, h) })
				for _, h := range rest {
					h.Kill()
					time.Sleep(time.Minute)
				}
				for day := range days {
					s.put(fmt.Sprint("changed", day), "new")
					s.put(fmt.Sprint("deleted", day), "")
					s.age(1)
				}
				news := wire.News{Partition: s.Bucket.Partition(), Chain: s.chainOf(seated[2])}
				each(seated[:2], (*indextest.Host).Sleep)
				s.only()
				start(rest...)
				for _, h := range rest {
					s.Await(time.Minute, "the last epoch", func() bool {
						held, _ := wire.Exchange.Call(s.t.Context(), s.gw.Endpoint, rpc.Call{To: h.Key}, news)
						return held.Epoch() >= news.Chain.Epoch()
					})
				}
				seated[2].Sleep()
				s.drop(nil)
				s.rescue()
				s.Await(generation+5*time.Minute, "the end of the lost seats' leases", s.Converged)
				s.gw = s.Gateway("owner")
				s.expect(s.gw, "changed0", "old")

				back(seated)
				sleeper.Start()
				time.Sleep(generation)
				for day := range days {
					s.expect(s.gw, fmt.Sprint("changed", day), "new")
					s.expect(s.gw, fmt.Sprint("deleted", day), "")
				}
				s.expect(s.gw, "a", "kept")
			})
		})
	}
}
