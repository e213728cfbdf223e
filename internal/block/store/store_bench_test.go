package store

import (
	"encoding/binary"
	"os"
	"runtime"
	"testing"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/fixture"
)

func BenchmarkPut(b *testing.B) {
	s, block := openStore(b, b.TempDir(), 1<<40), fixture.TestBlock(1, 150_000)
	b.SetBytes(int64(block.Size))
	for b.Loop() {
		block.ID.Seq++
		fixture.Must(b, s.PutVerified(block, fixture.Alice.Key()))
	}
}

// BenchmarkFullDisk opens a store with the 400,000 blocks of a full laptop. Their files are empty,
// which nothing measured here can tell.
func BenchmarkFullDisk(b *testing.B) {
	const blocks, volumes, members = 400_000, 82, 4000
	dir := b.TempDir()
	s, last := openStore(b, dir, 1<<40), block.Ref{}
	for v := range volumes {
		var records []byte
		volume := block.Volume(v * 199)
		fixture.Must(b, s.makeShard(shardOf(volume)))
		for n := range uint32(blocks / volumes) {
			last = block.Ref{ID: block.ID{Seq: n}, Volume: volume}
			info := Info{Ref: last, Size: 750_000}
			binary.BigEndian.PutUint32(info.account[:], n%members)
			records = info.appendRecord(records)
			fixture.Must(b, os.WriteFile(s.Path(last), nil, 0o600))
		}
		fixture.Must(b, os.WriteFile(s.cataloguePath(shardOf(volume)), records, 0o600))
	}
	fixture.Must(b, s.Close())
	b.Run("until-writable", func(b *testing.B) {
		for b.Loop() {
			s = openStore(b, dir, 1<<40)
			s.Usage()
			b.StopTimer()
			fixture.Must(b, s.Close())
			b.StartTimer()
		}
	})
	b.Run("list-all", func(b *testing.B) {
		var before, after runtime.MemStats
		s = nil
		runtime.GC()
		runtime.ReadMemStats(&before)
		s = openStore(b, dir, 1<<40)
		<-s.swept
		runtime.GC()
		runtime.ReadMemStats(&after)
		for b.Loop() {
			for range s.All() {
			}
		}
		b.ReportMetric(float64(after.HeapAlloc)-float64(before.HeapAlloc), "B-resident")
	})
	b.Run("list-volume", func(b *testing.B) {
		s = openStore(b, dir, 1<<40)
		<-s.swept
		for b.Loop() {
			_, err := s.List(last.Volume)
			fixture.Must(b, err)
		}
	})
}
