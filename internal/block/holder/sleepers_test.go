package holder

import (
	"testing"

	"keyroute.example/keyroute/internal/block"
)

func TestAnUploadIsAnExampleAsOftenAsItsSizeSays(t *testing.T) {
	drawn := map[uint16]int{}
	for range 1000 {
		var d drawing
		for i, bytes := range []int64{600, 0, 100, 300} {
			d.add(block.Example{Partition: uint16(i)}, bytes)
		}
		for _, example := range d.examples {
			drawn[example.Partition]++
		}
	}
	const slack = 400 // nine standard deviations
	for i, want := range []int{4800, 0, 800, 2400} {
		if got := drawn[uint16(i)]; got < want-slack || got > want+slack {
			t.Errorf("upload %d was drawn %d times, and not about %d", i, got, want)
		}
	}
}
