package attack

import "testing"

func TestAnAcceptedSpoofIsAViolation(t *testing.T) {
	for accepted := range 2 {
		o := stage{}.outcome(map[string]float64{"spoofed": 100, "spoofs_accepted": float64(accepted)})
		if len(o.Violations) != accepted {
			t.Errorf("%d accepted: %v", accepted, o.Violations)
		}
	}
}
