package store

import (
	"errors"
	"testing"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/fixture"
)

func TestOtherFilesCountAgainstCapacity(t *testing.T) {
	const capacity = 1 << 20
	beside := int64(capacity - 1000)
	s, err := Open(Config{Dir: t.TempDir(), Capacity: capacity, Beside: func() int64 { return beside }})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	b := fixture.TestBlock(1, 5000)
	if free := s.Room(b.Writer).Free; free != 1000 || !errors.Is(s.Put(b, b.Writer), block.ErrFull) {
		t.Fatalf("%d bytes are free, or the block was stored", free)
	}
	beside = capacity / 2
	if err := s.Put(b, b.Writer); err != nil {
		t.Fatal(err)
	}
}

func TestBlocksStopAtTheRealDisksRoom(t *testing.T) {
	s, err := Open(Config{Dir: t.TempDir(), Capacity: 1 << 30})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	s.SetFree(2 * Footprint(5000))
	for n := range 3 {
		b := fixture.TestBlock(n, 5000)
		if err := s.Put(b, b.Writer); errors.Is(err, block.ErrFull) != (n == 2) {
			t.Fatalf("block %d: %v", n, err)
		}
	}
	if usage := s.Usage(); usage.Capacity != usage.Bytes {
		t.Errorf("repair would find room: %+v", usage)
	}
}
