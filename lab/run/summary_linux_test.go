package run

import (
	"strings"
	"testing"
	"time"
)

func TestABusyStretchMakesARunInvalid(t *testing.T) {
	const step = 5 * time.Second
	for _, c := range []struct {
		name             string
		length, from, to time.Duration // the machine is 99% busy between from and to, and otherwise 70%
		want             string
	}{
		{"calm", 300 * time.Second, 0, 0, ""},
		{"a spike", 300 * time.Second, 100 * time.Second, 110 * time.Second, ""},
		{"a stretch", 300 * time.Second, 100 * time.Second, 130 * time.Second, "99.0% busy for 30s from 100 s"},
		{"the last stretch", 300 * time.Second, 270 * time.Second, 300 * time.Second, "from 270 s"},
		{"a short run", 20 * time.Second, 0, 20 * time.Second, "99% busy"},
	} {
		m := measured{Samples: []sample{{}}}
		for s := m.Samples[0]; s.At < c.length; m.Samples = append(m.Samples, s) {
			share := 0.7
			if c.from <= s.At && s.At < c.to {
				share = 0.99
			}
			s.At, s.All, s.Busy = s.At+step, s.All+step.Seconds(), s.Busy+share*step.Seconds()
		}
		if got := strings.Join(m.shortcomings(), "; "); !strings.Contains(got, c.want) || (got == "") != (c.want == "") {
			t.Errorf("%s: %q, want %q", c.name, got, c.want)
		}
	}
}

func TestStolenTimeIsNamedApartAndTheWarmUpIsNotJudged(t *testing.T) {
	full := []sample{{}, {At: busySpan, All: 100, Busy: 100, Stolen: 30}}
	if got := strings.Join(overloaded(full), ""); !strings.Contains(got, "took 30 points") {
		t.Errorf("a full machine is described as %q", got)
	}
	full[0].At, full[1].At = -busySpan, 0
	if got := overloaded(full); got != nil {
		t.Errorf("the warm-up is described as %q", got)
	}
}
