package verdict

import (
	"log/slog"
	"os"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc/rpctest"
)

// A count that is too high testifies early, and a beat's number that is too high hides all later beats.
func TestAMonitorBelievesOnlyWholeCounts(t *testing.T) {
	withCourts(t, func(_ *rpctest.Network, courts []*Court, _ *atomic.Bool) {
		time.Sleep(courts[1].tick())
		cfg, ward := courts[1].cfg, courts[0].self
		cfg.Log = slog.New(slog.DiscardHandler)
		open := func(file []byte) *watch {
			net := rpctest.New()
			defer net.Close()
			cfg.Endpoint = net.Add(cfg.Secret.Key(), roster.Gate(cfg.Roster))
			if err := os.WriteFile(cfg.Path, file, 0o600); err != nil {
				t.Fatal(err)
			}
			return Open(cfg).watches[ward]
		}
		whole, _ := os.ReadFile(cfg.Path)
		want := open(whole)
		if want.Beat.Number == 0 || want.Ticks != 1 {
			t.Fatalf("the whole file gives %+v", want)
		}
		if got := open(codec.Marshal(saved{Watches: []watch{*want}})); !reflect.DeepEqual(got, want) {
			t.Errorf("a file of an earlier release gives %+v", got)
		}
		for at := range whole {
			whole[at] ^= 2
			if got := open(whole); got.Ticks > want.Ticks || got.Beat.Number > want.Beat.Number {
				t.Errorf("with byte %d changed: %d ticks since beat %d", at, got.Ticks, got.Beat.Number)
			}
			whole[at] ^= 2
		}
	})
}
