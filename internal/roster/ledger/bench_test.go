package ledger

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"keyroute.example/keyroute/internal/roster/logfile"
	"keyroute.example/keyroute/internal/roster/statement"
)

// grown is 4,000 members with 5,000 devices. All but the founders were admitted by vote, in settled rounds.
func grown(b *testing.B, founders int) *world {
	w, keepers := newWorld(b, founders, 220), ""
	for i := range 111 {
		keepers += fmt.Sprint(" m", i)
	}
	var round []statement.Statement
	for i := founders; i < 4000; i++ {
		name, first := fmt.Sprint("m", i), i%73*3
		round = append(round, w.votes(w.admission(name), fmt.Sprintf("m%d m%d m%d", first, first+1, first+2))...)
		round = append(round, w.claim(name, name+"-pc", ""))
		if i%500 == 499 {
			w.add(round...)
			w.settleAll(keepers, nil, nil)
			round = nil
		}
	}
	for i := range 780 {
		keeper := fmt.Sprint("m", i%220)
		round = append(round, w.claim(keeper, fmt.Sprint("laptop", i), keeper))
	}
	w.add(round...)
	if len(w.now.members) != 4000 || len(w.Devices()) != 5000 {
		b.Fatalf("%d members, %d devices", len(w.now.members), len(w.Devices()))
	}
	return w
}

func BenchmarkRoster(b *testing.B) {
	for _, founders := range []int{4000, 220} {
		w, dir := grown(b, founders), b.TempDir()
		store, err := Create(dir, w.cooperative, w.charter)
		if err != nil || store.Add(w.all...) != nil {
			b.Fatal(err)
		}
		b.Run(fmt.Sprintf("open/founders=%d", founders), func(b *testing.B) {
			var before, after runtime.MemStats
			var opened *Store
			runtime.GC()
			runtime.ReadMemStats(&before)
			for b.Loop() {
				if opened, err = Open(dir); err != nil {
					b.Fatal(err)
				}
			}
			runtime.GC()
			runtime.ReadMemStats(&after)
			info, _ := os.Stat(filepath.Join(dir, logfile.Name))
			b.ReportMetric((float64(after.HeapAlloc)-float64(before.HeapAlloc))/1e6, "heap-MB")
			b.ReportMetric(float64(info.Size())/1e6, "file-MB")
			runtime.KeepAlive(opened)
		})
		sequence := uint64(0)
		b.Run(fmt.Sprintf("change/founders=%d", founders), func(b *testing.B) {
			for b.Loop() {
				sequence++
				if err := store.Add(statement.NewTerms(w.cooperative, secret(fmt.Sprintf("m%d-host", sequence%220)), 1+sequence/220, gb, false)); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
