package indexsim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/roster"
)

// Homes of the reference workloads, and of cooperatives of 30 and 60 laptops, by their numbers of laptops.
var (
	largeTown = slices.Concat(slices.Repeat([]int{1}, 45), slices.Repeat([]int{2}, 60), slices.Repeat([]int{3}, 60),
		slices.Repeat([]int{4}, 28), slices.Repeat([]int{5}, 26), []int{13})
	smallTown  = slices.Repeat([]int{1, 2, 3}, 5)
	mediumTown = slices.Repeat(smallTown, 2)
)

// A town has the reference workloads' round trips. Its presence is as late as that of real processes.
const (
	townDelay     = 35 * time.Millisecond
	townHintDelay = 1500 * time.Millisecond
)

// town is a cooperative whose lids follow a script, with one bucket and one gateway for each founded partition.
type town struct {
	*indextest.Cooperative
	t      *testing.T
	users  []*user
	asleep map[*indextest.Host]bool
	jam    *jam
	trace  bool // explain each refusal by day
}

// user keeps overwriting one name, and checks that no acknowledged write is lost.
type user struct {
	*indextest.Gateway
	bucket index.Bucket
	mu     sync.Mutex
	acked  index.Stamp
}

// lid is one step of a script.
type lid struct {
	at            time.Duration
	laptop        int
	open, restart bool
}

// tally is what the users met at one moment.
type tally struct {
	at             time.Duration
	awake          float64 // the share of laptops
	asked, refused int
}

func newTown(t *testing.T, seed uint64, sizes []int, partitions int, generation time.Duration) *town {
	mesh := newJam()
	c := indextest.New(t, indextest.Options{
		Seed: seed, Sizes: sizes, Buckets: partitions, Delay: townDelay, Commit: 5 * time.Millisecond,
		Hints: true, HintDelay: townHintDelay, Generation: generation, Wrap: mesh.wrap,
	})
	w := &town{Cooperative: c, t: t, jam: mesh, asleep: map[*indextest.Host]bool{}}
	for _, bucket := range c.All {
		w.users = append(w.users, &user{Gateway: c.Gateway("owner"), bucket: bucket})
	}
	time.Sleep(time.Minute)
	return w
}

// homes gives each laptop's home.
func (w *town) homes() (homes []int) {
	for _, h := range w.Hosts {
		homes = append(homes, h.Home)
	}
	return homes
}

// announceOwls has the laptops that the script leaves awake say that they never sleep.
func (w *town) announceOwls(script []lid) {
	for i, h := range w.Hosts {
		if !slices.ContainsFunc(script, func(step lid) bool { return step.laptop == i }) {
			h.SetHabit(roster.UpEveryNight)
		}
	}
}

// play follows the script, which is in order, for so long. Every gap each user reads, and then writes if write is set.
func (w *town) play(script []lid, length, gap time.Duration, write bool) []tally {
	var requests sync.WaitGroup
	var mu sync.Mutex
	tallies, start := make([]tally, length/gap), time.Now()
	for i := range tallies {
		at := time.Duration(i+1) * gap
		for ; len(script) > 0 && script[0].at <= at; script = script[1:] {
			time.Sleep(time.Until(start.Add(script[0].at)))
			w.move(script[0])
		}
		time.Sleep(time.Until(start.Add(at)))
		tallies[i] = tally{at: at, awake: 1 - float64(len(w.asleep))/float64(len(w.Hosts)), asked: len(w.users)}
		for _, u := range w.users {
			state := ""
			if w.trace && tallies[i].awake >= 0.75 {
				state = w.describe(u.bucket.Partition())
			}
			requests.Go(func() {
				err := u.visit(w.t.Context(), write)
				if errors.Is(err, index.ErrNoQuorum) {
					mu.Lock()
					defer mu.Unlock()
					if tallies[i].refused++; w.trace && tallies[i].awake >= 0.75 {
						w.t.Logf("at %s, %.0f%% awake: %v; %s", at, 100*tallies[i].awake, err, state)
					}
				} else if err != nil {
					w.t.Errorf("at %s: %v", at, err)
				}
			})
		}
	}
	requests.Wait()
	return tallies
}

func (w *town) move(step lid) {
	h := w.Hosts[step.laptop]
	w.jam.setAway(h.Key, !step.open)
	switch {
	case !step.open:
		w.asleep[h] = true
		h.Sleep()
		return
	case step.restart:
		h.Start()
	default:
		h.Wake()
	}
	delete(w.asleep, h)
}

// latest is the latest epoch of a partition that any host knows.
func (w *town) latest(p uint16) (latest seat.Config) {
	for _, h := range w.Hosts {
		if config := h.Server.Store.Status(p).Config; config.Epoch > latest.Epoch {
			latest = config
		}
	}
	return latest
}

// describe says how that epoch stands.
func (w *town) describe(p uint16) string {
	latest := w.latest(p)
	var seats, knowing, parkedReplicas int
	for _, h := range w.Hosts {
		if st := h.Server.Store.Status(p); !w.asleep[h] {
			count := func(n *int, yes bool) {
				if yes {
					*n++
				}
			}
			count(&seats, latest.Has(h.Key))
			count(&knowing, st.Config.Epoch == latest.Epoch)
			count(&parkedReplicas, latest.Carries(st.Sum))
		}
	}
	return fmt.Sprintf("partition %d, epoch %d, parked %v: %d of %d seats are awake, %d hosts that know it, and %d carriers",
		p, latest.Epoch, latest.Parked(), seats, len(latest.Seats), knowing, parkedReplicas)
}

// visit fails only if the read does. A write that is refused may or may not take effect.
func (u *user) visit(ctx context.Context, write bool) error {
	u.mu.Lock()
	acked := u.acked
	u.mu.Unlock()
	found, err := u.Get(ctx, u.bucket, name(0))
	if err != nil {
		return err
	}
	if found.Record.Entry.Stamp.Compare(acked) < 0 {
		return fmt.Errorf("partition %d gave %v after %v was acknowledged", u.bucket.Partition(), found.Record.Entry.Stamp, acked)
	}
	if !write {
		return nil
	}
	next := index.Record{Entry: index.Entry{Name: name(0), Stamp: found.Next()}}
	if _, err := u.Put(ctx, u.bucket, next, found.Generation); err == nil {
		u.mu.Lock()
		defer u.mu.Unlock()
		if next.Entry.Stamp.Compare(u.acked) > 0 {
			u.acked = next.Entry.Stamp
		}
	}
	return nil
}

// closing is a script in which a share of the laptops close at an even pace, in random order.
func closing(random *rand.Rand, laptops int, share float64, over time.Duration) (script []lid) {
	order := random.Perm(laptops)[:int(share*float64(laptops))]
	for i, laptop := range order {
		script = append(script, lid{at: over * time.Duration(i) / time.Duration(len(order)), laptop: laptop})
	}
	return script
}

// refusals is the percentage of requests refused at the moments that count.
func refusals(tallies []tally, counts func(tally) bool) float64 {
	asked, refused := 0, 0
	for _, t := range tallies {
		if counts(t) {
			asked, refused = asked+t.asked, refused+t.refused
		}
	}
	return 100 * float64(refused) / float64(max(asked, 1))
}
