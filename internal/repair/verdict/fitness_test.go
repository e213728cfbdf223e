package verdict

import (
	"context"
	"crypto/sha256"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/rpc/rpctest"
	"keyroute.example/keyroute/mesh/identity"
)

type allAwake struct{}

func (allAwake) Asleep(identity.Key) bool       { return false }
func (allAwake) Watch(func(identity.Key, bool)) {}

const fitnessWait = 48 * time.Hour

// withCourts runs six homes. The first one's disk is sick while sick is set.
func withCourts(t *testing.T, test func(net *rpctest.Network, courts []*Court, sick *atomic.Bool)) {
	withSleepyCourts(t, nil, test)
}

// withSleepyCourts gives the first home a wall clock of its own.
func withSleepyCourts(t *testing.T, first clock.Wall, test func(net *rpctest.Network, courts []*Court, sick *atomic.Bool)) {
	synctest.Test(t, func(t *testing.T) {
		net, source, sick := rpctest.New(), rostertest.New(), &atomic.Bool{}
		defer net.Close()
		var secrets []identity.Secret
		var hosts []roster.Device
		for i := range 6 {
			secrets = append(secrets, identity.FromSeed(sha256.Sum256([]byte{byte(i)})))
			hosts = append(hosts, roster.Device{Key: secrets[i].Key(), Member: secrets[i].Key(), Home: rostertest.Home(i), Capacity: 1, Weight: 1})
		}
		source.Set(hosts...)
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		var courts []*Court
		for i, secret := range secrets {
			var wall clock.Wall
			if i == 0 {
				wall = first
			}
			c := Open(Config{
				Wall: wall,
				Path: filepath.Join(t.TempDir(), "verdicts"), Wait: fitnessWait, Endpoint: net.Add(secret.Key(), roster.Gate(source)), Roster: source,
				Presence: allAwake{}, Secret: secret, Log: slog.New(slog.DiscardHandler), Changed: func() {},
				Sick: func() bool { return i == 0 && sick.Load() },
			})
			courts = append(courts, c)
			running.Go(func() { c.Run(ctx) })
		}
		time.Sleep(time.Minute)
		test(net, courts, sick)
	})
}

func judges(courts []*Court) (n int) {
	for _, c := range courts {
		if c.Gone()[courts[0].self] {
			n++
		}
	}
	return n
}

func TestAHostWithASickDiskIsGoneUntilItRecovers(t *testing.T) {
	withCourts(t, func(_ *rpctest.Network, courts []*Court, sick *atomic.Bool) {
		for _, step := range []struct {
			sick   bool
			after  time.Duration
			judges int
		}{{true, resignAfter / 2, 0}, {false, time.Minute, 0}, {true, 3 * resignAfter, 5}, {true, fitnessWait, 5}, {false, time.Minute, 0}} {
			sick.Store(step.sick)
			courts[0].Woke()
			if time.Sleep(step.after); judges(courts) != step.judges {
				t.Fatalf("%+v: %d hosts judge it gone", step, judges(courts))
			}
			if resigned := courts[1].Resigned(); len(resigned) != min(step.judges, 1) {
				t.Fatalf("%+v: %v have resigned", step, resigned)
			}
		}
	})
}

func TestAHostThatReturnsTellsEverybodyItself(t *testing.T) {
	withCourts(t, func(net *rpctest.Network, courts []*Court, sick *atomic.Bool) {
		sick.Store(true)
		courts[0].Woke()
		if time.Sleep(time.Hour); judges(courts) != 5 {
			t.Fatalf("%d hosts judge it gone", judges(courts))
		}
		for _, from := range courts[1:] {
			for _, to := range courts[1:] {
				net.Cut(from.self, to.self)
			}
		}
		sick.Store(false)
		courts[0].Woke()
		if time.Sleep(time.Minute); judges(courts) != 0 {
			t.Errorf("%d hosts have missed its return", judges(courts))
		}
	})
}

func TestALaptopThatOnlyStirsIsJudgedGone(t *testing.T) {
	var slept atomic.Int64
	wall := func() time.Time { return time.Now().Add(time.Duration(slept.Load())) }
	withSleepyCourts(t, wall, func(net *rpctest.Network, courts []*Court, _ *atomic.Bool) {
		stirrer := courts[0]
		for end := time.Now().Add(fitnessWait * 5 / 4); time.Now().Before(end); time.Sleep(time.Minute) {
			net.Pause(stirrer.self)
			// The network's pause does not stop the host's timers, so its vigil is shown the sleep instead.
			for range 15 {
				time.Sleep(2 * time.Minute)
				slept.Add(int64(2 * time.Minute))
			}
			net.Resume(stirrer.self)
			stirrer.Woke()
		}
		if n := judges(courts); n != 5 || len(courts[1].Resigned()) > 0 {
			t.Fatalf("%d hosts judge it gone, and %v have resigned", n, courts[1].Resigned())
		}
		if time.Sleep(2 * longestStir); judges(courts) != 0 {
			t.Fatal("it stayed gone after its lid was opened")
		}
	})
}
