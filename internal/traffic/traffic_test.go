package traffic

import (
	"context"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/rpc/rpctest"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

type laptop struct {
	*Meter
	sent  [pace.Classes]atomic.Uint64
	limit atomic.Int64
	stop  func()
}

func TestAHomesLaptopsShareOneCountAndOneCapForAMonth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var devices []roster.Device
		for i, home := range []int{1, 1, 2} {
			devices = append(devices, roster.Device{Key: identity.Key{byte(i + 1)}, Home: rostertest.Home(home), Capacity: 1})
		}
		net, source, dir := rpctest.New(), rostertest.New(devices...), t.TempDir()
		defer net.Close()
		var skipped atomic.Int64
		start := func(i int) *laptop {
			l, key := &laptop{}, devices[i].Key
			l.Meter = Open(Config{
				Path: filepath.Join(dir, key.Short()), Endpoint: net.Add(key, roster.Gate(source)), Roster: source,
				Now:    func() time.Time { return time.Now().Add(time.Duration(skipped.Load())) },
				Asleep: func(identity.Key) bool { return false }, Cap: l.limit.Load,
				Sent: func(class pace.Class) uint64 { return l.sent[class].Load() },
			})
			ctx, cancel := context.WithCancel(t.Context())
			var running sync.WaitGroup
			running.Go(func() { _ = l.Run(ctx) })
			l.stop = func() { cancel(); running.Wait(); net.Remove(key) }
			return l
		}
		a, b, elsewhere := start(0), start(1), start(2)
		defer elsewhere.stop()
		a.sent[pace.Repair].Add(600)
		b.sent[pace.Live].Add(300)
		b.limit.Store(1000)
		elsewhere.sent[pace.Copy].Add(5000)
		time.Sleep(10 * time.Minute)
		if got, want := a.Home(), (Month{Name: "2000-01", Reads: 300, Upkeep: 600, Cap: 1000}); got != want || a.Capped() {
			t.Fatalf("the home has sent %+v, want %+v", got, want)
		}
		b.stop()
		a.stop()
		a = start(0)
		defer a.stop()
		a.sent[pace.Index].Add(100)
		if time.Sleep(time.Minute); !a.Capped() || elsewhere.Capped() {
			t.Fatalf("after a restart, and with the other asleep, the home has sent %+v", a.Home())
		}
		skipped.Store(int64(31 * 24 * time.Hour))
		time.Sleep(10 * time.Minute)
		if got, want := a.Home(), (Month{Name: "2000-02", Cap: 1000}); got != want {
			t.Errorf("in the next month it has sent %+v", got)
		}
	})
}
