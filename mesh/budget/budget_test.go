package budget

import (
	"testing"
	"time"
)

func TestLightSourceGetsThroughAFlood(t *testing.T) {
	const rate, burst, seconds = 10000, 60000, 120
	for _, heavy := range []uint64{1, 5, 40} {
		f, spent, refused := New(rate, burst, 1), 0, 0
		for now := time.Duration(0); now < seconds*time.Second; now += 10 * time.Millisecond {
			for source := range heavy {
				if f.Allow(now, source, 200) {
					spent += 200
				}
			}
			if now%(2*time.Second) == time.Second && !f.Allow(now, 1000, 100) {
				refused++
			}
		}
		if spent > rate*seconds+burst || spent < rate*seconds*9/10 || refused > 0 {
			t.Errorf("%d heavy sources spent %d, and the light one was refused %d times", heavy, spent, refused)
		}
	}
}

// With 256 cells, 50 heavy ones shut out a sixth of the light ones at every hop.
func TestFewLightSourcesAreTakenForHeavyOnes(t *testing.T) {
	f, refused := New(10_000, 40_000, 1), 0
	for tick := range 5000 {
		now := time.Duration(tick) * 10 * time.Millisecond
		for i := range 50 {
			f.Allow(now, uint64((tick+i)%50), 100)
		}
		if tick >= 1000 && tick%10 == 0 && !f.Allow(now, uint64(tick), 100) {
			refused++
		}
	}
	if refused > 400*8/100 {
		t.Errorf("%d of 400 light sources were refused", refused)
	}
}

func TestAFloodOfSmallDrawsLeavesRoomForALargeOne(t *testing.T) {
	f, refused := New(15_000, 60_000, 1), 0
	f.Reserve = 1400
	for tick := range 6000 {
		now := time.Duration(tick) * 10 * time.Millisecond
		for i := range 50 {
			f.Allow(now, uint64((tick+i)%50), 100)
		}
		if tick >= 1000 && tick%1000 == 0 && !f.Allow(now, 1000, 1400) {
			refused++
		}
	}
	if refused > 0 {
		t.Errorf("the light source was refused %d times of 5", refused)
	}
}
