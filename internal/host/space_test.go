package host

import "testing"

const mb, gb = 1 << 20, 1 << 30

// Whatever was offered, spare copies give way first, then blocks stop, then records, and the index has room left.
func TestAFillingDiskStopsItsUsersInOrder(t *testing.T) {
	for _, offer := range []int64{200 * mb, gb, 1000 * gb} {
		d := disks{offer: offer, index: 5 * mb, free: 100 * mb}
		d.spares = d.allowance().spares
		d.free -= d.spares
		for d.allowance().blocks >= mb {
			d.blocks += mb
			d.free -= mb
			if excess := min(-d.allowance().spares, d.spares); excess > 0 {
				d.spares -= excess
				d.free += excess
			}
		}
		if d.spares > 0 || d.blocks < 85*mb || d.allowance().crowded {
			t.Errorf("when blocks stop: %+v, %+v", d, d.allowance())
		}
		for !d.allowance().crowded {
			d.index += 4096
			d.free -= 4096
		}
		if d.free < d.index {
			t.Errorf("when records stop, the index cannot double: %+v", d)
		}
	}
}

func TestSpareCopiesAreNoRoomOnAnotherDisk(t *testing.T) {
	d := disks{offer: 100 * gb, spares: 50 * gb, free: 50 * gb, apart: true, freeApart: gb}
	if got := d.allowance(); got.blocks > gb || got.blocks < gb*9/10 || got.crowded {
		t.Errorf("%+v", got)
	}
	d.spares, d.free = 0, 0
	if got := d.allowance(); got.blocks < gb*9/10 || !got.crowded {
		t.Errorf("with the index's disk full: %+v", got)
	}
}

func TestAHostAtItsOfferIsCrowded(t *testing.T) {
	d := disks{offer: gb, blocks: gb * 98 / 100, index: gb / 100, free: 100 * gb}
	if d.allowance().crowded {
		t.Error("it is crowded with its headroom unused")
	}
	d.index += gb / 150
	if !d.allowance().crowded {
		t.Error("it is not crowded with over half of its headroom used")
	}
}

func TestBlocksOnAnotherDiskTakeNoRoomFromTheIndex(t *testing.T) {
	d := disks{offer: 4000 * gb, free: 5 * gb, apart: true, freeApart: 2000 * gb}
	empty := d.allowance()
	d.blocks = 2000 * gb
	if got := d.allowance(); got.crowded || got.spares != empty.spares {
		t.Errorf("%+v, and with no blocks %+v", got, empty)
	}
}
