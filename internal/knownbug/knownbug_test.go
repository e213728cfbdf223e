package knownbug

import (
	"fmt"
	"strings"
	"testing"
)

func TestOnlyTheBugsOwnSymptomIsExpected(t *testing.T) {
	for name, c := range map[string]struct {
		test      func(*testing.T)
		complaint string
	}{
		"it fails":           {func(t *testing.T) { t.Fatal("the symptom") }, ""},
		"it panics":          {func(*testing.T) { panic("the symptom") }, ""},
		"it fails otherwise": {func(t *testing.T) { t.Fatal("something else") }, "but not with"},
		"it is fixed":        {func(t *testing.T) { t.Log("the symptom") }, "did not show"},
	} {
		t.Run(name, func(t *testing.T) {
			var complaint string
			if !expect(t, "bug", "the symptom", func(format string, args ...any) { complaint = fmt.Sprintf(format, args...) }) {
				c.test(t)
			} else if !strings.Contains(complaint, c.complaint) || (complaint == "") != (c.complaint == "") {
				t.Errorf("it says %q, want %q", complaint, c.complaint)
			}
		})
	}
}
