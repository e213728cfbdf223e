package status

import "testing"

func TestNothingUnknownIsGood(t *testing.T) {
	fine, unseen, fault := badIf(false, "x"), unknownIf(true, "unseen"), badIf(true, "fault")
	for _, c := range []struct {
		parts []finding
		want  finding
	}{
		{nil, finding{}},
		{[]finding{fine, {}, fine}, finding{}},
		{[]finding{fine, unknownIf(false, "x")}, finding{outcome: good}},
		{[]finding{fine, unseen, fault, fine}, unseen},
		{[]finding{fault, fine}, fault},
	} {
		if got := allGood(c.parts...); got != c.want {
			t.Errorf("%v come to %v", c.parts, got)
		}
	}
}
