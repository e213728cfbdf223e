package rostersim

import (
	"flag"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/logfile"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/roster/statement"
)

var out = flag.String("out", "", "a directory in which the benchmark leaves the node of one laptop")

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// live checks that the roster works at the end of a life, and that a node which slept through it all agrees.
func live(t testing.TB, y Life, dir string) *rostertest.Signer {
	signer := rostertest.NewSigner(y.Homes, y.Homes)
	store, err := ledger.Create(dir, signer.Cooperative, signer.Charter)
	must(t, err)
	defer store.Close()
	must(t, y.Live(signer, store))
	must(t, store.Save())
	s, members, revoked := store.State(), 0, 0
	for _, m := range s.Members() {
		if !m.Expelled {
			members++
		}
	}
	for _, d := range s.Devices() {
		if d.Revoked {
			revoked++
		}
	}
	lately := (ledger.IdleWeeks + 1) * y.Homes / 2 / y.Weeks
	if stay := y.Homes / 2; members != y.Homes+y.Admissions-y.Departures || revoked != y.Revocations || len(s.Hosts()) > (stay+lately+1)*y.LaptopsPerHome {
		t.Fatalf("%d members, %d revoked devices and %d hosts", members, revoked, len(s.Hosts()))
	}
	sleeper, err := ledger.Create(t.TempDir(), signer.Cooperative, signer.Charter)
	must(t, err)
	defer sleeper.Close()
	var all [][]byte
	for b := range 256 {
		for _, id := range s.Bucket(b) {
			one, err := store.Read(id)
			must(t, err)
			all = append(all, one)
		}
	}
	if must(t, sleeper.Merge(all)); sleeper.State().Digest() != s.Digest() || sleeper.State().Week() != y.Weeks {
		t.Fatalf("a sleeper gets to week %d", sleeper.State().Week())
	}
	return signer
}

func TestASmallCooperativesYear(t *testing.T) {
	live(t, Life{Weeks: 52, Homes: 30, LaptopsPerHome: 2, Admissions: 200, Departures: 60, Revocations: 400}, t.TempDir())
}

func heap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc) / 1e6
}

// BenchmarkFiveYears times one change to the roster that five years leave.
func BenchmarkFiveYears(b *testing.B) {
	dir := *out
	if dir == "" {
		dir = b.TempDir()
	}
	settings := config.Default()
	settings.Listen, settings.PortMapping, settings.LANDiscovery = "127.0.0.1:0", false, false
	must(b, config.Save(dir, settings))
	must(b, config.SaveDeviceSecret(dir, rostertest.Secret("m0-host")))
	before := heap()
	signer := live(b, FiveYears, dir)
	store, err := ledger.Open(dir)
	must(b, err)
	defer store.Close()
	b.ReportAllocs()
	for sequence := uint64(1); b.Loop(); sequence++ {
		must(b, store.Add(statement.NewTerms(signer.Cooperative, rostertest.Secret("m1-host"), sequence, 300e9, false)))
	}
	info, err := os.Stat(filepath.Join(dir, logfile.Name))
	must(b, err)
	b.ReportMetric(heap()-before, "heap-MB")
	b.ReportMetric(float64(info.Size())/1e6, "file-MB")
}
