package block

import (
	"errors"
	"testing"
)

func TestOtherFilesCountAgainstCapacity(t *testing.T) {
	const capacity = 1 << 20
	beside := int64(capacity - 1000)
	s, err := OpenStore(StoreConfig{Dir: t.TempDir(), Capacity: capacity, Beside: func() int64 { return beside }})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	b := testBlock(1, 5000)
	if free, _ := s.room(b.Writer); free != 1000 || !errors.Is(s.Put(b, b.Writer), ErrFull) {
		t.Fatalf("%d bytes are free, or the block was stored", free)
	}
	beside = capacity / 2
	if err := s.Put(b, b.Writer); err != nil {
		t.Fatal(err)
	}
}
