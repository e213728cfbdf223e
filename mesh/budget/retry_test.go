package budget

import (
	"testing"
	"time"
)

func TestRetriesArePaidForByAnswersAndTime(t *testing.T) {
	r, now := Retry{Share: 0.25, PerSecond: 2, Burst: 3}, time.Unix(1, 0)
	spendAll := func() (n int) {
		for r.Spend(now) {
			n++
		}
		return n
	}
	if n := spendAll(); n != 3 {
		t.Errorf("a new budget has %d retries", n)
	}
	for range 9 {
		r.Earn()
	}
	if n := spendAll(); n != 2 {
		t.Errorf("nine answers paid for %d retries", n)
	}
	now = now.Add(time.Second / 2)
	if n := spendAll(); n != 1 {
		t.Errorf("half a second paid for %d retries", n)
	}
	now = now.Add(time.Hour)
	if !r.Take(now, 1, 2) || r.Take(now, 1, 2) || r.Left(now) != 2 {
		t.Errorf("after an hour and a reserve of 2, %v are left", r.Left(now))
	}
}

func TestBackoffDoublesUpToItsLimit(t *testing.T) {
	b := Backoff{First: time.Second, Max: 5 * time.Second}
	for failures, want := range map[int]time.Duration{0: 0, 1: 1, 2: 2, 3: 4, 4: 5, 1 << 30: 5} {
		if got := b.After(failures); got != want*time.Second {
			t.Errorf("after %d failures the wait is %v", failures, got)
		}
	}
}
