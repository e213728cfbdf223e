package verdict

import (
	"log/slog"
	"math"
	"path/filepath"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/rpc/rpctest"
	"keyroute.example/keyroute/mesh/identity"
)

func secret(n int) identity.Secret { return identity.FromSeed([32]byte{byte(n)}) }

// openCourt is that of one of 16 hosts, two to a home. Device 16 is no host.
func openCourt(t *testing.T, self int) (*Court, roster.View) {
	devices := []roster.Device{{Key: secret(16).Key()}}
	for n := range 16 {
		devices = append(devices, roster.Device{Key: secret(n).Key(), Home: rostertest.Home(n / 2), Capacity: 1})
	}
	source := rostertest.New(devices...)
	return Open(Config{
		Path: filepath.Join(t.TempDir(), "verdicts"), Wait: time.Hour, Endpoint: rpctest.New().Add(secret(self).Key(), nil),
		Roster: source, Secret: secret(self), Log: slog.New(slog.DiscardHandler), Changed: func() {},
	}), source.Current()
}

func testified(view roster.View, b beat, monitors ...int) record {
	r := record{Beat: b}
	for _, n := range monitors {
		r.Testimonies = append(r.Testimonies, testimony{Monitor: secret(n).Key(), Signature: secret(n).Sign(silencePurpose, b.statement(view.Cooperative()))})
	}
	return r
}

func TestOnlyThreeOtherHomesMakeAVerdict(t *testing.T) {
	c, view := openCourt(t, 15)
	last := newBeat(secret(0), view.Cooperative(), 7)
	forged, moved := last, testified(view, newBeat(secret(0), view.Cooperative(), 6), 2, 4, 6)
	forged.Number, moved.Beat = math.MaxUint64, last
	for name, r := range map[string]record{
		"two homes":                   testified(view, last, 2, 4),
		"two laptops of one home":     testified(view, last, 2, 3, 4),
		"the host's own home":         testified(view, last, 1, 2, 4),
		"a device that is no host":    testified(view, last, 2, 4, 16),
		"a beat that was never made":  testified(view, forged, 2, 4, 6),
		"testimony on an older beat":  moved,
		"another cooperative's beats": testified(view, newBeat(secret(0), roster.Hash{1}, 7), 2, 4, 6),
	} {
		if c.learn([]record{r}, false); len(c.Gone()) > 0 {
			t.Fatalf("accepted %s", name)
		}
	}
	if c.learn([]record{testified(view, last, 2, 4, 6)}, false); !c.Gone()[last.Host] {
		t.Error("refused a sound verdict")
	}
}

func TestAHostOverturnsAVerdictForGood(t *testing.T) {
	returned, view := openCourt(t, 0) // with an empty disk
	other, _ := openCourt(t, 15)
	verdict := []record{testified(view, newBeat(secret(0), view.Cooperative(), 900), 2, 4, 6)}
	returned.learn(verdict, false)
	for _, news := range [][]record{verdict, returned.news, verdict} {
		other.learn(news, false)
	}
	if len(other.Gone()) > 0 || other.Digest() != returned.Digest() {
		t.Errorf("gone: %v; digests %x and %x", other.Gone(), other.Digest(), returned.Digest())
	}
}
